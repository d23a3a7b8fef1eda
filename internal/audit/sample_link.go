package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// handshakeRoundTrips is the least length of a handshake: TCP, then TLS or the WebSocket upgrade, then Subscribe.
const handshakeRoundTrips = 3

// LinkID identifies one connection of a Sample. IDs start at 1 and are never reused.
type LinkID int

// LinkActionKind selects what a LinkAction does.
type LinkActionKind uint8

const (
	// OpenLink dials Relay and subscribes in Mode, with Ticket and the sample's transport, or over TLS for a control
	// without a WebSocket URL. The driver reports any failure as subscribercore.LinkClosed.
	OpenLink LinkActionKind = iota
	// SetLinkMode sends SetMode with Mode.
	SetLinkMode
	// PingLink sends a Ping.
	PingLink
	// RepairLink sends a Repair for the one message after Mode.After.
	RepairLink
	// RenewLinkTicket sends a Renew with Ticket.
	RenewLinkTicket
	// CloseLink closes the connection. The Sample ignores its later events.
	CloseLink
	// ReportProgress passes Sample.TakeProgress to the Core. It concerns no link.
	ReportProgress
	// LocateTarget reads the target's endpoint from the ledger, and not from a cache, and passes it to Sample.SetEndpoint
	// unless the ledger does not answer. It concerns no link.
	LocateTarget
)

// LinkAction is an output of a Sample.
type LinkAction struct {
	Kind LinkActionKind
	Link LinkID
	// Relay is the sample's target or one of its ticket's controls.
	Relay protocol.RelayID
	Mode  subscribercore.Mode
	// Ticket is the one that the link shows from this action on.
	Ticket *apiv1.Ticket
}

// link is one connection of a Sample. The zero value is no connection.
type link struct {
	*subscribercore.Link
	id                LinkID
	relay             protocol.RelayID
	isLive, isResumed bool
	// mayBePaused is true if the relay may have sent all that the ticket covers on an earlier link.
	mayBePaused       bool
	dialedAt          time.Time
	handshakeDuration time.Duration
	// fedAt is the time of the last SubscribeAck, and received the batches since then.
	fedAt    time.Time
	received cost
}

func (l *link) getWakeTime() time.Time {
	if l.Link == nil {
		return time.Time{}
	}
	return l.GetWakeTime()
}

func (s *Sample) openLink(now time.Time, relay protocol.RelayID, mode subscribercore.Mode) link {
	s.lastLinkID++
	opened := link{
		Link: subscribercore.NewLink(now, subscribercore.LinkConfig{Timing: s.timing, Mode: mode}),
		id:   s.lastLinkID, relay: relay, isLive: mode.Start != subscribercore.StartRepairOnly, dialedAt: now,
		isResumed: mode.Start == subscribercore.StartAfter,
	}
	s.sendRequest(&opened, OpenLink, mode)
	return opened
}

func (s *Sample) sendRequest(l *link, kind LinkActionKind, mode subscribercore.Mode) {
	s.actions = append(s.actions, LinkAction{Kind: kind, Link: l.id, Relay: l.relay, Mode: mode, Ticket: s.selectTicket(l.relay)})
	s.meter.addMessages(exchangeMessages)
}

// closeLink also charges the batches that the relay sends until the close reaches it. That takes one round trip.
func (s *Sample) closeLink(now time.Time, l *link) {
	if l.Link == nil {
		return
	}
	if roundTrip := l.handshakeDuration / handshakeRoundTrips; l.received.frames > 0 {
		observedCount := l.received.messages * roundTrip.Seconds() / max(now.Sub(l.fedAt), s.window.duration).Seconds()
		s.meter.addMessages(max(observedCount, s.window.countMessages(roundTrip)))
	}
	s.actions = append(s.actions, LinkAction{Kind: CloseLink, Link: l.id, Relay: l.relay})
	*l = link{}
}

// classifyEvent runs the subscriber's classifier, and pings when a subscriber would.
func (s *Sample) classifyEvent(now time.Time, l *link, event subscribercore.LinkEvent) subscribercore.Observation {
	wasOpen := l.IsOpen()
	observation := l.Step(now, event)
	switch {
	case event.Kind == subscribercore.LinkAck:
		if l.fedAt = now; !wasOpen {
			l.handshakeDuration = now.Sub(l.dialedAt)
		}
		if observation.ShouldPing {
			s.sendRequest(l, PingLink, subscribercore.Mode{})
		}
	case event.Kind == subscribercore.LinkFrame && s.openedAt.Sub(event.Header.GetPublishTime()) >= 2*s.timing.Deadline:
		s.meter.addBacklog(getBatchCost(observation).messages)
	case event.Kind == subscribercore.LinkFrame:
		batch := getBatchCost(observation)
		l.received.add(batch, 1)
		s.meter.addBatch(batch.messages)
	case observation.ShouldPing && observation.Fault == subscribercore.FaultNone && s.window.hasNewFeed():
		// These pings only speed up a subscriber's repairs. A relay that spares the links without them spares new links,
		// which aged samples expose.
		l.Step(now, subscribercore.LinkEvent{Kind: subscribercore.LinkPong})
	case observation.ShouldPing:
		s.sendRequest(l, PingLink, subscribercore.Mode{})
	}
	return observation
}

// chargeUnreadBacklog takes each acknowledgement of the sampled relay. One that catches up sends its backlog faster than a
// close can reach it, up to the limit of the first ticket. Its next acknowledgement shows how far it has come.
func (s *Sample) chargeUnreadBacklog(head wire.Header, isStale bool) {
	if s.staleHead != 0 {
		limits, _ := ticket.ListBatchLimits(0)
		count := min(countMessagesAfter(s.staleHead, head), float64(limits[0])*max(1, s.window.countMessages(time.Second)/maxBatchesPerS))
		if s.meter.addBacklog(count); isStale { // No acknowledgement will follow this one.
			s.meter.addBacklog(count)
		}
	}
	if s.staleHead = 0; isStale {
		s.staleHead = head.GetHead()
	}
}

// getBatchCost returns the size of the observation's batch, whether or not it was late.
func getBatchCost(observation subscribercore.Observation) cost {
	return cost{messages: float64(observation.Delivered.Messages + observation.Late.Messages), frames: float64(observation.Delivered.Batches + observation.Late.Batches)}
}
