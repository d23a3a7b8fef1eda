package streamsim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// subjectCount retained subjects are few enough that most histories replace each.
const subjectCount = 6

// The violations of the profile LastValues.
var (
	ErrLostValue     = errors.New("lost last value")
	ErrReplacedValue = errors.New("replaced last value")
)

func (w *world) drawMessage() wire.Message {
	if w.Profile != LastValues || w.isOneIn(3) {
		return wire.Message{}
	}
	return wire.Message{Subject: fmt.Sprint("s", w.random.IntN(subjectCount)), Payload: []byte("value"), IsRetained: true}
}

// fetchValues executes Actions.NeedsLastValues on a connection of its own.
func (p *publisher) fetchValues() {
	fetch, isNeeded := p.core.StartFetch(p.now)
	if !isNeeded {
		return
	}
	link, hasEnded := p.dialRelay(p.world.relays[fetch.Relay-1]), false
	endFetch := func(end *apiv1.RepairEnd) {
		if !hasEnded {
			hasEnded, link.isClosed = true, true
			p.applyEvent(func() { p.core.EndFetch(p.now, end) })
		}
	}
	p.scheduleTask(p.now.Add(fetch.Timeout), func() { endFetch(nil) })
	link.send(&link.toRelay, func() {
		frames, end := link.relay.answerFetch(fetch.Range)
		for _, frame := range p.filterFetchedBatches(frames) {
			link.send(&link.fromRelay, func() {
				var err error
				if p.applyEvent(func() { err = p.core.HandleFetchedBatch(p.now, frame) }); err != nil {
					endFetch(nil)
				}
			})
		}
		link.send(&link.fromRelay, func() { endFetch(end) })
	})
}

func (r *relay) answerFetch(missing publishercore.Range) (frames []wire.Frame, _ *apiv1.RepairEnd) {
	for chunk := r.log.ReadChunk(missing.After, missing.Until); chunk.Last != 0; chunk = r.log.ReadChunk(chunk.Last, missing.Until) {
		frames = append(frames, splitFrames(chunk.Frames)...)
	}
	return frames, &apiv1.RepairEnd{Head: uint64(r.log.GetRepairHead(missing.After, missing.Until, protocol.NewTimestamp(r.now)))}
}

// findBatch returns nil unless a relay has the batch with that message.
func (w *world) findBatch(sequence protocol.Sequence) wire.Frame {
	for _, holder := range w.relays {
		if frames := splitFrames(holder.log.ReadChunk(sequence-1, sequence).Frames); len(frames) > 0 {
			return frames[0]
		}
	}
	return nil
}

// readLastValues is a start at the latest whose best proof is the batch of last. It returns the original sequence number by subject.
func (w *world) readLastValues(last protocol.Sequence) (map[string]protocol.Sequence, error) {
	values, after := map[string]protocol.Sequence{}, last-1
	for cursor := last; cursor > after; {
		frame := slices.Clone(w.findBatch(cursor))
		if frame == nil {
			return nil, fmt.Errorf("no relay has %s of their suffix", formatSequence(cursor))
		}
		header := decodeHeader(frame)
		if cursor == last {
			after = header.GetLastValuesCursor()
		}
		_, key := publisherKeys[0].secret.DeriveKey(protocol.StreamScope{}, header.KeyID.GetHour())
		messages, err := new(wire.Decrypter).DecryptBatch(frame, key)
		if err != nil {
			return nil, err
		}
		batchValues := map[string]protocol.Sequence{}
		for next, exists := messages.TakeMessage(); exists; next, exists = messages.TakeMessage() {
			if next.IsRetained && next.Sequence > after {
				batchValues[next.Subject] = next.Sequence
				if next.Origin.Sequence != 0 {
					batchValues[next.Subject] = next.Origin.Sequence
				}
			}
		}
		maps.Copy(batchValues, values)
		values, cursor = batchValues, header.Previous
	}
	return values, nil
}

// hasSharedGeneration reports whether two provisional runs have used the same sequence numbers, which then order no values.
func (w *world) hasSharedGeneration() bool {
	runIDs := map[wire.Generation]wire.RunID{}
	return slices.ContainsFunc(w.record.frames, func(frame wire.Frame) bool {
		run := decodeHeader(frame).GetRun()
		runIDs[run.Generation] = cmp.Or(runIDs[run.Generation], run.ID)
		return runIDs[run.Generation] != run.ID
	})
}

// hasLostBatch reports whether a relay has a batch, and none the one before it in its generation. A successor cannot know that the
// lost one was unconfirmed, so it drops the older values.
func (w *world) hasLostBatch() bool {
	return slices.ContainsFunc(w.record.frames, func(frame wire.Frame) bool {
		header := decodeHeader(frame)
		return header.Type == wire.TypeBatch && header.BatchNumber > 1 && w.findBatch(header.Previous) == nil && w.findBatch(header.GetHead()) != nil
	})
}

