package subscriber

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const modelStreamID, modelRelayID = 7, 1

var modelStartTime = time.Unix(1_800_000_000, 0)

type modelFrame struct {
	header wire.Header
	frame  wire.Frame
}

// modelHistory is the batches of a stream with one relay, which has evicted the first evictedCount.
type modelHistory struct {
	frames       []modelFrame
	evictedCount int
}

// drawHistory has clean, crashed, overlapping and provisional runs, with retained, deleted and repeated values.
func drawHistory(random *rand.Rand) *modelHistory {
	h, run := new(modelHistory), wiretest.Stream{Key: identity.GenerateKey(), ID: modelStreamID}.StartFirstRun()
	// values holds the repeat of each retained value, with the sequence number of its latest copy.
	values := map[string]wire.Message{}
	var flags wire.Header
	for index := range 3 + random.IntN(6) {
		if index > 0 && random.IntN(3) == 0 {
			kind := random.IntN(5)
			run, flags = run.StartNextRun(kind > 0), wire.Header{IsOverlapping: kind >= 3, IsProvisional: kind == 2}
		}
		publishTime := modelStartTime.Add(time.Duration(index) * time.Millisecond)
		messages := make([]wire.Message, 1+random.IntN(3))
		for offset := range messages {
			sequence, subject := run.GetNextHeader().FirstSequence+Sequence(offset), string(rune('a'+random.IntN(3)))
			message, exists := values[subject]
			if kind := random.IntN(8); kind > 0 || !exists {
				message = wire.Message{Subject: subject, Payload: []byte("x"), IsRetained: kind != 1}
				if kind == 2 {
					message.Payload = nil
				}
			}
			if messages[offset], message.Sequence = message, sequence; message.Origin.Sequence == 0 {
				message.Origin = wire.Origin{Sequence: sequence, PublishedAtMicros: publishTime.UnixMicro()}
			}
			if message.Payload == nil {
				delete(values, subject)
			} else if message.IsRetained {
				values[subject] = message
			}
		}
		run.RetainedAfter = run.GetNextHeader().FirstSequence - 1
		for value := range maps.Values(values) {
			run.RetainedAfter = min(run.RetainedAfter, value.Sequence-1)
		}
		frame := run.SignMessages(publishTime, messages...)
		header, _ := frame.DecodeHeader()
		header.IsOverlapping, header.IsProvisional = flags.IsOverlapping, flags.IsProvisional // The core verifies no signature.
		h.frames = append(h.frames, modelFrame{header, frame})
	}
	h.evictedCount = max(0, random.IntN(6)-3)
	return h
}

type readerPosition struct {
	Cursor     Sequence `json:"cursor,string"`
	lastValues lastValuesPosition
}

// readerEvent is a message, a gap or the end of the last values, with the position after it.
type readerEvent struct {
	Kind        EventKind `json:"kind"`
	Sequence    Sequence  `json:"sequence,string,omitzero"`
	After       Sequence  `json:"after,string,omitzero"`
	Through     Sequence  `json:"through,string,omitzero"`
	IsUncertain bool      `json:"isUncertain,omitzero"`
	IsLastValue bool      `json:"isLastValue,omitzero"`
	readerPosition
}

// readerVector is one subscription's input and output of the reader, with the names of the JavaScript package.
type readerVector struct {
	Options struct {
		AfterSequence Sequence `json:"afterSequence,string"`
		StartAtLatest bool     `json:"startAtLatest"`
		SinceMs       int64    `json:"sinceMs,omitzero"`
		Subjects      []string `json:"subjects,omitzero"`
	} `json:"options"`
	Start struct {
		After    Sequence `json:"after,string"`
		Head     Sequence `json:"head,string"`
		StreamID int      `json:"streamId"`
		HasGap   bool     `json:"hasGap"`
		readerPosition
	} `json:"start"`
	Deliveries []map[string]any `json:"deliveries"`
	Events     []readerEvent    `json:"events"`
}

func (v *readerVector) listPositions() []readerPosition {
	positions := []readerPosition{v.Start.readerPosition}
	for _, event := range v.Events {
		positions = append(positions, event.readerPosition)
	}
	return positions
}

// modelSession steps the core of a subscription, and answers its requests as the history's relay.
type modelSession struct {
	*Subscription
	*modelHistory
	publishedCount int
	pending        []subscribercore.LinkEvent
	vector         readerVector
}

func (m *modelSession) sendBatches(kind subscribercore.LinkEventKind, after, until Sequence) {
	for _, batch := range m.frames[m.evictedCount:m.publishedCount] {
		if batch.header.GetHead() > after && batch.header.FirstSequence <= until {
			m.pending = append(m.pending, subscribercore.LinkEvent{Kind: kind, Header: batch.header, Frame: slices.Clone(batch.frame)}) // The reader decrypts in place.
		}
	}
}

func (m *modelSession) answerRequest(action subscribercore.Action) {
	latest := m.frames[m.publishedCount-1].header
	if action.Kind == subscribercore.ActionRepair {
		m.sendBatches(subscribercore.LinkRepairData, action.After, action.Until)
		m.pending = append(m.pending, subscribercore.LinkEvent{Kind: subscribercore.LinkRepairEnd, Head: latest.GetHead()})
		return
	}
	after := map[subscribercore.Start]Sequence{
		subscribercore.StartNew: latest.GetHead(), subscribercore.StartAfter: action.Mode.After, subscribercore.StartLatest: latest.GetLastValuesCursor(),
	}[action.Mode.Start]
	after = max(after, m.frames[m.evictedCount].header.Previous)
	m.pending = append(m.pending, subscribercore.LinkEvent{Kind: subscribercore.LinkAck, Header: latest, After: after})
	m.sendBatches(subscribercore.LinkFrame, after, latest.GetHead())
}

