package issuer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentCounterIsKeptUntilTheTimeoutOrAHalfFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e election
		require.False(t, e.keepsSilentCounter(false, 0, time.Minute))
		for range 2 { // An answer restarts the timeout.
			require.True(t, e.keepsSilentCounter(true, 0, time.Minute))
			time.Sleep(59 * time.Second)
			require.True(t, e.keepsSilentCounter(true, maxQueuedEvents/2-1, time.Minute))
			require.False(t, e.keepsSilentCounter(true, maxQueuedEvents/2, time.Minute))
			time.Sleep(time.Second)
			require.False(t, e.keepsSilentCounter(true, 0, time.Minute))
			require.False(t, e.keepsSilentCounter(false, 0, time.Minute))
		}
	})
}
