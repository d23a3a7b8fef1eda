package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"
)

const (
	// maxQueuedInputs may wait for the publisher. Core NATS has no backpressure, so further messages are dropped, and reported.
	maxQueuedInputs = 1 << 16
	// maxUnconfirmedInputs may wait for their confirmation.
	maxUnconfirmedInputs = 1 << 14
	// redeliveryTimeout is long, because each session resets the consumer instead.
	redeliveryTimeout = time.Hour
)

// natsInput publishes NATS messages to streams.
type natsInput struct {
	*gateway
	connection *nats.Conn
	router     inputRouter
}

// pendingInput is a message whose source awaits its confirmation.
type pendingInput struct {
	receipt
	// acknowledge tells the source the result.
	acknowledge func(err error) error
}

func (n *natsInput) publishInput(ctx context.Context, natsSubject string, payload []byte) (string, receipt, error) {
	streamName, subject, err := n.router.resolveSubject(natsSubject)
	if err != nil {
		return "", receipt{}, err
	}
	accepted, err := n.sender.publishMessage(ctx, streamName, subject, payload)
	return streamName, accepted, err
}

func (n *natsInput) reportFailure(failure document) {
	n.metrics.failedMessages.Inc()
	n.failureLog.Do(func() {
		n.Logger.Warn("a NATS message was not published", "nats_subject", failure.NATSSubject, "error", failure.Error)
	})
	_ = n.connection.Publish(n.NATS.Prefix+".errors", failure.encodeJSON()) // The disconnection is logged.
}

