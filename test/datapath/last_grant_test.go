package datapath_test

import (
	"testing"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// unseenClosure closes a stream while its subscribers see nothing of it, and restarts the issuers.
// Each of unseenClosures returns the payloads that were confirmed meanwhile.
var unseenClosures = map[string]func(*testNetwork) [][]byte{
	"service key follows the closure": func(n *testNetwork) [][]byte {
		payloads := unseenChanges["publisher key is replaced"](n)
		n.closeStream()
		n.restartIssuersWithNextServiceKey()
		return payloads
	},
	"service key follows a move and the closure": func(n *testNetwork) [][]byte {
		payloads := unseenChanges["publisher key is replaced"](n)
		n.replaceRelay(1)
		n.closeStream()
		n.restartIssuersWithNextServiceKey()
		return payloads
	},
	"issuers missed the last move": func(n *testNetwork) [][]byte {
		payloads := n.moveAndStopIssuers()
		n.replaceRelay(relayCount + 1)
		n.submitClosure()
		n.startIssuers(1)
		return payloads
	},
	"first issuer lacks the last route":  func(n *testNetwork) [][]byte { return n.closeWithEmptyIssuer(0) },
	"second issuer lacks the last route": func(n *testNetwork) [][]byte { return n.closeWithEmptyIssuer(1) },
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
	for name, closeStream := range unseenClosures {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			subscription, reconnect := n.subscribeAndDisconnect()
			payloads := closeStream(n)
			reconnect()
			n.requireMessages(subscription, payloads)
			n.requireEnd(subscription)
		})
	}
}
