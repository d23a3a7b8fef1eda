package datapath_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// unseenClosure closes a stream while its subscribers see nothing of it, and restarts the issuers.
type unseenClosure struct {
	// closeStream returns the payloads that were confirmed meanwhile.
	closeStream func(*testNetwork) [][]byte
	// mayHaveGapBefore is true if the last publisher may lack a witness, and hasGapAfter if no issuer knows the last route.
	mayHaveGapBefore, hasGapAfter bool
}

var unseenClosures = map[string]unseenClosure{
	"service key follows the closure": {closeStream: func(n *testNetwork) [][]byte {
		payloads := unseenChanges["publisher key is replaced"](n)
		n.closeStream()
		n.restartIssuersWithNextServiceKey()
		return payloads
	}},
	"service key follows a move and the closure": {hasGapAfter: true, closeStream: func(n *testNetwork) [][]byte {
		payloads := unseenChanges["publisher key is replaced"](n)
		n.replaceRelay(1)
		n.closeStream()
		n.restartIssuersWithNextServiceKey()
		return payloads
	}},
	"issuers missed the last move": {mayHaveGapBefore: true, closeStream: func(n *testNetwork) [][]byte {
		payloads := n.moveAndStopIssuers()
		n.replaceRelay(relayCount + 1)
		n.submitClosure()
		n.startIssuers(1)
		return payloads
	}},
	"first issuer lacks the last route":  {mayHaveGapBefore: true, closeStream: func(n *testNetwork) [][]byte { return n.closeWithEmptyIssuer(0) }},
	"second issuer lacks the last route": {mayHaveGapBefore: true, closeStream: func(n *testNetwork) [][]byte { return n.closeWithEmptyIssuer(1) }},
}

// restartIssuersWithNextServiceKey first waits until the closed stream has left the issuers' views, and so their caches.
func (n *testNetwork) restartIssuersWithNextServiceKey() {
	n.waitForIssuerAnswers("the issuer has seen the closure", func(_ *apiv1.Grant, err error) bool { return connect.CodeOf(err) == connect.CodeNotFound })
	n.stopIssuers()
	n.sponsor.ServiceKey = identity.GenerateKey()
	n.startIssuers(2)
}

// moveAndStopIssuers leaves the new route in the issuers' caches.
func (n *testNetwork) moveAndStopIssuers() [][]byte {
	payloads := unseenChanges["every relay is replaced"](n)
	n.waitForIssuers()
	n.stopIssuers()
	return payloads
}

func (n *testNetwork) closeWithEmptyIssuer(index int) [][]byte {
	payloads := n.moveAndStopIssuers()
	n.submitClosure()
	n.issuers[index].dataDirectory = ""
	n.startIssuers(1)
	return payloads
}

func TestLastGrantLeadsToTheRemainingMessages(t *testing.T) {
	for name, closure := range unseenClosures {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			subscription, reconnect := n.subscribeAndDisconnect()
			payloads := closure.closeStream(n)
			reconnect()
			if closure.mayHaveGapBefore {
				n.requireMessagesAcrossCrash(subscription, payloads)
			} else {
				n.requireMessages(subscription, payloads)
			}
			if closure.hasGapAfter {
				require.True(t, n.requireGap(subscription).IsUncertain)
			}
			n.requireEnd(subscription)
		})
	}
}
