package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/subscriber"
)

const (
	// checkpointInterval bounds the messages that are repeated after a crash.
	checkpointInterval = time.Second

	sequenceHeader = "Streamjury-Sequence"
	previousHeader = "Streamjury-Previous-Sequence"
)

// natsOutput publishes the events of the whole watchlist to NATS. A session resumes from the last checkpoint that the server
// has acknowledged, and still has.
type natsOutput struct {
	*gateway
	connection *nats.Conn
	file       *subscriber.CursorFile
	// cursors are those of that checkpoint, even if the file lacks them. They are nil before the first.
	cursors subscriber.Cursors
	// index is nil unless JetStream stores the output.
	index *replayIndex
	// hasResumed means that a stream without an event starts at a cursor or its oldest message, and not at its next one.
	hasResumed atomic.Bool
}

// checkpoint is a set of cursors that may be saved once the server has what precedes them.
type checkpoint struct {
	cursors subscriber.Cursors
	// acknowledgement is JetStream's answer to the last message, and so to all before it. It is nil if none is outstanding.
	acknowledgement jetstream.PubAckFuture
	// storedThrough is JetStream's sequence number of that message.
	storedThrough uint64
	// changed has the replay entries of the streams with an event since the previous checkpoint.
	changed map[string]replayEntry
}

// outputSession is the output between two interruptions.
type outputSession struct {
	*natsOutput
	// replay is nil unless JetStream stores the output.
	replay        *replayWriter
	streams       map[string]*outputStream
	subscriptions *subscriptionStatus
	// reused serves every message that core NATS takes, because PublishMsg keeps none.
	reused         nats.Msg
	reconnectCount uint64
	// next is the checkpoint that is being filled, without its cursors.
	next checkpoint
}

func (n *natsOutput) formatSubjectPrefix(streamName string) string {
	return n.NATS.Prefix + outputToken + encodeStreamName(streamName)
}

// getForwardedCursor returns false before the output's first event of the stream.
func (n *natsOutput) getForwardedCursor(streamName string) (_ subscriber.Sequence, exists bool) {
	forwarded, exists := n.forwarded.Load(streamName)
	if !exists {
		return 0, false
	}
	return subscriber.Sequence(forwarded.(*atomic.Uint64).Load()), true
}

// runSession forwards events from the last checkpoint on, until ctx ends or one may be lost.
func (n *natsOutput) runSession(ctx context.Context) (err error) {
	session := &outputSession{
		natsOutput: n, streams: map[string]*outputStream{}, reconnectCount: n.connection.Stats().Reconnects,
		subscriptions: newSubscriptionStatus(n.gateway), next: checkpoint{changed: map[string]replayEntry{}},
	}
	session.reused.Header = nats.Header{sequenceHeader: {""}, previousHeader: {""}}
	if !n.connection.IsConnected() {
		return errReconnected
	}
	// An error ends deliveryContext, after which no cursor is saved. A shutdown ends only ctx.
	deliveryContext, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	defer fail(nil)
	request := n.Watchlist
	if n.cursors != nil {
		request.Cursors = maps.Clone(n.cursors)
	} else if err := n.file.Resume(&request); err != nil {
		return err
	}
	if n.hasResumed.Store(request.Cursors != nil); n.index != nil {
		if err := session.openReplay(ctx, request.Cursors, fail); err != nil {
			return err
		}
		defer session.replay.client.CleanupPublisher()
	}
	watchlist, err := n.receiver.StartWatch(request)
	if err != nil {
		return err
	}
	defer watchlist.Close()
	ctx, stopForwarding := context.WithCancel(ctx)
	defer stopForwarding()
	defer context.AfterFunc(deliveryContext, stopForwarding)()

	checkpoints := make(chan checkpoint)
	var saver errgroup.Group
	saver.Go(func() error {
		for next := range checkpoints {
			if err := session.waitForCheckpoint(deliveryContext, next); err != nil {
				fail(err)
			} else {
				n.saveCheckpoint(next)
			}
		}
		return context.Cause(deliveryContext)
	})
	if err := session.forwardEvents(ctx, deliveryContext, watchlist, checkpoints); err != nil {
		fail(err)
	}
	session.next.cursors = watchlist.GetCursors()
	checkpoints <- session.next
	close(checkpoints)
	return saver.Wait()
}

