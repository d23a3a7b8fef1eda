package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateIncludesTheMessagesOfEarlierPublishers(t *testing.T) {
	const runsPerEpoch = 40
	w := newWorld(t)
	for range 3 * runsPerEpoch {
		nextStart := w.now.Add(epochLength / runsPerEpoch)
		p := w.startPublisher()
		p.publishConfirmed("a", "b")
		p.closeCleanly()
		w.now = nextStart
	}
	last := w.startPublisher()
	require.InEpsilon(t, 2*runsPerEpoch, last.GetRate(), 0.05)
	w.now = w.now.Add(time.Hour)
	require.Less(t, last.GetRate(), 1.0)
}

func TestBurstOfThePredecessorCountsForOneEpoch(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishConfirmed(make([]string, 1000)...)
	first.closeCleanly()
	_, isKnown := first.GetInheritedCount()
	require.False(t, isKnown)
	second := w.startPublisher()
	for _, expected := range []int{1000, 0} {
		w.now = w.now.Add(epochLength - time.Minute)
		count, isKnown := second.GetInheritedCount()
		require.InDelta(t, expected, count, 1)
		require.True(t, isKnown)
	}
}
