package relaylink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReaderThatMostlyWaitsKeepsItsSpareTime(t *testing.T) {
	var r reading
	now := time.Unix(1, 0)
	// runReads returns the time that remains after count reads, each of which is followed by work.
	runReads := func(count int, wait, work time.Duration) time.Duration {
		for range count {
			r.recordWait(now, wait)
			now = now.Add(wait + work)
		}
		return r.spareUntil.Sub(now)
	}
	require.Equal(t, maxUnreadTime, runReads(1, time.Hour, 0))
	require.Equal(t, maxUnreadTime-time.Millisecond, runReads(1000, time.Millisecond, time.Millisecond))
	require.Negative(t, runReads(10, 10*time.Microsecond, time.Millisecond), "frames are ready at each read, so they accumulate")
	require.Less(t, runReads(1, 10*time.Microsecond, 0), maxUnreadTime/2, "the link's own goroutine has yet to catch up")
}
