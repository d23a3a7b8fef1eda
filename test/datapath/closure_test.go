package datapath_test

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

// waitForIssuers returns once every issuer grants the ledger's present route.
func (n *testNetwork) waitForIssuers() {
	expected := n.getRoute().GetRouteVersion()
	n.waitForIssuerAnswers("the issuer has the route", func(grant *apiv1.Grant, _ error) bool { return grant.GetRoute().GetRouteVersion() >= expected })
}

// waitForIssuerAnswers repeats a ticket request at each issuer until isExpected accepts the result.
func (n *testNetwork) waitForIssuerAnswers(description string, isExpected func(*apiv1.Grant, error) bool) {
	for _, running := range n.issuers {
		client := apiv1connect.NewIssuerServiceClient(http.DefaultClient, running.browserURL)
		request := &apiv1.IssueTicketRequest{
			StreamName: streamName, SubscriberKey: identity.GenerateKey().Public().Bytes(), Token: n.newToken(issuer.Claims{Subject: "observer"}),
		}
		n.ledger.WaitUntil(description, func() bool {
			return isExpected(requestTicket(n.ctx, client, request))
		})
	}
}

func requestTicket(ctx context.Context, client apiv1connect.IssuerServiceClient, request *apiv1.IssueTicketRequest) (*apiv1.Grant, error) {
	response, err := client.IssueTickets(ctx, &apiv1.IssueTicketsRequest{WireVersion: ticket.WireVersion, Requests: []*apiv1.IssueTicketRequest{request}})
	if err != nil {
		return nil, err
	}
	if result := response.GetResults()[0]; result.GetErrorCode() != 0 {
		return nil, connect.NewError(connect.Code(result.GetErrorCode()), errors.New(result.GetErrorMessage()))
	}
	return response.GetResults()[0].GetGrant(), nil
}

func (n *testNetwork) submitClosure() {
	n.ledger.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(n.stream)}))
	n.setRoutes()
}

func (n *testNetwork) closeStream() {
	n.waitForIssuers()
	n.submitClosure()
}

// unseenChanges each confirm messages, and return them, while the subscribers see nothing of the stream.
var unseenChanges = map[string]func(*testNetwork) [][]byte{
	"one relay restarts": func(n *testNetwork) [][]byte {
		payloads := n.publishToAllRelays(3, 8)
		require.NoError(n.t, n.publisher.Close())
		n.restartRelays(n.relays[1])
		return payloads
	},
	"publisher key is replaced": func(n *testNetwork) [][]byte {
		n.setNewPublisherKey()
		n.setRoutes(n.getRoute())
		n.openPublisher()
		return n.publishBatches(3)
	},
	"every relay is replaced": func(n *testNetwork) [][]byte {
		require.NoError(n.t, n.publisher.Close()) // Only the ledger has its end.
		for id := range protocol.RelayID(relayCount) {
			n.replaceRelay(id + 1)
		}
		n.restartPublisher()
		return n.publishBatches(3)
	},
}

// forgetLastMessages confirms messages, and then restarts every relay without its disk.
func (n *testNetwork) forgetLastMessages() {
	n.publishBatches(3)
	require.NoError(n.t, n.publisher.Close())
	n.restartRelays(slices.Collect(maps.Values(n.relays))...)
}

// subscribeAndDisconnect returns a subscription that reaches no relay or issuer until reconnect is called.
func (n *testNetwork) subscribeAndDisconnect() (subscription *subscriber.Subscription, reconnect func()) {
	n.publishToAllRelays(1, 8)
	subscription, err := n.trySubscribe(n.ctx, subscriber.Config{Dial: n.partition.newDialer("subscriber")}, n.newRequest())
	require.NoError(n.t, err)
	sides := map[string]int{"subscriber": 1}
	for _, running := range n.issuers {
		sides[running.address] = 0
	}
	for _, running := range n.relays {
		sides[running.listenerConfig.Address] = 0
	}
	n.partition.setSides(sides)
	return subscription, func() { n.partition.setSides(nil) }
}

func (n *testNetwork) requireEnd(subscription *subscriber.Subscription) {
	n.t.Helper()
	_, err := subscription.Next(n.ledger.NewContext())
	require.ErrorIs(n.t, err, subscriber.ErrUnknownStream)
}

func TestClosedStreamDeliversWhatFollowedAnUnseenChange(t *testing.T) {
	for name, applyChange := range unseenChanges {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			subscription, reconnect := n.subscribeAndDisconnect()
			payloads := applyChange(n)
			n.closeStream()
			reconnect()
			n.requireMessages(subscription, payloads)
			n.requireEnd(subscription)
		})
	}
}

