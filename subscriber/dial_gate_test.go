package subscriber

import (
	"context"
	"fmt"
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
		require.Equal(t, clientSlotTime, time.Since(start))
		time.AfterFunc(time.Minute, endHandshakes)
		require.NoError(t, gate.acquireSlot(t.Context(), t.Context(), "relay0"))
		require.Equal(t, clientSlotTime+time.Minute, time.Since(start))
	})
}
