//go:build browser

package datapath_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

// A hidden tab delays a timeout that another timeout's callback has set. Here such a timeout never fires.
func TestBrowserLeavesFrozenPrimaryWithoutChainedTimeouts(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.runScript(`(() => {
		const original = setTimeout;
		let isInCallback = false;
		window.setTimeout = (callback, delayMs) => isInCallback ? 0 : original(() => {
			isInCallback = true;
			try { callback(); } finally { isInCallback = false; }
		}, delayMs);
	})()`)
	primary := p.startReading(nil)
	p.exchangeBatchesFor(2 * time.Second)
	primary.setFilter(dropFrame)
	require.NotEqual(t, primary.id, p.exchangeBatches(1).RelayID)
}

func getProxyPath(proxied *testRelay) string {
	return "/" + strings.TrimPrefix(proxied.listenerConfig.WebSocketAddress, "127.0.0.1:")
}

// openPageBehindProxy makes every relay's WebSocket URL a path of one proxy, which forwards a request if shouldForward returns true.
func openPageBehindProxy(t *testing.T, shouldForward func(*http.Request) bool) *browserPage {
	return openPageBehindTransport(t, shouldForward, http.DefaultTransport)
}

func openPageBehindTransport(t *testing.T, shouldForward func(*http.Request) bool, upstream http.RoundTripper) *browserPage {
	n := startNetwork(t, longEpochOptions)
	forwarder := &httputil.ReverseProxy{Transport: upstream, Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: "127.0.0.1:" + request.In.URL.Path[1:]})
	}}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if shouldForward(request) {
			forwarder.ServeHTTP(response, request)
		} else {
			response.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(proxy.Close)
	for id, proxied := range n.relays {
		n.ledger.Submit(n.ledger.AdminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_UpdateRelay{UpdateRelay: &apiv1.UpdateRelay{
			RelayId: uint32(id), Address: proxied.listenerConfig.Address,
			WebsocketUrl: "ws://" + proxy.Listener.Addr().String() + getProxyPath(proxied),
		}}})
	}
	n.stopIssuers()
	n.startIssuers(2)
	return openBrowserPage(n)
}

func TestBrowserOnASlowPathAbortsNoHandshakeBehindASharedProxy(t *testing.T) {
	p := openPageBehindProxy(t, func(*http.Request) bool {
		time.Sleep(1800 * time.Millisecond)
		return true
	})
	p.runScript(`window.WebSocket = class extends WebSocket {
		constructor(url, protocol) {
			super(url, protocol);
			window.firstSocket ??= this;
			this.addEventListener("open", () => (this.hasOpened = true));
		}
	}`)
	p.startReading(nil)
	require.True(t, evaluateScript[bool](p, "firstSocket.hasOpened === true"), "the first handshake was aborted")
}

func TestBrowserWithAnEmbedderPolicyLeavesAFrozenHandshakeAfterAProbe(t *testing.T) {
	var frozenPath atomic.Value
	p := openPageBehindProxy(t, func(request *http.Request) bool {
		frozenPath.CompareAndSwap(nil, request.URL.Path)
		isFrozen := frozenPath.Load() == request.URL.Path
		if isFrozen {
			<-request.Context().Done()
		}
		return !isFrozen
	})
	p.url = strings.Replace(p.url, "subscriber.html", "isolated.html", 1)
	p.loadPage()
	p.runScript(`window.answeredProbeCount = 0`)
	p.runScript(`window.sendRequest = fetch.bind(window)`)
	p.runScript(`window.fetch = async (url, options) => {
		if (options?.mode !== "no-cors") return sendRequest(url, options);
		options.signal.throwIfAborted();
		const response = await sendRequest(url, { ...options, signal: null }); // A slow probe outlasts the handshake's timeout.
		answeredProbeCount++;
		return response;
	}`)
	p.startReading(nil)
	p.waitUntil("answeredProbeCount > 0")
}

func TestBrowserReachesTheOnlyRelayThatAnswersBehindASharedProxy(t *testing.T) {
	var mutex sync.Mutex
	frozenAddresses := map[string]bool{}
	p := openPageBehindProxy(t, func(request *http.Request) bool {
		mutex.Lock()
		if len(frozenAddresses) < relayCount-1 {
			frozenAddresses[request.URL.Path] = true
		}
		isFrozen := frozenAddresses[request.URL.Path]
		mutex.Unlock()
		if isFrozen {
			<-request.Context().Done()
		}
		return !isFrozen
	})
	p.runScript(`window.WebSocket = class extends WebSocket {
		constructor(url, protocol) {
			const pendingCount = (window.sockets ??= []).filter((socket) => socket.readyState === WebSocket.CONNECTING).length;
			window.maxPendingCount = Math.max(window.maxPendingCount ?? 0, pendingCount);
			sockets.push(super(url, protocol));
		}
	}`)
	p.startReading(nil)
	p.exchangeBatches(3)
	require.Greater(t, evaluateScript[int](p, "sockets.length"), 1)
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, frozenAddresses, relayCount-1)
	require.Zero(t, evaluateScript[int](p, "maxPendingCount"), "a handshake waited in the browser behind another")
}

