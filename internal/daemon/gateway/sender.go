package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
)

const (
	// confirmationInterval groups the confirmations that no client waits for, because each one ends the publisher's hold.
	confirmationInterval = 250 * time.Millisecond
	// maxReadyDelay is twice a stream's default deadline.
	maxReadyDelay = 10 * time.Second
)

// sender publishes by stream name. Each stream confirms, blocks and fails by itself.
type sender struct {
	config    publisher.Config
	publisher *publisher.Publisher
	retained  []wire.Pattern
	// lifetime ends the trackers, each of which confirms the messages of one stream.
	lifetime context.Context
	trackers sync.WaitGroup
	// reportLoss takes the failure of messages for which no client waits.
	reportLoss func(document)

	mutex sync.Mutex
	// backlogs has the streams with input that is not confirmed.
	backlogs map[publisher.StreamID]*backlog
}

// backlog is the unconfirmed input of one stream. A time is zero while nothing waits for its reason.
type backlog struct {
	// callCount calls are in the publisher, and none has succeeded since blockedSince.
	callCount    int
	blockedSince time.Time
	// last is the highest accepted message. It is 0 once the tracker has taken it.
	last publisher.Sequence
	// unawaitedCount of the messages that the tracker has not taken have no client that waits for their confirmation.
	unawaitedCount int
	// unconfirmedSince is set while the tracker runs.
	unconfirmedSince time.Time
	// failedSince is when the stream was taken over, or could no longer confirm.
	failedSince time.Time
}

func (b *backlog) getDelay() (delay time.Duration) {
	for _, since := range []time.Time{b.blockedSince, b.unconfirmedSince, b.failedSince} {
		if !since.IsZero() {
			delay = max(delay, time.Since(since))
		}
	}
	return delay
}

// receipt is a message that the publisher has accepted.
type receipt struct {
	streamID publisher.StreamID
	sequence publisher.Sequence
}

// outgoing is a message that a client asks to publish.
type outgoing struct {
	streamName, subject string
	payload             []byte
	isRetained          bool
	// isAwaited means that the caller passes the receipt to waitForConfirmation, and reports the result.
	isAwaited bool
}

func (s *sender) isRetainedSubject(subject string) bool {
	return slices.ContainsFunc(s.retained, func(pattern wire.Pattern) bool { return pattern.Matches(subject) })
}

// findStream also accepts another Unicode form of a composed name.
func (s *sender) findStream(name string) (publisher.StreamID, error) {
	id, err := s.publisher.FindStream(name)
	if err != nil && !norm.NFC.IsNormalString(name) {
		return s.publisher.FindStream(norm.NFC.String(name))
	}
	return id, err
}

// publishMessage waits under backpressure. After an error the message is not sent.
func (s *sender) publishMessage(ctx context.Context, message outgoing) (accepted receipt, err error) {
	publish := s.publisher.PublishWithSubject
	if message.isRetained {
		publish = s.publisher.PublishRetained
	}
	if accepted.streamID, err = s.findStream(message.streamName); err != nil {
		return accepted, err
	}
	pending := s.beginCall(accepted.streamID)
	accepted.sequence, err = publish(ctx, accepted.streamID, message.subject, message.payload)
	s.endCall(pending, message, accepted, err)
	return accepted, err
}

func (s *sender) beginCall(id publisher.StreamID) *backlog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := s.backlogs[id]
	if pending == nil {
		pending = new(backlog)
		s.backlogs[id] = pending
	}
	if pending.callCount++; pending.callCount == 1 {
		pending.blockedSince = time.Now()
	}
	return pending
}

func (s *sender) endCall(pending *backlog, message outgoing, accepted receipt, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pending.callCount--; pending.callCount == 0 {
		pending.blockedSince = time.Time{}
	} else if err == nil {
		pending.blockedSince = time.Now()
	}
	if err != nil {
		s.recordResultLocked(accepted.streamID, pending, err)
		return
	}
	if pending.last = max(pending.last, accepted.sequence); !message.isAwaited {
		pending.unawaitedCount++
	}
	if pending.unconfirmedSince.IsZero() {
		pending.unconfirmedSince = time.Now()
		s.trackers.Go(func() {
			for s.confirmBacklog(accepted.streamID, message.streamName, pending) {
			}
		})
	}
}

// confirmBacklog waits for the confirmation of the accepted messages, and reports whether more were accepted meanwhile.
func (s *sender) confirmBacklog(id publisher.StreamID, streamName string, pending *backlog) (hasMore bool) {
	_ = retry.Sleep(s.lifetime, confirmationInterval)
	s.mutex.Lock()
	last, unawaitedCount, takenAt := pending.last, pending.unawaitedCount, time.Now()
	pending.last, pending.unawaitedCount = 0, 0
	s.mutex.Unlock()
	err := s.waitForConfirmation(s.lifetime, receipt{id, last})
	if err != nil && unawaitedCount > 0 {
		s.reportLoss(newResult(streamName, 0, fmt.Errorf("%d messages through sequence %d may be lost: %w", unawaitedCount, last, err)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && pending.failedSince.Before(pending.unconfirmedSince) { // The stream has returned with a new run.
		pending.failedSince = time.Time{}
	}
	if pending.unconfirmedSince = takenAt; pending.last == 0 {
		pending.unconfirmedSince = time.Time{}
	}
	s.recordResultLocked(id, pending, err)
	return pending.last != 0
}

func (s *sender) recordResultLocked(id publisher.StreamID, pending *backlog, err error) {
	if errors.Is(err, publisher.ErrUnknownStream) {
		pending.failedSince = time.Time{}
	} else if pending.failedSince.IsZero() && (errors.Is(err, publisher.ErrSuperseded) || errors.Is(err, publisher.ErrUnconfirmed)) {
		pending.failedSince = time.Now()
	}
	if *pending == (backlog{}) {
		delete(s.backlogs, id)
	}
}

func (s *sender) waitForConfirmation(ctx context.Context, accepted receipt) error {
	return s.publisher.WaitForConfirmation(ctx, accepted.streamID, accepted.sequence)
}

// getDelay returns for how long input of the stream has waited for its confirmation.
func (s *sender) getDelay(id publisher.StreamID) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pending := s.backlogs[id]; pending != nil {
		return pending.getDelay()
	}
	return 0
}

// checkReadiness fails if no stream can confirm. A wildcard that selects no stream yet is no failure.
func (s *sender) checkReadiness() error {
	streams := s.publisher.ListStreams()
	for id := range streams {
		if s.getDelay(id) <= maxReadyDelay {
			return nil
		}
	}
	if len(streams) > 0 {
		return fmt.Errorf("each of the %d published streams has had an unconfirmed message for over %v", len(streams), maxReadyDelay)
	} else if !slices.ContainsFunc(s.config.StreamNames, protocol.IsWildcard) {
		return fmt.Errorf("key %s publishes none of the streams %q", s.config.Key.Public(), s.config.StreamNames)
	}
	return nil
}
