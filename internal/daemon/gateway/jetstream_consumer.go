package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	// maxUnacknowledgedInputs is shared by all streams, so one that confirms nothing stops the source after that many messages.
	maxUnacknowledgedInputs = 1 << 14
	// redeliveryTimeout is long, because each session resets the consumer instead.
	redeliveryTimeout = time.Hour
	// A pull request ends after pullBatchSize messages or pullExpiry. That also bounds how long the request of a crashed
	// gateway takes messages.
	pullBatchSize = maxUnacknowledgedInputs / 8
	pullExpiry    = 2 * time.Second
	// pullTimeout is how long the server may be silent during a request, which a change of its leader loses.
	pullTimeout = 5 * pullExpiry
	// ownSourceDescription is stored, and distinguishes a source that a gateway has created from an operator's.
	ownSourceDescription = "Input of streamjury gateway, which sets the subjects"
)

var errSourcePaused = errors.New("too many of its messages wait for their confirmation")

// sourceReader reads the durable consumer for as long as its deliveries are in order. It sends the pull requests itself,
// because nats.go takes an empty message with a Status header for a status of the server, and skips it.
type sourceReader struct {
	*natsInput
	source   jetstream.Stream
	consumer jetstream.Consumer
	// deliveryCount is the consumer's sequence number of the last delivery, and checkedCount its value at the last checkPosition.
	deliveryCount, checkedCount uint64
	// position is the source's sequence number through which each message was delivered, or is known not to be input.
	position uint64
	// firstSkipped is the lowest sequence number that the deliveries have skipped since checkPosition, or 0.
	firstSkipped uint64
	// isCaughtUp means that the consumer had no further message at the last delivery or check.
	isCaughtUp bool
}

// openSourceStream creates a missing source where no client may, and keeps the subjects of that source equal to the input filters.
func (n *natsInput) openSourceStream(ctx context.Context, client jetstream.JetStream) (jetstream.Stream, error) {
	source, err := client.Stream(ctx, n.NATS.SourceStream)
	if errors.Is(err, jetstream.ErrStreamNotFound) && n.protectsOutput() {
		return client.CreateStream(ctx, jetstream.StreamConfig{
			Name: n.NATS.SourceStream, Description: ownSourceDescription, Subjects: n.router.listFilters(), Retention: jetstream.WorkQueuePolicy,
		})
	} else if err != nil || source.CachedInfo().Config.Description != ownSourceDescription {
		return source, err
	}
	config := source.CachedInfo().Config
	config.Subjects = n.router.listFilters()
	return client.UpdateStream(ctx, config)
}

// openSource rewinds the durable consumer to its first unacknowledged message. JetStream's own redelivery would come after
// newer messages.
func (n *natsInput) openSource(ctx context.Context) (_ *sourceReader, err error) {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	client, err := jetstream.New(n.connection)
	if err != nil {
		return nil, err
	}
	reader, name := &sourceReader{natsInput: n}, n.NATS.getJetStreamName()
	if reader.source, err = n.openSourceStream(ctx, client); err != nil {
		return nil, fmt.Errorf("open JetStream stream %q: %w", n.NATS.SourceStream, err)
	}
	config := jetstream.ConsumerConfig{Durable: name}
	if existing, err := reader.source.Consumer(ctx, name); err == nil {
		// The server moves the acknowledgement floor past evicted messages.
		config, reader.position = existing.CachedInfo().Config, min(existing.CachedInfo().AckFloor.Stream, existing.CachedInfo().Delivered.Stream)
	} else if errors.Is(err, jetstream.ErrConsumerNotFound) {
		reader.position = max(reader.source.CachedInfo().State.FirstSeq, 1) - 1
	} else {
		return nil, fmt.Errorf("open consumer %q: %w", name, err)
	}
	// The other fields, such as the first message and the replicas, are the operator's.
	config.FilterSubject, config.FilterSubjects, config.HeadersOnly = "", n.router.listFilters(), false
	config.AckPolicy, config.AckWait, config.BackOff, config.MaxDeliver = jetstream.AckExplicitPolicy, redeliveryTimeout, nil, -1
	config.MaxAckPending, config.MaxRequestBatch, config.MaxRequestExpires = maxUnacknowledgedInputs, 0, 0
	if reader.consumer, err = reader.source.CreateOrUpdateConsumer(ctx, config); err != nil {
		return nil, fmt.Errorf("create a consumer of JetStream stream %q: %w", n.NATS.SourceStream, err)
	}
	if _, err = client.ResetConsumer(ctx, n.NATS.SourceStream, name); err != nil {
		return nil, fmt.Errorf("reset the consumer, which needs nats-server 2.14 or later: %w", err)
	}
	return reader, nil
}

