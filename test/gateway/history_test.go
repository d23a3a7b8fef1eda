//go:build linux

package gateway_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/retry"
)

var (
	faultRoundCount = flag.Int("fault-rounds", 1, "how often the history check kills each kind of process")
	faultSeed       = flag.Uint64("fault-seed", 1, "seed of the order and the times of the kills")
)

// feed is what one client has received from one stream.
type feed struct {
	mutex  sync.Mutex
	events []serverEvent
}

func (f *feed) addEvent(received serverEvent) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.events = append(f.events, received)
}

func (f *feed) listEvents() []serverEvent {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.events)
}

// checkConfirmed requires that sequence numbers increase, and that each confirmed message arrives or lies in a reported gap.
func checkConfirmed(confirmed map[uint64]string, events []serverEvent) (inGapCount int, _ error) {
	payloads, last := map[uint64]string{}, uint64(0)
	var gaps []serverEvent
	for _, received := range events {
		switch received.kind {
		case "gap":
			gaps = append(gaps, received)
		case "message":
			if received.Sequence <= last {
				return 0, fmt.Errorf("sequence %d follows %d", received.Sequence, last)
			}
			payloads[received.Sequence], last = received.Payload, received.Sequence
		}
	}
	for sequence, expected := range confirmed {
		if payload, exists := payloads[sequence]; exists && payload != expected {
			return 0, fmt.Errorf("sequence %d has payload %q, expected %q", sequence, payload, expected)
		} else if exists {
			continue
		}
		if !slices.ContainsFunc(gaps, func(gap serverEvent) bool { return gap.After < sequence && sequence <= gap.Through }) {
			return 0, fmt.Errorf("confirmed sequence %d is lost without a gap", sequence)
		}
		inGapCount++
	}
	return inGapCount, nil
}

// checkSourceOrder takes the payloads 1, 2 and so on of a durable source. The feed may return to an earlier one, and skip
// only at a gap.
func checkSourceOrder(events []serverEvent) (duplicateCount, inGapCount int, _ error) {
	highest, hasGap := 0, false
	for _, received := range events {
		if received.kind != "message" {
			hasGap = hasGap || received.kind == "gap"
			continue
		}
		number, _ := strconv.Atoi(received.Payload)
		if number > highest+1 && !hasGap {
			return 0, 0, fmt.Errorf("payload %d follows %d without a gap", number, highest)
		} else if number <= highest {
			duplicateCount++
		}
		inGapCount += max(0, number-highest-1)
		highest, hasGap = max(highest, number), false
	}
	return duplicateCount, inGapCount, nil
}

func TestHistoryChecksFindViolations(t *testing.T) {
	message := func(number uint64) serverEvent {
		return serverEvent{kind: "message", document: document{Sequence: number, Payload: strconv.FormatUint(number, 10)}}
	}
	gap := func(after, through uint64) serverEvent {
		return serverEvent{kind: "gap", document: document{After: after, Through: through}}
	}
	confirmed := map[uint64]string{1: "1", 2: "2", 3: "3"}
	for expected, events := range map[string][]serverEvent{
		"2 is lost":   {message(1), gap(0, 1), message(3)},
		"2 follows 3": {message(1), message(3), message(2)},
		"3 follows 3": {message(1), message(2), message(3), message(3)},
		"has payload": {message(1), message(2), {kind: "message", document: document{Sequence: 3}}},
	} {
		_, err := checkConfirmed(confirmed, events)
		require.ErrorContains(t, err, expected)
	}
	inGapCount, err := checkConfirmed(confirmed, []serverEvent{message(1), gap(1, 2), message(3)})
	require.NoError(t, err)
	require.Equal(t, 1, inGapCount)
	_, _, err = checkSourceOrder([]serverEvent{message(1), gap(1, 2), message(2), message(1), message(4)})
	require.ErrorContains(t, err, "4 follows 2")
}

// followEvents reconnects as an EventSource does, until ctx ends.
func followEvents(ctx context.Context, url string, output *feed) {
	for lastID := ""; ctx.Err() == nil; _ = retry.Sleep(ctx, 50*time.Millisecond) {
		if body, err := requestEvents(ctx, url, lastID); err == nil {
			for received := range parseEvents(body) {
				lastID = received.id
				output.addEvent(received)
			}
			body.Close()
		}
	}
}

func followReplay(t *testing.T, client jetstream.JetStream, streamName string, output *feed) {
	consumer, err := client.OrderedConsumer(t.Context(), "streamjury", jetstream.OrderedConsumerConfig{FilterSubjects: []string{"streamjury.out." + streamName + ".>"}})
	require.NoError(t, err)
	consumption, err := consumer.Consume(func(message jetstream.Msg) {
		if _, kind, _ := strings.Cut(message.Subject(), "._"); kind == "gap" || kind == "error" {
			output.addEvent(serverEvent{kind: kind, document: parseDocument(t, message.Data())})
			return
		}
		sequence, _ := strconv.ParseUint(message.Headers().Get("Streamjury-Sequence"), 10, 64)
		output.addEvent(serverEvent{kind: "message", document: document{Sequence: sequence, Payload: string(message.Data())}})
	})
	require.NoError(t, err)
	t.Cleanup(consumption.Stop)
}