// Chromium delays every handshake of a page after many have failed.
func TestBrowserRedialsADeadRelayWithProbes(t *testing.T) {
	var deadPath atomic.Value
	var refusedProbeCount atomic.Int64
	p := openPageBehindProxy(t, func(request *http.Request) bool {
		isDead := deadPath.Load() == request.URL.Path
		if isDead && request.Method == http.MethodHead && request.Header.Get("Sec-Fetch-Mode") == "cors" {
			refusedProbeCount.Add(1)
		}
		return !isDead
	})
	p.recordSockets()
	primary := p.startReading(nil)
	p.waitForDeliveryFrom(primary)
	p.waitUntil(fmt.Sprintf("performance.getEntriesByType('resource').some(({ name, responseStatus }) => name.endsWith(%q) && responseStatus === 204)", getProxyPath(primary)))
	deadPath.Store(getProxyPath(primary))
	p.closeSockets()
	p.ledger.WaitUntil("probes have replaced handshakes", func() bool { return refusedProbeCount.Load() >= 3 })
	require.NotEqual(t, primary.id, p.exchangeBatches(1).RelayID)
	deadPath.Store("")
	p.waitForDeliveryFrom(primary)
}

func TestBrowserReturnsToARelayThatNoLongerAnswersProbes(t *testing.T) {
	var refusesProbes, refusesHandshakes atomic.Bool
	p := openPageBehindProxy(t, func(request *http.Request) bool {
		if request.Method == http.MethodHead {
			return !refusesProbes.Load()
		}
		return !refusesHandshakes.Load()
	})
	p.recordSockets()
	primary := p.startReading(nil)
	p.waitForDeliveryFrom(primary)
	refusesProbes.Store(true)
	refusesHandshakes.Store(true)
	p.closeSockets()
	p.waitUntil(fmt.Sprintf("sockets.some(({ url, readyState }) => url.endsWith(%q) && readyState === WebSocket.CLOSED)", getProxyPath(primary)))
	refusesHandshakes.Store(false)
	p.waitForDeliveryFrom(primary)
}

func (p *browserPage) recordSockets() {
	p.runScript(`window.WebSocket = class extends WebSocket {
		constructor(url, protocol) {
			(window.sockets ??= []).push(super(url, protocol));
		}
	}`)
}

// closeSockets closes and forgets the sockets that recordSockets has listed.
func (p *browserPage) closeSockets() {
	p.runScript("sockets.splice(0).forEach((socket) => socket.close())")
}

func (p *browserPage) waitForDeliveryFrom(expected *testRelay) {
	p.ledger.WaitUntil("the relay delivers", func() bool { return p.exchangeBatches(1).RelayID == expected.id })
}

func TestBrowserLiveBackupYieldsToAFailover(t *testing.T) {
	p := openBrowserPage(startNetwork(t, fullRelayOptions))
	p.requireFailoverBesideLiveBackup(p.startReading(browserOptions{"liveBackup": true}))
}

func TestBrowserGetsADepartedRelaysBacklogAfterAServiceKeyChange(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.publishToAllRelays(1, 8)
	require.Empty(t, p.tryOpen(nil))
	p.runScript(`window.iterator = subscription[Symbol.asyncIterator]()`)
	p.runScript(`window.readDeliveries = async (count) => {
		while (count-- > 0) {
			const { value } = await iterator.next();
			deliveries.push({ kind: value.kind, payload: new TextDecoder().decode(value.payload) });
		}
	}`)
	getStats := func() subscriber.Stats {
		return subscriber.Stats{PrimaryRelay: subscriber.RelayID(p.getStatistic("primaryRelayId")), Grants: uint64(p.getStatistic("grantCount"))}
	}
	p.requireDepartedBacklog(getStats, func(payloads [][]byte) {
		p.runScript(fmt.Sprintf("readDeliveries(%d)", len(payloads)))
		p.requirePayloads(payloads)
	})
}

func TestBrowserFollowsRouteChangesWithoutAnIssuer(t *testing.T) {
	for name, change := range issuerlessChanges {
		t.Run(name, func(t *testing.T) {
			p := openBrowserPage(startNetwork(t, longEpochOptions))
			primary := p.startReading(nil)
			p.stopIssuers()
			p.forgeRoutes()
			p.exchangeBatches(2)
			require.EqualValues(t, primary.id, p.getStatistic("primaryRelayId"))
			change(p.testNetwork, primary.id, func() { p.exchangeBatches(2) })
			require.Equal(t, 1, p.getStatistic("grantCount"))
		})
	}
}

func TestBrowserLearnsOfTheLaunchWithoutAGrant(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.publishToAllRelays(1, 8)
	p.launchAndDropBatches(p.startReading(browserOptions{"token": p.newToken(issuer.Claims{WithholdingLimit: 10})}))
	payloads := p.publishBatches(10)
	require.NoError(t, p.publisher.Close())
	p.requirePayloads(payloads)
	p.closeSubscription()
	require.Equal(t, []int{1, 1}, []int{p.getStatistic("withholdingReceiptCount"), p.getStatistic("grantCount")})
}
