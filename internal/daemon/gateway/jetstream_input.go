package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/publisher"
)

const (
	// maxUnacknowledgedInputs is shared by all streams, so one that confirms nothing stops the source after that many messages.
	maxUnacknowledgedInputs = 1 << 14
	// redeliveryTimeout is long, because each session resets the consumer instead.
	redeliveryTimeout = time.Hour
)

// durableSession reads a JetStream consumer for as long as its deliveries are in order.
type durableSession struct {
	*natsInput
	queues *inputQueues
	// fail ends the session. No later message is published.
	fail context.CancelCauseFunc

	// mutex guards openStreams, which the ledger listed after JetStream had stored the message with the sequence listedThrough.
	mutex         sync.Mutex
	openStreams   map[string]bool
	listedThrough uint64
}

// openConsumer rewinds the durable consumer to its first unacknowledged message. JetStream's own redelivery would come after
// newer messages.
func (n *natsInput) openConsumer(ctx context.Context) (jetstream.Consumer, error) {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	client, err := jetstream.New(n.connection)
	if err != nil {
		return nil, err
	}
	consumer, err := client.CreateOrUpdateConsumer(ctx, n.NATS.SourceStream, jetstream.ConsumerConfig{
		Durable: n.NATS.getJetStreamName(), FilterSubjects: n.router.listFilters(),
		AckPolicy: jetstream.AckExplicitPolicy, AckWait: redeliveryTimeout, MaxAckPending: maxUnacknowledgedInputs,
	})
	if err != nil {
		return nil, fmt.Errorf("create a consumer of JetStream stream %q: %w", n.NATS.SourceStream, err)
	}
	if _, err = client.ResetConsumer(ctx, n.NATS.SourceStream, n.NATS.getJetStreamName()); err != nil {
		return nil, fmt.Errorf("reset the consumer, which needs nats-server 2.14 or later: %w", err)
	}
	return consumer, nil
}

// forwardDurable acknowledges a message only once it is confirmed. It reads until lifetime ends, and confirms until ctx ends.
func (n *natsInput) forwardDurable(ctx, lifetime context.Context) error {
	ctx, fail := watchConnection(ctx, n.connection)
	defer fail(nil)
	consumer, err := n.openConsumer(ctx)
	if err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxMessages(maxUnacknowledgedInputs/8), jetstream.PullHeartbeat(5*time.Second))
	if err != nil {
		return err
	}
	defer messages.Stop()
	defer context.AfterFunc(ctx, messages.Stop)()
	defer context.AfterFunc(lifetime, messages.Stop)()
	session := &durableSession{natsInput: n, queues: newInputQueues(), fail: fail}
	defer session.queues.workers.Wait()
	for deliveryNumber := uint64(1); ctx.Err() == nil; deliveryNumber++ {
		message, err := messages.Next()
		if lifetime.Err() != nil {
			return nil
		} else if err == nil {
			err = session.handleMessage(ctx, message, deliveryNumber)
		}
		if err != nil {
			fail(err)
		}
	}
	return context.Cause(ctx)
}

func (s *durableSession) handleMessage(ctx context.Context, message jetstream.Msg, deliveryNumber uint64) error {
	metadata, err := message.Metadata()
	if err != nil {
		return err
	}
	if metadata.Sequence.Consumer != deliveryNumber || metadata.NumDelivered > 1 {
		return fmt.Errorf("delivery %d is attempt %d, expected delivery %d and attempt 1", metadata.Sequence.Consumer, metadata.NumDelivered, deliveryNumber)
	}
	streamName, subject, routeErr := s.router.resolveSubject(message.Subject())
	publish := func() (accepted receipt, err error) {
		if err = routeErr; err == nil {
			accepted, err = s.publishWhenKnown(ctx, outgoing{streamName, subject, message.Data(), isRetained(message.Headers())}, metadata)
		}
		if errors.Is(err, publisher.ErrInvalidSubject) || errors.Is(err, publisher.ErrPayloadTooLarge) || errors.Is(err, publisher.ErrUnknownStream) {
			s.reportFailure(document{Stream: streamName, NATSSubject: message.Subject(), JetStreamSequence: metadata.Sequence.Stream, Error: err.Error()})
			_ = message.Term() // An interruption ends the session.
		} else if err != nil {
			s.handleStreamFailure(ctx, err)
		}
		return accepted, err
	}
	confirm := func(accepted receipt) {
		if err := s.sender.waitForConfirmation(ctx, accepted); err != nil {
			s.handleStreamFailure(ctx, err)
		} else {
			_ = message.Ack() // An interruption ends the session.
		}
	}
	return s.queues.push(ctx, input{streamName, len(message.Subject()) + len(message.Data()), publish, confirm})
}

// handleStreamFailure stops the gateway, unless the session has ended. This publisher can never confirm the message, so the
// consumer could never advance.
func (s *durableSession) handleStreamFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		s.stop(fmt.Errorf("a message of JetStream stream %q stays unacknowledged: %w", s.NATS.SourceStream, err))
		s.fail(err)
	}
}

// publishWhenKnown returns ErrUnknownStream only if the ledger agrees.
func (s *durableSession) publishWhenKnown(ctx context.Context, message outgoing, metadata *jetstream.MsgMetadata) (receipt, error) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		accepted, err := s.sender.publishMessage(ctx, message)
		if !errors.Is(err, publisher.ErrUnknownStream) || s.isStreamAbsent(ctx, message.streamName, metadata, attempt > 0) {
			return accepted, err
		}
		_ = retry.Sleep(ctx, sessionRetryDelay)
	}
	return receipt{}, ctx.Err()
}

// isStreamAbsent asks the ledger once for all messages that JetStream had by then, and again for a retry.
func (s *durableSession) isStreamAbsent(ctx context.Context, streamName string, metadata *jetstream.MsgMetadata, isRetry bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRetry || metadata.Sequence.Stream > s.listedThrough {
		ctx, cancel := context.WithTimeout(ctx, s.Timeout)
		defer cancel()
		names, err := s.sender.listOpenStreams(ctx)
		if err != nil {
			s.Logger.Warn("a message waits until the ledger tells whether its stream exists", "stream", streamName, "error", err)
			return false
		}
		s.openStreams, s.listedThrough = names, max(s.listedThrough, metadata.Sequence.Stream+metadata.NumPending)
	}
	return !s.openStreams[streamName]
}
