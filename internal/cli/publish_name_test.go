package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestLineWaitsOnlyForTheRouteOfAnOpenStreamOfItsKey(t *testing.T) {
	key := identity.GenerateKey().Public()
	streams := map[string]*apiv1.Stream{
		"open":   {Id: 1, Status: apiv1.StreamStatus_STREAM_STATUS_OPEN, Settings: &apiv1.StreamSettings{PublisherKey: key.Bytes()}},
		"closed": {Id: 2, Status: apiv1.StreamStatus_STREAM_STATUS_CLOSED, Settings: &apiv1.StreamSettings{PublisherKey: key.Bytes()}},
		"moved":  {Id: 3, Status: apiv1.StreamStatus_STREAM_STATUS_OPEN, Settings: &apiv1.StreamSettings{PublisherKey: []byte{1}}},
	}
	synctest.Test(t, func(t *testing.T) {
		waiter := routeWaiter{publisherKey: key, retryTimes: map[string]time.Time{}, findStream: func(ctx context.Context, name string) (*apiv1.Stream, error) {
			if name == "unanswered" {
				<-ctx.Done()
			}
			return streams[name], ctx.Err()
		}}
		measureWait := func(name string, routeDelay time.Duration) time.Duration { // In virtual time.
			start := time.Now()
			waiter.waitForRoute(t.Context(), name, func() bool { return time.Since(start) >= routeDelay })
			return time.Since(start)
		}
		for _, name := range []string{"closed", "moved", "absent"} {
			require.Zero(t, measureWait(name, time.Hour), name)
		}
		for _, name := range []string{"open", "unanswered"} {
			for range 2 { // The second stream of a name waits as the first did.
				require.Equal(t, time.Second, measureWait(name, time.Second), name)
			}
			require.Equal(t, routeTimeout, measureWait(name, time.Hour), name)
			require.Zero(t, measureWait(name, time.Hour), name)
		}
	})
}
