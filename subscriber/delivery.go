package subscriber

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// A subscription stops reading when its limit, which lies between these, waits for Next.
	minQueuedBytes, maxQueuedBytes = 32 << 10, 4 << 20
	// It resumes below 63/64 of the limit. The difference is small, so that a relay sees a slow reader keep reading.
	resumeDivisor = 64
	// payloadKeyTimeout is how long an issuer may lag behind a publisher that uses a new key.
	payloadKeyTimeout = 15 * time.Second
)

// delivery is a gap, the end of what preceded the start, or an encrypted batch whose messages above after are due.
type delivery struct {
	endsBacklog bool
	gap         *GapError
	header      wire.Header
	frame       wire.Frame
	after       Sequence
	relay       RelayID
	// key is kept with the batch, because a later grant may no longer have it.
	key    payloadkey.Key
	hasKey bool
}

// deliveryQueue holds what the core has delivered and Next has not taken.
type deliveryQueue struct {
	deliveries []delivery
	// initial backs deliveries while the reader keeps up, so that the array of a backlog is freed.
	initial [2]delivery
	size    int
	// freeBytes is shared by the client's subscriptions.
	freeBytes *atomic.Int64
	// notify tells the reader of a change, by default through wake.
	notify   func()
	wake     signal
	isPaused bool
	resumed  sync.Cond
	// missingKey is the last payload key that a grant lacked, from missingKeySince on.
	missingKey      payloadkey.ID
	missingKeySince time.Time
	isAwaitingKey   bool
}

func (q *deliveryQueue) getLimit() int {
	return int(min(max(q.freeBytes.Load(), minQueuedBytes), maxQueuedBytes))
}

// getAwaitedKey returns 0 if no batch waits for its key.
func (q *deliveryQueue) getAwaitedKey() payloadkey.ID {
	if q.isAwaitingKey {
		return q.missingKey
	}
	return 0
}

func (q *deliveryQueue) addSize(byteCount int) {
	q.size += byteCount
	q.freeBytes.Add(-int64(byteCount))
}

func (q *deliveryQueue) push(next delivery) {
	q.deliveries = append(q.deliveries, next)
	q.addSize(subscribercore.GetQueuedSize(next.frame))
	if len(q.deliveries) == 1 {
		q.notify()
	}
}

func (q *deliveryQueue) removeFirst() {
	q.addSize(-subscribercore.GetQueuedSize(q.deliveries[0].frame))
	q.deliveries[0] = delivery{}
	if q.deliveries = q.deliveries[1:]; len(q.deliveries) == 0 {
		clear(q.initial[:])
		q.deliveries = q.initial[:0]
	}
}

func newUnreadableGap(batch delivery, cause error) *GapError {
	return &GapError{After: max(batch.after, batch.header.FirstSequence-1), Through: batch.header.GetHead(), cause: cause}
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
	} else if batch.hasKey || batch.endsBacklog || s.reader.skipsBatch(batch.header) {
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
	if limit := s.queue.getLimit(); s.queue.size <= limit-limit/resumeDivisor {
		s.resumeLocked()
	}
	return batch, exists, err
}

func (s *Subscription) resumeLocked() {
	if s.queue.isPaused {
		s.queue.isPaused = false
		s.stepLocked(subscribercore.Event{Kind: subscribercore.EventResume})
		s.queue.resumed.Broadcast()
	}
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
