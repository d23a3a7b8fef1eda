package subscribercore

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// framesInFlight still pass the bottleneck after their connection is closed.
const framesInFlight = 50

// behavior is a relay's misbehavior. The zero value is honest.
type behavior struct {
	dropRate, corruptRate float64
	declaresGaps          bool
	// isSilent sends no live frame, and hides that in its answers. isFrozen sends nothing, and isDown refuses connections.
	isSilent, isFrozen, isDown bool
	// isFull refuses redundant connections.
	isFull bool
	// liveDelay holds back the live feed, repairDelay each repaired batch, and pongDelay each Pong.
	liveDelay, repairDelay, pongDelay, closeAfter time.Duration
	deniesRepairs, claimsToBeBehind               bool
	ignoresRepairs                                bool
	// lostRepairCount is the number of further repaired batches that the relay omits.
	lostRepairCount int
}

type modelRelay struct {
	behavior
	model *model
	id    protocol.RelayID
	// retainedAfter is the last message that has left the relay's history.
	retainedAfter protocol.Sequence
	connection    *modelConnection
	// handshakeDelay lengthens each dial. stalledAt, when set, is the last frame that the relay got from the publisher.
	handshakeDelay time.Duration
	stalledAt      *wire.Header
	// queueTime, when set, is how long each dial waits in the driver's queue of handshakes.
	queueTime time.Duration
	// closure, when set, follows the backlog of each live feed, because the relay no longer carries the stream.
	closure *LinkEvent
	// isEmpty means that the relay has had no frame since its restart.
	isEmpty bool
	// restored, when set, is the outdated RunEnd of a relay that has returned to the stream, and had no frame since.
	restored wire.Header
	// recordedEnd is what an empty relay has read from the ledger.
	recordedEnd *wire.Header
	// hasUnknownKey means that an empty relay shows a head proof that the subscription cannot verify.
	hasUnknownKey bool
	// awaitsFill means that the relay acknowledges a start before its history, because it asks its peers for that range.
	awaitsFill bool
}

type modelConnection struct {
	isLive, isDead, hasCarriedBatch bool
	isRedundant                     bool
	position                        protocol.Sequence
	// Frames keep their order in each direction.
	lastArrival, lastRequest, lastRepair time.Time
	queue                                []func()
	repairCount                          int
}

func (r *modelRelay) setBehavior(next behavior) {
	if connection := r.connection; connection != nil {
		if next.isDown {
			r.sendEvent(connection, LinkEvent{Kind: LinkClosed}, 0)
		}
		connection.isDead = connection.isDead || next.isDown || next.isFrozen
	}
	r.behavior = next
}

func (r *modelRelay) sendEvent(connection *modelConnection, event LinkEvent, delay time.Duration) {
	if connection.isDead {
		return
	}
	m := r.model
	if event.Header.MessageCount > 0 && (event.Kind == LinkFrame || event.Kind == LinkRepairData) {
		event.Frame = m.frame
	}
	deliver := func() {
		if r.connection == connection {
			connection.hasCarriedBatch = connection.hasCarriedBatch || event.Frame != nil
			m.step(Event{Kind: EventLink, Relay: r.id, Link: event})
		}
	}
	connection.lastArrival = getLatest(connection.lastArrival, m.now.Add(oneWayDelay+delay))
	m.schedule(connection.lastArrival, func() {
		if m.isPaused {
			m.blocked = append(m.blocked, deliver)
		} else if m.frameTime == 0 {
			deliver()
		} else if r.connection == connection {
			m.enterBottleneck(connection, deliver)
		}
	})
}

func (m *model) enterBottleneck(connection *modelConnection, deliver func()) {
	if connection.queue = append(connection.queue, deliver); len(connection.queue) > 1 {
		return
	}
	if m.waiting = append(m.waiting, connection); len(m.waiting) == 1 {
		m.schedule(m.now.Add(m.frameTime), m.leaveBottleneck)
	}
}

func (m *model) leaveBottleneck() {
	connection := m.waiting[0]
	deliver := connection.queue[0]
	if m.waiting, connection.queue = m.waiting[1:], connection.queue[1:]; len(connection.queue) > 0 {
		m.waiting = append(m.waiting, connection)
	}
	if len(m.waiting) > 0 {
		m.schedule(m.now.Add(m.frameTime), m.leaveBottleneck)
	}
	deliver()
}

func (r *modelRelay) sendLive(event LinkEvent) {
	if r.connection != nil && r.connection.isLive && !r.isSilent {
		r.sendEvent(r.connection, event, r.liveDelay)
	}
}

func (r *modelRelay) forwardFrame(header wire.Header) {
	connection, random := r.connection, r.model.random
	r.isEmpty = false
	switch {
	case connection == nil || !connection.isLive || r.isSilent || r.stalledAt != nil:
	case header.MessageCount > 0 && random.Float64() < r.dropRate:
	case random.Float64() < r.corruptRate:
		r.sendLive(LinkEvent{Kind: LinkInvalid})
	default:
		if r.declaresGaps && header.Previous > connection.position {
			r.sendLive(LinkEvent{Kind: LinkGap, After: connection.position, Until: header.Previous})
		}
		connection.position = header.GetHead()
		r.sendLive(LinkEvent{Kind: LinkFrame, Header: header})
	}
}

