//go:build linux

package gateway_test

import (
	"bufio"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/require"
)

func TestGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "http", "quotes", "eq/BRK.B", "scores/1", "taken", "kept", "durable", "bulk", "secret", "page", "crash", "match/1", "tls", "refused", "latest")
	n.runSubtests(t, map[string]func(*testing.T, *network){
		"HTTP": testHTTP, "NATS": testNATS, "Wildcard": testWildcard, "Takeover": testTakeover, "DurableSource": testDurableSource,
		"SlowClients": testSlowClients, "Access": testAccess, "WebPages": testWebPages,
		"LastValues": testLastValues, "Gap": testGap, "ClosedWhileDown": testClosedWhileDown, "TLS": testTLS, "RefusedReplay": testRefusedReplay,
	})
}

func testHTTP(t *testing.T, n *network) {
	g := n.startGateway("http", "--publish", "http", "--subscribe", n.getURL("http", "http"))
	url := g.httpURL + "http"
	nextEvent := openEvents(t, url, "")
	startID := nextEvent("subscribed").id

	first := requirePost(t, http.StatusOK, url+"?subject=eq.AAPL", "a\n\nevent: gap\r\n")
	require.Contains(t, requirePost(t, http.StatusBadRequest, url+"?subject=a..b", "").Error, "subject")
	require.Contains(t, requirePost(t, http.StatusRequestEntityTooLarge, url, strings.Repeat("x", 16<<10+1)).Error, "16384")
	require.Contains(t, requirePost(t, http.StatusNotFound, g.httpURL+"quotes", "").Error, "quotes")
	second := requirePost(t, http.StatusOK, url, "\xff\x00")
	require.Equal(t, first.Sequence+1, second.Sequence)

	received := nextEvent("message")
	require.Equal(t, document{Stream: "http", Sequence: first.Sequence, Subject: "eq.AAPL", Payload: "a\n\nevent: gap\r\n"}, received.document)
	require.Equal(t, []byte{0xff, 0}, nextEvent("message").PayloadBase64)

	g.Signal(syscall.SIGTERM)
	waitUntil(t, "the gateway exits", func() bool { _, hasExited := g.GetExitCode(); return hasExited })
	code, _ := g.GetExitCode()
	require.Zero(t, code)
	require.NoError(t, g.Start())
	g.waitUntilReady(t)
	require.Equal(t, second.Sequence, openEvents(t, url, received.id)("message").Sequence)
	require.Equal(t, second.Sequence, openEvents(t, url+"?after="+received.id, "")("message").Sequence)
	require.Equal(t, first.Sequence, openEvents(t, url, startID)("message").Sequence, "a client without a message resumes too")
}

func testNATS(t *testing.T, n *network) {
	g := n.startGateway("nats", "--publish", "quotes", "--publish", "eq/BRK.B", "--nats-route", "md.*.>=quotes",
		"--subscribe", n.getURL("quotes", "quotes"), "--subscribe", n.getURL("quotes", "eq/*"))
	g.waitForSubscriptions(t, 2)
	denials := make(chan error, 1)
	connection := connectNATS(t, g.natsAddress, nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) { denials <- err }))
	nextMessage, nextError := subscribeNATS(t, connection, "streamjury.out.>"), subscribeNATS(t, connection, "streamjury.errors")
	request := func(subject, payload string) document {
		reply, err := connection.Request(subject, []byte(payload), waitTimeout)
		require.NoError(t, err)
		return parseDocument(t, reply.Data)
	}

	require.NoError(t, connection.Publish("streamjury.out.quotes._", []byte("forged")))
	require.ErrorIs(t, <-denials, nats.ErrPermissionViolation)
	require.NoError(t, connection.PublishRequest("streamjury.in.absent", "streamjury.out.quotes._", nil))
	require.Contains(t, parseDocument(t, nextError().Data).Error, "unknown stream")
	require.Contains(t, request("md.eq.AAPL", strings.Repeat("x", 17000)).Error, "too large")
	require.Equal(t, "md.eq.AAPL", parseDocument(t, nextError().Data).NATSSubject)

	require.NoError(t, connection.Publish("md.eq.AAPL", []byte("189.50")))
	confirmed := request("streamjury.in.quotes._.fx.EURUSD", "1.08")
	first, second := nextMessage(), nextMessage()
	require.Equal(t, "streamjury.out.quotes._.md.eq.AAPL 189.50", first.Subject+" "+string(first.Data))
	require.Equal(t, "streamjury.out.quotes._.fx.EURUSD 1.08", second.Subject+" "+string(second.Data))
	require.Equal(t, strconv.FormatUint(confirmed.Sequence, 10), second.Header.Get("Streamjury-Sequence"))
	require.Equal(t, first.Header.Get("Streamjury-Sequence"), second.Header.Get("Streamjury-Previous-Sequence"))
	require.Equal(t, "eq/BRK.B", request("streamjury.in.eq.BRK%2EB", "1").Stream)
	require.Equal(t, "streamjury.out.eq.BRK%2EB._", nextMessage().Subject)
}