// openReplay rewinds cursors to what the replay stream has. It saves them first, because new messages would hide the loss.
func (s *outputSession) openReplay(ctx context.Context, cursors subscriber.Cursors, fail func(error)) error {
	stored, err := s.openReplayStream(ctx)
	if err != nil {
		return err
	}
	if s.replay, err = newReplayWriter(s.connection, stored, s.Timeout, fail); err != nil {
		return err
	}
	if err := s.trimReplay(ctx, s.replay.client); err != nil { // A store at its limit would end the session before its first checkpoint.
		return err
	}
	if cursors == nil { // Without a cursor file each stream starts with its next message.
		clear(s.index.entries)
	}
	rewoundNames, err := s.index.rewindCursors(cursors, s.replay.startSequence, func(name string) (subscriber.Sequence, error) {
		return s.replay.readLastSequence(ctx, s.formatSubjectPrefix(name))
	})
	if err != nil || len(rewoundNames) == 0 {
		return err
	}
	s.Logger.Warn("the replay stream has lost messages, which are fetched again", "stream_count", len(rewoundNames), "last_sequence", s.replay.startSequence)
	if err := s.file.Save(cursors); err != nil {
		return err
	}
	s.cursors = cursors
	s.index.recordRewind(rewoundNames, s.replay.startSequence)
	return nil
}

func (s *outputSession) forwardEvents(ctx, deliveryContext context.Context, watchlist *subscriber.Watchlist, checkpoints chan<- checkpoint) error {
	for ctx.Err() == nil {
		interval, cancel := context.WithTimeout(ctx, checkpointInterval)
		for interval.Err() == nil {
			next, err := watchlist.Next(interval)
			if err != nil {
				break
			} else if err := s.handleEvent(deliveryContext, &next); err != nil {
				cancel()
				return err
			}
		}
		cancel()
		s.subscriptions.pollWatchlist(watchlist)
		s.next.cursors = watchlist.GetCursors()
		select {
		case checkpoints <- s.next:
			s.next = checkpoint{storedThrough: s.next.storedThrough, changed: map[string]replayEntry{}}
		default:
		}
	}
	return nil
}

// outputStream is what a session keeps about one stream.
type outputStream struct {
	subjectPrefix string
	// previous is the header of the next message. It is "0" after a gap, so that a client that misses the gap's event still
	// sees that it lacks the predecessor.
	previous string
	// firstCursor is the first that the stream has had in this session.
	firstCursor subscriber.Sequence
	// storedSequence is the last message that earlier sessions stored for replay.
	storedSequence subscriber.Sequence
	forwarded      *atomic.Uint64
}

func (s *outputSession) formatMessage(stream *outputStream, next *subscriber.Event) *nats.Msg {
	subject := formatEventSubject(stream.subjectPrefix, next)
	if next.Kind != subscriber.EventMessage {
		if next.Kind == subscriber.EventGap {
			stream.previous = "0"
		}
		return &nats.Msg{Subject: subject, Data: encodeEvent(next)}
	}
	sequence, previous := strconv.FormatUint(uint64(next.Sequence), 10), stream.previous
	stream.previous = sequence
	if s.replay != nil {
		header := nats.Header{sequenceHeader: {sequence}, previousHeader: {previous}}
		return &nats.Msg{Subject: subject, Data: next.Payload, Header: header}
	}
	s.reused.Subject, s.reused.Data = subject, next.Payload
	s.reused.Header[sequenceHeader][0], s.reused.Header[previousHeader][0] = sequence, previous
	return &s.reused
}

func (s *outputSession) ensureStream(ctx context.Context, next *subscriber.Event) (stream *outputStream, err error) {
	if stream = s.streams[next.StreamName]; stream != nil {
		return stream, nil
	}
	first := new(atomic.Uint64)
	first.Store(uint64(next.Cursor))
	forwarded, _ := s.forwarded.LoadOrStore(next.StreamName, first)
	stream = &outputStream{
		subjectPrefix: s.formatSubjectPrefix(next.StreamName), previous: strconv.FormatUint(uint64(next.Cursor), 10), forwarded: forwarded.(*atomic.Uint64),
	}
	if s.streams[next.StreamName] = stream; s.replay != nil {
		stream.storedSequence, err = s.replay.readLastSequence(ctx, stream.subjectPrefix)
	}
	return stream, err
}

