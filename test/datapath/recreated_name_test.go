package datapath_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/subscriber"
)

// recreateStreamUnseen closes the stream and creates its name again while no issuer has the ledger, and returns the closed
// stream's payloads.
func (n *testNetwork) recreateStreamUnseen() [][]byte {
	beforeCut, cutFromLedger := context.WithCancel(n.ctx)
	defer cutFromLedger()
	for index := range n.issuers {
		n.cutIssuerDials(beforeCut, index, false)
	}
	n.waitForIssuers()
	cutFromLedger()
	n.waitForIssuerAnswers("the issuer has lost the ledger", func(grant *apiv1.Grant, _ error) bool { return grant.GetStale() })
	payloads := n.publishToAllRelays(2, 8)
	require.NoError(n.t, n.publisher.Close())
	n.submitClosure()
	n.addStream()
	n.openPublisher()
	return payloads
}

func (n *testNetwork) reconnectIssuers() {
	clear(n.issuerDials[:])
	n.stopIssuers()
	n.startIssuers(0)
}

func TestSubscriptionToAStreamThatHadClosedContinuesOnTheOpenOne(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	closedPayloads, request := n.recreateStreamUnseen(), n.newRequest()
	request.AfterSequence = 1
	subscription := n.subscribeWith(request)
	n.requireMessages(subscription, closedPayloads)
	payloads := n.publishBatches(2)
	n.reconnectIssuers()
	require.True(t, n.requireGap(subscription).IsUncertain)
	n.requireMessages(subscription, payloads)
	n.exchangeMessages(subscription, 1)

	require.NoError(t, n.publisher.Close())
	n.closeStream()
	n.addStream()
	_, err := subscription.Next(n.ledger.NewContext())
	require.ErrorIs(t, err, subscriber.ErrUnknownStream, "this closure follows the subscription's start")
}
