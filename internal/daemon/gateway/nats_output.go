package gateway

import (
	"context"
	"errors"
	"fmt"
	"strconv"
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

// natsOutput publishes the events of the whole watchlist to NATS.
type natsOutput struct {
	*gateway
	connection *nats.Conn
	file       *subscriber.CursorFile
}

// checkpoint is a set of cursors that may be saved once the server has what precedes them.
type checkpoint struct {
	cursors subscriber.Cursors
	// acknowledgements are JetStream's answers to the messages since the previous checkpoint.
	acknowledgements []jetstream.PubAckFuture
}

// outputSession is the output between two interruptions.
type outputSession struct {
	*natsOutput
	// replay is nil unless JetStream stores the output.
	replay  *replayWriter
	streams map[string]*outputStream
	// reused serves every message that core NATS takes, because PublishMsg keeps none.
	reused         nats.Msg
	reconnectCount uint64
	// acknowledgements are those of the next checkpoint.
	acknowledgements []jetstream.PubAckFuture
}

func (n *natsOutput) createReplayStream(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	client, err := jetstream.New(n.connection)
	if err == nil {
		_, err = client.CreateOrUpdateStream(ctx, jetstream.StreamConfig{
			Name: n.NATS.getJetStreamName(), Subjects: []string{n.NATS.Prefix + ".out.>"}, MaxAge: n.NATS.ReplayRetention,
		})
	}
	if err != nil {
		return fmt.Errorf("create JetStream stream %q: %w", n.NATS.getJetStreamName(), err)
	}
	return nil
}

// runSession forwards events from the saved cursors on, until ctx ends or one may be lost.
func (n *natsOutput) runSession(ctx context.Context) (err error) {
	session := &outputSession{natsOutput: n, streams: map[string]*outputStream{}, reconnectCount: n.connection.Stats().Reconnects}
	session.reused.Header = nats.Header{sequenceHeader: {""}, previousHeader: {""}}
	if !n.connection.IsConnected() {
		return errReconnected
	}
	// An error ends deliveryContext, after which no cursor is saved. A shutdown ends only ctx.
	deliveryContext, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	defer fail(nil)
	if n.NATS.ReplayRetention > 0 {
		session.replay, err = newReplayWriter(ctx, n.connection, n.NATS.getJetStreamName(), n.Timeout, fail)
		if err != nil {
			return err
		}
		defer session.replay.client.CleanupPublisher()
	}
	request := n.Watchlist
	if err := n.file.Resume(&request); err != nil {
		return err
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
			if err := session.saveCheckpoint(deliveryContext, next); err != nil {
				fail(err)
			}
		}
		return context.Cause(deliveryContext)
	})
	if err := session.forwardEvents(ctx, deliveryContext, watchlist, checkpoints); err != nil {
		fail(err)
	}
	checkpoints <- checkpoint{watchlist.GetCursors(), session.acknowledgements}
	close(checkpoints)
	return saver.Wait()
}

func (s *outputSession) forwardEvents(ctx, deliveryContext context.Context, watchlist *subscriber.Watchlist, checkpoints chan<- checkpoint) error {
	for ctx.Err() == nil {
		interval, cancel := context.WithTimeout(ctx, checkpointInterval)
		for interval.Err() == nil {
			next, err := watchlist.Next(interval)
			if err != nil {
				break
			} else if err := s.publishEvent(deliveryContext, &next); err != nil {
				cancel()
				return err
			}
		}
		cancel()
		select {
		case checkpoints <- checkpoint{watchlist.GetCursors(), s.acknowledgements}:
			s.acknowledgements = nil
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
	// storedSequence is the last message that earlier sessions stored for replay.
	storedSequence uint64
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

func (s *outputSession) publishEvent(ctx context.Context, next *subscriber.Event) (err error) {
	stream := s.streams[next.StreamName]
	if stream == nil {
		stream = &outputStream{
			subjectPrefix: s.NATS.Prefix + ".out." + encodeStreamName(next.StreamName), previous: strconv.FormatUint(uint64(next.Cursor), 10),
		}
		if s.replay != nil {
			if stream.storedSequence, err = s.replay.readLastSequence(ctx, stream.subjectPrefix); err != nil {
				return err
			}
		}
		s.streams[next.StreamName] = stream
	}
	if errors.Is(next.Err, subscriber.ErrUnknownStream) { // Closed streams must not accumulate.
		delete(s.streams, next.StreamName)
	}
	if next.Kind == subscriber.EventSubscribed {
		s.metrics.subscriptions.Inc()
		return nil
	}
	message := s.formatMessage(stream, next)
	if next.Kind == subscriber.EventMessage && uint64(next.Sequence) <= stream.storedSequence {
		return nil
	}
	// After a reconnection this message could overtake those that were lost with the connection.
	if s.connection.Stats().Reconnects != s.reconnectCount {
		return errReconnected
	}
	if s.replay == nil {
		err = s.connection.PublishMsg(message)
	} else {
		var future jetstream.PubAckFuture
		future, err = s.replay.appendMessage(message)
		s.acknowledgements = append(s.acknowledgements, future)
	}
	s.metrics.forwardedEvents.WithLabelValues(string(next.Kind)).Inc()
	return err
}

func (s *outputSession) saveCheckpoint(ctx context.Context, next checkpoint) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := s.connection.FlushTimeout(s.Timeout); err != nil {
		return err
	}
	for _, future := range next.acknowledgements {
		select {
		case <-future.Ok():
		case err := <-future.Err():
			return err
		}
	}
	if s.connection.Stats().Reconnects != s.reconnectCount {
		return errReconnected
	}
	if err := s.connection.LastError(); errors.Is(err, nats.ErrPermissionViolation) {
		s.stop(err)
		return err
	}
	return s.file.Save(next.cursors)
}