func TestClosedStreamThatItsRelaysForgotEndsWithAGap(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, reconnect := n.subscribeAndDisconnect()
	n.forgetLastMessages()
	n.closeStream()
	reconnect()
	require.GreaterOrEqual(t, n.requireGap(subscription).Through, n.lastSequence)
	n.requireEnd(subscription)
}

func TestRestartsBetweenRunsAndBeforeTheClosureAreNoGap(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	for range 2 {
		n.restartPublisher()
		n.requireMessages(subscription, n.publishMessages(1, 8))
		require.NoError(t, n.publisher.Close())
		n.restartRelays(slices.Collect(maps.Values(n.relays))...)
	}
	n.closeStream()
	n.requireEnd(subscription)
}

// closeBeforeTheIssuersHaveTheKey confirms more than a subscription queues, under a service key that no issuer has yet.
// It returns the payloads.
func (n *testNetwork) closeBeforeTheIssuersHaveTheKey(beforeRestart func()) [][]byte {
	n.stopIssuers()
	n.sponsor.ServiceKey = identity.GenerateKey()
	n.registerServiceKey(2)
	n.setRoutes(n.getRoute())
	n.publisherConfig.StateDirectory = n.t.TempDir() // A cached route has the old key.
	n.restartPublisher()
	payloads := n.publishMessages(600, 10_000)
	n.submitClosure()
	beforeRestart()
	n.startIssuers(3)
	return payloads
}

func (n *testNetwork) discardIssuerDirectories() {
	for index := range n.issuers {
		n.issuers[index].dataDirectory = ""
	}
}

func TestClosedStreamIsReadableWithAServiceKeyThatNoIssuerHadWhileItWasOpen(t *testing.T) {
	for name, prepare := range map[string]func(*testNetwork){"same directories": func(*testNetwork) {}, "empty directories": (*testNetwork).discardIssuerDirectories} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			subscription, _ := n.subscribe()
			n.requireMessages(subscription, n.closeBeforeTheIssuersHaveTheKey(func() { prepare(n) }))
			n.requireEnd(subscription)
		})
	}
}

// skipServiceKey replaces the service key again, so that no issuer ever runs with the present one.
func (n *testNetwork) skipServiceKey() { n.sponsor.ServiceKey = identity.GenerateKey() }

func TestSubscriptionThatAwaitsAKeyEndsWithItsStream(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	n.closeBeforeTheIssuersHaveTheKey(n.skipServiceKey)
	for covered := subscriber.Sequence(0); covered < math.MaxInt64; {
		covered = n.requireGap(subscription).Through
	}
	n.requireEnd(subscription)
}

func TestRestartedIssuerGrantsTheLastKeysOfAClosedStream(t *testing.T) {
	for name, hasMoved := range map[string]bool{"same relays": false, "one other relay": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			subscription, reconnect := n.subscribeAndDisconnect()
			payloads := unseenChanges["publisher key is replaced"](n)
			if hasMoved {
				n.replaceRelay(1)
			}
			n.submitClosure()
			n.stopIssuers()
			n.discardIssuerDirectories()
			n.startIssuers(1)
			reconnect()
			n.requireMessages(subscription, payloads)
			n.requireEnd(subscription)
		})
	}
}

func TestMoveThatTheIssuerMissedBeforeAClosureIsNoGap(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, reconnect := n.subscribeAndDisconnect()
	payloads := n.publishToAllRelays(3, 8)
	require.NoError(t, n.publisher.Close())
	n.stopIssuers()
	n.replaceRelay(1)
	n.submitClosure()
	n.startIssuers(1)
	reconnect()
	n.requireMessages(subscription, payloads)
	n.requireEnd(subscription)
}

func TestServiceKeyThatFollowsTheClosureLeavesASubscriptionItsTicket(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, reconnect := n.subscribeAndDisconnect()
	payloads := n.publishToAllRelays(3, 8)
	n.replaceRelay(1) // It raises the route version as a new key does.
	n.submitClosure()
	n.stopIssuers()
	n.sponsor.ServiceKey = identity.GenerateKey()
	n.startIssuers(2)
	reconnect()
	n.requireMessages(subscription, payloads)
}

func TestClosureThatOnlyTheIssuerKnowsEndsWithoutAGap(t *testing.T) {
	n := startNetwork(t, lateDenialOptions) // Only a renewal shows the closure.
	n.publishToAllRelays(1, 8)
	subscription, _ := n.subscribe()
	n.requireMessages(subscription, n.publishToAllRelays(3, 8))
	n.waitForIssuers()
	n.ledger.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(n.stream)}))
	n.requireEnd(subscription)
}
