package publisher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

func TestExchangesFitTheRateAndTimeOutOnlyInSilence(t *testing.T) {
	const streamCount = 10_000
	for timePerStream, expectedSize := range map[time.Duration]int{
		10 * time.Microsecond: runlog.MaxBatchSize, 10 * time.Millisecond: 100, 100 * time.Millisecond: minRunBatchSize,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			pacer := newExchangePacer(make([]*stream, streamCount), cancel)
			var totalCount, maxSize int
			for batch := pacer.takeBatch(); len(batch) > 0; batch = pacer.takeBatch() {
				duration := time.Duration(len(batch)) * timePerStream
				time.Sleep(duration)
				pacer.recordExchange(len(batch), duration)
				totalCount, maxSize = totalCount+len(batch), max(maxSize, len(batch))
			}
			require.NoError(t, ctx.Err())
			require.Equal(t, []int{streamCount, expectedSize}, []int{totalCount, maxSize})
			answeredAt := time.Now()
			<-ctx.Done()
			require.Equal(t, publishercore.ProgressTimeout, time.Since(answeredAt))
		})
	}
}

func TestBatchesGrowWhileTheirDurationIsLatency(t *testing.T) {
	pacer := newExchangePacer(make([]*stream, 3016), func() {})
	defer pacer.idleTimer.Stop()
	var sizes []int
	for batch := pacer.takeBatch(); len(batch) > 0; batch = pacer.takeBatch() {
		pacer.recordExchange(len(batch), 1200*time.Millisecond)
		sizes = append(sizes, len(batch))
	}
	require.Equal(t, []int{32, 64, 128, 256, 512, 1000, 1000, 24}, sizes)
}
