//go:build linux

package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

const forwardedMetric = `streamjury_gateway_nats_events_total{kind="message"}`

func TestOutputHistory(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "power", "power-idle", "empty", "disk", "replicated", "oversized", "paused", "token", "since", "values", "forged", "long")
	n.runSubtests(t, map[string]func(*testing.T, *network){
		"PowerLoss": testPowerLoss, "EmptyServerDisk": testEmptyServerDisk, "UnwritableCursors": testUnwritableCursors, "ReplicatedReplay": testReplicatedReplay,
		"OversizedMessage": testOversizedMessage, "PausedClient": testPausedClient, "RefusedToken": testRefusedToken,
		"SinceReconnection": testSinceReconnection, "EmptyWildcard": testEmptyWildcard, "ManyLatestRequests": testManyLatestRequests, "Forgery": testForgery,
		"LongBacklog": testLongBacklog,
	})
}

// outputHistory records the confirmed messages of one stream.
type outputHistory struct {
	t          *testing.T
	streamName string
	writer     gateway
	confirmed  map[uint64]string
	last       uint64
}

func newOutputHistory(t *testing.T, n *network, streamName string) *outputHistory {
	return &outputHistory{t: t, streamName: streamName, writer: n.startGateway(strings.ReplaceAll(streamName, "/", "-")+"-writer", "--publish", streamName), confirmed: map[uint64]string{}}
}

func (h *outputHistory) postMessages(count int) {
	for range count {
		payload := strconv.Itoa(len(h.confirmed))
		h.last = requirePost(h.t, http.StatusOK, h.writer.httpURL+h.streamName, payload).Sequence
		h.confirmed[h.last] = payload
	}
}

func (h *outputHistory) waitForCheckpoint(reader gateway) {
	waitUntil(h.t, "the cursor is saved", func() bool {
		content, _ := os.ReadFile(filepath.Join(reader.DataDirectory, "gateway", "cursors.json"))
		return strings.Contains(string(content), fmt.Sprintf(`"%s":"%d"`, h.streamName, h.last))
	})
}

// requireCompleteReplay requires each confirmed message once and in order, without a gap.
func (h *outputHistory) requireCompleteReplay(reader gateway, address string) {
	h.t.Helper()
	h.waitForCheckpoint(reader)
	client, err := jetstream.New(connectNATS(h.t, address), jetstream.WithDefaultTimeout(waitTimeout))
	require.NoError(h.t, err)
	var replay feed
	followReplay(h.t, client, h.streamName, &replay)
	waitUntil(h.t, "the replay has the last message", func() bool {
		return slices.ContainsFunc(replay.listEvents(), func(received serverEvent) bool { return received.Sequence == h.last })
	})
	inGapCount, err := checkConfirmed(h.confirmed, replay.listEvents())
	require.NoError(h.t, err)
	require.Zero(h.t, inGapCount)
}

// testPowerLoss keeps the synced files of the gateway, and gives the embedded server an earlier store.
func testPowerLoss(t *testing.T, n *network) {
	const lostCount = 20
	h, idle := newOutputHistory(t, n, "power"), newOutputHistory(t, n, "power-idle")
	idle.postMessages(3)
	reader := n.startGateway("power-reader", "--subscribe", n.getURL("power", "power*"), "--jetstream-retention", "1h")
	reader.waitForSubscriptions(t, 2)
	h.postMessages(10)
	h.waitForCheckpoint(reader)
	store, image := filepath.Join(reader.DataDirectory, "gateway", "nats"), t.TempDir()
	reader.Signal(syscall.SIGTERM)
	require.Zero(t, reader.waitForExit(t))
	require.NoError(t, os.CopyFS(image, os.DirFS(store)))
	require.NoError(t, reader.Start())
	h.postMessages(lostCount)
	h.waitForCheckpoint(reader)
	reader.Stop()
	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.CopyFS(store, os.DirFS(image)))

	require.NoError(t, reader.Start())
	reader.waitUntilReady(t)
	reader.waitForSubscriptions(t, 2)
	h.postMessages(1)
	h.requireCompleteReplay(reader, reader.natsAddress)
	require.EqualValues(t, lostCount+1, reader.getMetric(forwardedMetric), "only the lost messages are repeated")
}

