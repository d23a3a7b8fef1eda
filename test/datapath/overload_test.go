package datapath_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/subscriber"
)

// faultyNetwork is the network of one subscriber.
type faultyNetwork struct {
	dialDelay, finishedDialCount atomic.Int64
	// refusalCount further dials fail.
	refusalCount atomic.Int64
	connections  sync.Map
}

// subscribeThrough applies network to the connections to relays. It otherwise equals subscribe.
func (n *testNetwork) subscribeThrough(network *faultyNetwork) (*subscriber.Subscription, protocol.RelayID) {
	isRelay := map[string]bool{}
	for _, assigned := range n.relays {
		isRelay[assigned.server.Addr().String()] = true
	}
	client := subscriber.NewClient(subscriber.Config{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		if !isRelay[address] {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		defer network.finishedDialCount.Add(1)
		if network.refusalCount.Add(-1) >= 0 {
			return nil, errors.New("network is unreachable")
		}
		if err := retry.Sleep(ctx, time.Duration(network.dialDelay.Load())); err != nil {
			return nil, err
		}
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			network.connections.Store(connection, nil)
		}
		return connection, err
	}})
	n.t.Cleanup(client.Close)
	subscription, err := client.Subscribe(n.ctx, n.newRequest(streamName))
	require.NoError(n.t, err)
	n.t.Cleanup(subscription.Close)
	return subscription, n.exchangeMessages(subscription, 1).Relay
}

// slowDialDelay exceeds the longest prompt dial under shortDeadlineTiming.
const slowDialDelay = 1200 * time.Millisecond

func TestSubscriberOnSlowNetworkKeepsItsLateRelay(t *testing.T) {
	n := startTimedNetwork(t, shortDeadlineTiming)
	network := new(faultyNetwork)
	subscription, primary := n.subscribeThrough(network)
	network.dialDelay.Store(int64(slowDialDelay))
	n.relays[primary].delayMessages()
	for count := 0; count < 4*failover.MaxLateCount || network.finishedDialCount.Load() < 2; count++ {
		require.Equal(t, primary, n.exchangeMessages(subscription, 1).Relay)
	}
	require.Zero(t, subscription.GetStats().LossReports)

	network.dialDelay.Store(0)
	n.ledger.WaitUntil("the subscriber moves", func() bool { return n.exchangeMessages(subscription, 1).Relay != primary })
	require.EqualValues(t, 1, subscription.GetStats().LossReports)
}

func TestSubscriberReportsNoOutageOfItsOwnNetwork(t *testing.T) {
	for name, injectFault := range map[string]func(*faultyNetwork){
		"unreachable": func(network *faultyNetwork) { network.refusalCount.Store(relayCount) },
		"slow":        func(network *faultyNetwork) { network.dialDelay.Store(int64(slowDialDelay)) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startTimedNetwork(t, shortDeadlineTiming)
			network := new(faultyNetwork)
			subscription, _ := n.subscribeThrough(network)
			injectFault(network)
			for connection := range network.connections.Range {
				_ = connection.(net.Conn).Close()
			}
			n.exchangeMessages(subscription, 1)
			require.Zero(t, subscription.GetStats().LossReports)
		})
	}
}

// longEpochTiming has a report interval that outlasts a test.
var longEpochTiming = networkTiming{epochLength: 20 * time.Minute, deadline: 30 * time.Second}

// stopRelaysInTurn stops the subscription's relay three times.
func (n *testNetwork) stopRelaysInTurn(requirePayloads requireFunc) {
	for range 3 {
		require.NoError(n.t, n.relays[requirePayloads(n.publishMessages(1, 8))].server.Close())
	}
	requirePayloads(n.publishMessages(1, 8))
}

func TestSubscriberReportsOneOfSeveralOutages(t *testing.T) {
	n := startTimedNetwork(t, longEpochTiming)
	subscription, _ := n.subscribe()
	n.stopRelaysInTurn(func(expected [][]byte) protocol.RelayID { return n.requireMessages(subscription, expected).Relay })
	require.EqualValues(t, 1, subscription.GetStats().LossReports)
}

func TestOutageReportSurvivesCallersTimeout(t *testing.T) {
	n := startTimedNetwork(t, longEpochTiming)
	network := new(faultyNetwork)
	subscription, primary := n.subscribeThrough(network)
	network.dialDelay.Store(int64(time.Hour))
	require.NoError(t, n.relays[primary].server.Close())
	ctx, cancel := context.WithTimeout(n.ctx, 200*time.Millisecond)
	defer cancel()
	_, err := subscription.Next(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	network.dialDelay.Store(0)
	n.exchangeMessages(subscription, 1)
	require.EqualValues(t, 1, subscription.GetStats().LossReports)
}
