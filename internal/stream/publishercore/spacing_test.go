package publishercore

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestBatchesLengthenWithTheDelayOfMostRelaysUpToHalfTheDeadline(t *testing.T) {
	const duration = 8 * time.Second
	w := newWorld(t)
	p := w.startConfiguredPublisher(func(_ *Config, route *Route) { route.Deadline = 2 * time.Second })
	countBatches := func(delaysMs ...uint32) int {
		for index, delayMs := range delaysMs {
			w.relays[index].queueDelayMs = delayMs
		}
		count := len(w.listFrames(0, wire.TypeBatch))
		for end := w.now.Add(duration); w.now.Before(end); w.advanceTime(batchInterval) {
			p.publishAll("message")
		}
		return len(w.listFrames(0, wire.TypeBatch)) - count
	}
	normalCount := countBatches()
	require.Equal(t, normalCount, countBatches(math.MaxUint32, math.MaxUint32, math.MaxUint32), "three of five")
	require.InDelta(t, int(duration/(spacingFactor*5*time.Millisecond)), countBatches(math.MaxUint32, math.MaxUint32, math.MaxUint32, 5), 2)
	require.InDelta(t, int(duration/time.Second), countBatches(1000, 1000, 1000, 1000), 1)

	startedAt := w.now
	p.publishConfirmed("flushed")
	require.Less(t, w.now.Sub(startedAt), congestedBatchInterval)
	require.InDelta(t, normalCount, countBatches(0, 0, 0, 0), float64(time.Second/batchInterval))
}
