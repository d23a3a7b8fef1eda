package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// maxUnstoredMessages may wait for JetStream. It is below the length of the queue at which the server drops messages.
const maxUnstoredMessages = 4096

// replayWriter appends one session's events to the JetStream stream for replay. Each names its predecessor there, so
// once JetStream has refused one, it refuses all that follow in the pipeline.
type replayWriter struct {
	client       jetstream.JetStream
	stored       jetstream.Stream
	timeout      time.Duration
	idPrefix     string
	messageCount uint64
	// predecessor is the condition on which the next message is stored.
	predecessor jetstream.PublishOpt
}

// newReplayWriter calls fail with the error of each message that is not stored.
func newReplayWriter(ctx context.Context, connection *nats.Conn, name string, timeout time.Duration, fail func(error)) (*replayWriter, error) {
	client, err := jetstream.New(connection, jetstream.WithDefaultTimeout(timeout),
		jetstream.WithPublishAsyncMaxPending(maxUnstoredMessages), jetstream.WithPublishAsyncTimeout(timeout),
		jetstream.WithPublishAsyncErrHandler(func(_ jetstream.JetStream, _ *nats.Msg, err error) { fail(err) }))
	if err != nil {
		return nil, err
	}
	stored, err := client.Stream(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("open JetStream stream %q: %w", name, err)
	}
	return &replayWriter{
		client: client, stored: stored, timeout: timeout, idPrefix: rand.Text(),
		predecessor: jetstream.WithExpectLastSequence(stored.CachedInfo().State.LastSeq),
	}, nil
}

// readLastSequence returns the sequence number of the last stored message of the stream with subjectPrefix, or 0.
func (w *replayWriter) readLastSequence(ctx context.Context, subjectPrefix string) (last uint64, err error) {
	subject := subjectPrefix + "." + nameTerminator
	for _, filter := range []string{subject, subject + ".>"} {
		message, err := w.stored.GetLastMsgForSubject(ctx, filter)
		if errors.Is(err, jetstream.ErrMsgNotFound) {
			continue
		}
		if err != nil {
			return 0, fmt.Errorf("read the last stored message of %q: %w", filter, err)
		}
		sequence, _ := strconv.ParseUint(message.Header.Get(sequenceHeader), 10, 64) // Another program's message counts as 0.
		last = max(last, sequence)
	}
	return last, nil
}

func (w *replayWriter) appendMessage(message *nats.Msg) (jetstream.PubAckFuture, error) {
	w.messageCount++
	id, predecessor := w.idPrefix+strconv.FormatUint(w.messageCount, 10), w.predecessor
	w.predecessor = jetstream.WithExpectLastMsgID(id)
	return w.client.PublishMsgAsync(message, jetstream.WithMsgID(id), predecessor, jetstream.WithStallWait(w.timeout), jetstream.WithRetryAttempts(0))
}
