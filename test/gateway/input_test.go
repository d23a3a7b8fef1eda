//go:build linux

package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/require"
)

var lossNotice = regexp.MustCompile(`^(\d+) messages through sequence \d+ may be lost`)

// checkInputs requires that each input, identified by its NATS subject, is delivered, reported or still in its source. A
// notice covers as many inputs as it states. With isDurable no report does, because a valid message must not leave the source.
func checkInputs(inputs []string, events []serverEvent, failures []document, stored []string, isDurable bool) error {
	isAccounted, noticedCount := map[string]bool{}, 0
	for _, received := range events {
		isAccounted[received.Subject] = true
	}
	for _, subject := range stored {
		isAccounted[subject] = true
	}
	for _, failure := range failures {
		if match := lossNotice.FindStringSubmatch(failure.Error); !isDurable && match != nil {
			count, _ := strconv.Atoi(match[1])
			noticedCount += count
		} else if !isDurable {
			isAccounted[failure.NATSSubject] = true
		}
	}
	missing := slices.DeleteFunc(slices.Clone(inputs), func(subject string) bool { return isAccounted[subject] })
	if len(missing) > noticedCount {
		return fmt.Errorf("%d inputs from %s on are neither delivered, reported nor stored, and notices cover %d", len(missing), missing[0], noticedCount)
	}
	return nil
}

func TestInputCheckFindsViolations(t *testing.T) {
	inputs, events := []string{"a", "b", "c", "d"}, []serverEvent{{document: document{Subject: "a"}}}
	failures := []document{{NATSSubject: "b"}, {Error: "1 messages through sequence 5 may be lost"}, {Error: "further messages may be lost"}}
	require.NoError(t, checkInputs(inputs, events, failures, []string{"c"}, false))
	require.ErrorContains(t, checkInputs(inputs, events, failures, nil, false), "2 inputs from c on")
	require.ErrorContains(t, checkInputs(inputs, events, failures, []string{"c", "d"}, true), "1 inputs from b on")
}

// inputHistory sends each input with a subject of its own, and records what becomes of it.
type inputHistory struct {
	t          *testing.T
	connection *nats.Conn
	client     jetstream.JetStream
	source     jetstream.Stream
	errors     *nats.Subscription
	inputs     []string
	failures   []document
	received   feed
}

// newInputHistory follows streamName from its first message, and the errors of the server at address.
func newInputHistory(t *testing.T, n *network, streamName, address string) *inputHistory {
	h := &inputHistory{t: t, connection: connectNATS(t, address, nats.ReconnectBufSize(-1))}
	var err error
	h.errors, err = h.connection.SubscribeSync("streamjury.errors")
	require.NoError(t, err)
	require.NoError(t, h.connection.Flush())
	reader := n.startGateway(streamName+"-reader", "--subscribe", n.getURL(streamName, streamName))
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	readers.Go(func() { followEvents(t.Context(), reader.httpURL+streamName+"?after=0", &h.received) })
	return h
}

// newDurableHistory starts a server with the source FEED, and returns the flags of a gateway that reads it.
func newDurableHistory(t *testing.T, n *network, streamName string, config jetstream.StreamConfig) (_ *inputHistory, flags []string) {
	address := n.AllocateAddress()
	startOwnServer(t, address, t.TempDir())
	h := newInputHistory(t, n, streamName, address)
	h.client, _ = jetstream.New(h.connection, jetstream.WithDefaultTimeout(waitTimeout))
	config.Name, config.Subjects = "FEED", []string{"feed.>", "streamjury.in.>"}
	var err error
	h.source, err = h.client.CreateStream(t.Context(), config)
	require.NoError(t, err)
	return h, []string{"--publish", streamName + "*", "--nats-url", address, "--nats-route", "feed.>=" + streamName, "--jetstream-source", "FEED"}
}

func (h *inputHistory) formatNextSubject() string { return fmt.Sprint("feed.", len(h.inputs)) }

func (h *inputHistory) storeInput(payload string, header nats.Header) {
	_, err := h.client.PublishMsg(h.t.Context(), &nats.Msg{Subject: h.formatNextSubject(), Data: []byte(payload), Header: header})
	require.NoError(h.t, err)
	h.inputs = append(h.inputs, h.formatNextSubject())
}

func (h *inputHistory) listFailures() []document {
	for count, _, _ := h.errors.Pending(); count > 0; count-- {
		message, err := h.errors.NextMsg(waitTimeout)
		require.NoError(h.t, err)
		h.failures = append(h.failures, parseDocument(h.t, message.Data))
	}
	return h.failures
}

func (h *inputHistory) hasFailure(text string) bool {
	return slices.ContainsFunc(h.listFailures(), func(failure document) bool { return strings.Contains(failure.Error, text) })
}

