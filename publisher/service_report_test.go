package publisher

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestServiceOutlastsItsRouteUntilTheOutageExpires(t *testing.T) {
	var memory serviceMemory
	outages := []*apiv1.Period{{StartMs: 100, EndMs: 200}}
	memory.update(serviceRecords{{1, 100, 190}: {7, 8}, {2, 100, 180}: {7}}, outages)
	// Stream 8 is closed, and relay 2 has left stream 7.
	for range 2 {
		memory.update(serviceRecords{{1, 100, 200}: {7}}, outages)
		require.Equal(t, serviceRecords{{1, 100, 190}: {8}, {2, 100, 180}: {7}}, memory.ended)
	}
	memory.update(serviceRecords{}, []*apiv1.Period{{StartMs: 900, EndMs: 1000}})
	require.Empty(t, memory.ended)
}
