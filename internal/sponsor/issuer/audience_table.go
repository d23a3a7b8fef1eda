package issuer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

const (
	// newLeasesPerLease bounds an account's new leases on a stream in one lease duration, as a multiple of its limit.
	newLeasesPerLease = 16
	// heldLeasesPerLease bounds its unexpired leases likewise. It is what an account can start in one lease duration after
	// an idle one, so the leases of killed subscribers alone do not exceed it.
	heldLeasesPerLease = 2 * newLeasesPerLease
	// The shares of a relay's declared capacity. Audit tickets have the last quarter, and where the sponsor bills, free
	// accounts leave a quarter to billed ones.
	subscriberCapacityShare = rules.SubscriberCapacityPercent / 100.0
	freeCapacityShare       = 0.5
	auditCapacityShare      = 1 - subscriberCapacityShare
)

// errNoCapacity concerns only this issuer's share.
var errNoCapacity = errors.New("at their declared capacity")

// audienceTable holds the leases of one issuer. It is safe for concurrent use, and reads no clock.
type audienceTable struct {
	maxLeases, maxAccountLeases int
	leaseDuration               time.Duration

	mutex      sync.Mutex
	audiences  map[protocol.StreamID]*audience
	leaseCount int
	loads      map[protocol.RelayID]*relayLoad
	isBilling  bool
	freeLimit  weighting.FreeLimit
	// maxAccessDuration is the longest on any stream, and stands for the streams of other issuers.
	maxAccessDuration time.Duration
	// meanRelayDeliveries is per epoch.
	meanRelayDeliveries float64
	// reported holds the ledger's figures for each of the sponsor's streams; nil until they are first read.
	reported map[protocol.StreamID]reportedTraffic
	// previousMixes describes the inherited subscribers, as far as the receipt log does.
	previousMixes map[streamRelay]accountMix
	leaseChanges  leaseChangeLog
}

// leaseRequest asks for a new lease, or renews one.
type leaseRequest struct {
	// receiptDraw is uniform in [0, 1).
	receiptDraw      float64
	route            *apiv1.StreamRoute
	subscriber       identity.PublicKey
	account          accountID
	withholdingLimit float64
	usesWebSocket    bool
	refusedRedirect  bool
	accessDuration   time.Duration
	// keyedSlot orders the positions for an account's first subscription.
	keyedSlot protocol.Slot
	// previous is a genuine ticket of the subscriber, or nil.
	previous *apiv1.Ticket
	// isKeyHolder verifies that the request comes from the holder of the subscriber key. It is nil without previous.
	isKeyHolder                func() bool
	now, expiresAt, releasesAt protocol.Timestamp
}

func newAudienceTable(maxLeases, maxAccountLeases int, leaseDuration time.Duration) *audienceTable {
	return &audienceTable{
		maxLeases: maxLeases, maxAccountLeases: maxAccountLeases, leaseDuration: leaseDuration,
		audiences: map[protocol.StreamID]*audience{}, loads: map[protocol.RelayID]*relayLoad{},
	}
}

// drawSlot returns a uniformly random slot whose primary is position. Subscribers and auditors get slots from this
// one distribution, and the runtime's generator (ChaCha8, seeded by the operating system) is unpredictable.
func drawSlot(position, positionCount int) protocol.Slot {
	return protocol.Slot(rand.Uint64N(math.MaxUint64/uint64(positionCount))*uint64(positionCount) + uint64(position))
}

func (t *audienceTable) openAudienceLocked(route *apiv1.StreamRoute) *audience {
	stream := protocol.StreamID(route.GetStreamId())
	if t.audiences[stream] == nil {
		t.audiences[stream] = newAudience(&t.leaseChanges)
	}
	t.audiences[stream].setPositionCount(len(route.GetRelays()))
	return t.audiences[stream]
}

