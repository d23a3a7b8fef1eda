package heapgoal

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheCacheLosesHeadroom(t *testing.T) {
	const cacheBytes = 256 << 20
	for liveMiB, expected := range map[int64]int{0: 100, 32: 100, 256: 12, 320: 20, 512: 50, 2560: 90} {
		require.Equal(t, expected, getPercent(liveMiB<<20, 0, cacheBytes), "%d MiB", liveMiB)
	}
	require.Equal(t, 100, getPercent(cacheBytes, cacheBytes, cacheBytes), "a heap of pointers")
}

func TestHeapGoalFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	const cacheBytes = 32 << 20
	ctx, cancel := context.WithCancel(t.Context())
	var adjuster sync.WaitGroup
	adjuster.Go(func() { Adjust(ctx, cacheBytes) })
	waitForPercent := func(minPercent, maxPercent uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(percent)
			return percent[0].Value.Uint64() >= minPercent && percent[0].Value.Uint64() <= maxPercent
		}, time.Minute, time.Millisecond)
	}
	cache := make([]byte, cacheBytes)
	waitForPercent(10, 25)
	runtime.KeepAlive(cache)
	waitForPercent(100, 100)
	cancel()
	adjuster.Wait()
}
