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
	own, inherited := last.GetRates()
	require.Zero(t, own)
	require.InEpsilon(t, 2*runsPerEpoch, inherited, 0.05)
	w.now = w.now.Add(time.Hour)
	_, inherited = last.GetRates()
	require.Less(t, inherited, 1.0)
}
