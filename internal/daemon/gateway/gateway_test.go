package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

func FuzzSubjectsRoundTrip(f *testing.F) {
	for _, name := range []string{"quotes", "eq/BRK.B", "_/_gap/a_", "/a//b/", "% %41*>+#", "börse"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		_, _, _ = parseInputSubject(name)
		if protocol.ValidateName(name) != nil {
			return
		}
		for _, subject := range []string{"", "_.a._", "fx.EUR/USD.A+.C#.5%.%2F"} {
			encoded := formatEventSubject(encodeStreamName(name), &subscriber.Event{Kind: subscriber.EventMessage, Message: subscriber.Message{Subject: subject}})
			require.True(t, server.IsValidPublishSubject(encoded), encoded)
			require.False(t, strings.ContainsAny(encoded, "/+#"), encoded)
			parsedName, parsedSubject, err := parseInputSubject(encoded)
			require.NoError(t, err)
			require.Equal(t, []string{name, subject}, []string{parsedName, parsedSubject})
		}
	})
}

func TestRoutes(t *testing.T) {
	parseRoutes := func(texts ...string) (inputRouter, error) {
		var routes []Route
		for _, text := range texts {
			route, err := ParseRoute(text)
			if err != nil {
				return inputRouter{}, err
			}
			routes = append(routes, route)
		}
		return newInputRouter("streamjury", routes)
	}
	router, err := parseRoutes("md.*.*={2}/{1}", "news.>=news")
	require.NoError(t, err)
	for natsSubject, expectedName := range map[string]string{"md.eq.{1}": "{1}/eq", "news.a.b": "news"} {
		name, subject, err := router.resolveSubject(natsSubject)
		require.NoError(t, err)
		require.Equal(t, []string{expectedName, natsSubject}, []string{name, subject})
	}
	for expected, texts := range map[string][]string{
		"FILTER=STREAM": {"md.>"}, "placeholder": {"md.*={2}"}, `overlaps "streamjury.>"`: {">=all"}, `overlaps "md.>"`: {"md.>=a", "md.eq=b"},
	} {
		_, err := parseRoutes(texts...)
		require.ErrorContains(t, err, expected)
	}
}

func TestWatchlistSelection(t *testing.T) {
	list := gateway{Config: Config{Watchlist: subscriber.WatchRequest{Sources: []subscriber.Source{{StreamName: "quotes"}, {StreamName: "scores/*"}}}}}
	for pattern, expected := range map[string][]string{
		"*": {"quotes", "scores/*"}, "scores/1": {"scores/1"}, "scores/a*": {"scores/a*"}, "q*": {"quotes"}, "quote": nil,
	} {
		var names []string
		for _, source := range list.selectStreams(pattern).Sources {
			names = append(names, source.StreamName)
		}
		require.Equal(t, expected, names, pattern)
	}
}

func TestCursorsOfRequest(t *testing.T) {
	parsed, err := parseCursors("a*", []string{"a:b:18446744073709551615", "a:2"})
	require.NoError(t, err)
	require.Equal(t, subscriber.Cursors{"a:b": 1<<64 - 1, "a": 2}, parsed)
	for _, value := range []string{"5", "b:5", "a:", "a:-1"} {
		_, err := parseCursors("a*", []string{value})
		require.Error(t, err, value)
	}
}

func TestFullStreamRefusesInputAndDelaysNoOther(t *testing.T) {
	queues, unblock, isPublished := newInputQueues(), make(chan struct{}), make(chan struct{})
	var order []int
	for index := 0; ; index++ {
		err := queues.tryPush(input{
			streamName: "blocked", size: 1 << 20,
			publish: func() (receipt, error) { <-unblock; return receipt{}, nil },
			confirm: func(receipt) { order = append(order, index) },
		})
		if err != nil {
			require.Equal(t, maxStreamInputBytes>>20, index)
			break
		}
	}
	require.NoError(t, queues.tryPush(input{streamName: "other", publish: func() (receipt, error) { close(isPublished); return receipt{}, nil }}))
	<-isPublished
	close(unblock)
	queues.workers.Wait()
	require.Len(t, order, maxStreamInputBytes>>20)
	require.IsIncreasing(t, order)
	require.Empty(t, queues.streams)
	require.Zero(t, queues.size)
}

func TestPublicAddressNeedsSecretAndTLS(t *testing.T) {
	require.NoError(t, Access{}.CheckAddress("[::1]:1"))
	require.ErrorContains(t, Access{TLS: new(tls.Config), AllowsPlaintext: true}.CheckAddress(":1"), "gateway_secret")
	require.ErrorContains(t, Access{Secret: "secret"}.CheckAddress(":1"), "gateway_tls_certificate")
	require.NoError(t, Access{Secret: "secret", TLS: new(tls.Config)}.CheckAddress(":1"))
}

