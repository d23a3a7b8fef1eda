package publisher_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (n *testNetwork) queryStream(id protocol.StreamID) *apiv1.Stream {
	stream, err := n.ledger.Client.GetStream(n.ctx, id)
	require.NoError(n.t, err)
	return stream
}

func (n *testNetwork) waitForRateReports(count int) {
	for range count {
		previousMs := n.queryStream(n.stream).RateReportedAtMs
		n.ledger.WaitUntil("the rate is reported", func() bool { return n.queryStream(n.stream).RateReportedAtMs > previousMs })
	}
}

func TestIdlePublisherReplacesAnOldRateAndConfirmsItUntilItStops(t *testing.T) {
	n := startNetwork(t)
	n.ledger.Submit(n.config.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportPublishRates{
		ReportPublishRates: &apiv1.ReportPublishRates{StreamIds: []uint32{uint32(n.stream)}, MessagesPerEpoch: []uint64{5000}},
	}})
	opened := n.openPublisher()
	n.waitForRateReports(3)
	require.Zero(t, n.queryStream(n.stream).MessagesPerEpoch)
	require.NoError(t, opened.Close())
	n.ledger.WaitUntil("the rate expires", func() bool { return !n.queryStream(n.stream).Standing.IsRateCurrent })
}

func TestPublisherConfirmsOnlyItsOwnStreamsOfASharedKey(t *testing.T) {
	n := startNetwork(t)
	other := n.ledger.AddStream(n.sponsor, &apiv1.StreamSettings{
		Name: "other", PublisherKey: n.config.Key.Public().Bytes(), RelayCount: 1, PayPerEpoch: 1, DeadlineMs: 2000,
	})
	n.openPublisher()
	n.waitForRateReports(3)
	require.Zero(t, n.queryStream(other).RateReportedAtMs)
}