func (t *audienceTable) renewLease(request leaseRequest) (leaseTerms, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a := t.openAudienceLocked(request.route)
	held := a.leases[request.subscriber]
	if held == nil && t.leaseCount >= t.maxLeases {
		return leaseTerms{}, fmt.Errorf("the issuer holds its limit of %d tickets", t.maxLeases)
	}
	changesAccount := held != nil && held.account != request.account
	if changesAccount && held.expiresAt > request.now && (request.isKeyHolder == nil || !request.isKeyHolder()) {
		// A relay sees its subscribers' keys, and could otherwise void their right to withhold with a free account.
		return leaseTerms{}, fmt.Errorf("subscriber key %s belongs to another account", request.subscriber)
	}
	if a.accounts[request.account] == nil {
		burst := newLeasesPerLease * t.maxAccountLeases
		a.accounts[request.account] = &account{newLeases: rate.NewLimiter(rate.Limit(float64(burst)/t.leaseDuration.Seconds()), burst)}
	}
	if changesAccount {
		if err := t.admitNewLeaseLocked(a, request); err != nil {
			return leaseTerms{}, err
		}
		held.receiptRightProbability = 0 // The right was drawn for the other account.
	}
	renewed := &lease{
		account: request.account, withholdingLimit: request.withholdingLimit, usesWebSocket: request.usesWebSocket,
		expiresAt: request.expiresAt, releasesAt: request.releasesAt, accessDuration: request.accessDuration, refusedRedirect: request.refusedRedirect,
	}
	if held != nil && !held.isReleased {
		renewed.movedAt, renewed.homeTicketExpiresAt = held.movedAt, held.homeTicketExpiresAt
	} else if request.previous != nil && t.reported != nil && a.getPosition(protocol.Slot(request.previous.GetSlot())).InheritedCount == 0 {
		renewed.movedAt, renewed.homeTicketExpiresAt = request.now, protocol.Timestamp(request.previous.GetExpiresAtMs())
	}
	renewed.isResumed = held != nil && held.isResumed || held == nil && request.previous != nil && renewed.movedAt == 0
	t.isBilling = t.isBilling || renewed.isBilled()
	canKeepSlot := held != nil && renewed.hasTransport(request.route, held.slot)
	if canKeepSlot && t.moveTicketLocked(a, request.route, held) {
		// The earlier ticket stays valid when a shorter token renews it.
		renewed.slot, renewed.drawnSlot, renewed.expiresAt = held.slot, held.drawnSlot, max(held.expiresAt, renewed.expiresAt)
	} else if err := t.assignSlotLocked(a, request, renewed, canKeepSlot); err != nil {
		return leaseTerms{}, err
	}
	renewed.primary, renewed.primarySince = renewed.findPrimary(request.route, renewed.slot), request.now
	if int64(request.expiresAt) != request.previous.GetExpiresAtMs() {
		renewed.ticketExpiresAt = request.expiresAt
	}
	if held != nil {
		held.observeTicket(request.previous)
	}
	switch {
	case held != nil && held.primary == renewed.primary:
		renewed.primarySince, renewed.earlierPrimaries = held.primarySince, held.earlierPrimaries
	case held != nil:
		renewed.earlierPrimaries = held.listPrimaries(request.now)
	case request.previous != nil: // This process did not issue the earlier grants, or their lease has expired.
		renewed.earlierPrimaries = []primaryPeriod{{Period: withholding.Period{End: request.now}}}
	}
	if held != nil {
		renewed.claims, renewed.billedWeight, renewed.receiptRightProbability = held.claims, held.billedWeight, held.receiptRightProbability
		held.successor = renewed
	}
	a.addLease(request.subscriber, renewed, t.maxAccountLeases)
	t.leaseChanges.recordStart(a, renewed, request.now)
	return t.drawTermsLocked(a, request, renewed), nil
}

// moveTicketLocked counts held at the primary that a changed route gives its slot. If that relay is full and another has
// more room, it counts held nowhere and returns false.
func (t *audienceTable) moveTicketLocked(a *audience, route *apiv1.StreamRoute, held *lease) bool {
	position := findPrimaryPosition(route, held.slot)
	if held.primary == 0 || held.primary == protocol.RelayID(route.GetRelays()[position].GetRelayId()) && !t.canRelieveLocked(a, route, position, held) {
		return true
	}
	if a.countedRoute != nil {
		t.openLoadLocked(a.countedRoute.GetRelays()[findPrimaryPosition(a.countedRoute, held.slot)]).ticketCount--
	}
	if !t.hasCapacityLocked(route, position, held) && route.GetRelays()[position].GetRelayId() != 0 && t.findLeastFullLocked(route, position, held) != position {
		return false
	}
	t.openLoadLocked(route.GetRelays()[position]).ticketCount++
	return true
}

// canRelieveLocked reports whether the relay at position has its share even without held, and another has
// capacity for held. That follows the end of a vacancy.
func (t *audienceTable) canRelieveLocked(a *audience, route *apiv1.StreamRoute, position int, held *lease) bool {
	relay := route.GetRelays()[position]
	if float64(t.openLoadLocked(relay).ticketCount-1) < getTicketLimit(route, relay, subscriberCapacityShare) || a.getPosition(held.slot).InheritedCount > 0 {
		return false
	}
	_, err := t.choosePositionLocked(route, held.slot, held)
	return err == nil
}

// findLeastFullLocked returns the position whose relay has the lowest share of its capacity in use once it takes added.
// It returns preferred unless another position is better.
func (t *audienceTable) findLeastFullLocked(route *apiv1.StreamRoute, preferred int, added *lease) int {
	getUtilization := func(position int) float64 {
		relay := route.GetRelays()[position]
		if relay.GetRelayId() == 0 || !added.hasTransport(route, protocol.Slot(position)) {
			return math.Inf(1)
		}
		return float64(t.openLoadLocked(relay).ticketCount+1) / float64(protocol.GetRelayCapacity(relay.GetCapacity()))
	}
	for position := range route.GetRelays() {
		if getUtilization(position) < getUtilization(preferred) {
			preferred = position
		}
	}
	return preferred
}