func TestWebPagesAreRefused(t *testing.T) {
	handler := Access{AllowedOrigins: []string{"https://listed.example"}}.guardHandler(http.NotFoundHandler())
	for _, test := range []struct {
		host, origin   string
		expectedStatus int
	}{
		{"localhost:1", "", http.StatusNotFound}, {"[::1]:1", "https://listed.example", http.StatusNotFound},
		{"localhost:1", "https://other.example", http.StatusForbidden}, {"rebound.example:1", "", http.StatusForbidden},
	} {
		request, response := httptest.NewRequest(http.MethodPost, "http://"+test.host, nil), httptest.NewRecorder()
		request.Header.Set("Origin", test.origin)
		handler.ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, test)
	}
}

func TestRouteMustLeadToPublishedStream(t *testing.T) {
	for text, isAccepted := range map[string]bool{
		"a=quotes": true, "a=scores": false, "*={1}": true, "*=eq/{1}": true, "*=e{1}": true, "*=eq/us/{1}": true, "*=fx/{1}": false, "*=q{1}x": false,
	} {
		route, err := ParseRoute(strings.Replace(text, "*=", "a.*=", 1))
		require.NoError(t, err)
		require.Equal(t, isAccepted, NATSConfig{Prefix: "streamjury", Routes: []Route{route}}.Validate([]string{"quotes", "eq/*"}) == nil, text)
	}
}

func TestReplyCannotBecomeInputOrOutput(t *testing.T) {
	route, err := ParseRoute("md.>=quotes")
	require.NoError(t, err)
	g := gateway{Config: Config{NATS: NATSConfig{Prefix: "streamjury", Routes: []Route{route}}}}
	for reply, expected := range map[string]bool{"_INBOX.1": true, "md.AAPL": false, "streamjury.out.quotes._": false, "$MQTT.msgs.a": false} {
		require.Equal(t, expected, g.mayReply(&nats.Msg{Reply: reply}), reply)
	}
	for subject, expected := range map[string]bool{"streamjury.out.quotes._": true, "reply": false} {
		require.Equal(t, expected, g.isOutputRefused(fmt.Errorf("%w: Permissions Violation for Publish to %q", nats.ErrPermissionViolation, subject)))
	}
}

func TestOriginsAreNormalized(t *testing.T) {
	for text, expected := range map[string]string{
		"https://App.example.com/": "https://app.example.com", "https://a.example:443": "https://a.example", "http://[::1]:8000": "http://[::1]:8000",
		"*": "", "https://*.example.com": "", "example.com": "", "https://example.com/page": "",
	} {
		origin, err := ParseOrigin(text)
		require.Equal(t, expected, origin)
		require.Equal(t, expected == "", err != nil, text)
	}
}

func TestSecretIsAcceptedInEachForm(t *testing.T) {
	handler := Access{Secret: "secret"}.guardHandler(http.NotFoundHandler())
	for _, test := range []struct {
		authorization, query string
		expectedStatus       int
	}{
		{"bearer secret", "", http.StatusNotFound}, {"Basic cHJveHk6", "secret", http.StatusNotFound},
		{"Basic secret", "", http.StatusUnauthorized}, {"Bearer ", "", http.StatusUnauthorized},
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/?secret="+test.query, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", test.authorization)
		handler.ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, test)
	}
}

func TestStalledStreamsLeaveSlotsForOthers(t *testing.T) {
	pool, count := newSlotPool(1024), 0
	for pool.tryAcquire("busy", false) {
		count++
	}
	require.Equal(t, 768, count)
	for range count {
		pool.releaseSlot("busy")
	}
	require.Empty(t, pool.counts)
	for index := range 2000 {
		pool.tryAcquire(fmt.Sprint("stalled", index), true)
	}
	require.Equal(t, 512, pool.totalCount)
	require.True(t, pool.tryAcquire("healthy", false))
}

func TestStoreErrorOfEmbeddedServerStopsGateway(t *testing.T) {
	ctx, stop := context.WithCancelCause(t.Context())
	logger := serverLogger{slog.New(slog.DiscardHandler), stop}
	logger.Errorf("%s - authentication error", "critical write error")
	require.NoError(t, ctx.Err())
	logger.Errorf("JetStream stream '%s > %s' critical write error: %v", "$G", "streamjury", syscall.ENOSPC)
	require.ErrorContains(t, context.Cause(ctx), syscall.ENOSPC.Error())
}

func TestSourceCannotBeReplayStream(t *testing.T) {
	config := NATSConfig{Prefix: "streamjury", SourceStream: "streamjury"}
	require.NoError(t, config.Validate(nil))
	config.ReplayRetention = 1
	require.ErrorContains(t, config.Validate(nil), "name of the replay stream")
}
