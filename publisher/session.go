package publisher

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// maxWriteSize is the size at which the writer stops collecting frames for one write.
const maxWriteSize = 64 << 10

// session is one connection of a link.
type session struct {
	link       *link
	connection *relayclient.Connection
	cancel     context.CancelCauseFunc
	// socket is nil when writes to connection block.
	socket    *transport.BacklogConn
	needsPing atomic.Bool
	// awaitsServicePong means that the next Pong is evidence of the relay's service.
	awaitsServicePong atomic.Bool
	// hasRelayTime belongs to the reader.
	hasRelayTime bool

	// writeMutex is held during each write, and guards the next three fields.
	writeMutex sync.Mutex
	buffer     []byte
	// The streams of turns, from turnIndex on, are written before those that the link has scheduled since.
	turns     []*stream
	turnIndex int

	mutex    sync.Mutex
	liveness publishercore.Liveness
}

func dialSession(ctx context.Context, link *link) (_ *session, err error) {
	s := &session{link: link}
	s.connection, err = relayclient.Dial(ctx, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := transport.ResolveDial(link.publisher.config.Dial)(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if s.socket = transport.NewBacklogConn(socket); s.socket != nil {
			return s.socket, nil
		}
		return socket, nil
	}, link.endpoint, link.publisher.certificate)
	return s, err
}

func (s *session) run(ctx context.Context) error {
	ctx, s.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(ctx, s.connection.Close)
	s.link.session.Store(s)
	var reader sync.WaitGroup
	reader.Go(func() { s.cancel(s.readFrames()) })
	s.cancel(s.writeFrames(ctx))
	reader.Wait()
	s.link.session.Store(nil)
	s.writeMutex.Lock() // It stays locked, so that the batcher takes no frames of the next session for this one.
	return context.Cause(ctx)
}

// watchLiveness checks all sessions in one wake-up, and closes the links that no stream uses.
func (p *Publisher) watchLiveness() {
	var detector outageDetector
	for retry.Sleep(p.lifetime, publishercore.LivenessInterval) == nil {
		needsServicePing := detector.pollOutage(p)
		p.closeUnusedLinks()
		p.mutex.RLock()
		for _, link := range p.links {
			if current := link.session.Load(); current != nil {
				if current.checkLiveness(); needsServicePing {
					current.sendServicePing()
				}
			}
		}
		p.mutex.RUnlock()
	}
}

func (s *session) checkLiveness() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if needsPing, err := s.liveness.Check(time.Now()); err != nil {
		s.cancel(err)
	} else if needsPing {
		s.needsPing.Store(true)
		s.link.wakeWriter()
	}
}

func (s *session) getSilence() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.liveness.GetSilence(time.Now())
}

func (s *session) writeFrames(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.link.wake:
		}
		if err := s.completeWrite(s.writeScheduledLocked); err != nil {
			return err
		}
	}
}

// completeWrite calls writeLocked, and blocks until the kernel has taken everything.
func (s *session) completeWrite(writeLocked func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := writeLocked(); err != nil || s.socket == nil {
		return err
	}
	return s.socket.Drain(relayclient.WriteTimeout)
}

func (s *session) tryWriteScheduled() (isComplete bool) {
	if s.socket == nil || !s.writeMutex.TryLock() {
		return false
	}
	defer s.writeMutex.Unlock()
	if s.socket.HasBacklog() {
		return false
	}
	if err := s.writeScheduledLocked(); err != nil {
		s.cancel(err)
	}
	return !s.socket.HasBacklog()
}

// writeScheduledLocked makes one write, in which the scheduled streams take turns. It wakes the writer for the rest.
func (s *session) writeScheduledLocked() error {
	var attachedIDs []uint32
	frames := s.buffer[:0]
	for stream := s.takeTurnLocked(); stream != nil; stream = s.takeTurnLocked() {
		var requests publishercore.Requests
		frames, requests = stream.appendFrames(s.link, frames)
		if requests.Attach {
			attachedIDs = append(attachedIDs, uint32(stream.id))
		}
		if requests.Ping {
			s.needsPing.Store(true)
		}
		if len(frames) >= maxWriteSize || len(attachedIDs) == wire.MaxStreamsPerAttach {
			s.link.wakeWriter()
			break
		}
	}
	if len(attachedIDs) > 0 {
		frames = append(frames, wire.EncodeControl(wire.TypeAttach, &apiv1.Attach{StreamIds: attachedIDs, Address: s.link.endpoint.GetAddress()})...)
	}
	if frames = append(frames, s.link.takeLastRoutes()...); s.needsPing.Swap(false) {
		frames = append(frames, wire.EncodeControl(wire.TypePing, new(apiv1.Ping))...)
	}
	if s.buffer = frames; len(frames) == 0 {
		return nil
	}
	s.mutex.Lock()
	s.liveness.RecordWrite(time.Now())
	s.mutex.Unlock()
	return s.connection.WriteFrames(frames)
}

// takeTurnLocked returns nil when no stream is scheduled.
func (s *session) takeTurnLocked() (next *stream) {
	if s.turnIndex == len(s.turns) {
		s.turns, s.turnIndex = s.link.takeScheduled(s.turns), 0
	}
	if s.turnIndex < len(s.turns) {
		next, s.turns[s.turnIndex] = s.turns[s.turnIndex], nil
		s.turnIndex++
	}
	return next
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
			err = s.completeWrite(func() error { return s.connection.AnswerPing(frame) })
		case wire.TypePong:
			s.handlePong()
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
	s.link.ackedAt.Store(new(time.Now()))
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
