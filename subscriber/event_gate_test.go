package subscriber

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialsWaitOnlyWhileTheProcessIsOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialCount = 1000
		gate := newEventGate(1)
		var isOverloaded, mayWait atomic.Bool
		var passedCount atomic.Int64
		startDials := func(duration time.Duration) int64 {
			passedCount.Store(0)
			for range dialCount {
				go func() {
					if gate.waitForSpareTime(t.Context(), mayWait.Load) == nil {
						passedCount.Add(1)
					}
				}()
			}
			time.Sleep(duration)
			return passedCount.Load()
		}
		mayWait.Store(true)
		require.EqualValues(t, dialCount, startDials(time.Millisecond))

		isOverloaded.Store(true)
		for range 3 {
			go func() {
				for isOverloaded.Load() {
					gate.acquireSlot()
					time.Sleep(overloadDelay)
					gate.releaseSlot()
				}
			}()
		}
		synctest.Wait()
		require.InDelta(t, 10*overloadedDialRate, startDials(10*time.Second), overloadedDialRate)
		isOverloaded.Store(false)
		time.Sleep(3 * time.Second)
		require.EqualValues(t, dialCount, passedCount.Load())

		gate.acquireSlot()
		mayWait.Store(false)
		require.EqualValues(t, dialCount, startDials(time.Millisecond), "a failover from a closed connection")
	})
}