func testWildcard(t *testing.T, n *network) {
	g := n.startGateway("wildcard", "--subscribe", n.getURL("quotes", "scores/*"))
	g.waitForSubscriptions(t, 1)
	nextMessage := subscribeNATS(t, connectNATS(t, g.natsAddress), "streamjury.out.scores.*._")
	nextEvent := openEvents(t, g.httpURL+"*", "")
	id := nextEvent("subscribed").id

	n.createStreams("scores/2")
	source := n.startGateway("wildcard-source", "--publish", "scores/2")
	requirePost(t, http.StatusOK, source.httpURL+"scores/2", "0-0")
	require.Equal(t, "0-0", string(nextMessage().Data), "a new stream starts with its first message")
	received := nextEvent("message")
	require.Equal(t, "scores/2", received.Stream)

	requirePost(t, http.StatusOK, source.httpURL+"scores/2", "1-0")
	require.Equal(t, "0-0", openEvents(t, g.httpURL+"scores/*", id)("message").Payload, "a reconnection without cursors skips nothing")
	require.Equal(t, "1-0", openEvents(t, fmt.Sprintf("%sscores/*?after=scores/2:%d", g.httpURL, received.Sequence), "")("message").Payload)
}

func testLastValues(t *testing.T, n *network) {
	g := n.startGateway("latest", "--publish", "latest", "--retain", "eq.*", "--subscribe", n.getURL("latest", "latest"))
	g.waitForSubscriptions(t, 1)
	url, connection := g.httpURL+"latest", connectNATS(t, g.natsAddress)
	requirePost(t, http.StatusOK, url+"?subject=eq.AAPL", "1")
	requirePost(t, http.StatusOK, url+"?subject=plain", "not retained")
	requirePost(t, http.StatusBadRequest, url+"?retain=maybe", "")
	requirePost(t, http.StatusOK, url+"?subject=fx.EUR&retain", "2")
	_, err := connection.RequestMsg(&nats.Msg{Subject: "streamjury.in.latest._.fx.GBP", Data: []byte("3"), Header: nats.Header{"Streamjury-Retain": {"true"}}}, waitTimeout)
	require.NoError(t, err)
	last := strconv.FormatUint(requirePost(t, http.StatusOK, url, "4").Sequence, 10)

	nextEvent := openEvents(t, url+"?latest&subject=fx.*", "")
	require.Equal(t, []string{"2", "3"}, []string{nextEvent("message").Payload, nextEvent("message").Payload})
	require.Equal(t, last, nextEvent("live").id)
	reply, err := connection.Request("streamjury.latest.latest._.eq.AAPL", nil, waitTimeout)
	require.NoError(t, err)
	require.Equal(t, "1", string(reply.Data))
	nextReply := subscribeNATS(t, connection, "replies")
	require.NoError(t, connection.PublishRequest("streamjury.latest.latest", "replies", nil))
	for _, expected := range []string{"eq.AAPL=1", "fx.EUR=2", "fx.GBP=3", "=4"} {
		reply = nextReply()
		require.Equal(t, expected, reply.Header.Get("Streamjury-Subject")+"="+string(reply.Data))
	}
	require.Equal(t, nats.Header{"Streamjury-End": {last}}, nextReply().Header)
	reply, err = connection.Request("streamjury.latest.absent", nil, waitTimeout)
	require.NoError(t, err)
	require.Contains(t, reply.Header.Get("Streamjury-Error"), "no stream")

	requirePost(t, http.StatusOK, url+"?subject=fx.EUR", "5")
	require.Equal(t, "5", nextEvent("message").Payload)
	require.Equal(t, "5", openEvents(t, url+"?latest", last)("message").Payload, "a client that reconnects resumes")
	require.Equal(t, "1", openEvents(t, url+"?since=1h", "")("message").Payload)
}