func (r *modelRelay) execute(action Action) {
	m := r.model
	if isRedial := action.Kind == ActionDial && r.connection != nil && !slices.Contains(m.route.Relays, r.id); isRedial {
		r.execute(Action{Kind: ActionClose, Relay: r.id})
	}
	if (action.Kind == ActionDial) != (r.connection == nil) {
		m.t.Fatalf("%+v does not match the state of the link", action)
	}
	switch action.Kind {
	case ActionDial:
		r.connection = &modelConnection{lastRequest: m.now.Add(5*oneWayDelay + r.handshakeDelay + r.queueTime), isDead: r.isFrozen}
		if r.queueTime > 0 {
			r.sendEvent(r.connection, LinkEvent{Kind: LinkQueued}, 0)
			r.sendEvent(r.connection, LinkEvent{Kind: LinkDequeued}, r.queueTime)
		}
	case ActionClose:
		r.connection.queue = r.connection.queue[:min(len(r.connection.queue), framesInFlight)]
		r.connection = nil
		return
	case ActionRepair:
		if r.connection.repairCount++; r.connection.repairCount > wire.MaxPendingRepairs {
			m.t.Fatalf("relay %d has %d unanswered repairs", r.id, r.connection.repairCount)
		}
	}
	connection := r.connection
	connection.lastRequest = getLatest(connection.lastRequest, m.now.Add(oneWayDelay))
	m.schedule(connection.lastRequest, func() {
		if r.connection == connection {
			r.handleRequest(connection, action)
		}
	})
}

func (r *modelRelay) handleRequest(connection *modelConnection, action Action) {
	if action.Kind == ActionDial || action.Kind == ActionSetRedundant {
		connection.isRedundant = action.IsRedundant
	}
	switch {
	case r.isDown, r.isFull && connection.isRedundant:
		r.sendEvent(connection, LinkEvent{Kind: LinkClosed}, 0)
	case r.closure != nil && r.closure.Header.RunID == 0 && len(r.model.batches) > 0: // It has forgotten the stream.
		r.sendEvent(connection, *r.closure, 0)
	case r.stalledAt != nil && (action.Kind == ActionDial || action.Kind == ActionSetMode):
		r.sendEvent(connection, LinkEvent{Kind: LinkAck, Header: *r.stalledAt, After: action.Mode.After, IsStalled: true}, 0)
	case action.Kind == ActionDial && r.closeAfter > 0:
		r.model.schedule(r.model.now.Add(r.closeAfter), func() { r.sendEvent(connection, LinkEvent{Kind: LinkClosed}, 0) })
		fallthrough
	case action.Kind == ActionDial, action.Kind == ActionSetMode:
		r.startFeed(connection, action.Mode)
	case action.Kind == ActionPing, action.Kind == ActionSetRedundant:
		r.sendEvent(connection, LinkEvent{Kind: LinkPong, Head: connection.position}, r.pongDelay)
	case action.Kind == ActionRepair && !r.ignoresRepairs:
		r.answerRepair(connection, action)
	}
}

func (r *modelRelay) startFeed(connection *modelConnection, mode Mode) {
	m := r.model
	if r.isEmpty {
		connection.isLive = mode.Start != StartRepairOnly
		r.sendEvent(connection, LinkEvent{Kind: LinkAck, IsStalled: true, Header: r.restored, After: r.restored.GetHead(), IsRestored: r.restored.RunID != 0, HasInvalidProof: r.hasUnknownKey, RecordedEnd: r.recordedEnd}, 0)
		if r.hasUnknownKey {
			r.sendEvent(connection, LinkEvent{Kind: LinkInvalid}, 0)
		}
		return
	}
	after := m.getHead()
	if mode.Start == StartAfter {
		after = mode.After
	} else if mode.Start == StartLatest && len(m.batches) > 0 {
		after = m.batches[len(m.batches)-1].Previous
	}
	connection.isLive, connection.position = mode.Start != StartRepairOnly, max(after, r.retainedAfter)
	if !r.awaitsFill {
		after = connection.position
	}
	ack := LinkEvent{Kind: LinkAck, Header: m.latest, After: after, IsStalled: !m.isPublishing}
	r.sendEvent(connection, ack, 0)
	for _, header := range m.listBatches(connection.position, math.MaxInt64) {
		r.forwardFrame(header)
	}
	if r.closure != nil {
		r.sendLive(*r.closure)
	}
}

// leaveStream ends the present and future live feeds with closure.
func (r *modelRelay) leaveStream(closure LinkEvent) {
	closure.Kind, closure.IsUnassigned = LinkClosed, true
	r.closure = &closure
	r.sendLive(closure)
}

func (r *modelRelay) answerRepair(connection *modelConnection, request Action) {
	m := r.model
	connection.lastRepair = getLatest(connection.lastRepair, m.now)
	end := LinkEvent{Kind: LinkRepairEnd, Head: m.getHead()}
	if r.claimsToBeBehind {
		end.Head = request.After
	} else if !r.deniesRepairs {
		for _, header := range m.listBatches(max(request.After, r.retainedAfter), request.Until) {
			if r.lostRepairCount--; r.lostRepairCount >= 0 {
				continue
			}
			connection.lastRepair = connection.lastRepair.Add(r.repairDelay)
			m.schedule(connection.lastRepair, func() { r.sendEvent(connection, LinkEvent{Kind: LinkRepairData, Header: header}, 0) })
		}
	}
	m.schedule(connection.lastRepair, func() {
		connection.repairCount--
		r.sendEvent(connection, end, 0)
	})
}