func testEmptyServerDisk(t *testing.T, n *network) {
	h, address := newOutputHistory(t, n, "empty"), n.AllocateAddress()
	stopServer := startOwnServer(t, address, t.TempDir())
	reader := n.startGateway("empty-reader", "--subscribe", n.getURL("empty", "empty"), "--nats-url", address, "--jetstream-retention", "1h")
	reader.waitForSubscriptions(t, 1)
	h.postMessages(10)
	h.waitForCheckpoint(reader)
	stopServer()
	reader.waitUntilUnready(t, "NATS connection")
	startOwnServer(t, address, t.TempDir())
	h.postMessages(1)
	h.requireCompleteReplay(reader, address)
	reader.waitUntilReady(t)
}

func testUnwritableCursors(t *testing.T, n *network) {
	h := newOutputHistory(t, n, "disk")
	reader := n.startGateway("disk-reader", "--subscribe", n.getURL("disk", "disk"))
	reader.waitForSubscriptions(t, 1)
	h.postMessages(1)
	h.waitForCheckpoint(reader)
	path := filepath.Join(reader.DataDirectory, "gateway", "cursors.json")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700)) // No file can replace it.
	h.postMessages(10)
	reader.waitUntilUnready(t, "save the position")
	require.NoError(t, os.Remove(path))
	h.waitForCheckpoint(reader)
	reader.waitUntilReady(t)
	require.EqualValues(t, len(h.confirmed), reader.getMetric(forwardedMetric), "no message is repeated")
}

func testReplicatedReplay(t *testing.T, n *network) {
	addresses, routes := map[string]string{}, map[string]string{}
	for _, name := range []string{"a", "b", "c"} {
		addresses[name], routes[name] = n.AllocateAddress(), n.AllocateAddress()
	}
	stopNodes := map[string]func(){}
	for name, address := range addresses {
		stopNodes[name] = startOwnServer(t, address, t.TempDir(), func(options *server.Options) {
			host, digits, _ := net.SplitHostPort(routes[name])
			port, _ := strconv.Atoi(digits)
			options.ServerName, options.Cluster = name, server.ClusterOpts{Name: "test", Host: host, Port: port}
			options.Routes = server.RoutesFromStr("nats://" + routes["a"] + ",nats://" + routes["b"] + ",nats://" + routes["c"])
		})
	}
	client, err := jetstream.New(connectNATS(t, addresses["a"]))
	require.NoError(t, err)
	var info *jetstream.StreamInfo
	waitUntil(t, "the replay stream has a leader", func() bool {
		stored, err := client.CreateOrUpdateStream(t.Context(), jetstream.StreamConfig{Name: "streamjury", Replicas: 3, MaxBytes: 1 << 20})
		if err == nil {
			info = stored.CachedInfo()
		}
		return err == nil && info.Cluster.Leader != ""
	})
	survivor := addresses[map[string]string{"a": "b", "b": "c", "c": "a"}[info.Cluster.Leader]]
	h, connection := newOutputHistory(t, n, "replicated"), connectNATS(t, survivor)
	nextMessage := subscribeNATS(t, connection, "streamjury.out.>")
	reader := n.startGateway("replicated-reader", "--subscribe", n.getURL("replicated", "replicated"), "--nats-url", survivor, "--jetstream-retention", "1h", "--timeout", "20s")
	reader.waitForSubscriptions(t, 1)
	h.postMessages(10)
	for range 10 {
		require.Empty(t, nextMessage().Header.Get(jetstream.ExpectedLastMsgIDHeader), "a mismatch would end a replicated stream")
	}
	stopNodes[info.Cluster.Leader]()
	h.postMessages(10)
	h.waitForCheckpoint(reader)

	client, _ = jetstream.New(connection, jetstream.WithDefaultTimeout(waitTimeout))
	stored, err := client.Stream(t.Context(), "streamjury")
	require.NoError(t, err)
	info = stored.CachedInfo()
	require.Equal(t, []any{3, int64(1 << 20), time.Hour}, []any{info.Config.Replicas, info.Config.MaxBytes, info.Config.MaxAge})
	var events []serverEvent
	for sequence := range info.State.LastSeq { // A consumer might be placed on the stopped node.
		message, err := stored.GetMsg(t.Context(), sequence+1)
		require.NoError(t, err)
		if number, err := strconv.ParseUint(message.Header.Get("Streamjury-Sequence"), 10, 64); err == nil {
			events = append(events, serverEvent{kind: "message", document: document{Sequence: number, Payload: string(message.Data)}})
		}
	}
	_, err = checkConfirmed(h.confirmed, events)
	require.NoError(t, err)
}