// injectFaults kills each group of processes, in a random order, and restarts it.
func injectFaults(t *testing.T, groups [][]daemon) {
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for range *faultRoundCount {
		for _, index := range random.Perm(len(groups)) {
			time.Sleep(time.Duration(500+random.IntN(1000)) * time.Millisecond)
			for _, victim := range groups[index] {
				victim.Stop()
			}
			time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
			for _, victim := range groups[index] {
				require.NoError(t, victim.Start())
				victim.waitUntilReady(t)
			}
		}
	}
}

// TestHistoryUnderKills sends by POST, by NATS request and from a durable source, and receives each stream by GET and from
// JetStream's replay.
func TestHistoryUnderKills(t *testing.T) {
	t.Parallel()
	names := []string{"posted", "requested", "durable"}
	n := startNetwork(t, names...)
	address := n.AllocateAddress()
	startOwnServer(t, address, t.TempDir())
	client, err := jetstream.New(connectNATS(t, address))
	require.NoError(t, err)
	_, err = client.CreateStream(t.Context(), jetstream.StreamConfig{Name: "FEED", Subjects: []string{"feed"}})
	require.NoError(t, err)
	reader := n.startGateway("reader", "--subscribe", n.getURL("posted", "*"), "--nats-url", address, "--jetstream-retention", "1h")
	reader.waitForSubscriptions(t, len(names))
	var readers, writers sync.WaitGroup
	t.Cleanup(readers.Wait)
	t.Cleanup(writers.Wait)
	feeds := map[string][]*feed{}
	for _, name := range names {
		events, replay := new(feed), new(feed)
		feeds[name] = []*feed{events, replay}
		readers.Go(func() { followEvents(t.Context(), reader.httpURL+name, events) })
		waitUntil(t, "the GET has subscribed", func() bool { return len(events.listEvents()) > 0 })
		followReplay(t, client, name, replay)
	}
	writer := n.startGateway("writer", "--publish", "posted", "--publish", "requested")
	bridge := n.startGateway("bridge", "--publish", "durable", "--nats-url", address, "--nats-route", "feed=durable", "--jetstream-source", "FEED")
	requester := connectNATS(t, writer.natsAddress, nats.ReconnectBufSize(-1))

	senders := map[string]func(ctx context.Context, payload string) (sequence uint64){
		"posted": func(ctx context.Context, payload string) uint64 {
			if status, result, _ := postMessage(ctx, writer.httpURL+"posted", payload); status == http.StatusOK {
				return result.Sequence
			}
			return 0
		},
		"requested": func(ctx context.Context, payload string) uint64 {
			if reply, err := requester.RequestWithContext(ctx, "streamjury.in.requested", []byte(payload)); err == nil {
				return parseDocument(t, reply.Data).Sequence
			}
			return 0
		},
	}
	var mutex sync.Mutex
	confirmed := map[string]map[uint64]string{"posted": {}, "requested": {}, "durable": {}}
	sendMessage := func(name, payload string) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		sequence := senders[name](ctx, payload)
		mutex.Lock()
		defer mutex.Unlock()
		if _, exists := confirmed[name][sequence]; exists {
			t.Errorf("sequence %d is confirmed twice", sequence)
		} else if sequence != 0 {
			confirmed[name][sequence] = payload
		}
		return sequence != 0
	}
	load, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	for index, name := range []string{"posted", "posted", "requested", "requested"} {
		writers.Go(func() {
			for number := 0; retry.Sleep(load, 5*time.Millisecond) == nil; number++ {
				sendMessage(name, fmt.Sprint(index, "-", number))
			}
		})
	}
	sourceCount := 0
	storeMessage := func() {
		sourceCount++
		if _, err := client.Publish(t.Context(), "feed", []byte(strconv.Itoa(sourceCount))); err != nil {
			t.Error(err)
		}
	}
	writers.Go(func() {
		for retry.Sleep(load, time.Millisecond) == nil {
			storeMessage()
		}
	})
	injectFaults(t, [][]daemon{{writer.daemon, bridge.daemon}, {reader.daemon}, n.relays[:2], n.relays[1:4], {n.issuer, reader.daemon}})
	stopLoad()
	writers.Wait()

	storeMessage()
	lastPayloads := map[string]string{"posted": "last", "requested": "last", "durable": strconv.Itoa(sourceCount)}
	for name := range senders {
		waitUntil(t, name+" confirms again", func() bool { return sendMessage(name, "last") })
	}
	for _, name := range names {
		for index, received := range feeds[name] {
			waitUntil(t, fmt.Sprintf("feed %d of %s is complete", index, name), func() bool {
				return slices.ContainsFunc(received.listEvents(), func(last serverEvent) bool {
					return last.Payload == lastPayloads[name] && (name == "durable" || confirmed[name][last.Sequence] == "last")
				})
			})
			events := received.listEvents()
			inGapCount, err := checkConfirmed(confirmed[name], events)
			require.NoError(t, err, "feed %d of %s", index, name)
			confirmedCount, duplicateCount := len(confirmed[name]), 0
			if name == "durable" {
				confirmedCount = sourceCount
				duplicateCount, inGapCount, err = checkSourceOrder(events)
				require.NoError(t, err, "feed %d of %s", index, name)
			}
			t.Logf("feed %d of %s: %d confirmed, %d in gaps, %d duplicates", index, name, confirmedCount, inGapCount, duplicateCount)
		}
	}
}
