//go:build browser

package datapath_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/testsupport/browsertest"
)

// browserPage runs the bundle of web/subscriber, which `make test-browser` builds, on an origin of its own.
type browserPage struct {
	*testNetwork
	tab context.Context
	url string
}

// browserOptions are those of openSubscription in testdata/subscriber.html.
type browserOptions map[string]any

type browserDelivery struct {
	Kind, Subject, Payload string
	Sequence               protocol.Sequence `json:"sequence,string"`
	After                  protocol.Sequence `json:"after,string"`
	Through                protocol.Sequence `json:"through,string"`
	IsUncertain            bool
	RelayID                protocol.RelayID
}

func openBrowserPage(n *testNetwork) *browserPage {
	require.FileExists(n.t, "../../web/subscriber/dist/subscriber.js", "run `make test-browser`")
	routes := http.NewServeMux()
	routes.Handle("/", http.FileServer(http.Dir("testdata")))
	routes.HandleFunc("/isolated.html", func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Cross-Origin-Embedder-Policy", "require-corp")
		http.ServeFile(response, request, "testdata/subscriber.html")
	})
	routes.Handle("/dist/", http.FileServer(http.Dir("../../web/subscriber")))
	routes.HandleFunc("/short-token", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintln(response, n.newToken(issuer.Claims{Expiry: time.Now().Add(shortLifetime)}))
	})
	server := httptest.NewServer(routes)
	n.t.Cleanup(server.Close)
	p := &browserPage{testNetwork: n, tab: browsertest.Start(n.t), url: server.URL + "/subscriber.html"}
	p.loadPage()
	n.t.Cleanup(func() {
		if n.t.Failed() {
			n.t.Log(evaluateScript[string](p, "window.subscription ? JSON.stringify([subscription.status.state, String(subscription.status.cause), subscription.statistics, window.endReason]) : ''"))
		}
		require.Empty(n.t, evaluateScript[[]string](p, "uncaughtErrors"))
	})
	return p
}

func (p *browserPage) loadPage() { browsertest.Run(p.tab, p.t, chromedp.Navigate(p.url)) }

func evaluateScript[Result any](p *browserPage, expression string) Result {
	p.t.Helper()
	return browsertest.Run(p.tab, p.t, chromedp.Evaluate[Result](expression, chromedp.EvalAwaitPromise))
}

// runScript does not wait for a promise.
func (p *browserPage) runScript(expression string) {
	evaluateScript[bool](p, "void ("+expression+"), true")
}

func waitForExpression(tab context.Context, t testing.TB, expression string) {
	t.Helper()
	browsertest.Run(tab, t, chromedp.Poll[bool]("Boolean("+expression+")",
		chromedp.WithPollingInterval(10*time.Millisecond), chromedp.WithPollingTimeout(ledgertest.Timeout)))
}

func (p *browserPage) waitUntil(expression string) {
	p.t.Helper()
	waitForExpression(p.tab, p.t, expression)
}

// tryOpen returns the error of Subscription.open, or "".
func (p *browserPage) tryOpen(overrides browserOptions) string {
	options := browserOptions{
		"issuerUrl": []string{p.issuers[0].browserURL, p.issuers[1].browserURL}, "streamName": streamName,
		"token": p.newToken(issuer.Claims{}), "pinnedKey": p.sponsor.Key.Public().String(),
	}
	maps.Copy(options, overrides)
	encoded, err := json.Marshal(options)
	require.NoError(p.t, err)
	return evaluateScript[string](p, fmt.Sprintf("openSubscription(%s)", encoded))
}

// startReading returns the subscription's primary.
func (p *browserPage) startReading(overrides browserOptions) *testRelay {
	require.Empty(p.t, p.tryOpen(overrides))
	p.runScript("readSubscription()")
	return p.relays[protocol.RelayID(p.getStatistic("primaryRelayId"))]
}

func (p *browserPage) closeSubscription() {
	evaluateScript[bool](p, "subscription.close().then(() => true)")
}

func (p *browserPage) getStatistic(name string) int {
	return evaluateScript[int](p, "subscription.statistics."+name)
}

func (p *browserPage) takeDeliveries(count int) []browserDelivery {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("deliveries.length >= %d", count))
	return evaluateScript[[]browserDelivery](p, fmt.Sprintf("deliveries.splice(0, %d)", count))
}

// requirePayloads fails unless exactly the expected payloads come next. It returns the last delivery.
func (p *browserPage) requirePayloads(expected [][]byte) (last browserDelivery) {
	p.t.Helper()
	for payloads := range slices.Chunk(expected, 200) {
		for index, delivery := range p.takeDeliveries(len(payloads)) {
			require.Equal(p.t, "message", delivery.Kind, "%+v", delivery)
			require.Equal(p.t, string(payloads[index]), delivery.Payload)
			last = delivery
		}
	}
	return last
}

func (p *browserPage) exchangeBatches(count int) browserDelivery {
	p.t.Helper()
	return p.requirePayloads(p.publishBatches(count))
}

func (p *browserPage) exchangeBatchesFor(duration time.Duration) {
	end := time.Now().Add(duration)
	p.ledger.WaitUntil("the duration has passed", func() bool {
		p.exchangeBatches(1)
		return time.Now().After(end)
	})
}