func (s *outputSession) handleEvent(ctx context.Context, next *subscriber.Event) error {
	stream, err := s.ensureStream(ctx, next)
	if err != nil {
		return err
	}
	if stream.firstCursor == 0 {
		stream.firstCursor = next.Cursor
	}
	if uint64(next.Cursor) > stream.forwarded.Load() {
		stream.forwarded.Store(uint64(next.Cursor))
	}
	switch next.Kind {
	case subscriber.EventSubscribed:
		s.subscriptions.recordSuccess(next.StreamName)
		return nil
	case subscriber.EventError:
		if s.subscriptions.recordFailure(next.StreamName, next.Err); errors.Is(next.Err, subscriber.ErrUnknownStream) { // Closed streams must not accumulate.
			delete(s.streams, next.StreamName)
			s.forwarded.Delete(next.StreamName)
		}
	}
	if err = s.publishEvent(ctx, stream, next); errors.Is(err, nats.ErrMaxPayload) && next.Kind == subscriber.EventMessage {
		s.outputLog.Do(func() {
			s.Logger.Warn("a message with its headers exceeds the NATS server's max_payload, and becomes a gap",
				"stream", next.StreamName, "sequence", next.Sequence, "size", len(next.Payload), "max_payload", s.connection.MaxPayload())
		})
		gap := &subscriber.GapError{After: next.Sequence - 1, Through: next.Sequence}
		err = s.publishEvent(ctx, stream, &subscriber.Event{Kind: subscriber.EventGap, StreamName: next.StreamName, Gap: gap})
	}
	if s.replay != nil {
		s.next.storedThrough = s.replay.lastSequence
		s.next.changed[next.StreamName] = replayEntry{FirstCursor: stream.firstCursor, StoredThrough: s.replay.lastSequence}
	}
	return err
}

func (s *outputSession) publishEvent(ctx context.Context, stream *outputStream, next *subscriber.Event) (err error) {
	message := s.formatMessage(stream, next)
	if next.Kind == subscriber.EventMessage && next.Sequence <= stream.storedSequence {
		return nil
	}
	// After a reconnection this message could overtake those that were lost with the connection.
	if s.connection.Stats().Reconnects != s.reconnectCount {
		return errReconnected
	}
	if s.replay == nil {
		err = s.connection.PublishMsg(message)
	} else {
		s.next.acknowledgement, err = s.replay.appendMessage(ctx, message)
	}
	if err == nil {
		s.Metrics.forwardedEvents.WithLabelValues(string(next.Kind)).Inc()
	}
	return err
}

// waitForCheckpoint returns nil once the server has every event before next.
func (s *outputSession) waitForCheckpoint(ctx context.Context, next checkpoint) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := s.connection.FlushTimeout(s.Timeout); err != nil {
		return err
	}
	if next.acknowledgement != nil {
		select {
		case <-next.acknowledgement.Ok():
		case err := <-next.acknowledgement.Err():
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if s.replay != nil {
		if err := s.replay.checkStream(ctx, s.NATS.getJetStreamName(), next.storedThrough); err != nil {
			return err
		} else if err := s.trimReplay(ctx, s.replay.client); err != nil {
			return err
		}
	}
	if s.connection.Stats().Reconnects != s.reconnectCount {
		return errReconnected
	}
	if err := s.connection.LastError(); s.isOutputRefused(err) {
		s.stop(err)
		return err
	}
	return nil
}

// saveCheckpoint saves the index first, because an index that is ahead of the cursors causes no loss. A failure ends no
// session, which would repeat what the server has.
func (n *natsOutput) saveCheckpoint(next checkpoint) {
	var err error
	if n.cursors = next.cursors; n.index != nil {
		n.index.recordCheckpoint(next.cursors, next.changed, time.Now())
		err = n.index.saveFile()
	}
	if err == nil {
		err = n.file.Save(next.cursors)
	}
	if err != nil {
		if err = fmt.Errorf("save the position: %w", err); n.readiness.getFailure(componentOutput) == nil {
			n.Logger.Error("a restart would repeat the NATS output from here on", "error", err)
		}
	}
	n.readiness.setFailure(componentOutput, err)
}
