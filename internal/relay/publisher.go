package relay

import (
	"errors"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// A link is pinged after a silence of minPingSilence and of pingSilenceFactor mean intervals between its
	// frames. Steady traffic rarely pauses that long, so liveness checks add almost no packets.
	minPingSilence    = time.Second
	pingSilenceFactor = 8
	// pongTimeout is how long a pinged link may stay silent before its streams are declared stalled.
	pongTimeout = 2 * time.Second
)

// publisherLink is a connection from a publisher. TLS authenticates its frames, so their signatures are not verified.
type publisherLink struct {
	key        identity.PublicKey
	receivedAt time.Time
	// meanInterval is a moving average of the time between reads.
	meanInterval time.Duration
	// pingedAt is zero unless a Ping is unanswered.
	pingedAt time.Time
	// acknowledgedAt is the time of the last unsolicited Pong.
	acknowledgedAt time.Time
	isSuspect      bool
	// isProven is set once the link has attached a stream.
	isProven bool
}

// getPublisherTimeout returns how long a link stays open without a frame of a stream that it owns.
func (s *Server) getPublisherTimeout() time.Duration {
	return 2*s.getSilenceTimeout() + handshakeTimeout
}

func (s *Server) startPublisherLocked(c *connection, key identity.PublicKey, attach wire.Frame) error {
	c.publisher = &publisherLink{key: key, receivedAt: s.now, acknowledgedAt: s.now, meanInterval: minPingSilence}
	c.deadline = s.now.Add(s.getPublisherTimeout())
	s.publishers[c.publisher] = c
	s.unprovenLinkCount++
	err := s.handlePublisherFrameLocked(c, attach)
	if err == nil && !c.publisher.isProven && s.unprovenLinkCount > maxUnprovenLinks {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "relay has its limit of %d links without a stream", maxUnprovenLinks)
	}
	return err
}

func (s *Server) assignPublisherLocked(st *stream, link *publisherLink, isResuming bool) {
	if !link.isProven {
		link.isProven = true
		s.unprovenLinkCount--
	}
	st.publisher, st.isResuming, st.receivedAt = link, isResuming, s.now
}

func (s *Server) handlePublisherFrameLocked(c *connection, frame wire.Frame) error {
	link := c.publisher
	if interval := s.now.Sub(link.receivedAt); interval != 0 {
		link.meanInterval += (interval - link.meanInterval) / 4
		link.receivedAt, link.pingedAt, link.isSuspect = s.now, time.Time{}, false
	}
	switch frame.Type() {
	case wire.TypeMessage, wire.TypeCheckpoint:
		return s.receivePublishedFrameLocked(c, frame)
	case wire.TypeAttach:
		return s.attachStreamsLocked(c, frame)
	case wire.TypePong:
		return s.countControlFrameLocked(c)
	default:
		return s.answerPingLocked(c, frame)
	}
}

func (s *Server) attachStreamsLocked(c *connection, frame wire.Frame) error {
	var attach apiv1.Attach
	if err := frame.DecodeControl(&attach); err != nil {
		return err
	}
	if count := len(attach.GetStreamIds()); count > wire.MaxStreamsPerAttach {
		return fmt.Errorf("%w: Attach has %d streams, limit is %d", wire.ErrMalformedFrame, count, wire.MaxStreamsPerAttach)
	}
	var resume apiv1.Resume
	for _, id := range attach.GetStreamIds() {
		st := s.streams[protocol.StreamID(id)]
		if st == nil || st.route.publisherKey != c.publisher.key {
			continue
		}
		s.assignPublisherLocked(st, c.publisher, true)
		st.gap = nil // The resend that Resume asks for replaces the frames held behind a gap.
		s.updateStatusLocked(st)
		resume.StreamIds = append(resume.StreamIds, id)
		resume.Heads = append(resume.Heads, uint64(st.history.head))
	}
	var rateErr error
	if len(resume.StreamIds) == 0 {
		rateErr = s.countControlFrameLocked(c)
	}
	return errors.Join(rateErr, sendUnlessBlocked(c, wire.TypeResume, &resume))
}

func (s *Server) receivePublishedFrameLocked(c *connection, frame wire.Frame) error {
	message, err := frame.DecodeMessage()
	if err != nil {
		return err
	}
	st := s.streams[message.Stream]
	if st == nil {
		return nil // The publisher's view of the routes may be behind or ahead of the relay's.
	}
	if st.publisher != c.publisher {
		if st.route.publisherKey != c.publisher.key {
			return newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "key %s is not the publisher of stream %d", c.publisher.key, st.id)
		}
		if st.publisher != nil {
			return nil
		}
		// The stream was removed and assigned again while the publisher kept it attached.
		s.assignPublisherLocked(st, c.publisher, false)
	}
	st.receivedAt = s.now
	c.deadline = s.now.Add(s.getPublisherTimeout())
	if frame.Type() == wire.TypeCheckpoint {
		st.isResuming = false
	}
	s.acceptOrHoldFrameLocked(st, message, frame)
	if st.isStalled && !st.isResuming && st.gap == nil {
		s.updateStatusLocked(st)
	}
	return nil
}

func (s *Server) detachPublisherLocked(link *publisherLink) {
	delete(s.publishers, link)
	if !link.isProven {
		s.unprovenLinkCount--
		return
	}
	for _, st := range s.streams {
		if st.publisher == link {
			st.publisher = nil
			s.updateStatusLocked(st)
		}
	}
}

// checkPublisherLocked pings a link that has gone silent, and marks it suspect when no frame follows.
func (s *Server) checkPublisherLocked(c *connection) {
	link := c.publisher
	// The publisher's own Ping would wait behind its messages, and on a congested link time out while they arrive.
	if link.receivedAt.Sub(link.acknowledgedAt) > wire.GetHeartbeatInterval(s.config.EpochLength)/2 && !c.socket.isBlocked() {
		link.acknowledgedAt = s.now
		c.sendControl(wire.TypePong, &apiv1.Pong{})
	}
	if !link.pingedAt.IsZero() {
		link.isSuspect = s.now.Sub(link.pingedAt) > pongTimeout
	} else if s.now.Sub(link.receivedAt) > max(minPingSilence, pingSilenceFactor*link.meanInterval) && !c.socket.isBlocked() {
		link.pingedAt = s.now
		c.sendControl(wire.TypePing, &apiv1.Ping{})
	}
}
