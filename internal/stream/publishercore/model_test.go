package publishercore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

type publishedMessage struct {
	publisher *testPublisher
	sequence  protocol.Sequence
	payload   string
}

// checkConfirmed requires that every confirmed message is on a majority of relays, under a sequence number of its own.
func checkConfirmed(w *world, messages []publishedMessage) error {
	holderCounts, payloads := map[string]int{}, map[protocol.Sequence]string{}
	for relay := range relayCount {
		for _, payload := range w.readStream(relay, wire.Position{}) {
			holderCounts[payload]++
		}
	}
	for _, message := range messages {
		if _, err := message.publisher.CheckConfirmation(message.sequence); err != nil {
			continue
		}
		if count := holderCounts[message.payload]; count <= relayCount/2 || payloads[message.sequence] != "" {
			return fmt.Errorf("confirmed message %q is on %d relays and shares its sequence number with %q", message.payload, count, payloads[message.sequence])
		}
		payloads[message.sequence] = message.payload
	}
	return nil
}

// publishFromAll appends one message of each publisher that accepts it.
func (w *world) publishFromAll(messages []publishedMessage) []publishedMessage {
	for _, p := range w.publishers {
		payload := fmt.Sprint(len(messages))
		if sequence, err := p.Publish(w.now, "", []byte(payload)); err == nil {
			messages = append(messages, publishedMessage{p, sequence, payload})
		}
	}
	return messages
}

func TestCheckerFindsALostConfirmedMessage(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	messages := []publishedMessage{{p, p.history.head, "a"}}
	require.NoError(t, checkConfirmed(w, messages))
	require.ErrorContains(t, checkConfirmed(w, slices.Repeat(messages, 2)), `with "a"`)
	w.restartRelays(0, 1, 2)
	require.ErrorContains(t, checkConfirmed(w, messages), "on 2 relays")
}

func TestOverlappingPublishersUnderLinkFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		w.startPublisher()
		var messages []publishedMessage
		relays := rapid.SliceOfNDistinct(rapid.IntRange(0, relayCount-1), 1, relayCount, rapid.ID)
		drawPublisher := func(t *rapid.T) *testPublisher {
			return rapid.SampledFrom(w.publishers[max(0, len(w.publishers)-2):]).Draw(t, "publisher")
		}
		t.Repeat(map[string]func(*rapid.T){
			"start":      func(t *rapid.T) { w.addPublisher(nil, relays.Draw(t, "relays")...) },
			"end":        func(t *rapid.T) { drawPublisher(t).End(w.now, errClosed) },
			"connect":    func(t *rapid.T) { drawPublisher(t).connectRelays(relays.Draw(t, "relays")...) },
			"disconnect": func(t *rapid.T) { drawPublisher(t).disconnectRelays(relays.Draw(t, "relays")[0]) },
			"silence":    func(t *rapid.T) { drawPublisher(t).links[relays.Draw(t, "relays")[0]].isSilent = true },
			"publish": func(t *rapid.T) {
				for range 3 {
					messages = w.publishFromAll(messages)
					w.advanceTime(rapid.SampledFrom([]time.Duration{stepDuration, 3 * stepDuration, time.Second, ProgressTimeout}).Draw(t, "duration"))
				}
			},
		})
		require.NoError(t, checkConfirmed(w, messages))

		for _, p := range w.publishers {
			if p.phase < phaseRunning {
				p.Stop(errClosed)
			}
		}
		w.startPublisher().publishConfirmed("last")
		for relay := range relayCount {
			require.Contains(t, w.readStream(relay, wire.Position{}), "last")
		}
	})
}
