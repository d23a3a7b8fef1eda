package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAConnectedPrimaryWithoutAProvenFaultIsOnlySlow(t *testing.T) {
	for misbehavior, expected := range map[behavior]bool{
		{}: false, {isFrozen: true}: true, {liveDelay: 2 * deadline}: true, {isDown: true}: false, {dropRate: 1}: false,
	} {
		m := newModel(t, 1, 1)
		m.subscribe(Config{})
		m.publishBatches(20, 100*time.Millisecond)
		misbehavior.ignoresRepairs = true
		m.relays[0].setBehavior(misbehavior)
		m.publishBatches(20, 100*time.Millisecond)
		m.advance(time.Second)
		require.Equal(t, expected, m.core.IsPrimaryOnlySlow(), "%+v", misbehavior)
	}
}
