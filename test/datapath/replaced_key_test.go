package datapath_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// publishFutureRun sends target one message of an unregistered run that is 30 s ahead, and returns its payload. The other relays first
// learn that key is replaced. Otherwise they could fetch the run from target, and the next publisher would continue above it.
func (n *testNetwork) publishFutureRun(key identity.PrivateKey, target *testRelay) [][]byte {
	route, network := n.getRoute(), n.ledger.Client.NetworkID()
	for _, other := range n.relays {
		if other != target {
			other.server.SetRoutes([]*apiv1.StreamRoute{route})
		}
	}
	secret, err := payloadkey.NewPublisherSecret(key, n.sponsor.ServiceKey.Public())
	require.NoError(n.t, err)
	stream := wiretest.Stream{Key: key, Network: network, Scope: protocol.GetStreamScope(network, route), ID: n.stream}
	stream.KeyID, stream.PayloadKey = secret.DeriveKey(stream.Scope, payloadkey.GetHour(time.Now()))
	run := stream.StartRun(wire.Run{Generation: wire.GetMinGeneration(time.Now().Add(30 * time.Second)), ID: 1}, 0, true)

	certificate, err := transport.NewCertificate(key)
	require.NoError(n.t, err)
	endpoint := &apiv1.RelayEndpoint{Address: target.listenerConfig.Address, NodeKey: target.listenerConfig.Key.Public().Bytes()}
	connection, err := relayclient.Dial(n.ctx, nil, endpoint, certificate)
	require.NoError(n.t, err)
	n.t.Cleanup(connection.Close)
	receivedCount := target.server.GetStatistics().ReceivedCount
	attach := wire.EncodeControl(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{uint32(n.stream)}})
	require.NoError(n.t, connection.WriteFrames(slices.Concat(attach, run.SignPayloads(time.Now(), "forged"))))
	n.ledger.WaitUntil("the relay has the run", func() bool { return target.server.GetStatistics().ReceivedCount > receivedCount })
	return [][]byte{[]byte("forged")}
}

func TestSubscriberAndRelayLeaveAFutureRunOfTheReplacedKey(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	subscription, primary := n.subscribe()
	replacedKey := n.publisherConfig.Key
	n.setNewPublisherKey()
	forged := n.publishFutureRun(replacedKey, primary)
	gap := n.requireGap(subscription)
	n.requireMessages(subscription, forged)
	n.openPublisher()
	n.setRoutes(n.getRoute())

	payloads := n.publishUntilAbove(gap.Through)
	require.True(t, n.requireGap(subscription).IsUncertain)
	n.requireMessages(subscription, payloads)
	n.ledger.WaitUntil("the primary delivers", func() bool { return n.exchangeMessages(subscription, 1).Relay == primary.id })
}

// publishUntilAbove returns the first payload that the publisher numbers above sequence, which a subscriber's cursor makes it do.
func (n *testNetwork) publishUntilAbove(sequence protocol.Sequence) (payloads [][]byte) {
	n.ledger.WaitUntil("the publisher is above the subscriber", func() bool {
		time.Sleep(100 * time.Millisecond)
		payloads = n.publishBatches(1)
		return n.lastSequence > sequence
	})
	return payloads
}

func TestPrimaryCannotKeepANewSubscriberOnTheReplacedKey(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: time.Hour})
	earlier, primary := n.subscribe()
	earlier.Close()
	replacedKey := n.publisherConfig.Key
	n.setNewPublisherKey()
	n.publishFutureRun(replacedKey, primary)
	n.openPublisher()
	payloads := n.publishBatches(2)
	n.waitForIssuersKey()

	subscription := n.subscribeWith(n.newRequest())
	n.ledger.WaitUntil("the subscription has a message of the current key", func() bool {
		payloads = append(payloads, n.publishBatches(1)...)
		message, err := subscription.Next(n.ledger.NewContext())
		return err == nil && slices.ContainsFunc(payloads, func(payload []byte) bool { return bytes.Equal(payload, message.Payload) })
	})
}

func (n *testNetwork) waitForIssuersKey() {
	pool, request := issuerclient.NewPool(nil), n.newRequest()
	defer pool.Close()
	session := pool.NewSession(request.Source.IssuerAddress, request.Source.ServiceKey, streamName, identity.GenerateKey())
	n.ledger.WaitUntil("the issuer knows the publisher key", func() bool {
		grant, _ := session.RequestGrant(n.ctx, request.Token)
		return bytes.Equal(grant.GetRoute().GetPublisherKey(), n.publisherConfig.Key.Public().Bytes())
	})
}

func TestSubscriberRepairsBatchesOfTheReplacedKeyThatItsPrimaryLacks(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	earlier, primary := n.subscribe()
	earlier.Close()
	request := n.newRequest()
	request.AfterSequence = n.lastSequence
	ofReplacedKey := n.publishToAllRelays(3, 8)
	n.setNewPublisherKey()
	n.restartRelays(primary)
	n.openPublisher()
	ofCurrentKey := n.publishBatches(2)
	n.waitForIssuersKey()

	subscription := n.subscribeWith(request)
	n.requireMessages(subscription, ofReplacedKey)
	n.requireMessages(subscription, ofCurrentKey)
}