// sendInput returns false once the server or a notice says that the gateway has stopped reading.
func (h *inputHistory) sendInput() bool {
	if h.connection.Publish(h.formatNextSubject(), nil) != nil || h.connection.Flush() != nil || h.hasFailure("further messages") {
		return false
	}
	h.inputs = append(h.inputs, h.formatNextSubject())
	return true
}

func (h *inputHistory) listStored() (subjects []string) {
	if h.source != nil {
		info, err := h.source.Info(h.t.Context(), jetstream.WithSubjectFilter(">"))
		require.NoError(h.t, err)
		for subject := range info.State.Subjects {
			subjects = append(subjects, subject)
		}
	}
	return subjects
}

func (h *inputHistory) waitUntilAccounted(countsStored bool) {
	h.t.Helper()
	var err error
	defer func() { require.NoError(h.t, err) }()
	waitUntil(h.t, "each input is accounted for", func() bool {
		var stored []string
		if countsStored {
			stored = h.listStored()
		}
		err = checkInputs(h.inputs, h.received.listEvents(), h.listFailures(), stored, h.source != nil)
		return err == nil
	})
}

func TestInputHistory(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "moved", "headers", "evicted", "stolen", "backlog", "retained", "taken", "late", "late/closed", "dead", "Z\u00fcrich", "routed")
	n.runSubtests(t, map[string]func(*testing.T, *network){
		"KeyChange": testKeyChange, "RouteOutsidePublish": testRouteOutsidePublish, "StatusHeader": testStatusHeader, "Eviction": testEviction,
		"ForeignPullRequest": testForeignPullRequest, "OperatorsConsumer": testOperatorsConsumer, "FullRetainedTable": testFullRetainedTable,
		"TakeoverWithoutReplies": testTakeoverWithoutReplies, "ClosedStream": testClosedStream, "DeadConnection": testDeadConnection,
		"UnicodeForm": testUnicodeForm, "ChangedRoutes": testChangedRoutes,
	})
}

func testKeyChange(t *testing.T, n *network) {
	h, flags := newDurableHistory(t, n, "moved", jetstream.StreamConfig{Retention: jetstream.WorkQueuePolicy})
	g := n.startGateway("moved-writer", flags...)
	h.storeInput("", nil)
	h.waitUntilAccounted(false)
	waitUntil(t, "the first message is acknowledged", func() bool { return len(h.listStored()) == 0 })
	n.runCommand("stream", "update", "moved", "--sponsor-key", "admin.key", "--publisher", n.generateKey("next"))
	waitUntil(t, "the gateway exits", func() bool {
		h.storeInput("", nil)
		require.Empty(t, h.listFailures())
		_, hasExited := g.GetExitCode()
		return hasExited
	})
	require.Equal(t, 1, g.waitForExit(t))
	h.waitUntilAccounted(true)

	n.generateKey("unused")
	require.Equal(t, 1, n.launchGateway("moved-wrong-key", append(flags, "--publisher-key", "unused.key")...).waitForExit(t))
	n.startGateway("moved-successor", append(flags, "--publisher-key", "next.key")...)
	h.waitUntilAccounted(false)
}

func testRouteOutsidePublish(t *testing.T, n *network) {
	require.Equal(t, 2, n.launchGateway("typo", "--publish", "absent*", "--nats-route", "feed.>=moved", "--jetstream-source", "FEED").waitForExit(t))
}

func testStatusHeader(t *testing.T, n *network) {
	h, flags := newDurableHistory(t, n, "headers", jetstream.StreamConfig{})
	n.startGateway("headers-writer", flags...)
	for _, status := range []string{"halted", "100", "408", "503"} {
		h.storeInput("", nats.Header{"Status": {status}})
	}
	h.waitUntilAccounted(false)
}

func testEviction(t *testing.T, n *network) {
	const maxMessageCount = 5
	h, flags := newDurableHistory(t, n, "evicted", jetstream.StreamConfig{MaxMsgs: maxMessageCount})
	g := n.startGateway("evicted-writer", flags...)
	for range 2 * maxMessageCount {
		h.storeInput("", nil)
		h.waitUntilAccounted(false)
	}
	g.Signal(syscall.SIGTERM)
	require.Zero(t, g.waitForExit(t))
	require.Empty(t, h.listFailures(), "the eviction of an acknowledged message is no loss")
	for range 2 * maxMessageCount {
		h.storeInput("", nil)
	}
	require.NoError(t, g.Start())
	waitUntil(t, "the eviction is reported", func() bool { return h.hasFailure("may have removed unread messages between sequence 11 and") })
}