func testOversizedMessage(t *testing.T, n *network) {
	h, address := newOutputHistory(t, n, "oversized"), n.AllocateAddress()
	startOwnServer(t, address, t.TempDir(), func(options *server.Options) { options.MaxPayload = 16 << 10 })
	nextGap := subscribeNATS(t, connectNATS(t, address), "streamjury.out.oversized._gap")
	reader := n.startGateway("oversized-reader", "--subscribe", n.getURL("oversized", "oversized"), "--nats-url", address, "--jetstream-retention", "1h")
	reader.waitForSubscriptions(t, 1)
	h.postMessages(1)
	sequence := requirePost(t, http.StatusOK, h.writer.httpURL+"oversized", strings.Repeat("x", 16<<10)).Sequence
	h.postMessages(1)
	require.Equal(t, document{Stream: "oversized", After: sequence - 1, Through: sequence}, parseDocument(t, nextGap().Data))
	h.requireCompleteReplay(reader, address)
}

// testPausedClient requires that a client that falls behind gets a prefix of the feed, and then loses its connection.
func testPausedClient(t *testing.T, n *network) {
	const windowCount, windowSize, payloadSize = 30, 100, 16_000 // 48 MB exceed the limit and the sockets' buffers.
	g := n.startGateway("paused", "--publish", "paused", "--subscribe", n.getURL("paused", "paused"))
	g.waitForSubscriptions(t, 1)
	paused, err := net.Dial("tcp", g.natsAddress)
	require.NoError(t, err)
	defer paused.Close()
	require.NoError(t, paused.(*net.TCPConn).SetReadBuffer(256<<10))
	_, err = io.WriteString(paused, "CONNECT {}\r\nSUB streamjury.out.paused._ 1\r\nPING\r\n")
	require.NoError(t, err)
	lines := bufio.NewScanner(paused)
	for lines.Text() != "PONG" {
		require.True(t, lines.Scan())
	}
	connection := connectNATS(t, g.natsAddress)
	nextMessage := subscribeNATS(t, connection, "streamjury.out.paused._")
	for window := range windowCount {
		for index := range windowSize {
			require.NoError(t, connection.Publish("streamjury.in.paused", fmt.Appendf(nil, "%*d", payloadSize, window*windowSize+index)))
		}
		for index := range windowSize {
			require.Equal(t, strconv.Itoa(window*windowSize+index), strings.TrimSpace(string(nextMessage().Data)))
		}
	}
	require.NoError(t, paused.SetReadDeadline(time.Now().Add(waitTimeout)))
	for receivedCount := 0; receivedCount < windowCount*windowSize && lines.Scan(); {
		if len(lines.Bytes()) == payloadSize {
			require.Equal(t, strconv.Itoa(receivedCount), strings.TrimSpace(lines.Text()))
			receivedCount++
		}
	}
	require.NotErrorIs(t, lines.Err(), os.ErrDeadlineExceeded, "the client lacks messages, and is still connected")
}

func testRefusedToken(t *testing.T, n *network) {
	n.writeFile("refused.token", n.runCommand("sponsor", "token", "bob", "other", "--token-secret", "token.secret"))
	g := n.launchGateway("token", "--subscribe", n.getURL("token", "token"), "--token-file", "refused.token")
	g.waitUntilUnready(t, "every subscription")
	require.EqualValues(t, 1, g.getMetric("streamjury_gateway_failed_subscriptions"))
	n.writeFile("refused.token", n.runCommand("sponsor", "token", "bob", "token", "--token-secret", "token.secret"))
	g.waitUntilReady(t)

	partial := n.startGateway("token-partial", "--subscribe", n.getURL("token", "token"), "--subscribe", n.getURL("token", "since"), "--token-file", "refused.token")
	partial.waitForSubscriptions(t, 1)
	waitUntil(t, "one subscription has failed", func() bool { return partial.getMetric("streamjury_gateway_failed_subscriptions") == 1 })
	partial.waitUntilReady(t)
}

