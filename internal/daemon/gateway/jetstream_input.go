package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/publisher"
)

var (
	// errStreamAbsent wraps an error of the publisher once the ledger has agreed with it.
	errStreamAbsent   = errors.New("no such stream is open among those of --publish")
	errSourceUnopened = errors.New("its consumer is not open yet")
)

// durableSession acknowledges a message only once it is confirmed. It terminates only one that every publisher would refuse, or whose
// stream is absent. Any other message stays in the source, and stops the gateway if this publisher cannot confirm it.
type durableSession struct {
	*natsInput
	queues *inputQueues
	// fail ends the session. No later message is published.
	fail context.CancelCauseFunc
}

// runSource reads until lifetime ends, and confirms until ctx ends.
func (n *natsInput) runSource(ctx, lifetime context.Context) {
	n.directory = newStreamDirectory(n.sender.config)
	go func() {
		ctx, cancel := context.WithTimeout(lifetime, n.Timeout)
		defer cancel()
		_ = n.directory.findSponsors(ctx) // Each listing repeats it.
	}()
	n.repeatSession(lifetime, componentSource, func(lifetime context.Context) error { return n.forwardDurable(ctx, lifetime) })
}

func (n *natsInput) forwardDurable(ctx, lifetime context.Context) error {
	ctx, fail := watchConnection(ctx, n.connection)
	defer fail(nil)
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	defer context.AfterFunc(lifetime, stopReading)()
	reader, err := n.openSource(reading)
	if errors.Is(err, jetstream.ErrStreamNotFound) && n.NATS.URL == "" { // A client must connect to create it.
		n.Logger.Warn("the JetStream source does not exist yet", "name", n.NATS.SourceStream)
		n.readiness.setFailure(componentSource, nil)
		for errors.Is(err, jetstream.ErrStreamNotFound) && retry.Sleep(reading, minRetryDelay) == nil {
			reader, err = n.openSource(reading)
		}
	}
	if err != nil {
		return err
	} else if errors.Is(n.readiness.getFailure(componentSource), errSourceUnopened) { // After a failure it takes a whole pull request.
		n.readiness.setFailure(componentSource, nil)
	}
	session := &durableSession{natsInput: n, queues: newInputQueues(), fail: fail}
	defer session.queues.workers.Wait()
	err = reader.readMessages(reading, func(message *nats.Msg, sequence uint64) error { return session.handleMessage(ctx, message, sequence) })
	if lifetime.Err() != nil {
		return nil
	}
	fail(err)
	return context.Cause(ctx)
}

func (s *durableSession) handleMessage(ctx context.Context, message *nats.Msg, sequence uint64) error {
	streamName, subject, routeErr := s.router.resolveSubject(message.Subject)
	receivedAt := time.Now()
	report := func(err error) {
		failure := newResult(streamName, 0, err)
		failure.NATSSubject, failure.JetStreamSequence = message.Subject, sequence
		s.reportFailure(failure)
	}
	handleFailure := func(err error) {
		if errors.Is(err, publisher.ErrPayloadTooLarge) || errors.Is(err, publisher.ErrInvalidSubject) || errors.Is(err, errStreamAbsent) {
			report(err)
			_ = message.Term() // An interruption ends the session.
		} else if ctx.Err() == nil { // The consumer could never advance.
			s.stop(fmt.Errorf("message %d of JetStream stream %q stays unacknowledged: %s", sequence, s.NATS.SourceStream, err.Error()))
			s.fail(err)
		}
	}
	publish := func() (accepted receipt, err error) {
		next := outgoing{streamName, subject, message.Data, s.isRetained(subject, message.Header), true}
		if err = routeErr; err == nil {
			accepted, err = s.publishWhenKnown(ctx, next, receivedAt)
		}
		if refusal := err; errors.Is(err, publisher.ErrPayloadTooLarge) && next.isRetained { // The table of last values may be full.
			next.isRetained = false
			if accepted, err = s.publishWhenKnown(ctx, next, receivedAt); err == nil {
				report(fmt.Errorf("the message is published, but not retained: %w", refusal))
			}
		}
		if err != nil {
			handleFailure(err)
		}
		return accepted, err
	}
	confirm := func(accepted receipt) {
		err := s.sender.waitForConfirmation(ctx, accepted)
		if errors.Is(err, publisher.ErrUnknownStream) {
			// An earlier listing is final if it lacks the stream, and serves all messages that the closure has failed.
			if s.isStreamAbsent(ctx, streamName, receivedAt) || s.isStreamAbsent(ctx, streamName, time.Now()) {
				err = fmt.Errorf("%w: %w", errStreamAbsent, err)
			}
		}
		if err != nil {
			handleFailure(err)
		} else {
			_ = message.Ack() // An interruption ends the session.
		}
	}
	return s.pushInput(ctx, input{streamName, len(message.Subject) + len(message.Data), publish, confirm})
}

// pushInput clears readiness if the wait for space lasts, because it stops every stream.
func (s *durableSession) pushInput(ctx context.Context, next input) error {
	if s.queues.tryPush(next) == nil {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, maxReadyDelay)
	defer cancel()
	if s.queues.push(brief, next) == nil {
		return nil
	}
	s.readiness.setFailure(componentSource, errSourcePaused)
	return s.queues.push(ctx, next)
}

// publishWhenKnown waits for the route of a stream that the ledger lists with the gateway's key.
func (s *durableSession) publishWhenKnown(ctx context.Context, message outgoing, receivedAt time.Time) (receipt, error) {
	for notBefore, routeDelay := receivedAt, time.Duration(0); ctx.Err() == nil; notBefore = time.Now() {
		accepted, err := s.sender.publishMessage(ctx, message)
		if !errors.Is(err, publisher.ErrUnknownStream) {
			return accepted, err
		}
		switch status, isKnown := s.findStatus(ctx, message.streamName, notBefore); {
		case !isKnown:
		case status == streamAbsent:
			return accepted, fmt.Errorf("%w: %w", errStreamAbsent, err)
		case status == streamMoved:
			return accepted, fmt.Errorf("stream %q has another publisher key: %w", message.streamName, err)
		case routeDelay > s.Timeout:
			return accepted, fmt.Errorf("the ledger has listed stream %q for %v: %w", message.streamName, routeDelay, err)
		default:
			routeDelay += minRetryDelay
		}
		_ = retry.Sleep(ctx, minRetryDelay)
	}
	return receipt{}, ctx.Err()
}

func (s *durableSession) isStreamAbsent(ctx context.Context, streamName string, notBefore time.Time) bool {
	status, isKnown := s.findStatus(ctx, streamName, notBefore)
	return isKnown && status == streamAbsent
}

func (s *durableSession) findStatus(ctx context.Context, streamName string, notBefore time.Time) (_ streamStatus, isKnown bool) {
	request, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	status, err := s.directory.findStatus(request, streamName, notBefore)
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("a message waits until the ledger tells whether its stream exists", "stream", streamName, "error", err)
	}
	return status, err == nil
}