// testForeignPullRequest leaves a request at the server, as a gateway does whose host has crashed.
func testForeignPullRequest(t *testing.T, n *network) {
	h, flags := newDurableHistory(t, n, "stolen", jetstream.StreamConfig{})
	n.startGateway("stolen-writer", flags...)
	h.storeInput("", nil)
	h.waitUntilAccounted(false)
	stolen, err := h.connection.SubscribeSync("stolen")
	require.NoError(t, err)
	require.NoError(t, h.connection.PublishRequest("$JS.API.CONSUMER.MSG.NEXT.FEED.streamjury", "stolen", []byte("1")))
	waitUntil(t, "the foreign request has taken a message, which has arrived all the same", func() bool {
		h.storeInput("", nil)
		h.waitUntilAccounted(false)
		count, _, _ := stolen.Pending()
		return count > 0
	})
}

func testOperatorsConsumer(t *testing.T, n *network) {
	h, flags := newDurableHistory(t, n, "backlog", jetstream.StreamConfig{})
	_, err := h.client.Publish(t.Context(), "feed.old", nil)
	require.NoError(t, err)
	consumer, err := h.source.CreateConsumer(t.Context(), jetstream.ConsumerConfig{Durable: "streamjury", DeliverPolicy: jetstream.DeliverNewPolicy, Description: "kept"})
	require.NoError(t, err)
	h.storeInput("", nil)
	g := n.startGateway("backlog-writer", flags...)
	h.waitUntilAccounted(false)
	require.False(t, slices.ContainsFunc(h.received.listEvents(), func(received serverEvent) bool { return received.Subject == "feed.old" }))
	info, err := consumer.Info(t.Context())
	require.NoError(t, err)
	require.Equal(t, "kept", info.Config.Description)

	require.NoError(t, h.client.DeleteStream(t.Context(), "FEED"))
	g.waitUntilUnready(t, "stream not found")
	h.source, err = h.client.CreateStream(t.Context(), jetstream.StreamConfig{Name: "FEED", Subjects: []string{"feed.>"}})
	require.NoError(t, err)
	h.storeInput("", nil)
	h.waitUntilAccounted(false)
	g.waitUntilReady(t)
}

func testFullRetainedTable(t *testing.T, n *network) {
	h, flags := newDurableHistory(t, n, "retained", jetstream.StreamConfig{})
	g := n.startGateway("retained-writer", append(flags, "--retain", ">")...)
	h.storeInput("small", nil)
	waitUntil(t, "the table is full", func() bool {
		for range 10 {
			h.storeInput(strings.Repeat("x", 16_000), nil)
		}
		return h.hasFailure("retained values")
	})
	h.waitUntilAccounted(false)

	// No publisher could accept this larger value of a retained subject.
	_, err := h.client.Publish(t.Context(), h.inputs[0], make([]byte, 16<<10))
	require.NoError(t, err)
	waitUntil(t, "the larger value is reported", func() bool {
		_, hasExited := g.GetExitCode()
		require.False(t, hasExited)
		return slices.ContainsFunc(h.listFailures(), func(failure document) bool { return failure.NATSSubject == h.inputs[0] })
	})
	h.storeInput("", nil)
	h.waitUntilAccounted(false)
}

// testChangedRoutes restarts a gateway whose source no client may change.
func testChangedRoutes(t *testing.T, n *network) {
	flags := []string{"--publish", "routed", "--subscribe", n.getURL("routed", "routed"), "--jetstream-source", "FEED"}
	for _, prefix := range []string{"eq", "fx"} {
		g := n.startGateway("routed", append(flags, "--nats-route", prefix+".>=routed")...)
		g.waitForSubscriptions(t, 1)
		connection := connectNATS(t, g.natsAddress)
		nextMessage := subscribeNATS(t, connection, "streamjury.out.routed._."+prefix+".1")
		client, _ := jetstream.New(connection, jetstream.WithDefaultTimeout(waitTimeout))
		source, err := client.Stream(t.Context(), "FEED")
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"streamjury.in.>", prefix + ".>"}, source.CachedInfo().Config.Subjects)
		require.NoError(t, connection.Publish(prefix+".1", []byte(prefix)))
		require.Equal(t, prefix, string(nextMessage().Data))
		g.Signal(syscall.SIGTERM)
		require.Zero(t, g.waitForExit(t))
	}
}

