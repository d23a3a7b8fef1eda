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

func TestUnresponsiveRelaysHoldUpOnlyTheirOwnDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, start := newDialGate(), time.Now()
		handshakes, endHandshakes := context.WithCancel(t.Context())
		for index := range maxClientDials {
			require.NoError(t, gate.acquireSlot(t.Context(), handshakes, fmt.Sprint("relay", index/maxRelayDials)))
		}
		require.NoError(t, gate.acquireSlot(t.Context(), t.Context(), "another relay"))
		require.Equal(t, minSlotTimeout, time.Since(start))
		time.AfterFunc(time.Minute, endHandshakes)
		require.NoError(t, gate.acquireSlot(t.Context(), t.Context(), "relay0"))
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
		require.NoError(t, gate.acquireSlot(t.Context(), handshake, fmt.Sprint("relay", index)))
		concurrentCount = int(activeCount.Add(1))
		handshakes.Go(func() {
			startedAt := time.Now()
			time.Sleep(duration)
			gate.recordHandshake(startedAt)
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
