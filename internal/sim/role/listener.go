package role

import (
	"encoding/binary"
	"net"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// An intercepted connection does not take the relay's fast path. An ordinary honest relay therefore has only one in
// sampledConnectionRatio of its subscribers' primary connections intercepted, and those bear all of its loss.
const sampledConnectionRatio = 4

// interceptingListener puts a relay's behavior between the production relay and its clients' plaintext.
type interceptingListener struct {
	relay.Listener
	*relayBehavior
	interceptsAll bool
}

func newInterceptingListener(inner relay.Listener, behavior *relayBehavior) *interceptingListener {
	runPlan := behavior.env.plan
	planned := runPlan.Pool.Relays[behavior.env.process.Index]
	// Subscribers connect before the droppers that depend on load are selected.
	mayDrop := slices.ContainsFunc(runPlan.Scenario.Droppers, workload.DependsOnLoad) ||
		slices.ContainsFunc(runPlan.Pool.ListLoadIndependentDroppers(), func(dropper workload.Dropper) bool { return dropper.RelayIndex == planned.Index })
	isLossy := planned.IsLossy || runPlan.Scenario.Relays.LossRate*sampledConnectionRatio > adversary.MaxHonestLossRate/10
	return &interceptingListener{Listener: inner, relayBehavior: behavior, interceptsAll: mayDrop || isLossy || planned.IsFlagTarget}
}

// Accept implements relay.Listener.
func (l *interceptingListener) Accept() (*relay.Client, error) {
	for {
		client, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		answer := l.interceptClient(client)
		if answer == nil {
			return client, nil
		}
		go func() {
			_, _ = client.Conn.Write(answer) // The client may have left.
			_ = client.Conn.Close()
		}()
	}
}

// interceptClient may replace client.Conn. It returns nil, or the only frames that the client gets.
func (l *interceptingListener) interceptClient(client *relay.Client) (answer []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch client.FirstFrame.Type() {
	case wire.TypeSubscribe:
		return l.interceptSubscriberLocked(client)
	case wire.TypeFetch:
		if l.refusesRepairs {
			return newCloseFrame(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
		}
	case wire.TypeProbe:
		l.env.recorder.AddAuditMessages(record.AuditProbe, 1)
		client.Conn = &probeConnection{Conn: client.Conn, recorder: l.env.recorder}
		var probe apiv1.Probe
		if l.padding != nil && l.dropper.ShouldPadReceipts(l.env.timeline.GetElapsed()) && client.FirstFrame.DecodeControl(&probe) == nil {
			return l.padding.answerProbe(&probe, l.snapshot.Relay.GetId())
		}
	}
	return nil
}

func (l *interceptingListener) interceptSubscriberLocked(client *relay.Client) (answer []byte) {
	var request apiv1.Subscribe
	_ = client.FirstFrame.DecodeControl(&request) // The relay refuses a request without a stream or a key.
	id := protocol.StreamID(request.GetTicket().GetStreamId())
	key, err := identity.NewPublicKey(request.GetTicket().GetSubscriberKey())
	// A relay's samples of itself lose nothing, so that a lossy relay stays before the court instead of entering maintenance.
	if err != nil || l.env.plan.GetStream(id) == nil || ticket.IsSelfIssued(request.GetTicket()) {
		return nil
	}
	connection := &subscriberConnection{
		Conn: client.Conn, behavior: l.relayBehavior, stream: l.env.plan.GetStream(id), slot: protocol.Slot(request.Ticket.Slot),
		origin: netfault.GetOrigin(client.Conn.RemoteAddr()), writer: delayingWriter{Conn: client.Conn},
		subscription: adversary.Subscription{
			SubscriberID: binary.LittleEndian.Uint64(key[:]), OpenedAt: l.env.timeline.GetElapsed(), Stream: id, IsWebSocket: client.IsWebSocket,
			Start: request.GetMode().GetStart(),
		},
	}
	switch connection.origin {
	case netfault.OriginRelayAudit:
		connection.subscription.Client = adversary.ClientRelay
	case netfault.OriginSentinelAudit:
		connection.subscription.Client = adversary.ClientSentinel
	}
	connection.refreshRouteLocked()
	connection.isSampled = !l.interceptsAll && connection.isPrimary && !connection.isAuditor()
	if connection.isSampled && connection.subscription.SubscriberID%sampledConnectionRatio != 0 {
		return nil
	}
	client.Conn = connection
	connection.countFrameLocked(client.FirstFrame)
	// An auditor may sample the relay as a backup, so only a connection that cannot be a sample is refused.
	if l.refusesRepairs && !connection.isPrimary && (!connection.isAuditor() || request.GetMode().GetStart() == apiv1.Start_START_REPAIR_ONLY) {
		return newCloseFrame(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
	}
	return nil
}

func newCloseFrame(code apiv1.CloseCode) wire.Frame {
	return wire.EncodeControl(wire.TypeClose, &apiv1.Close{Code: code})
}

// probeConnection counts the hops of a peer's probe from the relay's answers.
type probeConnection struct {
	net.Conn
	recorder *record.Recorder
}

func (c *probeConnection) Write(frames []byte) (int, error) {
	splitFrames(frames, func(frame wire.Frame) {
		var closing apiv1.Close
		switch {
		case frame.Type() == wire.TypeReceipt:
			c.recorder.AddAuditMessages(record.AuditProbe, 3) // To the subscriber, back, and to the peer.
		case frame.Type() == wire.TypeClose && frame.DecodeControl(&closing) == nil && closing.Code != apiv1.CloseCode_CLOSE_CODE_COMPLETE:
			c.recorder.AddAuditMessages(record.AuditProbe, 2) // The subscriber did not answer.
		default:
			c.recorder.AddAuditMessages(record.AuditProbe, 1)
		}
	})
	return c.Conn.Write(frames)
}

// splitFrames calls handleFrame for each whole frame of buffer, and returns the rest.
func splitFrames(buffer []byte, handleFrame func(wire.Frame)) (rest []byte) {
	for {
		frame, err := wire.SplitFrame(buffer)
		if err != nil {
			return nil
		}
		if frame == nil {
			return buffer
		}
		handleFrame(frame)
		buffer = buffer[len(frame):]
	}
}
