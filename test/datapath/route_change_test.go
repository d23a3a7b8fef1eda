package datapath_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// replaceRelay gives the position of a relay that leaves to a new one.
func (n *testNetwork) replaceRelay(leaving protocol.RelayID) (replacement protocol.RelayID) {
	return n.replaceRelayWith(leaving, func(*testRelay) {})
}

// replaceRelayWith calls prepare before the new relay gets the position.
func (n *testNetwork) replaceRelayWith(leaving protocol.RelayID, prepare func(*testRelay)) (replacement protocol.RelayID) {
	n.addRelay()
	replacement = slices.Max(slices.Collect(maps.Keys(n.relays)))
	prepare(n.relays[replacement])
	n.ledger.Submit(n.ledger.AdminKey, transaction.NewBody(&apiv1.LeaveRelay{RelayId: uint32(leaving)}))
	n.ledger.WaitUntil("the new relay has the position", func() bool {
		return slices.ContainsFunc(n.getRoute().GetRelays(), func(endpoint *apiv1.RelayEndpoint) bool { return endpoint.GetRelayId() == uint32(replacement) })
	})
	n.setRoutes(n.getRoute())
	return replacement
}

func (n *testNetwork) subscribeAtPrimary(primary protocol.RelayID, after protocol.Sequence) *subscriber.Subscription {
	for account := 0; ; account++ {
		request := n.newRequest()
		request.Token, request.AfterSequence = n.newToken(issuer.Claims{Subject: strconv.Itoa(account), WithholdingLimit: 10}), after
		subscription := n.subscribeWith(request)
		if subscription.GetStats().PrimaryRelay == primary {
			return subscription
		}
		subscription.Close()
	}
}

// restartPublisherBehindCut returns the functions that start and end its partition from the ledger.
func (n *testNetwork) restartPublisherBehindCut() (cutFromLedger, healCut func()) {
	beforeCut, cutFromLedger := context.WithCancel(n.ctx)
	var isHealed atomic.Bool
	n.publisherConfig.Ledger = n.ledger.NewClientWith(client.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && !isHealed.Load() {
			context.AfterFunc(beforeCut, func() { _ = socket.Close() })
			err = beforeCut.Err()
		}
		return socket, err
	}})
	n.restartPublisher()
	return cutFromLedger, func() { isHealed.Store(true) }
}

func TestStreamFlowsWhileOnlyThePublisherMissesRouteChanges(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	cutFromLedger, healCut := n.restartPublisherBehindCut()
	subscription, _ := n.subscribe()
	cutFromLedger()

	replacement := n.replaceRelay(1)
	atReplacement := n.subscribeAtPrimary(replacement, n.lastSequence)
	n.setFilters(dropFrame)
	n.relays[replacement].setFilter(nil)
	payloads := n.publishBatches(5)
	require.Equal(t, replacement, n.requireMessages(atReplacement, payloads).Relay, "the new relay follows its peers")
	n.setFilters(nil)

	n.replaceRelay(2)
	n.replaceRelay(3)
	unconfirmed := []byte("two of the publisher's five relays remain")
	_, err := n.publisher.Publish(n.ctx, n.stream, unconfirmed)
	require.NoError(t, err)
	n.requireMessages(subscription, append(payloads, unconfirmed))
	payloads = nil
	n.ledger.WaitUntil("the replaced relays have drained, and Flush fails", func() bool {
		_, err := n.publisher.Publish(n.ctx, n.stream, unconfirmed)
		require.NoError(t, err)
		payloads = append(payloads, unconfirmed)
		ctx, cancel := context.WithTimeout(n.ctx, time.Second)
		defer cancel()
		return errors.Is(n.publisher.Flush(ctx), publisher.ErrUnconfirmed)
	})

	healCut()
	n.requireMessages(subscription, append(payloads, n.publishBatches(1)...))
}

func (n *testNetwork) setNewPublisherKey() {
	require.NoError(n.t, n.publisher.Close())
	n.replacePublisherKey()
}

func (n *testNetwork) replacePublisherKey() {
	n.publisherConfig.Key, n.publisherConfig.StateDirectory = identity.GenerateKey(), n.t.TempDir()
	update := &apiv1.StreamUpdate{StreamId: uint32(n.stream), PublisherKey: n.publisherConfig.Key.Public().Bytes()}
	n.ledger.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{update}}))
}

func TestPublisherStartsAfterTwoKeyReplacementsInARow(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	for range 2 {
		n.setNewPublisherKey()
		n.setRoutes(n.getRoute())
	}
	n.openPublisher()
	n.exchangeMessages(subscription, 2)
}

func TestRelayThatReturnsAfterTwoKeyReplacementsGetsThePublishersBatches(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.publishToAllRelays(1, 8)
	returning := n.relays[1]
	returning.server.SetRoutes(nil)
	delete(n.relays, returning.id)
	for range 2 {
		n.setNewPublisherKey()
		n.setRoutes(n.getRoute())
		n.openPublisher()
		n.publishBatches(1)
	}
	returning.server.SetRoutes([]*apiv1.StreamRoute{n.getRoute()})
	n.ledger.WaitUntil("the relay has the last run's message", func() bool { return returning.server.GetStatistics().ReceivedCount >= 2 })
}
