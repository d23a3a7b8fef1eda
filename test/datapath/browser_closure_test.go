//go:build browser

package datapath_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// blockPage stops the page's event loop while action runs, as a browser freezes a background tab.
func (p *browserPage) blockPage(action func()) {
	isBlocked, isReleased := make(chan struct{}), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		close(isBlocked)
		<-isReleased
		response.Header().Set("Access-Control-Allow-Origin", "*")
	}))
	defer server.Close()
	defer close(isReleased)
	p.runScript(fmt.Sprintf("setTimeout(() => { const request = new XMLHttpRequest(); request.open('GET', %q, false); request.send(); }, 100)", server.URL))
	<-isBlocked
	action()
}

func (p *browserPage) requireStreamEnd() {
	p.t.Helper()
	p.waitUntil("window.endReason?.startsWith('unknown-stream')")
	require.Zero(p.t, evaluateScript[int](p, "deliveries.length"))
}

func startReadingPage(t *testing.T) *browserPage {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	p.publishToAllRelays(1, 8)
	p.startReading(nil)
	p.exchangeBatches(1)
	return p
}

func TestBrowserGetsWhatFollowedAnUnseenChangeOfAClosedStream(t *testing.T) {
	for name, applyChange := range unseenChanges {
		t.Run(name, func(t *testing.T) {
			p := startReadingPage(t)
			var payloads [][]byte
			p.blockPage(func() {
				payloads = applyChange(p.testNetwork)
				p.closeStream()
			})
			p.waitUntil("window.endReason?.startsWith('unknown-stream')")
			p.requirePayloads(payloads)
			p.requireStreamEnd()
		})
	}
}

func TestBrowserEndsAClosedStreamThatItsRelaysForgotWithAGap(t *testing.T) {
	p := startReadingPage(t)
	p.setFilters(dropFrame)
	p.forgetLastMessages()
	p.setFilters(nil)
	p.closeStream()
	require.GreaterOrEqual(t, p.takeDeliveries(1)[0].Through, p.lastSequence)
	p.requireStreamEnd()
}

func TestBrowserThatAwaitsAKeyEndsWithItsStream(t *testing.T) {
	p := startReadingPage(t)
	p.closeBeforeTheIssuersHaveTheKey(p.skipServiceKey)
	p.waitUntil("window.endReason?.startsWith('unknown-stream')")
	require.True(t, evaluateScript[bool](p, "deliveries.length > 0 && deliveries.every(({ kind }) => kind === 'gap')"))
}

func TestBrowserReadsAClosedStreamWithAServiceKeyThatNoIssuerHadWhileItWasOpen(t *testing.T) {
	p := startReadingPage(t)
	p.requirePayloads(p.closeBeforeTheIssuersHaveTheKey(p.discardIssuerDirectories))
	p.requireStreamEnd()
}

func TestBrowserFollowsTheLastGrantToTheRemainingMessages(t *testing.T) {
	for name, closeStream := range unseenClosures {
		t.Run(name, func(t *testing.T) {
			p := startReadingPage(t)
			var payloads [][]byte
			p.blockPage(func() { payloads = closeStream(p.testNetwork) })
			p.waitUntil("window.endReason?.startsWith('unknown-stream')")
			require.Equal(t, len(payloads), evaluateScript[int](p, "deliveries.length"))
			p.requirePayloads(payloads)
			p.requireStreamEnd()
		})
	}
}

func TestBrowserDenialAfterAClosureEndsTheSubscriptionAsDenied(t *testing.T) {
	p := openBrowserPage(startNetwork(t, shortTicketOptions))
	p.publishToAllRelays(1, 8)
	require.Empty(t, p.tryOpen(nil))
	p.denyAfterClosure(func() int { return p.getStatistic("byteCount") }, func() int { return p.getStatistic("grantCount") })
	p.waitUntil("subscription.status.state === 'ended'")
	p.runScript("readSubscription()")
	p.waitUntil("window.endReason")
	require.Regexp(t, "^denied", evaluateScript[string](p, "endReason"))
}

func TestBrowserEndsWithoutAGapIfOnlyTheIssuerKnowsOfTheClosure(t *testing.T) {
	p := openBrowserPage(startNetwork(t, lateDenialOptions)) // Only a renewal shows the closure.
	p.publishToAllRelays(1, 8)
	p.startReading(nil)
	p.exchangeBatches(1)
	p.waitForIssuers()
	p.ledger.Submit(p.sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(p.stream)}))
	p.requireStreamEnd()
}

func TestBrowserContinuesOnTheOpenStreamAfterOneThatHadClosed(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	closedPayloads := p.recreateStreamUnseen()
	p.startReading(browserOptions{"afterSequence": "1"})
	p.requirePayloads(closedPayloads)
	payloads := p.publishBatches(2)
	p.reconnectIssuers()
	require.Equal(t, "gap", p.takeDeliveries(1)[0].Kind)
	p.requirePayloads(payloads)
}