func testTakeoverWithoutReplies(t *testing.T, n *network) {
	g := n.startGateway("taken-writer", "--publish", "taken", "--nats-route", "feed.>=taken")
	h := newInputHistory(t, n, "taken", g.natsAddress)
	require.True(t, h.sendInput())
	h.waitUntilAccounted(false)
	requirePost(t, http.StatusOK, n.startGateway("taken-standby", "--publish", "taken").httpURL+"taken", "")
	waitUntil(t, "the first gateway is superseded", func() bool { return h.sendInput() && len(h.listFailures()) > 0 })
	h.waitUntilAccounted(false)
	g.waitUntilUnready(t, "unconfirmed")
	require.Greater(t, g.getMetric(`streamjury_publish_confirmation_delay_seconds{stream="taken"}`), 10.0)
}

// testClosedStream closes one stream under load. Its messages are terminated, and the other stream continues.
func testClosedStream(t *testing.T, n *network) {
	h, flags := newDurableHistory(t, n, "late", jetstream.StreamConfig{Retention: jetstream.WorkQueuePolicy})
	g := n.startGateway("late-writer", flags...)
	var closure sync.WaitGroup
	defer closure.Wait()
	closure.Go(func() {
		if _, err := n.RunCommand("stream", "close", "late/closed", "--sponsor-key", "admin.key"); err != nil {
			t.Error(err)
		}
	})
	waitUntil(t, "a message is terminated", func() bool {
		for range 100 {
			require.NoError(t, h.connection.Publish("streamjury.in.late.closed", nil))
		}
		return len(h.listFailures()) > 0
	})
	h.storeInput("", nil)
	h.waitUntilAccounted(false)
	waitUntil(t, "the source is empty", func() bool { return len(h.listStored()) == 0 })
	g.waitUntilReady(t)
}

func testDeadConnection(t *testing.T, n *network) {
	h, flags := newDurableHistory(t, n, "dead", jetstream.StreamConfig{})
	proxyAddress := n.AllocateAddress()
	discardTraffic := startProxy(t, proxyAddress, h.connection.ConnectedAddr())
	g := n.startGateway("dead-writer", append(flags, "--nats-url", proxyAddress)...)
	h.storeInput("", nil)
	h.waitUntilAccounted(false)
	discardTraffic()
	h.storeInput("", nil)
	h.waitUntilAccounted(false)
	g.waitUntilReady(t)
}

func testUnicodeForm(t *testing.T, n *network) {
	const decomposed = "Zu\u0308rich"
	g := n.startGateway("unicode", "--publish", decomposed, "--nats-route", "feed="+decomposed, "--subscribe", n.getURL("dead", "Z\u00fcrich"))
	for _, name := range []string{decomposed, "Z\u00fcrich"} {
		requirePost(t, http.StatusOK, g.httpURL+url.PathEscape(name), "")
	}

	wildcardReader := n.startGateway("unicode-reader", "--subscribe", n.getURL("dead", "Z*"))
	for _, reader := range []gateway{g, wildcardReader} {
		require.Equal(t, "Z\u00fcrich", openEvents(t, reader.httpURL+url.PathEscape(decomposed), "")("subscribed").Stream)
		reply, err := connectNATS(t, reader.natsAddress).Request("streamjury.latest."+decomposed, nil, waitTimeout)
		require.NoError(t, err)
		require.Empty(t, reply.Header.Get("Streamjury-Error"))
	}
	require.Equal(t, "Z\u00fcrich", openEvents(t, wildcardReader.httpURL+url.PathEscape("Zu\u0308*"), "")("subscribed").Stream)
}

// TestInputWithoutMajority fills the HTTP API with POSTs that cannot be confirmed, and then stops the gateway under a feed.
func TestInputWithoutMajority(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "stalled")
	g := n.startGateway("writer", "--publish", "stalled", "--nats-route", "feed.>=stalled", "--timeout", "10m")
	h := newInputHistory(t, n, "stalled", g.natsAddress)
	requirePost(t, http.StatusOK, g.httpURL+"stalled", "")
	for _, relay := range n.relays {
		relay.Stop()
	}
	require.True(t, h.sendInput())
	g.waitUntilUnready(t, "unconfirmed")

	const postCount, maxWaitingCount = 1100, 512
	statuses := make(chan int, postCount)
	var posts sync.WaitGroup
	defer posts.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range postCount {
		posts.Go(func() {
			status, _, _ := postMessage(ctx, g.httpURL+"stalled", "")
			statuses <- status
		})
	}
	waitUntil(t, "the excess POSTs are refused", func() bool { return len(statuses) >= postCount-maxWaitingCount })
	require.Equal(t, http.StatusServiceUnavailable, <-statuses)
	requirePost(t, http.StatusNotFound, g.httpURL+"other", "")

	g.Signal(syscall.SIGTERM)
	for deadline := time.Now().Add(waitTimeout); h.sendInput(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the server still accepts input")
	}
	h.waitUntilAccounted(false)
	require.NotZero(t, g.waitForExit(t))
}
