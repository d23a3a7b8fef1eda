package datapath_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// moveToFaultyPath restarts the publisher on a path that the test controls.
func (n *testNetwork) moveToFaultyPath() *faultyPath {
	path := new(faultyPath)
	n.publisherConfig.Dial = path.dial
	n.restartPublisher()
	return path
}

// openStandby opens another publisher, with an empty disk and a clock that is an hour behind.
func (n *testNetwork) openStandby() {
	n.publisherConfig.Dial, n.publisherConfig.StateDirectory = nil, n.t.TempDir()
	n.publisherConfig.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	n.openPublisher()
}

func TestCleanRestartCostsNoGapAndNoDial(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	subscription, _ := n.subscribe()
	dialCount := subscription.GetStats().Dials
	for range 3 {
		require.NoError(t, n.publisher.Close())
		n.waitForState(subscription, subscriber.StateNoPublisher)
		n.openStandby()
		n.exchangeMessages(subscription, 2)
	}
	require.Equal(t, dialCount, subscription.GetStats().Dials)
}

func TestPublisherRestartsWithLedgerAndIssuersDown(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	n.requireMessages(subscription, n.publishToAllRelays(1, 8))
	n.ledger.StopNode(1)
	lateSubscription := n.subscribeWith(n.newRequest())
	n.stopIssuers()

	var previous subscriber.Sequence
	for range 2 {
		_ = n.publisher.Close() // A provisional run confirms nothing.
		n.openPublisher()
		sequence, err := n.publisher.Publish(n.ctx, n.stream, []byte("provisional"))
		require.NoError(t, err)
		require.Greater(t, sequence, previous)
		previous = sequence
		for _, reader := range []*subscriber.Subscription{subscription, lateSubscription} {
			require.True(t, n.requireGap(reader).IsUncertain)
			n.requireMessages(reader, [][]byte{[]byte("provisional")})
		}
	}
	n.ledger.StartNode(1)
	n.exchangeMessages(subscription, 1)
}

func TestPrimaryCannotHideTheEndOfRun(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, primary := n.subscribe()
	primary.setFilter(concealStream)
	payloads := n.publishBatches(3)
	n.restartPublisher()
	payloads = append(payloads, n.publishBatches(3)...)
	n.restartPublisher()
	primary.setFilter(nil)
	n.requireMessages(subscription, append(payloads, n.publishBatches(1)...))
}

func TestResumeAfterLossOfAllStateReportsGap(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	path := n.moveToFaultyPath()
	request := n.newRequest()
	n.publishMessages(1, 8)
	request.AfterSequence = n.lastSequence
	n.publishMessages(21, 8)
	lostSequence := n.lastSequence
	path.disconnect()
	n.restartRelays(slices.Collect(maps.Values(n.relays))...)
	n.openStandby()
	payloads := n.publishMessages(2, 8)

	subscription := n.subscribeWith(request)
	gap := n.requireGap(subscription)
	require.Equal(t, request.AfterSequence, gap.After)
	require.GreaterOrEqual(t, gap.Through, lostSequence)
	n.requireMessages(subscription, payloads)
}

func TestHalfOpenPublisherLosesNothing(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	path := n.moveToFaultyPath()
	subscription, _ := n.subscribe()
	path.breakConnections()
	n.requireMessages(subscription, n.publishMessages(100, 8))
}

func TestSupersededPublisherGetsError(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	superseded := n.publisher
	n.openStandby()
	payloads := n.publishMessages(2, 8)
	_, err := superseded.Publish(n.ctx, n.stream, []byte("from the superseded run"))
	require.ErrorIs(t, errors.Join(err, superseded.Flush(n.ctx)), publisher.ErrSuperseded)
	require.True(t, n.requireGap(subscription).IsUncertain)
	n.requireMessages(subscription, payloads)
}

func TestCleanRestartCostsNoGapWhileOneLedgerNodeIsSilent(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute, ledgerNodeCount: 3})
	subscription, _ := n.subscribe()
	n.exchangeMessages(subscription, 1)
	silentAddress := n.ledger.GetMember(1).ApiAddress
	n.publisherConfig.Ledger = n.ledger.NewClientWith(client.Config{PreferredNode: 1, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == silentAddress {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	n.restartPublisher()
	n.publishBatches(1)
	_, err := subscription.Next(n.ctx)
	require.NoError(t, err)
}
