package datapath_test

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/subscriber"
)

func TestSubscriberGetsEveryMessageAndKeepsMisbehavingPrimary(t *testing.T) {
	for transport, useWebSocket := range map[string]bool{"TLS": false, "WebSocket": true} {
		for name, misbehavior := range listMisbehaviors() {
			t.Run(transport+" "+name, func(t *testing.T) {
				n := startNetwork(t, networkOptions{})
				request := n.newRequest()
				request.UseWebSocket = useWebSocket
				subscription := n.subscribeWith(request)
				primary := n.relays[subscription.GetStats().PrimaryRelay]
				primary.setFilter(misbehavior)

				n.ledger.WaitUntil("a backup receives a loss report", func() bool {
					n.exchangeMessages(subscription, 21)
					return len(n.lossReports) > 0
				})
				report := (<-n.lossReports).Receipt
				require.EqualValues(t, primary.id, report.GetRelayId())
				require.Equal(t, useWebSocket, report.GetWebsocket())

				n.setFilters(dropFrame)
				primary.setFilter(nil)
				require.Equal(t, primary.id, n.exchangeMessages(subscription, 1).Relay)
			})
		}
	}
}

func TestRecoveryDoesNotDependOnCallsToNext(t *testing.T) {
	// With a second backup, the count of dials would depend on how fast the first one answers.
	n := startNetwork(t, networkOptions{relayCount: 2})
	subscription, primary := n.subscribe()
	primary.setFilter(listMisbehaviors()["drops every fifth"])
	payloads := n.publishBatches(201)
	n.ledger.WaitUntil("every message is queued", func() bool { return subscription.GetStats().Messages == 1+201 })
	stats := subscription.GetStats()
	require.LessOrEqual(t, stats.Dials, uint64(5), "40 gaps need no dial each")

	cancelled, cancel := context.WithCancel(n.ctx)
	cancel()
	for _, expected := range payloads {
		message, err := subscription.Next(cancelled)
		require.NoError(t, err)
		require.Equal(t, expected, message.Payload)
	}
	_, err := subscription.Next(cancelled)
	require.ErrorIs(t, err, context.Canceled)
	n.exchangeMessages(subscription, 1)
}

func TestFirstMessageOfStreamIsRepaired(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription := n.subscribeWith(n.newRequest())
	n.setFilters(filterBatches(dropFrame))
	n.exchangeMessages(subscription, 1)
	require.EqualValues(t, 1, subscription.GetStats().RepairedMessages)
}

func TestSubscriberReturnsToRestartedPrimary(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, primary := n.subscribe()
	require.NoError(t, primary.server.Close())
	require.NotEqual(t, primary.id, n.exchangeMessages(subscription, 50).Relay)
	n.restartRelays(primary)
	n.ledger.WaitUntil("only the primary is connected", func() bool {
		n.exchangeMessages(subscription, 1)
		subscriptionCount := 0
		for _, connected := range n.relays {
			subscriptionCount += connected.server.GetStatistics().SubscriptionCount
		}
		return subscriptionCount == 1 && primary.server.GetStatistics().SubscriptionCount == 1
	})
}

func TestLiveBackupCarriesSecondCopy(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	request := n.newRequest()
	request.LiveBackup = true
	subscription := n.subscribeWith(request)
	n.ledger.WaitUntil("both feeds deliver", func() bool {
		n.exchangeMessages(subscription, 10)
		return subscription.GetStats().DuplicateMessages >= 10
	})
	n.relays[subscription.GetStats().PrimaryRelay].setFilter(dropFrame)
	repairedCount := subscription.GetStats().RepairedMessages
	n.exchangeMessages(subscription, 50)
	require.Equal(t, repairedCount, subscription.GetStats().RepairedMessages)
}

var fullRelayOptions = networkOptions{epochLength: 10 * time.Minute, relayCount: 2, relayLimits: relay.Limits{MaxConnections: 1}}

// subscribeWithoutPrimary refuses each dial of primary. If the issuer chooses another, it returns nil, and holds that ticket
// without a connection until the test ends.
func (n *testNetwork) subscribeWithoutPrimary(request subscriber.Request, primary *testRelay) *subscriber.Subscription {
	var firstAddress atomic.Value
	client := subscriber.NewClient(subscriber.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == n.issuers[0].address || address == n.issuers[1].address {
			return transport.NewDialer().DialContext(ctx, network, address)
		}
		if firstAddress.CompareAndSwap(nil, address); firstAddress.Load() != primary.listenerConfig.Address || address == primary.listenerConfig.Address {
			return nil, net.ErrClosed
		}
		return transport.NewDialer().DialContext(ctx, network, address)
	}})
	n.t.Cleanup(client.Close)
	var subscription *subscriber.Subscription
	var attempt errgroup.Group
	ctx := n.ledger.NewContext()
	attempt.Go(func() (err error) {
		subscription, err = client.Subscribe(ctx, request)
		return err
	})
	n.ledger.WaitUntil("the primary is dialed", func() bool { return firstAddress.Load() != nil })
	if firstAddress.Load() != primary.listenerConfig.Address {
		return nil
	}
	require.NoError(n.t, attempt.Wait())
	n.t.Cleanup(subscription.Close)
	return subscription
}

// requireFailoverBesideLiveBackup expects that one subscription with a live backup fills both relays.
func (n *testNetwork) requireFailoverBesideLiveBackup(primary *testRelay) {
	for _, filled := range n.relays {
		n.ledger.WaitUntil("the relay is full", func() bool { return filled.server.GetStatistics().SubscriptionCount == 1 })
	}
	var subscription *subscriber.Subscription
	for index := 0; subscription == nil; index++ {
		require.Less(n.t, index, 64, "no account has relay %d as its primary", primary.id)
		request := n.newRequest()
		request.Token = n.newToken(issuer.Claims{Subject: strconv.Itoa(index)})
		subscription = n.subscribeWithoutPrimary(request, primary)
	}
	n.exchangeMessages(subscription, 10)
}

func TestLiveBackupYieldsToAFailover(t *testing.T) {
	n := startNetwork(t, fullRelayOptions)
	request := n.newRequest()
	request.LiveBackup = true
	n.requireFailoverBesideLiveBackup(n.relays[n.subscribeWith(request).GetStats().PrimaryRelay])
}

func TestOutageOfSubscriberCostsNoMessageAndAccusesNobody(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	var path faultyPath
	request := n.newRequest()
	request.Token = n.newToken(issuer.Claims{WithholdingLimit: 10})
	subscription, err := n.trySubscribe(n.ctx, subscriber.Config{Dial: path.dial}, request)
	require.NoError(t, err)
	n.exchangeMessages(subscription, 1)

	path.disconnect()
	var payloads [][]byte
	n.ledger.WaitUntil("the subscription gives up its connection", func() bool {
		payloads = append(payloads, n.publishBatches(1)...)
		return subscription.GetStatus().State == subscriber.StateUnreachable
	})
	path.isDown.Store(false)
	n.requireMessages(subscription, payloads)
	require.Never(t, func() bool { return subscription.GetStats().LossReports > 0 }, n.deadline+time.Second, 100*time.Millisecond)
	subscription.Close()
	require.Zero(t, subscription.GetStats().WithholdingReceipts)
}
