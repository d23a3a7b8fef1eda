package publisher

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// stream gives one core its mutex, its timer and its links.
type stream struct {
	publisher *Publisher
	id        StreamID
	name      string

	mutex sync.Mutex
	core  *publishercore.Stream
	links map[protocol.RelayID]*link
	rate  rateWindow
	timer *time.Timer
	// timerDeadline is zero while the timer is not set.
	timerDeadline time.Time
	// awaitsRound is true while the batcher lists the stream.
	awaitsRound bool
	hold        publishercore.HoldPolicy
	// heldRelays are the entries of Actions.Writable that wait for the end of the hold.
	heldRelays []protocol.RelayID
	// progress, when not nil, is closed at the core's next progress.
	progress chan struct{}

	// datedServiceEnds has the end of each relay's last period that saveService, its only user, has dated.
	datedServiceEnds map[protocol.RelayID]time.Time
}

// applyEvent calls event, which may use the core, and executes the resulting actions.
func (s *stream) applyEvent(event func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	event(now)
	s.executeActionsLocked(now, (*link).wakeWriter)
}

// runRound seals the open batch, and sends what cannot wait for the round at nextAt.
func (s *stream) runRound(nextAt time.Time, startWrite func(*link)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.awaitsRound = false
	if s.core.HandleRound(now); s.hold.RecordRound(now, nextAt) {
		s.executeActionsLocked(now, nil)
		return
	}
	s.endHoldLocked(now, startWrite)
	s.executeActionsLocked(now, startWrite)
}

// appendFrames takes the stream's turn at writer, which takes any further turn without a wake-up.
func (s *stream) appendFrames(writer *link, frames []byte) (_ []byte, requests publishercore.Requests) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); s.links[writer.relayID] == writer {
		frames, requests = s.core.AppendFrames(now, writer.relayID, frames)
		s.executeActionsLocked(now, func(*link) {})
	}
	return frames, requests
}

func (s *stream) endHoldLocked(now time.Time, startWrite func(*link)) {
	s.hold.EndHold(now)
	s.scheduleWritesLocked(s.heldRelays, startWrite)
	s.heldRelays = s.heldRelays[:0]
}

// requestConfirmationLocked returns the last message published.
func (s *stream) requestConfirmationLocked(now time.Time) (head Sequence) {
	head = s.core.RequestConfirmation(now)
	s.endHoldLocked(now, (*link).wakeWriter)
	return head
}

func (s *stream) scheduleWritesLocked(relays []protocol.RelayID, startWrite func(*link)) {
	for _, relay := range relays {
		if writable := s.links[relay]; writable != nil { // A relay may leave the route during a hold.
			writable.scheduleStream(s)
			startWrite(writable)
		}
	}
}

// executeActionsLocked holds the writes if startWrite is nil.
func (s *stream) executeActionsLocked(now time.Time, startWrite func(*link)) {
	actions := s.core.TakeActions()
	if startWrite == nil {
		s.heldRelays = append(s.heldRelays, actions.Writable...)
	} else {
		s.scheduleWritesLocked(actions.Writable, startWrite)
	}
	if actions.HasOpenedBatch && !s.awaitsRound {
		s.awaitsRound = s.publisher.batcher.addStream(now, s)
	}
	if actions.HasProgress && s.progress != nil {
		close(s.progress)
		s.progress = nil
	}
	if actions.NeedsLedger {
		s.publisher.registrar.addStreams(s)
	}
	if actions.NeedsLastValues {
		go s.fetchValues() // It ends with the publisher's lifetime, and then changes only the core.
	}
	for _, warning := range actions.Warnings {
		s.publisher.config.Logger.Warn("publishing is impaired", "stream", s.name, "error", warning)
	}
	switch deadline := s.core.GetDeadline(); {
	case deadline.IsZero():
		s.timer.Stop()
		s.setLinksLocked(now, nil)
	case s.timerDeadline.IsZero() || deadline.Before(s.timerDeadline):
		s.timerDeadline = deadline
		s.timer.Reset(deadline.Sub(now))
	}
}

