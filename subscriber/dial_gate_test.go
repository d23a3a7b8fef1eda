package subscriber

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func ignoreQueued(bool) {}

func TestUnresponsiveRelaysHoldUpOnlyTheirOwnDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, start := newDialGate(), time.Now()
		handshakes, endHandshakes := context.WithCancel(t.Context())
		for index := range maxClientDials {
			require.NoError(t, gate.acquireSlot(t.Context(), handshakes, dialTarget{address: fmt.Sprint("relay", index/maxRelayDials)}, ignoreQueued))
		}
		require.NoError(t, gate.acquireSlot(t.Context(), t.Context(), dialTarget{address: "another relay"}, ignoreQueued))
		require.Equal(t, minSlotTimeout, time.Since(start))
		time.AfterFunc(time.Minute, endHandshakes)
		require.NoError(t, gate.acquireSlot(t.Context(), t.Context(), dialTarget{address: "relay0"}, ignoreQueued))
		require.Equal(t, minSlotTimeout+time.Minute, time.Since(start))
	})
}

// runHandshakes runs count successful handshakes of duration each, with distinct relays. It returns how many were in
// progress when the last one started.
func runHandshakes(t *testing.T, gate *dialGate, count int, duration time.Duration) (concurrentCount int) {
	var activeCount atomic.Int32
	var handshakes sync.WaitGroup
	for index := range count {
		handshake, endHandshake := context.WithCancel(t.Context())
		require.NoError(t, gate.acquireSlot(t.Context(), handshake, dialTarget{address: fmt.Sprint("relay", index)}, ignoreQueued))
		concurrentCount = int(activeCount.Add(1))
		handshakes.Go(func() {
			startedAt := time.Now()
			time.Sleep(duration)
			gate.recordHandshake(dialTarget{address: fmt.Sprint("relay", index)}, startedAt)
			activeCount.Add(-1)
			endHandshake()
		})
	}
	handshakes.Wait()
	return concurrentCount
}

func TestHandshakeLimitHoldsOnAnOverloadedHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.LessOrEqual(t, runHandshakes(t, newDialGate(), 20*maxClientDials, 1800*time.Millisecond), maxClientDials)
	})
}

func TestSlotTimeoutIsLongOnlyWhileAllRecentHandshakesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newDialGate()
		runHandshakes(t, gate, maxRelayDials, 2*time.Second)
		require.Equal(t, minSlotTimeout, gate.getSlotTimeout(), "after few slow handshakes")
		runHandshakes(t, gate, handshakeSampleCount, 2*time.Second)
		require.Equal(t, maxSlotTimeout, gate.getSlotTimeout())
		runHandshakes(t, gate, 1, time.Millisecond)
		require.Equal(t, minSlotTimeout, gate.getSlotTimeout(), "after one fast handshake")
		runHandshakes(t, gate, handshakeSampleCount, 2*time.Second)
		time.Sleep(maxSlotTimeout)
		require.Equal(t, minSlotTimeout, gate.getSlotTimeout(), "after the samples have expired")
	})
}

// The core counts no loss against a primary whose dial is queued.
func TestDialIsNotQueuedWhileItsRelayHangs(t *testing.T) {
	checkHangTimeout(t, dialTarget{"relay", true}, minHangTimeout)
}

// The core tries the next backup only after a dial that is not queued.
func TestDialOfAFrozenBackupIsQueuedForOneSlotTimeoutAtMost(t *testing.T) {
	checkHangTimeout(t, dialTarget{"relay", false}, minSlotTimeout)
}

func checkHangTimeout(t *testing.T, target dialTarget, hangTimeout time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		gate := newDialGate()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var isQueued atomic.Bool
		fillQueue := func(handshakes context.Context) {
			for range maxRelayDials {
				require.NoError(t, gate.acquireSlot(ctx, handshakes, target, ignoreQueued))
			}
			go func() { _ = gate.acquireSlot(handshakes, handshakes, target, isQueued.Store) }() // It ends with handshakes.
		}
		requireQueuedAfter := func(delay time.Duration, expected bool, description string) {
			time.Sleep(delay)
			synctest.Wait()
			require.Equal(t, expected, isQueued.Load(), description)
		}

		handshakes, endHandshakes := context.WithCancel(ctx)
		fillQueue(handshakes)
		requireQueuedAfter(hangTimeout-time.Millisecond, true, "behind handshakes that may be slow")
		requireQueuedAfter(time.Millisecond, false, "behind overdue handshakes")
		endHandshakes()
		synctest.Wait()

		handshakes, endHandshakes = context.WithCancel(ctx)
		fillQueue(handshakes)
		requireQueuedAfter(0, true, "after a time without dials")
		requireQueuedAfter(hangTimeout, false, "behind overdue handshakes again")
		gate.recordHandshake(target, time.Now())
		requireQueuedAfter(0, true, "after the relay has recovered")
		endHandshakes()
		synctest.Wait()

		fillQueue(ctx)
		gate.recordHandshake(target, time.Now())
		requireQueuedAfter(maxSlotTimeout, true, "at a relay that accepts other handshakes")
	})
}
