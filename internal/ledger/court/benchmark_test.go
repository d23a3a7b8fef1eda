package court_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

// BenchmarkStormRound measures one round with 16 new false flags, and panels that never vote.
func BenchmarkStormRound(b *testing.B) {
	for name, create := range map[string]func(require.TestingT) *fixture{"rules 1": newFixture, "rules 2": newRules2Fixture} {
		b.Run(name, func(b *testing.B) {
			f := create(b)
			var flagCount protocol.RelayID
			for b.Loop() {
				for range 16 {
					flagCount++
					f.relays[1+flagCount%400].Stake = 100 * initialStake
					_, _ = f.FlagRelay(1+flagCount%400, newFlag(401+flagCount%1599))
				}
				f.advanceRounds(1)
				f.TakeChanges()
			}
		})
	}
}
