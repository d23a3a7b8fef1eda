package relaylink

import (
	"context"
	"errors"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

func (l *Link) subscribe(ctx context.Context) {
	config, subscribe := l.config, relayclient.Subscribe
	if config.UseWebSocket {
		subscribe = relayclient.SubscribeWebSocket
	}
	connection, ack, err := subscribe(ctx, config.Dial, config.Relay, config.Network, config.Key,
		&apiv1.Subscribe{Ticket: config.Ticket, Mode: encodeMode(config.Mode), Redundant: config.IsRedundant})
	if err != nil {
		l.emitClosed(err)
		return
	}
	context.AfterFunc(ctx, connection.Close)
	l.setConnection(connection)
	l.emitAck(ack)
	if l.reading.spareUntil = time.Now().Add(maxUnreadTime); !l.offerReading() {
		go l.runReader()
	}
}

func (l *Link) emitClosed(cause error) {
	l.cancel(cause)
	event := subscribercore.LinkEvent{Kind: subscribercore.LinkClosed, Err: context.Cause(l.lifetime)}
	if closeError, isCloseFrame := errors.AsType[*relayclient.CloseError](event.Err); isCloseFrame {
		event.Header, _ = l.config.Verifier.VerifyProof(closeError.HeadProof) // The relay's view of the publisher key may differ.
		event.IsUnassigned = closeError.Code == apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED
	}
	l.config.HandleEvent(event)
}

// emitAck passes on an invalid head proof as an absent one, followed by LinkInvalid.
func (l *Link) emitAck(ack *apiv1.SubscribeAck) {
	header, err := l.config.Verifier.VerifyProof(ack.GetHeadProof())
	event := subscribercore.LinkEvent{
		Kind: subscribercore.LinkAck, Header: header, After: protocol.Sequence(ack.GetAfterSequence()),
		IsStalled: ack.GetStalled(), IsRestored: ack.GetHeadRestored(), HasInvalidProof: err != nil, IsUnauthenticated: !l.connection.IsAuthenticated(),
	}
	if end, _ := l.config.Verifier.VerifyProof(ack.GetRecordedEnd()); end.RunID != 0 { // The relay has not verified it.
		event.RecordedEnd = &end
	}
	l.config.HandleEvent(event)
	if err != nil {
		l.config.HandleEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkInvalid, Err: err})
	}
}

func (l *Link) handleFrame(frame wire.Frame) error {
	switch frame.Type() {
	case wire.TypeSubscribeAck:
		var ack apiv1.SubscribeAck
		if err := frame.DecodeControl(&ack); err != nil {
			return err
		}
		l.emitAck(&ack)
	case wire.TypePing:
		var ping apiv1.Ping
		if err := frame.DecodeControl(&ping); err != nil {
			return err
		}
		l.sendControl(wire.TypePong, &apiv1.Pong{Nonce: ping.GetNonce()})
	case wire.TypeRoute:
		if l.config.HandleRoute != nil {
			l.config.HandleRoute(frame)
		}
	case wire.TypeProbe:
		nonce, err := relayclient.DecodeProbe(frame)
		if err != nil {
			return err
		}
		if receipt := l.config.AnswerProbe(nonce); receipt != nil {
			l.sendControl(wire.TypeReceipt, receipt)
		}
	case wire.TypeBatch:
		var following []byte
		if l.config.TrustsChains {
			following = l.connection.GetUnread()
		}
		header, err := l.reading.chain.VerifyBatch(frame, following, l.config.Verifier.VerifyFrame)
		if err != nil {
			return err
		}
		l.config.HandleEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkFrame, Frame: frame, Header: header})
	default:
		event, err := decodeEvent(frame, l.config.Verifier)
		if err != nil {
			return err
		}
		l.config.HandleEvent(event)
	}
	return nil
}

func decodeEvent(frame wire.Frame, verifier Verifier) (event subscribercore.LinkEvent, err error) {
	switch frame.Type() {
	case wire.TypeBatch, wire.TypeHeartbeat, wire.TypeRunEnd:
		event.Kind, event.Frame = subscribercore.LinkFrame, frame
		event.Header, err = verifier.VerifyFrame(frame)
	case wire.TypeRepairData:
		event.Kind = subscribercore.LinkRepairData
		if _, event.Frame, err = relayclient.DecodeRepairData(frame); err == nil {
			event.Header, err = verifier.VerifyFrame(event.Frame)
		}
	case wire.TypeRepairEnd:
		var end apiv1.RepairEnd
		err = frame.DecodeControl(&end)
		event.Kind, event.Head = subscribercore.LinkRepairEnd, protocol.Sequence(end.GetHead())
	case wire.TypeGap:
		var gap apiv1.Gap
		err = frame.DecodeControl(&gap)
		event.Kind, event.After, event.Until = subscribercore.LinkGap, protocol.Sequence(gap.GetAfterSequence()), protocol.Sequence(gap.GetUntilSequence())
	case wire.TypeStatus:
		var status apiv1.Status
		err = frame.DecodeControl(&status)
		event.Kind, event.IsStalled = subscribercore.LinkStatus, status.GetStalled()
	case wire.TypePong:
		var pong apiv1.Pong
		err = frame.DecodeControl(&pong)
		event.Kind, event.Head = subscribercore.LinkPong, protocol.Sequence(pong.GetHead())
	default:
		err = fmt.Errorf("%w: unexpected type %d on a subscription", wire.ErrMalformedFrame, frame.Type())
	}
	return event, err
}
