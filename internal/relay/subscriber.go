package relay

import (
	"bytes"
	"errors"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/wire"
)

// authorizeSubscriber verifies a Subscribe frame without holding the mutex.
func (s *Server) authorizeSubscriber(frame wire.Frame, binding []byte) (startFunc, error) {
	request := new(apiv1.Subscribe)
	if err := frame.DecodeControl(request); err != nil {
		return nil, err
	}
	streamRoute, err := s.getRoute(request.GetTicket().GetStreamId())
	if err != nil {
		return nil, err
	}
	key, err := ticket.Verify(request.GetTicket(), streamRoute.serviceKey, s.config.Network, protocol.NewTimestamp(s.config.Now()))
	if err == nil {
		err = ticket.VerifyProof(request.GetProof(), key, s.config.Network, s.nodeKey, binding)
	}
	if err != nil {
		return nil, newTicketRefusal(err)
	}
	return func(c *connection) error { return s.startSubscriberLocked(c, request, key) }, nil
}

func newTicketRefusal(err error) error {
	if errors.Is(err, ticket.ErrExpired) {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED, "%v", err)
	}
	return newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "%v", err)
}

func (s *Server) startSubscriberLocked(c *connection, request *apiv1.Subscribe, key identity.PublicKey) error {
	st, err := s.getStreamLocked(request.GetTicket().GetStreamId())
	if err == nil {
		err = s.checkConnectionCountLocked(s.config.Limits.MaxConnections)
	}
	if err != nil {
		return err
	}
	sub := &subscription{
		connection: c,
		stream:     st,
		cursor:     protocol.Sequence(request.GetAfterSequence()),
		until:      noEnd,
		info:       SubscriptionInfo{Kind: KindLive, Slot: protocol.Slot(request.GetTicket().GetSlot()), Key: key},
	}
	if until := protocol.Sequence(request.GetUntilSequence()); until != 0 {
		sub.info.Kind, sub.until = KindRepair, min(until, noEnd-1)
	} else if existing := st.liveBySlot[sub.info.Slot]; existing != nil {
		// If the existing subscription's client is gone, this write provokes the TCP reset that frees the ticket.
		if len(existing.queue) == 0 {
			s.queueFrameLocked(existing, queuedFrame{frame: wire.EncodeControl(wire.TypeStatus, &apiv1.Status{Stalled: st.isStalled})})
		}
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_TICKET_IN_USE, "slot %d of stream %d has another connection", sub.info.Slot, st.id)
	}
	if sub.info.Kind == KindLive && sub.cursor == 0 {
		sub.cursor = st.history.head
		if st.isStalled {
			sub.catchUpAllowance = maxCatchUpMessages + 1
		}
	}
	c.deadline = getTicketDeadline(request.GetTicket())
	ack := &apiv1.SubscribeAck{Head: uint64(st.history.head), Stalled: st.isStalled, HeadProof: st.history.findProof(sub.until)}
	if interceptor, isSupported := s.config.Interceptor.(AckInterceptor); isSupported {
		interceptor.InterceptAck(sub.info.Kind, ack)
	}
	if err := s.addSubscriptionLocked(sub, wire.EncodeControl(wire.TypeSubscribeAck, ack)); err != nil {
		return err
	}
	st.follower.isNeeded = true
	if report := request.GetLossReport(); report != nil {
		s.queueLossReportLocked(sub, report)
	}
	return nil
}

func (s *Server) handleSubscriberFrameLocked(c *connection, frame wire.Frame) error {
	sub := c.subscription
	switch {
	case frame.Type() == wire.TypeReceipt && sub.info.Kind != KindPeer:
		receipt := new(apiv1.Receipt)
		if err := errors.Join(s.countControlFrameLocked(c), frame.DecodeControl(receipt)); err != nil {
			return err
		}
		if len(receipt.GetNonce()) == 0 {
			s.queueLossReportLocked(sub, receipt)
		} else {
			s.returnReceiptLocked(sub, receipt.GetNonce(), frame)
		}
		return nil
	case frame.Type() == wire.TypeSubscribe && sub.info.Kind == KindLive:
		var renewal apiv1.Subscribe
		if err := errors.Join(s.countControlFrameLocked(c), frame.DecodeControl(&renewal)); err != nil {
			return err
		}
		return s.renewTicketLocked(sub, renewal.GetTicket())
	default:
		return s.answerPingLocked(c, frame)
	}
}

// renewTicketLocked extends a live subscription. Only a later expiry costs a signature verification.
func (s *Server) renewTicketLocked(sub *subscription, renewed *apiv1.Ticket) error {
	if protocol.StreamID(renewed.GetStreamId()) != sub.stream.id || !bytes.Equal(renewed.GetSubscriberKey(), sub.info.Key[:]) {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "renewed ticket is not for stream %d and key %s", sub.stream.id, sub.info.Key)
	}
	deadline := getTicketDeadline(renewed)
	if !deadline.After(sub.connection.deadline) {
		return nil
	}
	if _, err := ticket.Verify(renewed, sub.stream.route.serviceKey, s.config.Network, protocol.NewTimestamp(s.now)); err != nil {
		return newTicketRefusal(err)
	}
	sub.connection.deadline = deadline
	return nil
}
