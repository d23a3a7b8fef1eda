package subscriber

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

type (
	// Sequence numbers a message. It increases by 1, and sometimes jumps forward, as at a publisher's restart, or beside retained subjects.
	Sequence = protocol.Sequence
	// RelayID identifies a relay on the ledger.
	RelayID = protocol.RelayID
)

// Oldest is below every message. A subscription after it gets all that relays retain, and a gap for the rest.
const Oldest Sequence = 1

// Message is one verified message.
type Message struct {
	Sequence Sequence
	// PublishedAt is the publisher's reading of the network's clock.
	PublishedAt time.Time
	// Subject is empty when the message has none.
	Subject string
	// Payload belongs to the caller. The payloads of one batch share an allocation.
	Payload []byte
	// Relay delivered this copy.
	Relay RelayID
	// IsRetained marks a message that replaces the last value of its subject, or deletes it if Payload is empty.
	IsRetained bool
	// IsLastValue marks the messages that Request.StartAtLatest selects from before the start.
	IsLastValue bool
}

// reader decrypts batches, and selects the messages that Next returns.
type reader struct {
	patterns  []wire.Pattern
	decrypter wire.Decrypter
	// messages are the rest of a batch, of which those above after are due.
	messages            wire.Messages
	after               Sequence
	publishedAt         time.Time
	relay               RelayID
	cursor, firstCursor Sequence
	// hasOtherStream is true until the gap of a cursor that belongs to an earlier stream of the name is returned.
	hasOtherStream bool
	// startCursor replaces cursor when the start's possible gap is returned, and is 0 otherwise.
	startCursor Sequence
	// since is zero once a batch has reached Request.Since. Until then earlyGap holds what is lost after the last skipped batch.
	since    time.Time
	earlyGap *GapError
	// isLive means that the batches from before the start have passed, so that no gap waits for a later one.
	isLive bool
	// lastValues is nil unless the subscription has yet to return those that it starts with.
	lastValues *lastValues
}

// getFirstCursor returns the cursor before a stream's first message. It lies in generation 0, which no run has, and differs from
// that of another stream of the name.
func getFirstCursor(id protocol.StreamID) Sequence {
	return Oldest + 1 + Sequence(id)%(wire.Generation(0).GetLastSequence()-Oldest)
}

func isBeforeFirstRun(cursor Sequence) bool { return wire.GetGeneration(cursor) == 0 }

// start takes the core's ActionStart and its start head. The reader has the request's cursor until then. It returns the end of
// the backlog.
func (r *reader) start(request Request, action *subscribercore.Action, head Sequence) (backlogEnd Sequence) {
	switch after := action.After; {
	case request.StartAtLatest:
		r.lastValues = newLastValues(lastValuesPosition{After: max(after, r.firstCursor), End: max(head, r.firstCursor)})
	case r.cursor > Oldest && isBeforeFirstRun(r.cursor) && r.cursor != r.firstCursor:
		r.hasOtherStream = true
	case request.lastValues.Returned != 0:
		r.lastValues, r.cursor = newLastValues(request.lastValues), 0
		return request.lastValues.End
	case !r.since.IsZero() || isBeforeFirstRun(after):
		r.cursor = r.firstCursor
	case action.IsUncertain:
		r.cursor, r.startCursor = r.firstCursor, after
	default:
		r.cursor = after
	}
	return head
}

func (r *reader) skipsBatch(header wire.Header) bool { return header.GetPublishTime().Before(r.since) }

// openBatch returns a gap that precedes or replaces the batch's messages.
func (r *reader) openBatch(batch delivery) (err error) {
	if batch.endsBacklog {
		r.isLive = true
		r.lastValues.finish(r.isSelected)
		return r.takeEarlyGap()
	} else if r.skipsBatch(batch.header) {
		if batch.header.ProvesEarlierThan(r.since.UnixMicro()) {
			r.earlyGap = nil
		}
		return nil
	}
	r.since, r.after, r.publishedAt, r.relay = time.Time{}, batch.after, batch.header.GetPublishTime(), batch.relay
	if r.messages, err = r.decrypter.DecryptBatch(batch.frame, batch.key); err != nil {
		return newUnreadableGap(batch, err)
	}
	return r.takeEarlyGap()
}