func testGap(t *testing.T, n *network) {
	reader := n.startGateway("gap-reader", "--subscribe", n.getURL("crash", "crash"))
	reader.waitForSubscriptions(t, 1)
	nextMessage, nextEvent := subscribeNATS(t, connectNATS(t, reader.natsAddress), "streamjury.out.crash.>"), openEvents(t, reader.httpURL+"crash", "")
	nextEvent("subscribed")
	writer := n.startGateway("gap-writer", "--publish", "crash")
	before := requirePost(t, http.StatusOK, writer.httpURL+"crash", "before")
	nextEvent("message")
	waitUntil(t, "the first message arrives", func() bool { return string(nextMessage().Data) == "before" })
	writer.Stop()
	require.NoError(t, writer.Start())
	writer.waitUntilReady(t)
	after := requirePost(t, http.StatusOK, writer.httpURL+"crash", "after")

	gap := nextEvent("gap")
	require.True(t, gap.IsUncertain && gap.After <= before.Sequence && gap.Through > before.Sequence, gap)
	require.Equal(t, after.Sequence, nextEvent("message").Sequence)
	message := nextMessage()
	require.Equal(t, "streamjury.out.crash._gap", message.Subject)
	require.True(t, parseDocument(t, message.Data).IsUncertain)
	waitUntil(t, "the second message arrives", func() bool { message = nextMessage(); return string(message.Data) == "after" })
	require.Equal(t, "0", message.Header.Get("Streamjury-Previous-Sequence"))
}

func testClosedWhileDown(t *testing.T, n *network) {
	address := n.AllocateAddress()
	startOwnServer(t, address, t.TempDir())
	nextError := subscribeNATS(t, connectNATS(t, address), "streamjury.out.match.*._error")
	g := n.startGateway("closed", "--subscribe", n.getURL("quotes", "match/*"), "--nats-url", address)
	hasCursor := func() bool {
		content, _ := os.ReadFile(filepath.Join(g.DataDirectory, "gateway", "cursors.json"))
		return strings.Contains(string(content), "match/1")
	}
	waitUntil(t, "the cursor is saved", hasCursor)
	g.Stop()
	n.runCommand("stream", "close", "match/1", "--sponsor-key", "admin.key")
	require.NoError(t, g.Start())
	require.Equal(t, "match/1", parseDocument(t, nextError().Data).Stream)
	waitUntil(t, "the cursor is removed", func() bool { return !hasCursor() })
}

func testTLS(t *testing.T, n *network) {
	template := httptest.NewTLSServer(nil)
	defer template.Close()
	key, err := x509.MarshalPKCS8PrivateKey(template.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	n.writeFile("tls.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	n.writeFile("tls.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: template.Certificate().Raw})))
	g := n.startGateway("tls", "--publish", "tls", "--subscribe", n.getURL("tls", "tls"), "--gateway-tls-certificate", "tls.pem", "--gateway-tls-key", "tls.key")
	transport := template.Client().Transport.(*http.Transport)
	transport.TLSClientConfig.ServerName = template.Certificate().DNSNames[0]

	response, err := template.Client().Post(strings.Replace(g.httpURL, "http", "https", 1)+"tls", "", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	defer requireIdleHTTP2Stream(t, transport.Clone(), strings.Replace(g.httpURL, "http", "https", 1)+"tls")
	reply, err := connectNATS(t, g.natsAddress, nats.Secure(transport.TLSClientConfig.Clone())).Request("streamjury.in.tls", nil, waitTimeout)
	require.NoError(t, err)
	require.NotZero(t, parseDocument(t, reply.Data).Sequence)
}

