package publisher

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/publishercore"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/wire"
)

// maxWriteSize is the size at which the writer stops collecting frames for one write.
const maxWriteSize = 64 << 10

// session is one connection of a link.
type session struct {
	link       *link
	connection *relayclient.Connection
	needsPing  atomic.Bool
	// hasRelayTime belongs to the reader.
	hasRelayTime bool

	mutex    sync.Mutex
	liveness publishercore.Liveness
}

func runSession(ctx context.Context, link *link, connection *relayclient.Connection) error {
	s := &session{link: link, connection: connection}
	group, ctx := errgroup.WithContext(ctx)
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	group.Go(s.readFrames)
	group.Go(func() error { return s.writeFrames(ctx) })
	group.Go(func() error { return s.watchLiveness(ctx) })
	return group.Wait()
}

func (s *session) watchLiveness(ctx context.Context) error {
	for ticks := time.Tick(publishercore.LivenessInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		s.mutex.Lock()
		needsPing, err := s.liveness.Check(time.Now())
		s.mutex.Unlock()
		if err != nil {
			return err
		}
		if needsPing {
			s.needsPing.Store(true)
			s.link.wakeWriter()
		}
	}
}

// writeFrames gives each scheduled stream one turn in each round.
func (s *session) writeFrames(ctx context.Context) error {
	var (
		buffer  []byte
		streams []*stream
		attach  apiv1.Attach
	)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.link.wake:
		}
		streams = s.link.takeScheduled(streams)
		for _, stream := range streams {
			var requests publishercore.Requests
			s.link.applyEvent(stream, func(now time.Time) { buffer, requests = stream.core.AppendFrames(now, s.link.relayID, buffer) })
			if requests.Attach {
				attach.StreamIds = append(attach.StreamIds, uint32(stream.id))
			}
			if requests.Ping {
				s.needsPing.Store(true)
			}
			if len(buffer) >= maxWriteSize || len(attach.StreamIds) == wire.MaxStreamsPerAttach {
				if err := s.flushBuffer(&buffer, &attach); err != nil {
					return err
				}
			}
		}
		if err := s.flushBuffer(&buffer, &attach); err != nil {
			return err
		}
	}
}

// flushBuffer writes and empties buffer and attach.
func (s *session) flushBuffer(buffer *[]byte, attach *apiv1.Attach) error {
	frames := *buffer
	if len(attach.StreamIds) > 0 {
		frames = append(frames, wire.EncodeControl(wire.TypeAttach, attach)...)
	}
	if s.needsPing.Swap(false) {
		frames = append(frames, wire.EncodeControl(wire.TypePing, new(apiv1.Ping))...)
	}
	if *buffer, attach.StreamIds = frames[:0], nil; len(frames) == 0 {
		return nil
	}
	s.mutex.Lock()
	s.liveness.RecordWrite(time.Now())
	s.mutex.Unlock()
	return s.connection.WriteFrames(frames)
}

func (s *session) readFrames() error {
	for {
		frame, err := s.connection.ReadFrame()
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.liveness.RecordRead()
		s.mutex.Unlock()
		switch frame.Type() {
		case wire.TypeAck:
			err = s.handleAck(frame)
		case wire.TypePing:
			err = s.connection.AnswerPing(frame)
		case wire.TypePong:
		default:
			err = fmt.Errorf("%w: unexpected type %d on a publisher link", wire.ErrMalformedFrame, frame.Type())
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) handleAck(frame wire.Frame) error {
	var ack apiv1.Ack
	if err := frame.DecodeControl(&ack); err != nil {
		return err
	}
	if !s.hasRelayTime {
		s.hasRelayTime = true
		s.link.publisher.relayClocks.recordTime(s.link.relayID, protocol.Timestamp(ack.GetTimeMs()))
	}
	for _, state := range ack.GetStreams() {
		stream := s.link.findStream(StreamID(state.GetStreamId()))
		if stream == nil {
			continue
		}
		s.link.applyEvent(stream, func(now time.Time) {
			if err := stream.core.HandleAck(now, s.link.relayID, state); err != nil {
				s.link.publisher.config.Logger.Debug("stream is not attached", "stream", stream.name, "relay", s.link.relayID, "error", err)
			}
		})
	}
	return nil
}
