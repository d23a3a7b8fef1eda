package publisher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

func TestTimeWithoutTheLedgerNeedsTwoAgreeingClocks(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		hostError   time.Duration
		relayErrors []time.Duration
		isKnown     bool
	}{
		"no relay":                    {},
		"wrong host, one relay":       {day, []time.Duration{0}, false},
		"one wrong relay":             {0, []time.Duration{day}, false},
		"correct host, one relay":     {0, []time.Duration{0}, true},
		"wrong host, two relays":      {day, []time.Duration{0, 0}, true},
		"one wrong relay of two":      {0, []time.Duration{-day, 0}, true},
		"wrong host and one of three": {day, []time.Duration{0, day, 0}, true},
	} {
		clocks := relayClocks{origin: time.Now(), offsets: map[protocol.RelayID]protocol.Timestamp{}}
		for index, relayError := range test.relayErrors {
			clocks.recordTime(protocol.RelayID(index+1), protocol.NewTimestamp(time.Now().Add(relayError)))
		}
		for _, hostStep := range []time.Duration{0, 7 * day} {
			now, isKnown := clocks.corroborateTime(time.Now().Add(test.hostError + hostStep))
			require.Equal(t, test.isKnown, isKnown, name)
			if isKnown {
				require.WithinDuration(t, time.Now(), now, time.Hour, name)
			}
		}
	}
}
