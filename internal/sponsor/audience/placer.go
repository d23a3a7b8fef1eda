package audience

import (
	"maps"
	"math"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

type streamAccount struct {
	stream  protocol.StreamID
	account AccountID
}

// relayRoom is one issuer's part of a RelayRoom, less what it has spent since.
type relayRoom struct{ billedCount, freeCount int }

// Placer chooses the slot and the rights of each grant from the counter's last terms. Its memory does not grow with the
// subscriptions. It is safe for concurrent use.
type Placer struct {
	mutex   sync.Mutex
	streams map[protocol.StreamID]*apiv1.StreamTerms
	rooms   map[protocol.RelayID]*relayRoom
	blocked map[streamAccount]protocol.Timestamp
}

// NewPlacer returns a Placer that assumes idle relays until it has terms.
func NewPlacer() *Placer {
	return &Placer{streams: map[protocol.StreamID]*apiv1.StreamTerms{}, rooms: map[protocol.RelayID]*relayRoom{}, blocked: map[streamAccount]protocol.Timestamp{}}
}

// divideRoom returns what one of issuerCount issuers may spend before the counter's next answer, or must move away. Each
// other issuer counts twice, because count lacks what it has spent since its own last answer.
func divideRoom(count, issuerCount int) int {
	if count < 0 {
		return -divideRoom(-count, issuerCount)
	}
	divisor := max(1, 2*issuerCount-1)
	return (count + divisor - 1) / divisor
}

// ApplyTerms takes an answer of the counter. unsent holds this issuer's ticket events that the answer does not include.
func (p *Placer) ApplyTerms(response *apiv1.CountTicketEventsResponse, unsent []*apiv1.TicketEvent, issuerCount int) {
	unsentCounts := map[uint32]int{}
	for _, event := range unsent {
		if !event.GetBestEffort() && event.GetRelayId() != event.GetPreviousTicket().GetRelayId() {
			unsentCounts[event.GetRelayId()]++
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, terms := range response.GetStreams() {
		p.streams[protocol.StreamID(terms.GetStreamId())] = terms
	}
	for _, room := range response.GetRelays() {
		spentCount := unsentCounts[room.GetRelayId()]
		p.rooms[protocol.RelayID(room.GetRelayId())] = &relayRoom{
			divideRoom(int(room.GetBilledCount())-spentCount, issuerCount), divideRoom(int(room.GetFreeCount())-spentCount, issuerCount),
		}
	}
	for _, account := range response.GetBlockedAccounts() {
		p.blocked[streamAccount{protocol.StreamID(account.GetStreamId()), AccountID(account.GetAccount())}] = protocol.Timestamp(account.GetUntilMs())
	}
}

// RemoveExpired forgets the streams that are not in routes, and the blocks that have ended.
func (p *Placer) RemoveExpired(routes Routes, now protocol.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.streams, func(stream protocol.StreamID, _ *apiv1.StreamTerms) bool { return routes[stream] == nil })
	maps.DeleteFunc(p.blocked, func(_ streamAccount, until protocol.Timestamp) bool { return until <= now })
}

// GetAccessDuration returns the access that audit tickets of stream imitate, or 0 if the sponsor has no subscriber.
func (p *Placer) GetAccessDuration(stream protocol.StreamID) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(p.streams[stream].GetAccessMs()) * time.Millisecond
}

// Request describes a join or a renewal.
type Request struct {
	Route                   *apiv1.StreamRoute
	Account                 AccountID
	IsBilled, UsesWebSocket bool
	// KeyedSlot orders the positions. The account can neither choose it nor draw it again.
	KeyedSlot protocol.Slot
	// Random is uniform, and hides KeyedSlot from the relays.
	Random uint64
	// ReceiptDraw is uniform in [0, 1), and the account can draw it as little as KeyedSlot.
	ReceiptDraw float64
	// Previous is a genuine ticket whose holder has signed the request, or nil.
	Previous *apiv1.Ticket
	// IsUncounted is true if the grant's ticket event cannot reach the counter.
	IsUncounted bool
	Now         protocol.Timestamp
}

// Placement is the result of a Request.
type Placement struct {
	Slot, DrawnSlot protocol.Slot
	// Holder holds the position of Slot, and LiableRelay is that relay unless it lacks the subscriber's transport.
	Holder, LiableRelay protocol.RelayID
	IsBestEffort        bool
	// BlockedUntil, unless it is 0, refuses a join. The other fields are then zero.
	BlockedUntil protocol.Timestamp
	// The probabilities are 0 for a best-effort grant, and the last two without the right to send receipts.
	ReportProbability, ReceiptRightProbability, MinReceiptProbability float64
}

// NewSlot returns a slot whose primary is position. It is uniform among those if random is uniform. Subscribers and
// auditors get their slots from this one distribution.
func NewSlot(position, positionCount int, random uint64) protocol.Slot {
	return protocol.Slot(random%(math.MaxUint64/uint64(positionCount))*uint64(positionCount) + uint64(position))
}

// FindLiableRelay returns the holder of the position of slot, or 0 if the subscriber uses WebSocket and that relay has no
// URL. Auditors sample such a relay over TLS only, so it must owe nothing to a browser.
func FindLiableRelay(route *apiv1.StreamRoute, slot protocol.Slot, usesWebSocket bool) protocol.RelayID {
	relay := getSlotHolder(route, slot)
	if usesWebSocket && relay.GetWebsocketUrl() == "" {
		return 0
	}
	return protocol.RelayID(relay.GetRelayId())
}

// PlaceGrant refuses no subscriber for lack of room: the grant is then best effort. request.Route must have a position.
func (p *Placer) PlaceGrant(request Request) Placement {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stream, positionCount := protocol.StreamID(request.Route.GetStreamId()), len(request.Route.GetRelays())
	blockedUntil := p.blocked[streamAccount{stream, request.Account}]
	if blockedUntil > request.Now && request.Previous == nil {
		return Placement{BlockedUntil: blockedUntil}
	}
	placement := Placement{Slot: protocol.Slot(request.Previous.GetSlot()), DrawnSlot: protocol.Slot(request.Previous.GetSlot())}
	if request.Previous == nil || !p.keepSlotLocked(request, blockedUntil > request.Now) {
		position, hasRoom := p.choosePositionLocked(request, blockedUntil > request.Now)
		// A renewal that finds no room stays where it is connected.
		if placement.IsBestEffort = !hasRoom; hasRoom || request.Previous == nil || lacksTransport(request, placement.Slot) {
			placement.Slot, placement.DrawnSlot = NewSlot(position, positionCount, request.Random), request.KeyedSlot
		}
	}
	placement.Holder = protocol.RelayID(getSlotHolder(request.Route, placement.Slot).GetRelayId())
	placement.LiableRelay = FindLiableRelay(request.Route, placement.Slot, request.UsesWebSocket)
	if !placement.IsBestEffort {
		placement.setRights(p.streams[stream], request)
	}
	return placement
}

// setRights gives every right on a stream without terms, as the counter does for an empty one.
func (p *Placement) setRights(terms *apiv1.StreamTerms, request Request) {
	rights := &apiv1.PositionRights{BilledReport: 1, FreeReport: 1, ReceiptRight: 1, MinReceipt: 1}
	if positions := terms.GetPositions(); len(positions) > 0 {
		rights = positions[protocol.GetPrimaryPosition(p.Slot, len(positions))]
	}
	if p.ReportProbability = float64(rights.GetFreeReport()); !request.IsBilled {
		return
	}
	if p.ReportProbability = float64(rights.GetBilledReport()); request.ReceiptDraw < float64(rights.GetReceiptRight()) {
		p.ReceiptRightProbability, p.MinReceiptProbability = float64(rights.GetReceiptRight()), float64(rights.GetMinReceipt())
	}
}

// lacksTransport is true for a WebSocket subscriber when the holder of slot has no WebSocket URL, and another relay has one.
func lacksTransport(request Request, slot protocol.Slot) bool {
	if !request.UsesWebSocket || getSlotHolder(request.Route, slot).GetWebsocketUrl() != "" {
		return false
	}
	for _, relay := range request.Route.GetRelays() {
		if relay.GetWebsocketUrl() != "" {
			return true
		}
	}
	return false
}

func (p *Placer) openRoomLocked(route *apiv1.StreamRoute, relay *apiv1.RelayEndpoint) *relayRoom {
	id := protocol.RelayID(relay.GetRelayId())
	if p.rooms[id] == nil {
		count := divideRoom(rules.GetCoveredCapacity(relay.GetCapacity()), len(route.GetIssuerAddresses()))
		p.rooms[id] = &relayRoom{count, count}
	}
	return p.rooms[id]
}

// keepSlotLocked reports whether the sponsor's quota covers the previous slot. A vacant position keeps its subscribers for
// the relay that returns or follows, and no other relay is liable for them meanwhile.
func (p *Placer) keepSlotLocked(request Request, isBlocked bool) bool {
	previous := request.Previous
	relay := getSlotHolder(request.Route, protocol.Slot(previous.GetSlot()))
	isCounted := !previous.GetBestEffort() && protocol.Timestamp(previous.GetExpiresAtMs()) > request.Now && !request.IsUncounted
	switch {
	case relay.GetRelayId() == 0:
		return isCounted
	case lacksTransport(request, protocol.Slot(previous.GetSlot())):
		return false
	case !isCounted || relay.GetRelayId() != previous.GetRelayId():
		return !isBlocked && p.spendRoomLocked(request, relay)
	}
	room := p.openRoomLocked(request.Route, relay)
	if room.billedCount >= 0 {
		return true
	}
	room.billedCount, room.freeCount = room.billedCount+1, room.freeCount+1
	return false
}

func (p *Placer) spendRoomLocked(request Request, relay *apiv1.RelayEndpoint) bool {
	room := p.openRoomLocked(request.Route, relay)
	if request.IsUncounted || room.billedCount <= 0 || room.freeCount <= 0 && !request.IsBilled {
		return false
	}
	room.billedCount, room.freeCount = room.billedCount-1, room.freeCount-1
	return true
}

// choosePositionLocked returns the first position in the order of the keyed slot that has the subscriber's transport and
// room, or else the first with that transport. A stream whose positions are all vacant has room.
func (p *Placer) choosePositionLocked(request Request, isBlocked bool) (position int, hasRoom bool) {
	relays, fallback := request.Route.GetRelays(), -1
	for _, position := range protocol.GetPositionOrder(request.KeyedSlot, len(relays)) {
		if relays[position].GetRelayId() == 0 || lacksTransport(request, protocol.Slot(position)) {
			continue
		}
		if !isBlocked && p.spendRoomLocked(request, relays[position]) {
			return position, true
		}
		if fallback < 0 {
			fallback = position
		}
	}
	if fallback < 0 {
		return protocol.GetPrimaryPosition(request.KeyedSlot, len(relays)), !isBlocked && !request.IsUncounted
	}
	return fallback, false
}
