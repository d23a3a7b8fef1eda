package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/nats-io/nats.go"

	"github.com/streamjury/streamjury/publisher"
)

// maxUnreadInputs may wait for their stream's queue. Core NATS has no backpressure, so further messages are dropped, and reported.
const maxUnreadInputs = 1 << 16

const retainHeader = "Streamjury-Retain"

// natsInput publishes NATS messages to streams.
type natsInput struct {
	*gateway
	connection *nats.Conn
	router     inputRouter
}

func (n *natsInput) reportFailure(failure document) {
	n.metrics.failedMessages.Inc()
	n.failureLog.Do(func() {
		n.Logger.Warn("NATS input failed", "nats_subject", failure.NATSSubject, "error", failure.Error)
	})
	_ = n.connection.Publish(n.NATS.Prefix+".errors", failure.encodeJSON()) // A disconnection is reported afterwards.
}

// subscribeCore uses one queue for all filters, which keeps the order of their messages.
func (n *natsInput) subscribeCore() (messages chan *nats.Msg, err error) {
	n.connection.SetErrorHandler(func(_ *nats.Conn, subscription *nats.Subscription, err error) {
		if errors.Is(err, nats.ErrSlowConsumer) {
			n.reportFailure(document{NATSSubject: subscription.Subject, Error: fmt.Sprintf("messages were dropped, because %d were unread", maxUnreadInputs)})
		} else {
			n.Logger.Error("NATS error", "error", err)
		}
	})
	n.connection.SetReconnectHandler(func(*nats.Conn) {
		n.reportFailure(document{Error: "messages may be lost, because " + errReconnected.Error()})
	})
	messages = make(chan *nats.Msg, maxUnreadInputs)
	for _, filter := range n.router.listFilters() {
		if _, err := n.connection.ChanSubscribe(filter, messages); err != nil {
			return nil, fmt.Errorf("subscribe to %q: %w", filter, err)
		}
	}
	return messages, cmp.Or(n.connection.FlushTimeout(n.Timeout), n.connection.LastError())
}

// forwardCore publishes messages until lifetime ends, and then, until ctx ends, those that have arrived.
func (n *natsInput) forwardCore(ctx, lifetime context.Context, messages <-chan *nats.Msg) {
	queues := newInputQueues()
	defer queues.workers.Wait()
	for {
		select {
		case message := <-messages:
			n.handleCoreMessage(ctx, queues, message)
		case <-lifetime.Done():
			for range len(messages) {
				n.handleCoreMessage(ctx, queues, <-messages)
			}
			return
		}
	}
}

func (n *natsInput) handleCoreMessage(ctx context.Context, queues *inputQueues, message *nats.Msg) {
	streamName, subject, err := n.router.resolveSubject(message.Subject)
	expectsReply := n.mayReply(message)
	respond := func(sequence publisher.Sequence, err error) {
		result := newResult(streamName, sequence, err)
		if err != nil {
			result.NATSSubject = message.Subject
			n.reportFailure(result)
		}
		if expectsReply {
			_ = n.connection.Publish(message.Reply, result.encodeJSON()) // Without a reply the request times out.
		}
	}
	next := input{streamName: streamName, size: len(message.Subject) + len(message.Data), publish: func() (receipt, error) {
		accepted, err := n.sender.publishMessage(ctx, outgoing{streamName, subject, message.Data, isRetained(message.Header)})
		if err != nil {
			respond(0, err)
		}
		return accepted, err
	}}
	if expectsReply {
		next.confirm = func(accepted receipt) { respond(accepted.sequence, n.sender.waitForConfirmation(ctx, accepted)) }
	}
	if err == nil {
		err = queues.tryPush(next)
	}
	if err != nil {
		respond(0, err)
	}
}

func isRetained(header nats.Header) bool { return strings.EqualFold(header.Get(retainHeader), "true") }

// mayReply refuses a reply subject that would let the sender publish to the output, or feed the input.
func (g *gateway) mayReply(request *nats.Msg) bool {
	return request.Reply != "" && !strings.HasPrefix(request.Reply, g.NATS.Prefix+".")
}
