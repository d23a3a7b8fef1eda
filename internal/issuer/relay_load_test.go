package issuer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

func TestStreamWithoutAReportedRateHasReportersOnABusyRelay(t *testing.T) {
	table := newTestAudiences(t, 2, 0)
	table.reported = map[protocol.StreamID]reportedTraffic{1: {messagesPerEpoch: 1000}}
	table.addSubscribers(20_000, 1, 0)
	table.countSubscribers(1, 0)
	require.InDelta(t, 1, table.requireLease(table.newRequest(2, 0)).reportProbability, 1e-9)
}