// testSinceReconnection lets the URL select a later time at the reconnection, as a duration does.
func testSinceReconnection(t *testing.T, n *network) {
	g := n.startGateway("since", "--publish", "since", "--subscribe", n.getURL("since", "since"))
	url := g.httpURL + "since"
	id, wildcardID := openEvents(t, url+"?since=1h", "")("subscribed").id, openEvents(t, url+"*?since=1h", "")("subscribed").id
	requirePost(t, http.StatusOK, url, "missed")
	releasedID, _, _ := strings.Cut(id, "@")
	for suffix, lastID := range map[string]string{
		"?since=2200-01-01T00:00:00Z": id, "*?since=2200-01-01T00:00:00Z": wildcardID, "?after=" + id: "", "?since=1h": releasedID, "*?since=1h": "watchlist",
		"*?since=2200-01-01T00:00:00Z&after=" + wildcardID: "", "*?after=watchlist": "", "*?since=2200-01-01T00:00:00Z&after=since:1&after=" + wildcardID: "",
	} {
		require.Equal(t, "missed", openEvents(t, url+suffix, lastID)("message").Payload, suffix)
	}
}

func testEmptyWildcard(t *testing.T, n *network) {
	g := n.startGateway("no-match", "--subscribe", n.getURL("since", "later/*"))
	id := openEvents(t, g.httpURL+"later/*", "")("started").id
	n.createStreams("later/1")
	newOutputHistory(t, n, "later/1").postMessages(1)
	require.Equal(t, "0", openEvents(t, g.httpURL+"later/*", id)("message").Payload)
}

// testManyLatestRequests compares each answer with the stream's history through its Streamjury-End.
func testManyLatestRequests(t *testing.T, n *network) {
	const roundCount, subjectCount = 300, 7
	g := n.startGateway("values", "--publish", "values", "--retain", "eq.*", "--subscribe", n.getURL("values", "values"))
	g.waitForSubscriptions(t, 1)
	connection, expected := connectNATS(t, g.natsAddress), map[string]string{}
	nextMessage, nextReply := subscribeNATS(t, connection, "streamjury.out.values.>"), subscribeNATS(t, connection, "replies")
	for round := range roundCount {
		subject, payload := fmt.Sprint("eq.", round%subjectCount), strconv.Itoa(round)
		if round%5 == 0 {
			payload = ""
		} else if round%3 == 0 {
			subject = "plain"
		}
		require.NoError(t, connection.Publish("streamjury.in.values._."+subject, []byte(payload)))
		sequence := nextMessage().Header.Get("Streamjury-Sequence")
		require.NoError(t, connection.PublishRequest("streamjury.latest.values", "replies", nil))
		values, reply := map[string]string{}, nextReply()
		for ; reply.Header.Get("Streamjury-Sequence") != ""; reply = nextReply() {
			values[reply.Header.Get("Streamjury-Subject")] = string(reply.Data)
		}
		if strings.Contains(reply.Header.Get("Streamjury-Error"), "may be lost") { // On an overloaded host no majority of relays may answer in time.
			reply.Header.Del("Streamjury-Error")
		}
		require.Equal(t, nats.Header{"Streamjury-End": {sequence}}, reply.Header, "round %d", round)
		expected[subject] = payload
		require.Equal(t, expected, values, "round %d", round)
		if payload == "" || subject == "plain" {
			delete(expected, subject)
		}
	}
	joinCount := g.getMetric("streamjury_gateway_latest_subscriptions_total")
	require.True(t, joinCount > 0 && joinCount < roundCount*2/3, "%v subscriptions", joinCount)
}

// testLongBacklog reads a backlog steadily, for longer than a client may be behind.
func testLongBacklog(t *testing.T, n *network) {
	const messageCount, readInterval = 1200, 15 * time.Millisecond // 19 MB exceed the sockets' buffers.
	g := n.startGateway("long", "--publish", "long", "--subscribe", n.getURL("long", "long"))
	for range messageCount {
		requirePost(t, http.StatusOK, g.httpURL+"long", strings.Repeat("x", 16_000))
	}
	last := requirePost(t, http.StatusOK, g.httpURL+"long", "").Sequence
	body, err := requestEvents(t.Context(), g.httpURL+"long*", "watchlist")
	require.NoError(t, err)
	defer body.Close()
	for received := range parseEvents(body) {
		if received.Sequence == last {
			return
		}
		time.Sleep(readInterval)
	}
	require.Fail(t, "the client was disconnected before the end of the backlog")
}

// requireMQTTSession opens a persistent session, for which the server makes JetStream requests of its own.
func requireMQTTSession(t *testing.T, address string) {
	const connect, expectedAcknowledgement = "\x10\x0d\x00\x04MQTT\x04\x00\x00\x00\x00\x01a", "\x20\x02\x00\x00"
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = io.WriteString(connection, connect)
	require.NoError(t, err)
	acknowledgement := make([]byte, len(expectedAcknowledgement))
	_, err = io.ReadFull(connection, acknowledgement)
	require.NoError(t, err)
	require.Equal(t, expectedAcknowledgement, string(acknowledgement))
}

