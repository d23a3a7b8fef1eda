package issuer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSentinelCountsOnlyWhileItListens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var check sentinelCheck
		hasRunningSentinel := func(runningAddress string) bool {
			return check.hasRunningSentinel([]string{"a:1", "b:1"}, time.Minute, func(ctx context.Context, address string) bool {
				if address != runningAddress {
					<-ctx.Done()
				}
				return ctx.Err() == nil
			})
		}
		require.True(t, hasRunningSentinel("b:1"))
		require.True(t, hasRunningSentinel(""), "the result is cached")
		time.Sleep(time.Minute)
		require.False(t, hasRunningSentinel(""))
	})
}
