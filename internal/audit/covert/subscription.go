package covert

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/wire"
)

// errFrameLimit reports a relay that sends far more than the stream holds, which would exhaust the audit's budget.
var errFrameLimit = errors.New("relay exceeded the limit of frames that do not advance the stream")

// maxIdleFrames bounds the invalid, replayed and unsolicited frames of one subscription.
const maxIdleFrames = 64

// maxBacklogFrames bounds the requested backlog that comes on top of them.
const maxBacklogFrames = 1024

// errHistoryFlood reports a relay that sends retained messages as live ones, which would exhaust the budget too.
var errHistoryFlood = errors.New("relay sent messages that span far more time than the subscription")

// minFloodCount is the number of deliveries that a subscription accepts whatever their publish times.
const minFloodCount = 32

// drainTimeout bounds the wait for the messages that a relay sent before it saw the end of a subscription.
const drainTimeout = 500 * time.Millisecond

// subscription is one covert connection. Only one goroutine uses it at a time.
type subscription struct {
	sampler    *Sampler
	grant      *credentials
	connection *relayclient.Connection
	stopWatch  func() bool
	trace      *audit.Trace
	relayID    uint32
	openedAt   protocol.Timestamp

	// unmeteredBytes is the traffic of the socket less what has been metered.
	unmeteredBytes atomic.Int64
	deliveryCount  int
	pingCount      int
	idleFrameCount int
	isPingPending  bool
	isUnsubscribed bool
	// isDrained is true after the Pong that precedes the end of the subscription.
	isDrained bool
}

// open subscribes at relay. The connection closes when ctx ends. The caller calls finish, also after an error.
func (s *subscription) open(ctx context.Context, relay *apiv1.RelayEndpoint, afterSequence protocol.Sequence, timeout time.Duration) error {
	subscribeContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := &apiv1.Subscribe{Ticket: s.grant.ticket, AfterSequence: uint64(afterSequence)}
	dial := transport.NewCountingDial(s.sampler.config.AuditDial, func(byteCount int) { s.unmeteredBytes.Add(int64(byteCount)) })
	s.sampler.RecordTraffic(audit.KindSubscription, 1, 0)
	defer s.meterOverhead()
	connection, ack, err := relayclient.Subscribe(subscribeContext, dial, relay, s.sampler.config.Network, s.grant.key, request)
	if err != nil {
		return err
	}
	s.connection = connection
	s.stopWatch = context.AfterFunc(ctx, s.abort)
	stream, head := protocol.StreamID(s.grant.ticket.GetStreamId()), protocol.Sequence(ack.GetHead())
	s.relayID, s.openedAt = relay.GetRelayId(), s.sampler.GetTime()
	s.trace = audit.NewTrace(head, ack.GetStalled())
	if afterSequence != 0 && head > afterSequence {
		s.idleFrameCount = -int(min(head-afterSequence, maxBacklogFrames)) // The backlog does not advance the trace.
	}
	// A relay that overstated the head could withhold the window's messages without a miss.
	_, err = wire.HeadProof(ack.GetHeadProof()).VerifyHead(s.grant.publisherKey, s.sampler.config.Network, stream, head)
	return err
}

// unsubscribe ends the auditor's side of the connection, so that the relay stops sending.
func (s *subscription) unsubscribe() {
	if !s.isUnsubscribed {
		s.isUnsubscribed = true
		_ = s.connection.CloseWrite() // The next read reports a broken connection.
	}
}

// abort ends the subscription from another goroutine, and leaves its reader the time to count what is in flight.
func (s *subscription) abort() {
	time.AfterFunc(drainTimeout, s.connection.Close)
	_ = s.connection.CloseWrite()
}

// drainDeliveries meters the messages in flight, which are no evidence. At most maxIdleFrames of them add to the
// sample's cost, and none after a flood, or a relay could spend an audit's budget.
func (s *subscription) drainDeliveries() {
	s.unsubscribe()
	s.connection.SetReadDeadline(time.Now().Add(drainTimeout))
	maxCount := s.deliveryCount
	if !s.isFlooded() && s.idleFrameCount <= maxIdleFrames {
		maxCount += maxIdleFrames
	}
	for frame, err := s.connection.ReadFrame(); err == nil; frame, err = s.connection.ReadFrame() {
		s.meterDelivery(frame)
	}
	if s.deliveryCount > maxCount {
		s.sampler.config.Logger.Info("a relay flooded a covert subscription", "relay_id", s.relayID, "stream_id", s.grant.ticket.GetStreamId(),
			"message_count", s.deliveryCount, "new_message_count", len(s.trace.GetArrivals()), "was_stalled", s.trace.WasStalled())
		s.deliveryCount = maxCount
	}
}

func (s *subscription) meterDelivery(frame wire.Frame) {
	if frame.Type() == wire.TypeMessage {
		s.deliveryCount++
		s.unmeteredBytes.Add(-int64(len(frame)))
		s.sampler.RecordTraffic(audit.KindDelivery, 1, len(frame))
	}
}

