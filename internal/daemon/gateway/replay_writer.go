package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/streamjury/streamjury/subscriber"
)

const (
	// maxUnstoredMessages may wait for JetStream. It is below the length of the queue at which the server drops messages.
	maxUnstoredMessages = 4096
	// duplicateWindow is short, because JetStream keeps each message's ID in memory for that long, and only the last one matters.
	duplicateWindow = time.Second
	// replicatedWriteTimeout ends the wait for a message that a change of the leader has lost.
	replicatedWriteTimeout = 5 * time.Second
)

// openReplayStream creates the stream if it is missing. It changes only the subjects and the retention of an existing one.
func (n *natsOutput) openReplayStream(ctx context.Context) (jetstream.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	client, err := jetstream.New(n.connection)
	if err != nil {
		return nil, err
	}
	subjects, retention := []string{n.NATS.Prefix + outputToken + ">"}, n.NATS.ReplayRetention
	config := jetstream.StreamConfig{Name: n.NATS.getJetStreamName(), Duplicates: duplicateWindow}
	stored, err := client.Stream(ctx, config.Name)
	if err == nil {
		config = stored.CachedInfo().Config
	}
	if errors.Is(err, jetstream.ErrStreamNotFound) || err == nil && (config.MaxAge != retention || !slices.Equal(config.Subjects, subjects)) {
		config.Subjects, config.MaxAge, config.Duplicates = subjects, retention, min(config.Duplicates, retention)
		stored, err = client.CreateOrUpdateStream(ctx, config)
	}
	if err != nil {
		return nil, fmt.Errorf("create JetStream stream %q: %w", config.Name, err)
	}
	return stored, nil
}

// trimReplay discards the oldest tenth of the replay stream while the embedded JetStream has used over three quarters of its limit,
// at which it would refuse all output. The stream's own MaxBytes would not do: the limit follows the free space at each start.
func (g *gateway) trimReplay(ctx context.Context, client jetstream.JetStream) error {
	for g.maxStoreSize > 0 {
		account, err := client.AccountInfo(ctx)
		if err != nil || account.Store <= uint64(g.maxStoreSize)/4*3 {
			return err
		}
		stored, err := client.Stream(ctx, g.NATS.getJetStreamName())
		if err != nil {
			return err
		}
		state := stored.CachedInfo().State
		if state.Bytes < account.Store/2 { // A source has filled the store, and the replay could not make up for it.
			return nil
		}
		g.Logger.Warn("the data directory is too small for the retention, so the oldest messages of the replay are discarded",
			"oldest_time", state.FirstTime, "stored_bytes", account.Store, "limit_bytes", g.maxStoreSize)
		if err := stored.Purge(ctx, jetstream.WithPurgeSequence(state.FirstSeq+state.Msgs/10+1)); err != nil {
			return err
		}
	}
	return nil
}

// replayWriter appends one session's events to the JetStream stream for replay. Each names its predecessor there, so
// once JetStream has refused one, it refuses all that follow in the pipeline.
//
// A replicated stream checks a predecessor's ID only after its commit, where a mismatch ends the stream for good. It therefore
// gets one message at a time, with the expected sequence number (journal/gateway-faults.md).
type replayWriter struct {
	client       jetstream.JetStream
	stored       jetstream.Stream
	timeout      time.Duration
	isReplicated bool
	idPrefix     string
	// startSequence is JetStream's last sequence number before the session, and lastSequence that of the last appended message.
	startSequence, lastSequence uint64
}

// newReplayWriter calls fail with the error of each message that is not stored.
func newReplayWriter(connection *nats.Conn, stored jetstream.Stream, timeout time.Duration, fail func(error)) (*replayWriter, error) {
	client, err := jetstream.New(connection, jetstream.WithDefaultTimeout(timeout),
		jetstream.WithPublishAsyncMaxPending(maxUnstoredMessages), jetstream.WithPublishAsyncTimeout(timeout),
		jetstream.WithPublishAsyncErrHandler(func(_ jetstream.JetStream, _ *nats.Msg, err error) { fail(err) }))
	info := stored.CachedInfo()
	return &replayWriter{
		client: client, stored: stored, timeout: timeout, isReplicated: info.Config.Replicas > 1, idPrefix: rand.Text(),
		startSequence: info.State.LastSeq, lastSequence: info.State.LastSeq,
	}, err
}

// readLastSequence returns the sequence number of the last message that earlier sessions stored for the stream with
// subjectPrefix, or 0.
func (w *replayWriter) readLastSequence(ctx context.Context, subjectPrefix string) (last subscriber.Sequence, err error) {
	subject := subjectPrefix + "." + nameTerminator
	for _, filter := range []string{subject, subject + ".>"} {
		message, err := w.stored.GetLastMsgForSubject(ctx, filter)
		if errors.Is(err, jetstream.ErrMsgNotFound) {
			continue
		} else if err != nil {
			return 0, fmt.Errorf("read the last stored message of %q: %w", filter, err)
		} else if message.Sequence > w.startSequence { // This session has stored a closed stream of the name.
			return 0, nil
		}
		sequence, _ := strconv.ParseUint(message.Header.Get(sequenceHeader), 10, 64) // Another program's message counts as 0.
		last = max(last, subscriber.Sequence(sequence))
	}
	return last, nil
}

// appendMessage returns nil for a message that is already stored. After an error of the size, the next message takes its place.
func (w *replayWriter) appendMessage(ctx context.Context, message *nats.Msg) (future jetstream.PubAckFuture, err error) {
	predecessor := jetstream.WithExpectLastSequence(w.lastSequence)
	if w.isReplicated {
		ctx, cancel := context.WithTimeout(ctx, replicatedWriteTimeout)
		defer cancel()
		_, err = w.client.PublishMsg(ctx, message, predecessor, jetstream.WithRetryAttempts(0))
	} else {
		if w.lastSequence != w.startSequence {
			predecessor = jetstream.WithExpectLastMsgID(w.formatID(w.lastSequence))
		}
		future, err = w.client.PublishMsgAsync(message, jetstream.WithMsgID(w.formatID(w.lastSequence+1)), predecessor,
			jetstream.WithStallWait(w.timeout), jetstream.WithRetryAttempts(0))
	}
	if err == nil {
		w.lastSequence++
	}
	return future, err
}

func (w *replayWriter) formatID(sequence uint64) string {
	return w.idPrefix + strconv.FormatUint(sequence, 10)
}

// checkStream fails if the stream is gone, has lost messages through storedSequence, or has gained replicas.
func (w *replayWriter) checkStream(ctx context.Context, name string, storedSequence uint64) error {
	stored, err := w.client.Stream(ctx, name) // Info on w.stored would race with readLastSequence.
	if err != nil {
		return fmt.Errorf("open JetStream stream %q: %w", name, err)
	} else if info := stored.CachedInfo(); info.State.LastSeq < storedSequence {
		return fmt.Errorf("JetStream stream %q ends at sequence %d, expected at least %d", name, info.State.LastSeq, storedSequence)
	} else if info.Config.Replicas > 1 != w.isReplicated {
		return fmt.Errorf("JetStream stream %q now has %d replicas", name, info.Config.Replicas)
	}
	return nil
}