// requireIdleHTTP2Stream waits for the comment that an idle event stream gets after the deadline of its last write.
func requireIdleHTTP2Stream(t *testing.T, transport *http.Transport, url string) {
	transport.ForceAttemptHTTP2 = true
	response, err := (&http.Client{Transport: transport, Timeout: waitTimeout}).Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 2, response.ProtoMajor, "a browser opens only six connections")
	for lines := bufio.NewScanner(response.Body); lines.Text() != ":"; {
		require.True(t, lines.Scan(), "the event stream has ended: %v", lines.Err())
	}
}

func testTakeover(t *testing.T, n *network) {
	first := n.startGateway("first", "--publish", "taken", "--publish", "kept")
	requirePost(t, http.StatusOK, first.httpURL+"taken", "first")
	requirePost(t, http.StatusOK, n.startGateway("standby", "--publish", "taken").httpURL+"taken", "standby")
	waitUntil(t, "the first gateway is superseded", func() bool {
		status, _, _ := postMessage(t.Context(), first.httpURL+"taken", "late")
		return status == http.StatusConflict
	})
	requirePost(t, http.StatusOK, first.httpURL+"kept", "the other stream continues")
}

func testDurableSource(t *testing.T, n *network) {
	address, directory := n.AllocateAddress(), t.TempDir()
	stopServer := startOwnServer(t, address, directory)
	connection := connectNATS(t, address)
	client, err := jetstream.New(connection)
	require.NoError(t, err)
	feed, err := client.CreateStream(t.Context(), jetstream.StreamConfig{Name: "FEED", Subjects: []string{"feed.*"}, Retention: jetstream.WorkQueuePolicy})
	require.NoError(t, err)
	reader := n.startGateway("durable-reader", "--subscribe", n.getURL("durable", "durable"), "--nats-url", address, "--jetstream-retention", "1h")
	reader.waitForSubscriptions(t, 1)
	nextError := subscribeNATS(t, connection, "streamjury.errors")
	publish := func(subject, payload string) {
		_, err := client.Publish(t.Context(), subject, []byte(payload))
		require.NoError(t, err)
	}
	waitUntilAcknowledged := func() {
		waitUntil(t, "the feed is acknowledged", func() bool { info, err := feed.Info(t.Context()); return err == nil && info.State.Msgs == 0 })
	}
	publish("feed.durable", "1")
	publish("feed.absent", "bad")
	publish("feed.durable", "2")
	n.startGateway("durable-writer", "--publish", "durable", "--nats-url", address, "--nats-route", "feed.*={1}", "--jetstream-source", "FEED")
	require.Equal(t, "absent", parseDocument(t, nextError().Data).Stream)
	waitUntilAcknowledged()

	stopServer()
	startOwnServer(t, address, directory)
	publish("feed.durable", "3")
	waitUntilAcknowledged()
	replay, err := client.OrderedConsumer(t.Context(), "streamjury", jetstream.OrderedConsumerConfig{FilterSubjects: []string{"streamjury.out.durable._.feed.durable"}})
	require.NoError(t, err)
	for _, expected := range []string{"1", "2", "3"} {
		message, err := replay.Next(jetstream.FetchMaxWait(waitTimeout))
		require.NoError(t, err)
		require.Equal(t, expected, string(message.Data()))
	}
}

func testRefusedReplay(t *testing.T, n *network) {
	address := n.AllocateAddress()
	startOwnServer(t, address, t.TempDir())
	connection := connectNATS(t, address)
	client, err := jetstream.New(connection)
	require.NoError(t, err)
	reader := n.startGateway("refused-reader", "--subscribe", n.getURL("refused", "refused"), "--nats-url", address, "--jetstream-retention", "1h")
	reader.waitForSubscriptions(t, 1)
	setSizeLimit := func(limit int32) {
		stored, err := client.Stream(t.Context(), "streamjury")
		require.NoError(t, err)
		config := stored.CachedInfo().Config
		config.MaxMsgSize = limit
		_, err = client.UpdateStream(t.Context(), config)
		require.NoError(t, err)
	}
	setSizeLimit(1000)
	nextMessage := subscribeNATS(t, connection, "streamjury.out.refused._")
	writer := n.startGateway("refused-writer", "--publish", "refused")
	payloads := []string{"first", strings.Repeat("x", 2000), "third"}
	for _, payload := range payloads {
		requirePost(t, http.StatusOK, writer.httpURL+"refused", payload)
	}
	waitUntil(t, "the successor of the refused message is sent", func() bool { return string(nextMessage().Data) == "third" })
	setSizeLimit(-1)
	requirePost(t, http.StatusOK, writer.httpURL+"refused", "fourth")

	replay, err := client.OrderedConsumer(t.Context(), "streamjury", jetstream.OrderedConsumerConfig{FilterSubjects: []string{"streamjury.out.refused._"}})
	require.NoError(t, err)
	for _, expected := range append(payloads, "fourth") {
		message, err := replay.Next(jetstream.FetchMaxWait(waitTimeout))
		require.NoError(t, err)
		require.Equal(t, expected, string(message.Data()))
	}
}

