package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/publisher"
)

// idleFlushInterval bounds the time until a failure is noticed while nobody waits for a confirmation.
const idleFlushInterval = time.Second

// isBadMessage reports whether err is the fault of one message, so that a retry is useless.
func isBadMessage(err error) bool {
	return errors.Is(err, publisher.ErrInvalidSubject) || errors.Is(err, publisher.ErrPayloadTooLarge) || errors.Is(err, publisher.ErrUnknownStream)
}

// flushRound is one call of Flush. It covers the messages that were accepted before it began.
type flushRound struct {
	isDone chan struct{}
	err    error
}

// receipt is a message that the publisher has accepted.
type receipt struct {
	sequence publisher.Sequence
	round    *flushRound
}

// sender publishes by stream name, and confirms messages in groups.
type sender struct {
	publisher *publisher.Publisher
	// streamIDs caches FindStream, which takes linear time.
	streamIDs     sync.Map
	nextRound     atomic.Pointer[flushRound]
	flushRequests chan struct{}
	// stop ends the gateway.
	stop context.CancelCauseFunc
}

func newSender(opened *publisher.Publisher, stop context.CancelCauseFunc) *sender {
	s := &sender{publisher: opened, flushRequests: make(chan struct{}, 1), stop: stop}
	s.nextRound.Store(&flushRound{isDone: make(chan struct{})})
	return s
}

// publishMessage waits under backpressure. After an error the message is not sent.
func (s *sender) publishMessage(ctx context.Context, streamName, subject string, payload []byte) (receipt, error) {
	id, isCached := s.streamIDs.Load(streamName)
	if !isCached {
		var err error
		if id, err = s.publisher.FindStream(streamName); err != nil {
			return receipt{}, err
		}
		s.streamIDs.Store(streamName, id)
	}
	sequence, err := s.publisher.PublishWithSubject(ctx, id.(publisher.StreamID), subject, payload)
	switch {
	case errors.Is(err, publisher.ErrUnknownStream):
		if s.streamIDs.Delete(streamName); isCached { // A new stream may have the name of a closed one.
			return s.publishMessage(ctx, streamName, subject, payload)
		}
	case errors.Is(err, publisher.ErrSuperseded):
		s.stop(fmt.Errorf("stream %q: %w", streamName, err))
	}
	return receipt{sequence, s.nextRound.Load()}, err
}

// waitForConfirmation returns an error that matches publisher.ErrUnconfirmed, or nil.
func (s *sender) waitForConfirmation(ctx context.Context, accepted receipt) error {
	if accepted.round == s.nextRound.Load() {
		select {
		case s.flushRequests <- struct{}{}:
		default:
		}
	}
	select {
	case <-accepted.round.isDone:
		return accepted.round.err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", publisher.ErrUnconfirmed, ctx.Err())
	}
}

// runFlushes returns when ctx ends, or when a message can no longer be confirmed.
func (s *sender) runFlushes(ctx context.Context) error {
	ticker := time.NewTicker(idleFlushInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.flushRequests:
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		round := s.nextRound.Swap(&flushRound{isDone: make(chan struct{})})
		round.err = s.publisher.Flush(ctx)
		close(round.isDone)
		if round.err != nil && ctx.Err() == nil {
			return round.err
		}
	}
}