func (m *modelSession) stepCore(now time.Time, event subscribercore.Event) {
	m.executeActionsLocked(slices.DeleteFunc(m.core.Step(now, event), func(action subscribercore.Action) bool {
		switch action.Kind {
		case subscribercore.ActionStart:
			m.vector.Start.After, m.vector.Start.Head, m.vector.Start.HasGap = action.After, m.core.GetStartHead(), action.IsUncertain
			return false
		case subscribercore.ActionDeliver, subscribercore.ActionGap:
			return false
		case subscribercore.ActionDial, subscribercore.ActionSetMode, subscribercore.ActionRepair:
			m.answerRequest(action)
		}
		return true
	}))
}

func (m *modelSession) deliverPending() {
	for ; len(m.pending) > 0; m.pending = m.pending[1:] {
		m.stepCore(modelStartTime, subscribercore.Event{Kind: subscribercore.EventLink, Relay: modelRelayID, Link: m.pending[0]})
	}
}

func (m *modelSession) encodeDelivery(t *testing.T, next delivery) map[string]any {
	formatSequence := func(sequence Sequence) string { return strconv.FormatUint(uint64(sequence), 10) }
	if next.endsBacklog {
		return map[string]any{"kind": "backlog-end"}
	} else if gap := next.gap; gap != nil {
		return map[string]any{"kind": "gap", "after": formatSequence(gap.After), "through": formatSequence(gap.Through), "isUncertain": gap.IsUncertain}
	}
	messages, err := wiretest.DecryptBatch(next.frame, next.key)
	require.NoError(t, err)
	encoded := []map[string]any{}
	for _, message := range messages {
		fields := map[string]any{"sequence": formatSequence(message.Sequence), "subject": message.Subject, "payload": string(message.Payload), "isRetained": message.IsRetained}
		if origin := message.Origin; origin.Sequence != 0 {
			fields["origin"] = map[string]any{"sequence": formatSequence(origin.Sequence), "publishedAtMicros": origin.PublishedAtMicros}
		}
		if message.Sequence > next.after {
			encoded = append(encoded, fields)
		}
	}
	header := map[string]any{"publishedAtMicros": next.header.PublishedAtMicros, "isOverlapping": next.header.IsOverlapping, "isProvisional": next.header.IsProvisional}
	return map[string]any{"kind": "batch", "header": header, "messages": encoded}
}

func (m *modelSession) getPosition() readerPosition {
	return readerPosition{m.GetCursor(), m.reader.getLastValuesPosition()}
}

// readEvents subscribes once startCount frames are published, and returns everything through the last frame.
func (h *modelHistory) readEvents(t *testing.T, request Request, startCount int) *readerVector {
	mode, patterns, err := request.parse()
	require.NoError(t, err)
	m := &modelSession{Subscription: newSubscription(NewClient(Config{}), request, mode, patterns), modelHistory: h, publishedCount: startCount}
	defer m.cancel()
	m.grant = newGrant(&apiv1.Grant{Route: &apiv1.StreamRoute{StreamId: modelStreamID}, PayloadKeys: []*apiv1.PayloadKey{{Key: make([]byte, payloadkey.KeySize)}}}, modelStartTime)
	route := &subscribercore.Route{Relays: []RelayID{modelRelayID}, Timing: subscribercore.Timing{EpochLength: time.Minute, Deadline: time.Second}}
	m.stepCore(modelStartTime, subscribercore.Event{Kind: subscribercore.EventRoute, Route: route})
	for m.deliverPending(); m.publishedCount < len(h.frames); m.deliverPending() {
		m.publishedCount++
		m.sendBatches(subscribercore.LinkFrame, h.frames[m.publishedCount-2].header.GetHead(), h.frames[m.publishedCount-1].header.GetHead())
	}
	require.Equal(t, h.frames[len(h.frames)-1].header.GetHead(), m.core.GetHead())

	v := &m.vector
	v.Options.AfterSequence, v.Options.StartAtLatest, v.Options.SinceMs, v.Options.Subjects = request.AfterSequence, request.StartAtLatest, max(0, request.Since.UnixMilli()), request.Subjects
	v.Start.StreamID, v.Start.readerPosition, v.Deliveries, v.Events = modelStreamID, m.getPosition(), []map[string]any{}, []readerEvent{}
	for _, next := range m.queue.deliveries {
		v.Deliveries = append(v.Deliveries, m.encodeDelivery(t, next))
	}
	for {
		message, exists, err := m.pollMessage()
		event := readerEvent{Kind: EventMessage, Sequence: message.Sequence, IsLastValue: message.IsLastValue, readerPosition: m.getPosition()}
		if gap, isGap := errors.AsType[*GapError](err); isGap {
			event.Kind, event.After, event.Through, event.IsUncertain = EventGap, gap.After, gap.Through, gap.IsUncertain
		} else if errors.Is(err, errLive) {
			event.Kind = EventLive
		} else if require.NoError(t, err); !exists {
			return v
		}
		v.Events = append(v.Events, event)
	}
}