// readMessages calls handle with each message and its sequence number in the source, until ctx ends or an error.
func (r *sourceReader) readMessages(ctx context.Context, handle func(*nats.Msg, uint64) error) error {
	replies := make(chan *nats.Msg, pullBatchSize+1)
	subscription, err := r.connection.ChanSubscribe(r.connection.NewInbox(), replies)
	if err != nil {
		return err
	}
	defer subscription.Unsubscribe() //nolint:errcheck // It fails only on a closed connection.
	subject := r.bypassFilter(fmt.Sprintf(server.JSApiRequestNextT, r.NATS.SourceStream, r.NATS.getJetStreamName()))
	request, _ := json.Marshal(server.JSApiConsumerGetNextRequest{Batch: pullBatchSize, Expires: pullExpiry}) // It has only numbers.
	for {
		if err := r.connection.PublishRequest(subject, subscription.Subject, request); err != nil {
			return err
		} else if err := r.readBatch(ctx, replies, handle); err != nil {
			return err
		} else if err := r.checkPosition(ctx); err != nil {
			return err
		}
	}
}

func (r *sourceReader) readBatch(ctx context.Context, replies <-chan *nats.Msg, handle func(*nats.Msg, uint64) error) error {
	timeout := time.NewTimer(pullTimeout)
	defer timeout.Stop()
	for range pullBatchSize {
		select {
		case message := <-replies:
			if status := message.Header.Get("Status"); message.Reply == "" && status == "408" { // The request has expired.
				return nil
			} else if message.Reply == "" {
				return fmt.Errorf("the pull request has status %s: %s", status, message.Header.Get("Description"))
			} else if err := r.recordDelivery(message); err != nil {
				return err
			}
			message.Reply = r.bypassFilter(message.Reply)
			if err := handle(message, r.position); err != nil {
				return err
			}
			timeout.Reset(pullTimeout)
		case <-timeout.C:
			return fmt.Errorf("the pull request has had no answer for %v", pullTimeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (r *sourceReader) recordDelivery(message *nats.Msg) error {
	metadata, err := message.Metadata()
	if err != nil {
		return err
	}
	if r.deliveryCount++; metadata.Sequence.Consumer != r.deliveryCount || metadata.NumDelivered > 1 {
		return fmt.Errorf("delivery %d is attempt %d, expected delivery %d and attempt 1", metadata.Sequence.Consumer, metadata.NumDelivered, r.deliveryCount)
	}
	r.skipThrough(metadata.Sequence.Stream - 1)
	r.position, r.isCaughtUp = metadata.Sequence.Stream, metadata.NumPending == 0
	return nil
}

// skipThrough passes messages that have other subjects, were acknowledged, or were evicted.
func (r *sourceReader) skipThrough(sequence uint64) {
	if sequence > r.position && r.firstSkipped == 0 && (!r.isCaughtUp || !r.removesOtherSubjects(r.source.CachedInfo().Config)) {
		r.firstSkipped = r.position + 1
	}
	r.position = max(r.position, sequence)
}

// removesOtherSubjects reports whether recent messages that are no input leave the source all the time. Only a backlog then
// suggests an eviction.
func (r *sourceReader) removesOtherSubjects(config jetstream.StreamConfig) bool {
	filters := r.router.listFilters()
	isOther := func(subject string) bool {
		return !slices.ContainsFunc(filters, func(filter string) bool { return server.SubjectMatchesFilter(subject, filter) })
	}
	return (config.Retention != jetstream.LimitsPolicy || evictsFromMiddle(config)) &&
		(config.Mirror != nil || len(config.Sources) > 0 || slices.ContainsFunc(config.Subjects, isOther))
}

func evictsFromMiddle(config jetstream.StreamConfig) bool {
	return config.MaxMsgsPerSubject > 0 && !config.DiscardNewPerSubject || config.AllowMsgTTL
}

// checkPosition runs between two pull requests, when no delivery to this session is in flight.
func (r *sourceReader) checkPosition(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	source, err := r.source.Info(ctx)
	if err != nil {
		return err
	}
	consumer, err := r.consumer.Info(ctx)
	if err != nil {
		return err
	} else if consumer.Delivered.Consumer > r.deliveryCount {
		return fmt.Errorf("the consumer has made %d deliveries, and %d have arrived", consumer.Delivered.Consumer, r.deliveryCount)
	}
	if consumer.NumPending == 0 {
		r.skipThrough(source.State.LastSeq)
	}
	if r.firstSkipped != 0 && mayHaveEvicted(source, r.firstSkipped) {
		r.reportFailure(document{JetStreamSequence: r.firstSkipped, Error: fmt.Sprintf(
			"input may be lost, because the limits of JetStream stream %q may have removed unread messages between sequence %d and %d",
			r.NATS.SourceStream, r.firstSkipped, r.position)})
	}
	r.firstSkipped, r.isCaughtUp = 0, consumer.NumPending == 0
	if consumer.NumAckPending >= maxUnacknowledgedInputs && r.deliveryCount == r.checkedCount {
		err = errSourcePaused
	}
	r.checkedCount = r.deliveryCount
	r.readiness.setFailure(componentSource, err)
	return nil
}

// mayHaveEvicted reports whether a limit of source may have removed a message with this sequence number, or a later one.
func mayHaveEvicted(source *jetstream.StreamInfo, sequence uint64) bool {
	config, isRemoved := source.Config, source.State.FirstSeq > sequence
	if evictsFromMiddle(config) {
		return isRemoved || source.State.NumDeleted > 0
	}
	return isRemoved && (config.MaxAge > 0 || config.Discard == jetstream.DiscardOld && (config.MaxMsgs > 0 || config.MaxBytes > 0))
}
