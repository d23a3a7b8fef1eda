package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// maxUnreadInputs may wait for their stream's queue. Core NATS has no backpressure, so further messages are dropped, and reported.
const maxUnreadInputs = 1 << 16

const retainHeader = "Streamjury-Retain"

var errStopping = errors.New("the gateway is stopping")

// natsInput publishes NATS messages to streams.
type natsInput struct {
	*gateway
	connection *nats.Conn
	router     inputRouter
	// directory is set for a durable source.
	directory *streamDirectory
}

func (n *natsInput) reportFailure(failure document) {
	n.Metrics.failedMessages.Inc()
	n.failureLog.Do(func() {
		n.Logger.Warn("NATS input failed", "nats_subject", failure.NATSSubject, "error", failure.Error)
	})
	n.publishFailure(failure)
}

func (n *natsInput) publishFailure(failure document) {
	_ = n.connection.Publish(n.NATS.Prefix+".errors", failure.encodeJSON()) // A disconnection is reported afterwards.
}

// subscribeCore uses one queue for all filters, which keeps the order of their messages.
func (n *natsInput) subscribeCore() (messages chan *nats.Msg, err error) {
	n.connection.SetErrorHandler(func(_ *nats.Conn, subscription *nats.Subscription, err error) {
		if errors.Is(err, nats.ErrSlowConsumer) {
			n.reportFailure(document{NATSSubject: subscription.Subject, Error: fmt.Sprintf("messages were dropped, because %d were unread", maxUnreadInputs)})
		} else {
			n.handleNATSError(err)
		}
	})
	recordReconnection := n.connection.ReconnectHandler()
	n.connection.SetReconnectHandler(func(connection *nats.Conn) {
		recordReconnection(connection)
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

// forwardCore publishes messages until lifetime ends, and then, until ctx ends, those that have arrived. It refuses later
// ones while it waits for the confirmations, and announces that nothing reads those that follow.
func (n *natsInput) forwardCore(ctx, lifetime context.Context, messages <-chan *nats.Msg) {
	queues := newInputQueues()
	publish := func(message *nats.Msg) { n.handleCoreMessage(ctx, queues, message) }
	receiveUntil(lifetime.Done(), messages, publish)
	isDrained := make(chan struct{})
	go func() {
		defer close(isDrained)
		queues.workers.Wait()
		n.httpTask.Wait() // A POST can start a tracker.
		n.sender.trackers.Wait()
		n.publishFailure(document{Error: "further messages may be lost, because " + errStopping.Error()})
		_ = n.connection.FlushTimeout(shutdownTimeout) // Every message from before the notice has then arrived.
	}()
	receiveUntil(isDrained, messages, func(message *nats.Msg) {
		streamName, _, _ := n.router.resolveSubject(message.Subject)
		n.reportResult(message, newResult(streamName, 0, errStopping))
	})
}

// receiveUntil also handles the messages that have arrived when done is closed.
func receiveUntil(done <-chan struct{}, messages <-chan *nats.Msg, handle func(*nats.Msg)) {
	for {
		select {
		case message := <-messages:
			handle(message)
		case <-done:
			for range len(messages) {
				handle(<-messages)
			}
			return
		}
	}
}

func (n *natsInput) reportResult(message *nats.Msg, result document) {
	if result.Error != "" {
		result.NATSSubject = message.Subject
		n.reportFailure(result)
	}
	if n.mayReply(message) {
		_ = n.connection.Publish(message.Reply, result.encodeJSON()) // Without a reply the request times out.
	}
}

func (n *natsInput) handleCoreMessage(ctx context.Context, queues *inputQueues, message *nats.Msg) {
	streamName, subject, err := n.router.resolveSubject(message.Subject)
	expectsReply := n.mayReply(message)
	next := input{streamName: streamName, size: len(message.Subject) + len(message.Data), publish: func() (receipt, error) {
		accepted, err := n.sender.publishMessage(ctx, outgoing{streamName, subject, message.Data, n.isRetained(subject, message.Header), expectsReply})
		if err != nil {
			n.reportResult(message, newResult(streamName, 0, err))
		}
		return accepted, err
	}}
	if expectsReply {
		next.confirm = func(accepted receipt) {
			n.reportResult(message, newResult(streamName, accepted.sequence, n.sender.waitForConfirmation(ctx, accepted)))
		}
	}
	if err == nil {
		err = queues.tryPush(next)
	}
	if err != nil {
		n.reportResult(message, newResult(streamName, 0, err))
	}
}

func (n *natsInput) isRetained(subject string, header nats.Header) bool {
	return strings.EqualFold(header.Get(retainHeader), "true") || n.sender.isRetainedSubject(subject)
}

func (g *gateway) mayReply(request *nats.Msg) bool {
	return request.Reply != "" && !g.isReservedSubject(request.Reply)
}

// isReservedSubject reports whether an answer to subject would let a client publish to the output, feed the input, or use the gateway's
// permissions for the server's own subjects.
func (g *gateway) isReservedSubject(subject string) bool {
	return strings.HasPrefix(subject, g.NATS.Prefix+".") || strings.HasPrefix(subject, "$MQTT.") || strings.HasPrefix(subject, filterPrefix) ||
		subject != "" && slices.ContainsFunc(g.NATS.Routes, func(route Route) bool { return server.SubjectMatchesFilter(subject, route.filter) })
}
