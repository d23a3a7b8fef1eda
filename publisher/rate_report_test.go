package publisher_test

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/node"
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

func TestPublisherWithASlowClockReportsItsRate(t *testing.T) {
	n := startNetwork(t)
	n.config.Now = newOffsetClock(-1)
	n.config.Ledger = n.ledger.NewClientWith(client.Config{Now: n.config.Now})
	n.openPublisher()
	n.waitForRateReports(1)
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

func TestPublishersThatCloseBeforeTheirFirstTickReportTheirCommonRate(t *testing.T) {
	const messageCount = 100
	n := startNetworkWithEpochLength(t, 24*time.Hour)
	// A report may time out, and the next publisher then repeats it.
	for runCount := 1; n.queryStream(n.stream).MessagesPerEpoch < 5*messageCount; runCount++ {
		require.Less(t, runCount, 20)
		opened := n.openPublisher()
		require.NoError(t, n.publishConfirmed(opened, make([]string, messageCount)...))
		require.NoError(t, opened.Close())
		require.LessOrEqual(t, n.queryStream(n.stream).MessagesPerEpoch, uint64(2*runCount*messageCount))
	}
}

func TestPublisherReplacesTheRateOfARestoredBackup(t *testing.T) {
	n := startNetwork(t)
	n.ledger.Submit(n.config.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportPublishRates{
		ReportPublishRates: &apiv1.ReportPublishRates{StreamIds: []uint32{uint32(n.stream)}, MessagesPerEpoch: []uint64{5000}},
	}})
	var backup bytes.Buffer
	require.NoError(t, n.ledger.Client.Backup(n.ctx, &backup))
	n.openPublisher()
	isIdle := func() bool { return n.queryStream(n.stream).MessagesPerEpoch == 0 }
	n.ledger.WaitUntil("the rate is 0", isIdle)
	n.waitForRateReports(1)

	n.ledger.StopNode(1)
	n.ledger.WipeNode(1)
	_, err := node.RestoreBackup(n.ledger.Genesis, n.ledger.GetDirectory(1), machinestore.LineageOptions{Name: "restored", Backup: &backup})
	require.NoError(t, err)
	n.ledger.StartNode(1)
	n.ledger.WaitUntil("the rate is 0 after the restore", isIdle)
}

func TestOnlyTheFirstPublisherExtrapolatesItsRate(t *testing.T) {
	n := startNetworkWithEpochLength(t, 24*time.Hour)
	for _, run := range []struct{ messageCount, expectedRate int }{{100, 2000}, {0, 200}, {100, 400}} {
		opened := n.openPublisher()
		require.NoError(t, n.publishConfirmed(opened, make([]string, 1+run.messageCount)...))
		require.InEpsilon(t, run.expectedRate, opened.MeasureRate(n.stream), 0.05)
		require.NoError(t, opened.Close())
	}
}

func TestCloseCorrectsAnExtrapolatedRate(t *testing.T) {
	n := startNetworkWithEpochLength(t, 24*time.Hour)
	// A report may time out, so each attempt has a new stream.
	for attempt := 0; n.queryStream(n.stream).MessagesPerEpoch == 0; attempt++ {
		require.Less(t, attempt, 10)
		n.config.StreamNames = []string{strconv.Itoa(attempt)}
		n.stream = n.ledger.AddStream(n.sponsor, &apiv1.StreamSettings{
			Name: n.config.StreamNames[0], PublisherKey: n.config.Key.Public().Bytes(), RelayCount: 1, PayPerEpoch: 1, DeadlineMs: 2000,
		})
		n.distributeRoute()
		opened := n.openPublisher()
		require.NoError(t, n.publishConfirmed(opened, make([]string, 100)...))
		opened.MeasureRate(n.stream)
		require.NoError(t, opened.Close())
	}
	require.InEpsilon(t, 200, n.queryStream(n.stream).MessagesPerEpoch, 0.05)
}
