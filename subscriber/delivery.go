package subscriber

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// A subscription stops reading when maxQueuedBytes wait for Next, and resumes at resumeQueuedBytes. The difference is
	// small, so that a relay sees a slow reader keep reading.
	maxQueuedBytes    = 4 << 20
	resumeQueuedBytes = maxQueuedBytes - 64<<10
	// payloadKeyTimeout is how long an issuer may lag behind a publisher that uses a new key.
	payloadKeyTimeout = 15 * time.Second
)

type (
	// Sequence numbers a message. It increases by 1, and sometimes jumps forward, as at a publisher's restart.
	Sequence = protocol.Sequence
	// RelayID identifies a relay on the ledger.
	RelayID = protocol.RelayID
)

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
}

// delivery is a gap, or an encrypted batch whose messages above after are due.
type delivery struct {
	gap    *GapError
	header wire.Header
	frame  wire.Frame
	after  Sequence
	relay  RelayID
	// key is kept with the batch, because a later grant may no longer have it.
	key    payloadkey.Key
	hasKey bool
}

// deliveryQueue holds what the core has delivered and Next has not taken.
type deliveryQueue struct {
	deliveries []delivery
	// initial backs deliveries while the reader keeps up, so that the array of a backlog is freed.
	initial  [2]delivery
	size     int
	wake     signal
	isPaused bool
	resumed  sync.Cond
	// missingKey is the last payload key that a grant lacked, from missingKeySince on.
	missingKey      payloadkey.ID
	missingKeySince time.Time
	isAwaitingKey   bool
}

func (q *deliveryQueue) push(next delivery) {
	q.deliveries = append(q.deliveries, next)
	q.size += subscribercore.GetQueuedSize(next.frame)
	if len(q.deliveries) == 1 {
		q.wake.notify()
	}
}

func (q *deliveryQueue) removeFirst() {
	q.size -= subscribercore.GetQueuedSize(q.deliveries[0].frame)
	q.deliveries[0] = delivery{}
	if q.deliveries = q.deliveries[1:]; len(q.deliveries) == 0 {
		clear(q.initial[:])
		q.deliveries = q.initial[:0]
	}
}

// batchReader holds the decrypted batch that Next is returning.
type batchReader struct {
	patterns    []wire.Pattern
	decrypter   wire.Decrypter
	messages    wire.Messages
	after       Sequence
	publishedAt time.Time
	relay       RelayID
}

func (r *batchReader) openBatch(batch delivery) (err error) {
	r.after, r.publishedAt, r.relay = batch.after, batch.header.GetPublishTime(), batch.relay
	if r.messages, err = r.decrypter.DecryptBatch(batch.frame, batch.key); err != nil {
		return newUnreadableGap(batch, err)
	}
	return nil
}

func (r *batchReader) takeMessage() (_ Message, exists bool) {
	for next, exists := r.messages.TakeMessage(); exists; next, exists = r.messages.TakeMessage() {
		if next.Sequence > r.after && slices.ContainsFunc(r.patterns, func(pattern wire.Pattern) bool { return pattern.Matches(next.Subject) }) {
			return Message{Sequence: next.Sequence, PublishedAt: r.publishedAt, Subject: next.Subject, Payload: next.Payload, Relay: r.relay}, true
		}
	}
	return Message{}, false
}

func newUnreadableGap(batch delivery, cause error) *GapError {
	return &GapError{After: max(batch.after, batch.header.FirstSequence-1), Through: batch.header.GetHead(), cause: cause}
}

// Next returns the next message. After a *GapError or an error of ctx, the subscription remains usable and has skipped
// nothing else. Any other error is final. While Next waits, GetStatus says why.
func (s *Subscription) Next(ctx context.Context) (Message, error) {
	for reader := &s.reader; !s.isClosed.Load(); {
		if message, exists := reader.takeMessage(); exists {
			return message, nil
		}
		batch, exists, err := s.takeBatch()
		if exists {
			err = reader.openBatch(batch)
		} else if err == nil {
			select {
			case <-s.queue.wake:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err != nil {
			return Message{}, err
		}
	}
	return Message{}, ErrClosed
}

// takeBatch returns the next batch with its key, or the error that is due, or neither when Next must wait.
func (s *Subscription) takeBatch() (batch delivery, exists bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue.deliveries) == 0 {
		if s.hasEnded {
			err = s.endErr
		}
		return batch, false, err
	}
	if batch = s.queue.deliveries[0]; batch.gap != nil {
		err = batch.gap
	} else if batch.hasKey {
		exists = true
	} else if batch.key, exists = s.grant.findPayloadKey(batch.header.KeyID); !exists {
		if s.awaitKeyLocked(batch.header.KeyID) {
			return batch, false, nil
		}
		if errors.Is(s.endErr, ErrDenied) || errors.Is(s.endErr, ErrUntrusted) {
			return batch, false, s.endErr
		}
		err = newUnreadableGap(batch, fmt.Errorf("the issuer does not grant payload key %s", batch.header.KeyID))
	}
	s.queue.isAwaitingKey = false
	s.queue.removeFirst()
	if s.queue.isPaused && s.queue.size <= resumeQueuedBytes {
		s.queue.isPaused = false
		s.stepLocked(subscribercore.Event{Kind: subscribercore.EventResume})
		s.queue.resumed.Broadcast()
	}
	return batch, exists, err
}

// awaitKeyLocked requests a grant, and returns false once no grant is going to have the key.
func (s *Subscription) awaitKeyLocked(id payloadkey.ID) bool {
	queue := &s.queue
	if queue.missingKey != id {
		queue.missingKey, queue.missingKeySince = id, s.getTime()
	}
	answeredAt := s.grant.receivedAt
	if errors.Is(s.renewal.err, ErrUnknownStream) { // A closed stream may get no further grant.
		answeredAt = s.renewal.requestedAt
	}
	queue.isAwaitingKey = !s.hasEnded && answeredAt.Sub(queue.missingKeySince) < payloadKeyTimeout
	s.refreshGrantLocked(true)
	s.watchStateLocked()
	return queue.isAwaitingKey
}