func (s *stream) getLastAckTimeLocked(relay protocol.RelayID) time.Time {
	if current := s.links[relay]; current != nil && current.ackedAt.Load() != nil {
		return *current.ackedAt.Load()
	}
	return time.Time{}
}

func (s *stream) handleTimer() {
	s.applyEvent(func(now time.Time) {
		s.timerDeadline = time.Time{}
		s.core.Tick(now)
	})
}

// waitUntil calls attempt, as an event, after each progress of the core until it returns true.
func (s *stream) waitUntil(ctx context.Context, attempt func(now time.Time) bool) error {
	for {
		progress := s.applyAttempt(attempt)
		if progress == nil {
			return nil
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *stream) applyAttempt(attempt func(now time.Time) bool) (progress <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	isDone := attempt(now)
	if s.executeActionsLocked(now, (*link).wakeWriter); isDone {
		return nil
	}
	if s.progress == nil {
		s.progress = make(chan struct{})
	}
	return s.progress
}

func (s *stream) publishMessage(ctx context.Context, message wire.Message) (sequence Sequence, err error) {
	waitError := s.waitUntil(ctx, func(now time.Time) bool {
		if !s.awaitsRound && s.hold.IsBatchDue(now) {
			s.core.HandleRound(now)
			s.executeActionsLocked(now, nil)
		}
		if sequence, err = s.core.PublishMessage(now, message); err == nil {
			s.rate.recordMessage()
			if s.hold.RecordMessage(now, message.GetSize()) {
				s.awaitsRound = true
				s.publisher.batcher.shortenHold(now, s)
			}
		} else {
			s.endHoldLocked(now, (*link).wakeWriter) // The held batches may be what fills the buffer.
		}
		return !errors.Is(err, publishercore.ErrWouldBlock)
	})
	if waitError != nil {
		return 0, fmt.Errorf("wait for the relays of stream %q: %w", s.name, waitError)
	}
	return sequence, err
}

func (s *stream) waitForConfirmation(ctx context.Context, head Sequence) (err error) {
	waitError := s.waitUntil(ctx, func(time.Time) (isFinal bool) {
		isFinal, err = s.core.CheckConfirmation(head)
		return isFinal
	})
	if waitError != nil {
		return fmt.Errorf("stream %q: %w: %w", s.name, err, waitError)
	} else if err != nil {
		return fmt.Errorf("stream %q: %w", s.name, err)
	}
	return nil
}

// setRoute applies route, whose relays are the keys of links.
func (s *stream) setRoute(route publishercore.Route, links map[protocol.RelayID]*link) {
	s.applyEvent(func(now time.Time) {
		for relay, link := range s.links {
			if links[relay] == nil {
				link.sendLastRoute(now, route.Frame)
			}
		}
		s.hold.Deadline = route.Deadline
		s.core.SetRoute(now, route)
		s.setLinksLocked(now, links)
	})
}

func (s *stream) setLinksLocked(now time.Time, links map[protocol.RelayID]*link) {
	for relay, link := range s.links {
		if links[relay] != link {
			link.removeStream(s)
			s.core.HandleDisconnect(now, relay)
		}
	}
	for relay, link := range links {
		if s.links[relay] != link && link.addStream(s) {
			s.core.HandleConnect(now, relay)
		}
	}
	s.links = links
}

// endRun makes later calls fail with cause, and returns the last message published.
func (s *stream) endRun(cause error) (head Sequence) {
	s.applyEvent(func(now time.Time) {
		s.core.End(now, cause)
		head = s.requestConfirmationLocked(now)
	})
	return head
}

// stopPublishing also fails the messages that are not confirmed.
func (s *stream) stopPublishing(cause error) {
	s.applyEvent(func(time.Time) { s.core.Stop(cause) })
}