func testForgery(t *testing.T, n *network) {
	mqttAddress := n.AllocateAddress()
	g := n.startGateway("forged", "--publish", "forged", "--jetstream-source", "FEED", "--subscribe", n.getURL("forged", "forged"), "--jetstream-retention", "1h",
		"--mqtt-listen-address", mqttAddress)
	g.waitForSubscriptions(t, 1)
	requireMQTTSession(t, mqttAddress)
	denials := make(chan error, 1)
	connection := connectNATS(t, g.natsAddress, nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) { denials <- err }))
	for _, subject := range []string{
		"$JS.API.STREAM.CREATE.copy", "$JS.API.STREAM.UPDATE.FEED", "$JS.API.STREAM.RESTORE.copy", "$JS.API.STREAM.DELETE.streamjury",
		"$JS.API.STREAM.MSG.DELETE.streamjury", "$JS.API.CONSUMER.CREATE.$MQTT_msgs.copy", "$MQTT.msgs.streamjury.out.forged._", "$SYS.REQ.USER.INFO",
		"$GATEWAY.filtered.API.INFO", "$GATEWAY.unfiltered.API.STREAM.DELETE.streamjury",
	} {
		require.NoError(t, connection.Publish(subject, nil))
		waitUntil(t, subject+" is refused", func() bool { return len(denials) > 0 })
		require.ErrorIs(t, <-denials, nats.ErrPermissionViolation)
	}
	client, err := jetstream.New(connection)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err = client.Publish(ctx, "streamjury.in.forged", []byte("signed"))
	require.NoError(t, err, "the gateway has created its source")
	var replay feed
	followReplay(t, client, "forged", &replay)
	waitUntil(t, "a client can read the replay", func() bool { return len(replay.listEvents()) > 0 })

	const forgedSubject = "streamjury.out.forged._.reply"
	forged, err := connection.SubscribeSync(forgedSubject)
	require.NoError(t, err)
	consumer, err := client.CreateConsumer(ctx, "streamjury", jetstream.ConsumerConfig{Name: "copy"})
	require.NoError(t, err)
	for _, reply := range []string{forgedSubject, "$GATEWAY.unfiltered.API.STREAM.PURGE.streamjury"} {
		for _, subject := range []string{"$JS.API.INFO", "$JS.API.CONSUMER.MSG.NEXT.streamjury.copy", "$GATEWAY.unfiltered.API.INFO"} {
			require.NoError(t, connection.PublishRequest(subject, reply, nil))
		}
	}
	require.NoError(t, connection.PublishRequest("$JS.API.CONSUMER.CREATE.FEED.push", nats.NewInbox(), []byte(
		`{"stream_name": "FEED", "config": {"name": "push", "ack_policy": "explicit", "filter_subject": "other", "deliver_subject": "`+forgedSubject+`"}}`)))
	stored, err := consumer.Next(jetstream.FetchContext(ctx)) // It follows the refused requests.
	require.NoError(t, err)
	require.Equal(t, "signed", string(stored.Data()))
	require.NoError(t, connection.PublishRequest(stored.Reply(), forgedSubject, nil))
	require.NoError(t, stored.DoubleAck(ctx))
	_, err = client.Consumer(ctx, "FEED", "push")
	require.ErrorIs(t, err, jetstream.ErrConsumerNotFound)
	pendingCount, _, err := forged.Pending()
	require.NoError(t, err)
	require.Zero(t, pendingCount)

	require.NoError(t, connection.PublishRequest("streamjury.in.forged", forgedSubject, nil))
	var violation error
	if message, err := forged.NextMsg(waitTimeout); err == nil {
		violation = fmt.Errorf("unsigned message on %s: %s", message.Subject, message.Data)
	}
	expectedfailure.Require(t, "source-acknowledgement-reaches-output", violation, `"stream":"FEED"`)
}

func TestReadinessWithoutRelays(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "quotes")
	g := n.startGateway("reader", "--subscribe", n.getURL("quotes", "quotes"))
	g.waitForSubscriptions(t, 1)
	for _, relay := range n.relays {
		relay.Stop()
	}
	g.waitUntilUnready(t, "no relay accepts")
	for _, relay := range n.relays {
		require.NoError(t, relay.Start())
	}
	g.waitUntilReady(t) // A stream without a publisher is no failure of the gateway.
}
