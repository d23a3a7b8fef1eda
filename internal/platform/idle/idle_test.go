package idle

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessIsBusyFromOneReadingAboveItsShare(t *testing.T) {
	var queueDelay time.Duration
	meter := loadMeter{busyDuration: busyDuration, getQueueDelay: func() time.Duration { return queueDelay }}
	now, cpuTime := time.Unix(1, 0), time.Duration(0)
	advance := func(elapsed, used time.Duration) bool {
		now, cpuTime = now.Add(elapsed), cpuTime+used
		return meter.recordReading(now, cpuTime)
	}
	require.True(t, advance(0, 0))
	require.False(t, advance(busyDuration, time.Second))
	require.False(t, advance(minWindow/2, minWindow/2))
	require.True(t, advance(3*minWindow, minWindow/2))
	require.True(t, advance(busyDuration-time.Millisecond, 0))
	require.False(t, advance(time.Millisecond, 0))
	queueDelay = time.Millisecond
	require.True(t, advance(time.Second, minWindow))
}

func TestThreadsFollowTheLoadAndAreRestored(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("LimitThreads has an effect only on Linux")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		limitThreads(ctx, &loadMeter{busyDuration: 300 * time.Millisecond, getQueueDelay: func() time.Duration { return 0 }})
	}()
	waitForThreadCount := func(expected int, pause time.Duration) {
		for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != expected; time.Sleep(pause) {
			require.True(t, time.Now().Before(deadline), "GOMAXPROCS is not %d", expected)
			for startedAt := time.Now(); time.Since(startedAt) < time.Millisecond; {
				continue
			}
		}
	}
	waitForThreadCount(1, 20*time.Millisecond)
	waitForThreadCount(3, 0)
	waitForThreadCount(1, 20*time.Millisecond)
	cancel()
	<-done
	require.Equal(t, 3, runtime.GOMAXPROCS(0))
}
