//go:build browser

package datapath_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

func TestBrowserRenewsTicketAtAnotherIssuer(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	p.startReading(browserOptions{"tokenUrl": "/short-token"})
	p.issuers[int(p.stream)%issuerCount].stop()
	p.exchangeBatchesFor(2 * shortLifetime)
	require.Greater(t, p.getStatistic("grantCount"), 1)
}

func TestBrowserNeedsOnlyOneIssuerURL(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	for _, running := range p.issuers {
		p.startReading(browserOptions{"issuerUrl": running.browserURL})
		p.exchangeBatches(1)
		p.closeSubscription()
	}
}

func TestBrowserOutlastsItsShortTicketWithoutIssuers(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	stream := ticket.NewStream(p.ledger.Client.NetworkID(), p.getRoute())
	p.startReading(browserOptions{"issuerUrl": p.startGrantProxy(func(grant *apiv1.Grant) {
		held, issuedAt := grant.GetTicket(), protocol.Timestamp(grant.GetTimeMs())
		grant.Ticket = stream.Issue(p.sponsor.ServiceKey, protocol.Slot(held.GetSlot()), identity.PublicKey(held.GetSubscriberKey()), issuedAt.Add(shortLifetime))
		grant.RenewAtMs = int64(issuedAt.Add(shortLifetime / 2))
		stream.SignGrantKeys(p.sponsor.ServiceKey, grant)
	})})
	p.stopIssuers()
	p.exchangeBatchesFor(3 * shortLifetime)
}

func TestBrowserAccessEndsWithTheToken(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.startReading(browserOptions{"token": p.newToken(issuer.Claims{Expiry: time.Now().Add(2 * shortLifetime)})})
	p.waitUntil("window.endReason?.startsWith('denied')")
}

func TestBrowserFollowsReplacedServiceKey(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.startReading(browserOptions{"pinnedKey": p.sponsor.ServiceKey.Public().String()})
	payloads := p.publishMessages(2, 8)
	p.stopIssuers()
	p.sponsor.ServiceKey = identity.GenerateKey()
	p.startIssuers(2)
	p.setRoutes(p.getRoute())
	p.requirePayloads(append(payloads, p.publishBatches(2)...))
	for _, restarted := range p.relays {
		p.restartRelays(restarted)
		p.exchangeBatches(2)
	}
	require.Less(t, p.getStatistic("dialCount"), 50)
	require.Empty(t, p.tryOpen(nil), "the sponsor key stays valid")
}

func TestBrowserFollowsReplacedPublisherKey(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.startReading(nil)
	p.exchangeBatches(1)
	require.NoError(t, p.publisher.Close())
	p.publisherConfig.Key = identity.GenerateKey()
	p.ledger.Submit(p.sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_UpdateStreams{UpdateStreams: &apiv1.UpdateStreams{
		Updates: []*apiv1.StreamUpdate{{StreamId: uint32(p.stream), PublisherKey: p.publisherConfig.Key.Public().Bytes()}},
	}}})
	p.setRoutes(p.getRoute())
	p.openStandby()
	p.exchangeBatches(30)
	require.Zero(t, p.getStatistic("lossReportCount"))
}

func TestBrowserLeavesAFutureRunOfTheReplacedKey(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	primary, replacedKey := p.startReading(nil), p.publisherConfig.Key
	p.exchangeBatches(1)
	p.setNewPublisherKey()
	forged := p.publishFutureRun(replacedKey, primary)
	gap := p.takeDeliveries(1)[0]
	require.True(t, gap.IsUncertain)
	p.requirePayloads(forged)
	p.openPublisher()
	p.setRoutes(p.getRoute())
	payloads := p.publishUntilAbove(gap.Through)
	require.True(t, p.takeDeliveries(1)[0].IsUncertain)
	p.requirePayloads(payloads)
}

func TestBrowserReleasesItsTicketAtCloseAndReload(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	var releaseCount atomic.Int64
	proxyURL := p.startIssuerProxy(func(procedure string, body []byte) ([]byte, error) {
		if procedure == apiv1connect.IssuerServiceReleaseTicketProcedure {
			releaseCount.Add(1)
		}
		return body, nil
	})
	for _, endSubscription := range []func(){p.closeSubscription, p.loadPage} {
		p.startReading(browserOptions{"issuerUrl": proxyURL})
		endSubscription()
		p.ledger.WaitUntil("the issuer accepts a release", func() bool { return releaseCount.CompareAndSwap(1, 0) })
	}
}

