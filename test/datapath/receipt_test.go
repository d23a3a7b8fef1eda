package datapath_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

func TestProbeReturnsSubscriberReceipt(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, primary := n.subscribe()
	receipt, err := n.relays[primary.id%relayCount+1].server.SendProbe(n.ctx, n.stream, primary.id, 0)
	require.NoError(t, err)
	require.EqualValues(t, n.lastSequence, receipt.GetHead())
	require.Zero(t, receipt.GetMissedCount())
	require.Nil(t, receipt.GetReportRight(), "the primary must not learn who may report it")
	require.EqualValues(t, 1, subscription.GetStats().Receipts)
}

func TestOnlyBilledSubscriberWithholdsPay(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.ledger.Launch()
	billedRequest := n.newRequest()
	billedRequest.Token = n.newToken(issuer.Claims{WithholdingLimit: 10})
	optedOutRequest := billedRequest
	optedOutRequest.DisableReceipts = true
	expectedCounts := map[*subscriber.Subscription]uint64{n.subscribeWith(n.newRequest()): 0, n.subscribeWith(optedOutRequest): 0, n.subscribeWith(billedRequest): 1}
	for subscription := range expectedCounts {
		n.relays[subscription.GetStats().PrimaryRelay].setFilter(filterBatches(dropFrame))
	}
	payloads := n.publishBatches(10)
	require.NoError(t, n.publisher.Close())
	for subscription, expected := range expectedCounts {
		n.requireMessages(subscription, payloads)
		subscription.Close()
		require.Equal(t, expected, subscription.GetStats().WithholdingReceipts)
	}
}

func TestSubscriberLearnsOfTheLaunchWithoutAGrant(t *testing.T) {
	n := startNetwork(t, longEpochOptions)
	n.publishToAllRelays(1, 8)
	request := n.newRequest()
	request.Token = n.newToken(issuer.Claims{WithholdingLimit: 10})
	subscription := n.subscribeWith(request)
	n.launchAndDropBatches(n.relays[subscription.GetStats().PrimaryRelay])
	payloads := n.publishBatches(10)
	require.NoError(t, n.publisher.Close())
	n.requireMessages(subscription, payloads)
	subscription.Close()
	require.EqualValues(t, 1, subscription.GetStats().WithholdingReceipts)
	require.EqualValues(t, 1, subscription.GetStats().Grants)
}

// launchAndDropBatches returns once primary has sent the Route frame of the launch.
func (n *testNetwork) launchAndDropBatches(primary *testRelay) {
	var hasSentLaunch atomic.Bool
	primary.setFilter(func(frame wire.Frame) []byte {
		if frame.Type() == wire.TypeRoute {
			route, _ := frame.DecodeRoute()
			hasSentLaunch.Store(route.GetLaunchTimeMs() != 0)
		}
		return filterBatches(dropFrame)(frame)
	})
	n.ledger.Launch()
	n.ledger.WaitUntil("the primary has sent the launch time", hasSentLaunch.Load)
}

func TestIssuerAcceptsTheLastReceiptOfAClosedStream(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.ledger.Launch()
	request := n.newRequest()
	request.Token = n.newToken(issuer.Claims{WithholdingLimit: 10})
	subscription := n.subscribeWith(request)
	n.relays[subscription.GetStats().PrimaryRelay].setFilter(filterBatches(dropFrame))
	payloads := n.publishBatches(10)
	require.NoError(t, n.publisher.Close())
	n.requireMessages(subscription, payloads)
	n.closeStream()
	_, err := subscription.Next(n.ctx)
	require.Error(t, err)
	subscription.Close()
	require.EqualValues(t, 1, subscription.GetStats().WithholdingReceipts)
}

func TestLedgerLearnsAudienceAndRate(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	for range 3 {
		n.subscribe()
	}
	n.ledger.WaitUntil("both reports arrive", func() bool {
		stream, err := n.ledger.Client.GetStream(n.ctx, n.stream)
		require.NoError(t, err)
		var subscriberCount uint32
		for _, count := range stream.GetSubscriberCounts() {
			subscriberCount += count
		}
		return subscriberCount == 3 && stream.GetMessagesPerEpoch() >= 3
	})
}