// checkLastValues follows the confirmation of last. Each subject must have its last confirmed value, or a later one.
func (w *world) checkLastValues(last *message) error {
	if w.Profile != LastValues {
		return nil
	}
	expected := map[string]protocol.Sequence{}
	for _, confirmed := range w.record.confirmed {
		if confirmed.subject != "" && confirmed.sequence <= last.sequence {
			expected[confirmed.subject] = max(expected[confirmed.subject], confirmed.sequence)
		}
	}
	if len(expected) == 0 || slices.ContainsFunc(w.record.confirmed, func(confirmed *message) bool { return confirmed.sequence > last.sequence }) {
		return nil
	}
	values, err := w.readLastValues(last.sequence)
	if err != nil {
		return fmt.Errorf("seed %d: %w at %s: %w", w.Seed, ErrLostValue, formatSequence(last.sequence), err)
	}
	for _, subject := range slices.Sorted(maps.Keys(expected)) {
		if violation := ErrLostValue; values[subject] < expected[subject] {
			if values[subject] != 0 {
				violation = ErrReplacedValue
			}
			return fmt.Errorf("seed %d: %w at %s: subject %s has %s, expected %s", w.Seed, violation,
				formatSequence(last.sequence), subject, formatSequence(values[subject]), formatSequence(expected[subject]))
		}
	}
	return nil
}

// injectValueEvent loses no relay's only copy, and lets each successor reach every relay within seconds.
func (w *world) injectValueEvent() {
	hostIndex := w.random.IntN(hostCount)
	selected, running := &w.hosts[hostIndex], w.hosts[hostIndex].publisher
	switch choice := w.random.IntN(14); {
	case choice < 6 && running == nil:
		w.startDelayedPublisher(hostIndex, w.drawRelays(w.random.IntN(3)))
	case choice < 2:
		running.endRun()
	case choice < 4:
		w.trace("run %d crashes", running.id)
		running.exit()
	case choice < 6:
		w.trace("run %d reaches only the ledger", running.id)
		selected.side, selected.keepsLedger = 1, true
		running.publishMessage()
		running.endRun()
		w.advanceTime(closeTimeout + time.Second)
		selected.side, selected.keepsLedger = 0, false
	case choice < 8:
		w.ledger.isDown = !w.ledger.isDown && w.isOneIn(2)
		w.trace("ledger: down is %t", w.ledger.isDown)
	case choice < 11 && running != nil && running.isAlone():
		running.crashAheadOfRelays(hostIndex)
	case choice == 11:
		w.changeSubscribers()
	}
}

// drawRelays returns count relays of the route.
func (w *world) drawRelays(count int) (relays []*relay) {
	for _, index := range w.random.Perm(len(w.ledger.relays))[:count] {
		relays = append(relays, w.relays[w.ledger.relays[index]-1])
	}
	return relays
}

// startDelayedPublisher lets the given relays answer late, as after a pause.
func (w *world) startDelayedPublisher(hostIndex int, delayed []*relay) {
	for _, paused := range delayed {
		paused.resumesAt = w.now.Add(w.drawDuration(3 * time.Second))
		w.trace("relay %d answers publishers after %s", paused.id, paused.resumesAt.Sub(w.now))
	}
	w.startPublisher(hostIndex)
}

// isAlone reports whether p is the only publisher, and all of its messages are confirmed.
func (p *publisher) isAlone() bool {
	last := p.record.confirmed[max(0, len(p.record.confirmed)-1):]
	return len(last) > 0 && last[0].runID == p.id && len(p.pending) == 0 && p.endedAt.IsZero() &&
		!slices.ContainsFunc(p.hosts[:], func(h host) bool { return h.publisher != nil && h.publisher != p })
}

// crashAheadOfRelays leaves one relay without the last messages, and restarts two others. The remaining two answer the successor last.
func (p *publisher) crashAheadOfRelays(hostIndex int) {
	p.advanceTime(4 * time.Second)
	relays := p.drawRelays(5)
	relays[0].side = 1
	for range 3 {
		p.publishMessage()
		p.advanceTime(pollInterval)
	}
	if p.isOneIn(2) {
		p.endRun()
		p.advanceTime(pollInterval)
	}
	p.trace("run %d crashes, relay %d is outdated, and relays %d and %d restart", p.id, relays[0].id, relays[1].id, relays[2].id)
	p.exit()
	relays[0].side = 0
	relays[1].forgetStream()
	relays[2].forgetStream()
	p.startDelayedPublisher(hostIndex, relays[3:])
	p.advanceTime(4 * time.Second)
}