// meterOverhead records the bytes that no delivery accounts for.
func (s *subscription) meterOverhead() {
	s.sampler.RecordTraffic(audit.KindSubscription, 0, max(0, int(s.unmeteredBytes.Swap(0))))
}

// finish closes the connection and returns its cost in messages.
func (s *subscription) finish() int {
	if s.connection != nil {
		if !s.isDrained {
			s.drainDeliveries()
		}
		s.stopWatch()
		s.connection.Close()
	}
	s.meterOverhead()
	return 1 + s.deliveryCount + s.pingCount
}

// readUntil feeds frames to the trace until isDone holds, or until deadline, which is not an error.
func (s *subscription) readUntil(deadline time.Time, isDone func() bool) error {
	s.connection.SetReadDeadline(deadline)
	return s.readFrames(isDone)
}

// readFrames is readUntil with the connection's current read deadline.
func (s *subscription) readFrames(isDone func() bool) error {
	for isDone == nil || !isDone() {
		frame, err := s.connection.ReadFrame()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.handleFrame(frame); err != nil {
			return err
		}
	}
	return nil
}

// synchronize pings the relay and reads up to the Pong, which follows every message that the relay owes so far.
// With isLast it unsubscribes behind the Ping, so that the relay sends no message after the Pong.
func (s *subscription) synchronize(timeout time.Duration, isLast bool) error {
	s.pingCount++
	s.sampler.RecordTraffic(audit.KindPing, 1, 0)
	s.isPingPending = true
	if err := s.connection.WriteControl(wire.TypePing, &apiv1.Ping{}); err != nil {
		return err
	}
	if isLast {
		s.unsubscribe()
	}
	if err := s.readUntil(time.Now().Add(timeout), func() bool { return !s.isPingPending }); err != nil {
		return err
	}
	if s.isPingPending {
		return os.ErrDeadlineExceeded
	}
	s.isDrained = isLast
	return nil
}

// handleFrame answers pings and probes as the subscriber library does, so that they cannot reveal an auditor.
func (s *subscription) handleFrame(frame wire.Frame) error {
	previousHead := s.trace.GetHead()
	switch frame.Type() {
	case wire.TypeMessage, wire.TypeCheckpoint:
		s.handleMessage(frame)
		if s.isFlooded() {
			return errHistoryFlood
		}
	case wire.TypeStatus:
		var status apiv1.Status
		if err := frame.DecodeControl(&status); err != nil {
			return err
		}
		s.trace.SetStalled(status.GetStalled())
	case wire.TypePong:
		var pong apiv1.Pong
		if err := frame.DecodeControl(&pong); err != nil {
			return err
		}
		s.trace.SetStalled(pong.GetStalled())
		s.trace.StateHead(protocol.Sequence(pong.GetHead()))
		s.isPingPending = false
	case wire.TypePing:
		if err := s.connection.AnswerPing(frame); err != nil && !s.isUnsubscribed {
			return err
		}
	case wire.TypeProbe:
		if err := s.answerProbe(frame); err != nil && !s.isUnsubscribed {
			return err
		}
	default:
	}
	if s.trace.GetHead() == previousHead {
		if s.idleFrameCount++; s.idleFrameCount > maxIdleFrames {
			return errFrameLimit
		}
	} else {
		s.idleFrameCount = 0
	}
	return nil
}

func (s *subscription) answerProbe(frame wire.Frame) error {
	nonce, err := relayclient.DecodeProbe(frame)
	if err != nil {
		return err
	}
	now := s.sampler.GetTime()
	receipt := &apiv1.Receipt{
		Ticket: s.grant.ticket, RelayId: s.relayID, Nonce: nonce, Head: uint64(s.trace.GetHead()),
		ReceivedCount: uint32(s.deliveryCount), SignedAtMs: int64(now), SubscriptionAgeMs: now.Sub(s.openedAt).Milliseconds(),
	}
	ticket.SignReceipt(s.grant.key, s.sampler.config.Network, receipt)
	return s.connection.WriteControl(wire.TypeReceipt, receipt)
}

// isFlooded compares the span of the publish times with the subscription's age, so no clock offset matters.
func (s *subscription) isFlooded() bool {
	arrivals := s.trace.GetArrivals()
	if len(arrivals) < minFloodCount {
		return false
	}
	return arrivals[len(arrivals)-1].PublishedAt.Sub(arrivals[0].PublishedAt) > 2*s.sampler.GetTime().Sub(s.openedAt)+time.Second
}

// handleMessage treats an invalid message as not delivered, so that the next stated head reveals a miss.
func (s *subscription) handleMessage(frame wire.Frame) {
	s.meterDelivery(frame)
	message, err := frame.DecodeMessage()
	if err != nil || uint32(message.Stream) != s.grant.ticket.GetStreamId() || message.Sequence <= s.trace.GetHead() ||
		!frame.VerifySignature(s.grant.publisherKey, s.sampler.config.Network) {
		return
	}
	if frame.Type() == wire.TypeMessage {
		s.trace.AddMessage(message, s.sampler.config.Now())
	} else {
		s.trace.StateHead(message.Previous)
	}
}