func (t *audienceTable) admitNewLeaseLocked(a *audience, request leaseRequest) error {
	holder := a.accounts[request.account]
	if holder.heldCount >= heldLeasesPerLease*t.maxAccountLeases {
		return fmt.Errorf("the account holds its limit of %d subscriptions of stream %q", holder.heldCount, request.route.GetName())
	}
	if !holder.newLeases.AllowN(request.now.Time(), 1) {
		return fmt.Errorf("the account has started %d subscriptions of stream %q within %s", holder.newLeases.Burst(), request.route.GetName(), t.leaseDuration)
	}
	return nil
}

// assignSlotLocked gives a holder that isDisplaced by a route change the least full relay if all are full, because a refusal
// would not disconnect it.
func (t *audienceTable) assignSlotLocked(a *audience, request leaseRequest, assigned *lease, isDisplaced bool) error {
	if err := t.admitNewLeaseLocked(a, request); err != nil {
		return err
	}
	assigned.drawnSlot = a.accounts[request.account].chooseSlot(request.keyedSlot, len(a.Positions))
	// Earlier tickets can be collected without limit, so they keep their slot only within the relay's capacity.
	previousSlot := protocol.Slot(request.previous.GetSlot())
	previousPosition := protocol.GetPrimaryPosition(previousSlot, len(a.Positions))
	if request.previous != nil && assigned.hasTransport(request.route, previousSlot) &&
		(a.Positions[previousPosition].InheritedCount > 0 || t.hasCapacityLocked(request.route, previousPosition, assigned)) {
		if assigned.slot = previousSlot; a.Positions[previousPosition].InheritedCount == 0 {
			assigned.drawnSlot = previousSlot // The holder chose which ticket to show.
		}
		a.removeInherited(assigned.slot)
	} else {
		position, err := t.choosePositionLocked(request.route, assigned.drawnSlot, assigned)
		if err != nil && !isDisplaced {
			return err
		} else if err != nil {
			position = t.findLeastFullLocked(request.route, position, assigned)
		}
		assigned.slot = drawSlot(position, len(a.Positions))
	}
	t.leaseCount++
	t.openPrimaryLoadLocked(request.route, assigned.slot).addSubscribers(1, a.getWeight(assigned), t.reported[protocol.StreamID(request.route.GetStreamId())].messagesPerEpoch)
	return nil
}

// hasCapacityLocked reports whether the relay at position can take added. A vacant position cannot, because its
// subscribers have the other relays as their primaries. Issuers do not see one another's leases, so each has an equal part.
func (t *audienceTable) hasCapacityLocked(route *apiv1.StreamRoute, position int, added *lease) bool {
	relay, share := route.GetRelays()[position], subscriberCapacityShare
	if t.isBilling && !added.isBilled() {
		share = freeCapacityShare
	}
	return relay.GetRelayId() != 0 && float64(t.openLoadLocked(relay).ticketCount) < getTicketLimit(route, relay, share)
}

// getTicketLimit returns one issuer's part of share of the relay's capacity.
func getTicketLimit(route *apiv1.StreamRoute, relay *apiv1.RelayEndpoint, share float64) float64 {
	return share / float64(max(1, len(route.GetIssuerAddresses()))) * float64(protocol.GetRelayCapacity(relay.GetCapacity()))
}

// choosePositionLocked returns the first position in the order of keyedSlot that has capacity and the transport of added.
func (t *audienceTable) choosePositionLocked(route *apiv1.StreamRoute, keyedSlot protocol.Slot, added *lease) (int, error) {
	for _, position := range protocol.GetPositionOrder(keyedSlot, len(route.GetRelays())) {
		if added.hasTransport(route, protocol.Slot(position)) && t.hasCapacityLocked(route, position, added) {
			return position, nil
		}
	}
	if ticket.GetPrimaryRelay(route, keyedSlot) == nil {
		return protocol.GetPrimaryPosition(keyedSlot, len(route.GetRelays())), nil
	}
	return 0, fmt.Errorf("all %d relays of stream %q are %w", len(route.GetRelays()), route.GetName(), errNoCapacity)
}

// releaseLease stops counting the holder of a genuine ticket.
func (t *audienceTable) releaseLease(route *apiv1.StreamRoute, subscriber identity.PublicKey, released *apiv1.Ticket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a, slot := t.openAudienceLocked(route), protocol.Slot(released.GetSlot())
	if held := a.leases[subscriber]; held != nil {
		a.releaseLease(held)
	} else if a.getPosition(slot).InheritedCount > 0 {
		// The released lease makes a repeated release harmless.
		a.removeInherited(slot)
		a.leases[subscriber] = &lease{slot: slot, expiresAt: protocol.Timestamp(released.GetExpiresAtMs()), isReleased: true}
		a.getPosition(slot).ReleasedCount++
	}
}

// getAccessDuration returns the access that audit tickets of stream imitate. It is the longest that a subscriber has,
// because anyone can obtain a shorter one, with a token that is about to expire.
func (t *audienceTable) getAccessDuration(stream protocol.StreamID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if a := t.audiences[stream]; a != nil && a.maxAccessDuration > 0 {
		return a.maxAccessDuration
	}
	return cmp.Or(t.maxAccessDuration, t.leaseDuration)
}