// startIssuerProxy returns the URL of a proxy for an issuer, which passes each successful response to alterBody.
func (p *browserPage) startIssuerProxy(alterBody func(procedure string, body []byte) ([]byte, error)) string {
	target, err := url.Parse(p.issuers[int(p.stream)%issuerCount].browserURL)
	require.NoError(p.t, err)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Header.Del("Accept-Encoding")
		},
		ErrorHandler: func(response http.ResponseWriter, _ *http.Request, _ error) {
			response.WriteHeader(http.StatusBadGateway)
		},
		ModifyResponse: func(response *http.Response) error {
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if err == nil && response.StatusCode == http.StatusOK && response.Request.Method == http.MethodPost {
				body, err = alterBody(response.Request.URL.Path, body)
			}
			response.Header.Del("Content-Length")
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		},
	})
	p.t.Cleanup(server.Close)
	return server.URL
}

func (p *browserPage) startGrantProxy(alterGrant func(*apiv1.Grant)) string {
	return p.startIssuerProxy(func(_ string, body []byte) ([]byte, error) {
		var response apiv1.IssueTicketsResponse
		if err := response.UnmarshalVT(body); err != nil {
			return body, err
		}
		for _, result := range response.GetResults() {
			if result.GetGrant() != nil {
				alterGrant(result.GetGrant())
			}
		}
		return response.MarshalVT()
	})
}

func TestBrowserErrorsNameTheirCause(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	otherKey := identity.GenerateKey().Public()
	forgingProxy := p.startGrantProxy(func(grant *apiv1.Grant) { grant.Route.PublisherKey = otherKey.Bytes() })
	for expected, options := range map[string]browserOptions{
		`^denied: .*token`:                    {"token": ""},
		`^unknown-stream: .*"missing"`:        {"streamName": "missing"},
		`^untrusted: .*pinnedKey`:             {"pinnedKey": otherKey.String()},
		`^untrusted: .*did not sign`:          {"issuerUrl": forgingProxy},
		`^TypeError: pinnedKey`:               {"pinnedKey": "abc"},
		`^TypeError: .*"eq.A\*"`:              {"subjects": []string{"eq.A*"}},
		`^TypeError: .*startAtLatest`:         {"startAtLatest": true, "afterSequence": "1"},
		`^TypeError: afterSequence is number`: {"afterSequence": 1},
	} {
		require.Regexp(t, expected, p.tryOpen(options))
	}

	require.Contains(t, p.tryOpen(browserOptions{"openTimeoutMs": 10_000, "issuerUrl": p.startGrantProxy(func(grant *apiv1.Grant) {
		for _, endpoint := range grant.GetRoute().GetRelays() {
			endpoint.WebsocketUrl = ""
		}
	})}), "websocket_url")
	p.stopIssuers()
	require.Contains(t, p.tryOpen(browserOptions{"openTimeoutMs": 5000}), p.issuers[0].browserURL)
}

func TestBrowserDenialOfATokenFromBeforeTheExpiryIsNotFinal(t *testing.T) {
	p := openBrowserPage(startNetwork(t, lateDenialOptions))
	p.publishToAllRelays(1, 8)
	getToken := p.newLateDenialSource()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Access-Control-Allow-Origin", "*")
		_, _ = response.Write([]byte(getToken()))
	}))
	defer server.Close()
	p.startReading(browserOptions{"tokenUrl": server.URL})
	p.waitUntil("subscription.statistics.grantCount > 1 || window.endReason")
	require.Empty(t, evaluateScript[string](p, "window.endReason ?? ''"))
	p.exchangeBatches(1)
}

func TestBrowserRefusesAServiceKeyBelowThePinnedSerial(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	key := p.sponsor.Key.Public().String()
	require.Regexp(t, "^untrusted", p.tryOpen(browserOptions{"pinnedKey": key + ":serial=2,issuer=a%3A1"}))
	require.Regexp(t, "^TypeError: pinnedKey", p.tryOpen(browserOptions{"pinnedKey": key + ":serial=x"}))
	require.Empty(t, p.tryOpen(browserOptions{"pinnedKey": key + ":serial=1,issuer=a%3A1"}))
}
