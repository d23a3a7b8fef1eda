package datapath_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/identity"
)

// unseenClosure closes a stream while its subscribers see nothing of it, and restarts the issuers.
type unseenClosure struct {
	// closeStream returns the payloads that were confirmed meanwhile.
	closeStream func(*testNetwork) [][]byte
	// hasGapBefore is true if the last publisher has no witness, and hasGapAfter if no issuer knows the last route.
	hasGapBefore, hasGapAfter bool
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
	"issuers missed the last move": {hasGapBefore: true, hasGapAfter: true, closeStream: func(n *testNetwork) [][]byte {
		payloads := n.moveAndStopIssuers()
		n.replaceRelay(relayCount + 1)
		n.submitClosure()
		n.startIssuers(1)
		return payloads
	}},
	"first issuer lacks the last route":  {hasGapBefore: true, closeStream: func(n *testNetwork) [][]byte { return n.closeWithEmptyIssuer(0) }},
	"second issuer lacks the last route": {hasGapBefore: true, closeStream: func(n *testNetwork) [][]byte { return n.closeWithEmptyIssuer(1) }},
}

func (n *testNetwork) restartIssuersWithNextServiceKey() {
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
			if closure.hasGapBefore {
				require.True(t, n.requireGap(subscription).IsUncertain)
			}
			n.requireMessages(subscription, payloads)
			if closure.hasGapAfter {
				require.True(t, n.requireGap(subscription).IsUncertain)
			}
			n.requireEnd(subscription)
		})
	}
}