func (r *reader) takeEarlyGap() (err error) {
	if r.earlyGap != nil {
		err, r.earlyGap = r.earlyGap, nil
	}
	return err
}

// acceptGap returns the gap to report, or nil while it may precede Request.Since. A possible gap among resumed last values
// preceded the first subscription.
func (r *reader) acceptGap(gap *GapError) error {
	if position := r.getLastValuesPosition(); gap.IsUncertain && position.Returned != 0 && gap.Through <= position.End {
		return nil
	}
	if earlier := r.earlyGap; earlier != nil || !r.since.IsZero() && !r.isLive {
		earlier = cmp.Or(earlier, gap)
		r.earlyGap = &GapError{After: min(earlier.After, gap.After), Through: max(earlier.Through, gap.Through), IsUncertain: true, since: r.since, cause: gap.cause}
		if gap.cause == nil {
			return nil
		}
		r.since = time.Time{} // The unreadable batch is not skipped.
		return r.takeEarlyGap()
	}
	r.cursor, r.startCursor = max(r.cursor, r.startCursor), 0
	if !gap.IsUncertain && r.cursor != 0 { // The range of an uncertain gap can include messages that are still to come.
		r.cursor = max(r.cursor, gap.Through)
	}
	return gap
}

func (r *reader) isSelected(subject string) bool {
	return slices.ContainsFunc(r.patterns, func(pattern wire.Pattern) bool { return pattern.Matches(subject) })
}

func (r *reader) convertMessage(next *wire.Message) Message {
	message := Message{Sequence: next.Sequence, PublishedAt: r.publishedAt, Subject: next.Subject, Payload: next.Payload, Relay: r.relay, IsRetained: next.IsRetained}
	if next.Origin.Sequence != 0 {
		message.Sequence, message.PublishedAt = next.Origin.Sequence, time.UnixMicro(next.Origin.PublishedAtMicros)
	}
	return message
}

func (r *reader) takeMessage() (_ Message, exists bool, _ error) {
	if r.hasOtherStream {
		r.hasOtherStream, r.cursor = false, r.firstCursor
		return Message{}, false, &GapError{Through: math.MaxInt64, IsUncertain: true}
	} else if r.lastValues != nil {
		return r.takeLastValue()
	}
	for next, exists := r.messages.TakeMessage(); exists; next, exists = r.messages.TakeMessage() {
		if next.Sequence <= r.after {
			continue
		}
		if r.cursor = next.Sequence; next.Origin.Sequence == 0 && r.isSelected(next.Subject) {
			return r.convertMessage(&next), true, nil
		}
	}
	return Message{}, false, nil
}

// Next returns the next message. After a *GapError or an error of ctx, the subscription remains usable and has skipped
// nothing else. Any other error is final. While Next waits, GetStatus says why.
func (s *Subscription) Next(ctx context.Context) (Message, error) {
	for {
		if message, exists, err := s.pollMessage(); errors.Is(err, errLive) {
			continue
		} else if exists || err != nil {
			return message, err
		}
		if err := s.waitForChange(ctx); err != nil {
			return Message{}, err
		}
	}
}

// GetCursor returns the AfterSequence with which a later subscription gets exactly what Next has not returned yet. It is 0
// until Next has returned the last values, and precedes every message until it has returned a gap at the start. Until Next has
// reached Request.Since, pass that too. Call it from the goroutine that calls Next.
func (s *Subscription) GetCursor() Sequence { return s.reader.cursor }

// pollMessage is Next without waiting, and also returns errLive.
func (s *Subscription) pollMessage() (_ Message, exists bool, _ error) {
	for reader := &s.reader; !s.isClosed.Load(); {
		if message, exists, err := reader.takeMessage(); exists || err != nil {
			return message, exists, err
		}
		batch, exists, err := s.takeBatch()
		if !exists && err == nil {
			return Message{}, false, nil
		} else if exists {
			err = reader.openBatch(batch)
		}
		if gap, isGap := errors.AsType[*GapError](err); isGap {
			err = reader.acceptGap(gap)
		} else if err != nil {
			err = cmp.Or(reader.takeEarlyGap(), err) // takeBatch repeats a final error.
		}
		if err != nil {
			return Message{}, false, err
		}
	}
	return Message{}, false, ErrClosed
}