func testSlowClients(t *testing.T, n *network) {
	g := n.startGateway("slow", "--publish", "bulk", "--subscribe", n.getURL("bulk", "bulk"))
	g.waitForSubscriptions(t, 1)
	openEvents(t, g.httpURL+"bulk", "")("subscribed")
	unread, err := net.Dial("tcp", g.natsAddress)
	require.NoError(t, err)
	defer unread.Close()
	_, err = io.WriteString(unread, "CONNECT {}\r\nSUB streamjury.out.> 1\r\n")
	require.NoError(t, err)

	connection := connectNATS(t, g.natsAddress)
	nextMessage := subscribeNATS(t, connection, "streamjury.out.bulk._")
	const windowSize = 100
	for window := range 8 { // 13 MB exceed the sockets' buffers.
		for index := range windowSize {
			require.NoError(t, connection.Publish("streamjury.in.bulk", fmt.Appendf(nil, "%16000d", window*windowSize+index)))
		}
		for index := range windowSize {
			require.Equal(t, strconv.Itoa(window*windowSize+index), strings.TrimSpace(string(nextMessage().Data)))
		}
	}
	waitUntil(t, "the HTTP client is disconnected", func() bool { return g.getMetric("streamjury_gateway_slow_http_clients_total") == 1 })
	waitUntil(t, "the NATS client is disconnected", func() bool {
		_, err := io.WriteString(unread, "PONG\r\n")
		return err != nil
	})
}

func testAccess(t *testing.T, n *network) {
	secret := strings.Repeat("s", 32)
	n.writeFile("gateway.secret", secret)
	g := n.startGateway("access", "--publish", "secret", "--gateway-secret", "gateway.secret")
	requirePost(t, http.StatusUnauthorized, g.httpURL+"secret", "")
	requirePost(t, http.StatusOK, g.httpURL+"secret?secret="+secret, "")
	for _, token := range []string{"", "wrong"} {
		_, err := nats.Connect(g.natsAddress, nats.Token(token))
		require.ErrorIs(t, err, nats.ErrAuthorization)
	}
	connectNATS(t, g.natsAddress, nats.Token(secret))

	// The last argument makes the command fail before it listens, should the check of the address not.
	for _, flag := range []string{"--http-listen-address", "--nats-listen-address", "--mqtt-listen-address", "--nats-websocket-listen-address"} {
		_, err := n.RunCommand("gateway", "--data-directory", "unused", flag, ":1", "--subscribe", "invalid")
		require.ErrorContains(t, err, "not loopback")
	}
	_, err := n.RunCommand("gateway", "--data-directory", g.DataDirectory, "--publish", "secret", "--publisher-key", "publisher.key",
		"--http-listen-address", n.AllocateAddress(), "--nats-listen-address", n.AllocateAddress(), "--monitor-address", n.AllocateAddress())
	require.ErrorContains(t, err, "its own data directory")
	_, err = n.RunCommand("gateway", "--data-directory", "other", "--publish", "secret", "--publisher-key", "publisher.key",
		"--http-listen-address", n.AllocateAddress(), "--nats-listen-address", g.natsAddress, "--monitor-address", n.AllocateAddress())
	require.ErrorContains(t, err, "address already in use")
	requirePost(t, http.StatusOK, g.httpURL+"secret?secret="+secret, "a gateway that cannot start takes over nothing")
}