// runPipeline acknowledges, in order, what readInputs has published.
func (n *natsInput) runPipeline(ctx context.Context, readInputs func(context.Context, func(pendingInput)) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pending := make(chan pendingInput, maxUnconfirmedInputs)
	group.Go(func() error {
		defer close(pending)
		return readInputs(ctx, func(input pendingInput) {
			select {
			case pending <- input:
			case <-ctx.Done():
			}
		})
	})
	group.Go(func() error {
		for input := range pending {
			if err := input.acknowledge(n.sender.waitForConfirmation(ctx, input.receipt)); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// subscribeCore uses one queue for all filters, which keeps the order of their messages.
func (n *natsInput) subscribeCore() (messages chan *nats.Msg, err error) {
	n.connection.SetErrorHandler(func(_ *nats.Conn, subscription *nats.Subscription, err error) {
		if errors.Is(err, nats.ErrSlowConsumer) {
			n.reportFailure(document{NATSSubject: subscription.Subject, Error: fmt.Sprintf("messages were dropped, because %d were waiting", maxQueuedInputs)})
		} else {
			n.Logger.Error("NATS error", "error", err)
		}
	})
	messages = make(chan *nats.Msg, maxQueuedInputs)
	for _, filter := range n.router.listFilters() {
		if _, err := n.connection.ChanSubscribe(filter, messages); err != nil {
			return nil, fmt.Errorf("subscribe to %q: %w", filter, err)
		}
	}
	return messages, cmp.Or(n.connection.FlushTimeout(n.Timeout), n.connection.LastError())
}

// forwardCore publishes messages until lifetime ends, and then those that have arrived.
func (n *natsInput) forwardCore(ctx, lifetime context.Context, messages <-chan *nats.Msg) error {
	return n.runPipeline(ctx, func(ctx context.Context, enqueue func(pendingInput)) error {
		for {
			select {
			case message := <-messages:
				n.handleCoreMessage(ctx, message, enqueue)
			case <-lifetime.Done():
				for range len(messages) {
					n.handleCoreMessage(ctx, <-messages, enqueue)
				}
				return nil
			}
		}
	})
}

func (n *natsInput) handleCoreMessage(ctx context.Context, message *nats.Msg, enqueue func(pendingInput)) {
	streamName, accepted, err := n.publishInput(ctx, message.Subject, message.Data)
	if err == nil && message.Reply == "" {
		return
	}
	reply := message.Reply
	respond := func(err error) error {
		result := document{Stream: streamName, Sequence: accepted.sequence}
		if err != nil {
			result = document{Stream: streamName, NATSSubject: message.Subject, Error: err.Error()}
			n.reportFailure(result)
		}
		// The gateway may publish to its output, and the sender may not.
		if reply != "" && !strings.HasPrefix(reply, n.NATS.Prefix+".") {
			_ = n.connection.Publish(reply, result.encodeJSON()) // Without a reply the request times out.
		}
		return nil
	}
	if message.Data = nil; err != nil {
		_ = respond(err)
	} else {
		enqueue(pendingInput{accepted, respond})
	}
}

// openConsumer rewinds the durable consumer to its first unacknowledged message. JetStream's own redelivery would come after
// newer messages.
func (n *natsInput) openConsumer(ctx context.Context) (_ jetstream.Consumer, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("open the consumer of JetStream stream %q, which needs nats-server 2.14 or later: %w", n.NATS.SourceStream, err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	client, err := jetstream.New(n.connection)
	if err != nil {
		return nil, err
	}
	consumer, err := client.CreateOrUpdateConsumer(ctx, n.NATS.SourceStream, jetstream.ConsumerConfig{
		Durable: n.NATS.getJetStreamName(), FilterSubjects: n.router.listFilters(),
		AckPolicy: jetstream.AckExplicitPolicy, AckWait: redeliveryTimeout, MaxAckPending: maxUnconfirmedInputs,
	})
	if err != nil {
		return nil, err
	}
	_, err = client.ResetConsumer(ctx, n.NATS.SourceStream, n.NATS.getJetStreamName())
	return consumer, err
}

// forwardDurable acknowledges a message only once it is confirmed. It reads until lifetime ends, or a delivery may be out of order.
func (n *natsInput) forwardDurable(ctx, lifetime context.Context) error {
	ctx, cancel := watchConnection(ctx, n.connection)
	defer cancel()
	consumer, err := n.openConsumer(ctx)
	if err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxMessages(maxUnconfirmedInputs/4), jetstream.PullHeartbeat(5*time.Second))
	if err != nil {
		return err
	}
	defer messages.Stop()
	return n.runPipeline(ctx, func(ctx context.Context, enqueue func(pendingInput)) error {
		defer context.AfterFunc(ctx, messages.Stop)()
		defer context.AfterFunc(lifetime, messages.Stop)()
		for expectedSequence := uint64(1); ; expectedSequence++ {
			message, err := messages.Next()
			if lifetime.Err() != nil {
				return nil
			} else if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			if err := n.handleDurableMessage(ctx, message, expectedSequence, enqueue); err != nil {
				return err
			}
		}
	})
}

func (n *natsInput) handleDurableMessage(ctx context.Context, message jetstream.Msg, expectedSequence uint64, enqueue func(pendingInput)) error {
	metadata, err := message.Metadata()
	if err != nil {
		return err
	}
	if metadata.Sequence.Consumer != expectedSequence || metadata.NumDelivered > 1 {
		return fmt.Errorf("delivery %d is attempt %d, expected delivery %d and attempt 1", metadata.Sequence.Consumer, metadata.NumDelivered, expectedSequence)
	}
	streamName, accepted, err := n.publishInput(ctx, message.Subject(), message.Data())
	if isBadMessage(err) {
		n.reportFailure(document{Stream: streamName, NATSSubject: message.Subject(), JetStreamSequence: metadata.Sequence.Stream, Error: err.Error()})
		return message.TermWithReason(err.Error())
	} else if err != nil {
		return err
	}
	ackSubject := message.Reply()
	enqueue(pendingInput{accepted, func(err error) error {
		if err != nil {
			return err
		}
		return n.connection.Publish(ackSubject, nil)
	}})
	return nil
}
