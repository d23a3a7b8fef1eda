package cli

import (
	"context"
	"testing"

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
	var ledgerError error
	queryCount := 0
	waiter := routeWaiter{publisherKey: key, awaitedIDs: map[uint32]bool{}, findStream: func(_ context.Context, name string) (*apiv1.Stream, error) {
		queryCount++
		return streams[name], ledgerError
	}}
	require.True(t, waiter.expectsRoute(t.Context(), "open"))
	for _, name := range []string{"open", "closed", "moved", "absent"} {
		require.False(t, waiter.expectsRoute(t.Context(), name), name)
	}
	ledgerError, queryCount = context.DeadlineExceeded, 0
	for _, name := range []string{"first", "second"} {
		require.False(t, waiter.expectsRoute(t.Context(), name))
	}
	require.Equal(t, 1, queryCount, "queries during an outage")
}
