package issuer

import (
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// accountID is a keyed hash of a token's subject, or of the subscriber key for public access.
type accountID uint64

// lease counts one subscriber in an audience until it releases its ticket or stops renewing. Relays accept a released
// ticket until it expires, so a released lease counts toward their capacity until then.
type lease struct {
	// drawnSlot is the random one from which the search for a position with capacity started.
	slot, drawnSlot           protocol.Slot
	account                   accountID
	withholdingLimit          float64
	expiresAt                 protocol.Timestamp
	isReleased, usesWebSocket bool
	// releasesAt, unless it is 0, is when a holder that has not renewed counts as having moved to another issuer.
	releasesAt protocol.Timestamp
	// movedAt is when the holder last came from another issuer, or 0.
	movedAt protocol.Timestamp
	// homeTicketExpiresAt is the expiry of the ticket that it came with, until the home issuer knows of the move.
	homeTicketExpiresAt protocol.Timestamp
	// isResumed is true if the lease has replaced an inherited subscriber.
	isResumed bool
	// refusedRedirect is true if the holder renewed here although the issuer had substitutes.
	refusedRedirect bool
	// primary is the primary relay of the latest grant, and of every grant from primarySince on. It is 0 if it is unknown.
	primary      protocol.RelayID
	primarySince protocol.Timestamp
	// ticketExpiresAt identifies the latest grant's ticket. It is 0 if the holder's previous ticket has the same expiry.
	ticketExpiresAt protocol.Timestamp
	// earlierPrimaries precede primarySince, oldest first. Copies of a lease share the array, so it is never modified.
	earlierPrimaries []primaryPeriod
	// accessDuration is the lifetime of the holder's longest ticket.
	accessDuration time.Duration
	// billedWeight is the lease's weight in withholding. It is 0 until weighBilledLeases has counted the lease against its
	// account's limit, and set usesLimit.
	billedWeight float64
	usesLimit    bool
	// receiptRightProbability is the chance with which the lease last drew the right to send receipts, or 0 if it never has.
	receiptRightProbability float64
	// minReceiptProbability is that of the last grant.
	minReceiptProbability float64
	// claims is indexed by the epoch's parity, because receipts of two epochs are accepted at once.
	claims [2]claimedTime
	// successor is the lease that has renewed this one, or nil.
	successor *lease
}

// maxEarlierPrimaries covers the two epochs whose receipts an issuer accepts at once.
const maxEarlierPrimaries = 2 * maxReceiptsPerEpoch

// primaryPeriod is a period in which a lease's grants named relay as the primary. relay is 0 if it is unknown.
type primaryPeriod struct {
	withholding.Period
	relay protocol.RelayID
}

type claimedTime struct {
	epoch        protocol.Epoch
	durationMs   int64
	receiptCount uint8
	// billedWeight is the lease's mean over the tickCount ticks of the epoch that counted it as billed, or 0.
	billedWeight, tickCount float32
	// firstTickAt is the time of the first of those ticks.
	firstTickAt protocol.Timestamp
}

func (l *lease) openClaims(epoch protocol.Epoch) *claimedTime {
	claimed := &l.claims[epoch%2]
	if claimed.epoch != epoch {
		*claimed = claimedTime{epoch: epoch}
	}
	return claimed
}

// observeTicket takes the ticket that the holder shows. Unless it is the latest, a grant did not arrive or came from another
// issuer, and the holder's primary is unknown.
func (l *lease) observeTicket(shown *apiv1.Ticket) {
	if shown != nil && protocol.Timestamp(shown.GetExpiresAtMs()) != l.ticketExpiresAt {
		l.primary = 0
	}
}

// getAssignmentEnd returns the latest time, up to now, at which the holder's grant can have named relay as its primary.
func (l *lease) getAssignmentEnd(relay protocol.RelayID, now protocol.Timestamp) protocol.Timestamp {
	if relay == l.primary || l.primary == 0 {
		return now
	}
	return l.primarySince
}

// listPrimaries returns earlierPrimaries and the current primary, up to now, in a new array.
func (l *lease) listPrimaries(now protocol.Timestamp) []primaryPeriod {
	recent := l.earlierPrimaries[max(0, len(l.earlierPrimaries)-maxEarlierPrimaries):]
	current := primaryPeriod{withholding.Period{Start: l.primarySince, End: now}, l.primary}
	if last := len(recent) - 1; last >= 0 && recent[last].relay == l.primary {
		current.Start, recent = recent[last].Start, recent[:last]
	}
	return append(slices.Clip(recent), current)
}

// listAssignedPeriods returns the recent periods, up to now, in which the holder's grant can have named relay as its primary.
func (l *lease) listAssignedPeriods(relay protocol.RelayID, now protocol.Timestamp) (periods []withholding.Period) {
	for _, primary := range l.listPrimaries(now) {
		if primary.relay != relay && primary.relay != 0 {
			continue
		}
		if last := len(periods) - 1; last >= 0 && periods[last].End == primary.Start {
			periods[last].End = primary.End
		} else {
			periods = append(periods, primary.Period)
		}
	}
	return periods
}

func (l *lease) isBilled() bool { return l.withholdingLimit > 0 }

// findPrimary returns the primary relay of slot, or 0 if the holder uses WebSocket and that relay has no URL. Auditors
// sample such a relay over TLS only, so it must owe nothing to a browser.
func (l *lease) findPrimary(route *apiv1.StreamRoute, slot protocol.Slot) protocol.RelayID {
	relay := ticket.GetPrimaryRelay(route, slot)
	if l.usesWebSocket && relay.GetWebsocketUrl() == "" {
		return 0
	}
	return protocol.RelayID(relay.GetRelayId())
}

// hasTransport is false for a WebSocket subscriber when the primary of slot has no WebSocket URL, and another relay has one.
func (l *lease) hasTransport(route *apiv1.StreamRoute, slot protocol.Slot) bool {
	hasURL := func(relay *apiv1.RelayEndpoint) bool { return relay.GetWebsocketUrl() != "" }
	return !l.usesWebSocket || l.findPrimary(route, slot) != 0 || !slices.ContainsFunc(route.GetRelays(), hasURL)
}

type account struct {
	// leases holds the unreleased leases, least recently renewed first.
	leases    []*lease
	newLeases *rate.Limiter
	// heldCount includes the released leases, whose tickets stay valid.
	heldCount int
}

// chooseSlot returns the first slot from keyedSlot on whose position the fewest leases have drawn, so that a real audience
// is equal over the positions.
func (h *account) chooseSlot(keyedSlot protocol.Slot, positionCount int) protocol.Slot {
	leaseCounts, firstPosition := make([]int, positionCount), protocol.GetPrimaryPosition(keyedSlot, positionCount)
	for _, held := range h.leases {
		leaseCounts[(protocol.GetPrimaryPosition(held.drawnSlot, positionCount)+positionCount-firstPosition)%positionCount]++
	}
	return keyedSlot + protocol.Slot(slices.Index(leaseCounts, slices.Min(leaseCounts)))
}

// audience holds one stream's leases.
type audience struct {
	leases   map[identity.PublicKey]*lease
	accounts map[accountID]*account
	weighting.Stream
	// webSocketPercent is the weighted share of the leases that use WebSocket, as of the last removeExpired.
	webSocketPercent uint32
	// coveredPercent is the last result of measureCoveredPercent.
	coveredPercent uint32
	// maxAccessDuration is the longest of the leases.
	maxAccessDuration time.Duration
	// countedRoute is the one by which refreshLoads last divided the leases among the relays, or nil.
	countedRoute *apiv1.StreamRoute
	// remoteReleases is ordered oldest first.
	remoteReleases []remoteRelease
	// The times of the last two calls of removeExpired.
	previousTickAt, lastTickAt protocol.Timestamp
	// changeLog is shared by all audiences of the table.
	changeLog *leaseChangeLog
}

func newAudience(changeLog *leaseChangeLog) *audience {
	return &audience{leases: map[identity.PublicKey]*lease{}, accounts: map[accountID]*account{}, changeLog: changeLog}
}

func (a *audience) getPosition(slot protocol.Slot) *weighting.Position {
	return &a.Positions[protocol.GetPrimaryPosition(slot, len(a.Positions))]
}

// countLease adds change, which is 1 or -1, to the count that includes counted.
func (a *audience) countLease(counted *lease, change int) {
	if counted.isReleased {
		a.getPosition(counted.slot).ReleasedCount += change
		return
	}
	a.AddSubscriptions(weighting.Placement{
		DrawnPosition: protocol.GetPrimaryPosition(counted.drawnSlot, len(a.Positions)), PrimaryPosition: protocol.GetPrimaryPosition(counted.slot, len(a.Positions)),
		IsBilled: counted.isBilled(),
	}, change)
}

// getWeight returns how much a lease counts toward the audit's weights.
func (a *audience) getWeight(held *lease) float64 {
	if held.isReleased {
		return 0
	}
	return a.getPosition(held.slot).GetWeight(held.isBilled())
}

// setPositionCount recounts the leases when the stream's number of relays has changed.
func (a *audience) setPositionCount(positionCount int) {
	if len(a.Positions) == positionCount {
		return
	}
	var inheritedCounts []uint32
	for _, position := range a.Positions {
		inheritedCounts = append(inheritedCounts, uint32(position.InheritedCount))
	}
	a.Stream = weighting.NewStream(positionCount)
	for index, count := range protocol.SpreadCounts(inheritedCounts, uint32(positionCount)) {
		a.Positions[index].InheritedCount = int(count)
	}
	for _, held := range a.leases {
		a.countLease(held, 1)
	}
}

// addLease counts added, whose account must exist. Past maxAccountLeases it releases the least recently renewed lease: a
// killed subscriber releases nothing, and must not lock its account out.
func (a *audience) addLease(subscriber identity.PublicKey, added *lease, maxAccountLeases int) {
	a.removeLease(subscriber)
	holder := a.accounts[added.account]
	if len(holder.leases) >= maxAccountLeases {
		a.releaseLease(holder.leases[0])
	}
	holder.leases, a.leases[subscriber] = append(holder.leases, added), added
	holder.heldCount++
	a.countLease(added, 1)
	a.maxAccessDuration = max(a.maxAccessDuration, added.accessDuration)
}

func (a *audience) releaseLease(released *lease) {
	if released.isReleased {
		return
	}
	holder := a.accounts[released.account]
	holder.leases = slices.DeleteFunc(holder.leases, func(held *lease) bool { return held == released })
	a.countLease(released, -1)
	released.isReleased = true
	a.countLease(released, 1)
	a.changeLog.recordEnd(a, released)
}

func (a *audience) removeLease(subscriber identity.PublicKey) {
	if removed := a.leases[subscriber]; removed != nil {
		a.releaseLease(removed)
		a.countLease(removed, -1)
		if holder := a.accounts[removed.account]; holder != nil { // The release of an inherited ticket has no account.
			holder.heldCount--
		}
		delete(a.leases, subscriber)
	}
}

// removeInherited accounts for a subscriber that shows a ticket from before the issuer's start.
func (a *audience) removeInherited(slot protocol.Slot) {
	if position := a.getPosition(slot); position.InheritedCount > 0 {
		position.InheritedCount--
	}
}

func (a *audience) removeExpired(now protocol.Timestamp) {
	var totalWeight, webSocketWeight float64
	a.maxAccessDuration, a.previousTickAt, a.lastTickAt = 0, a.lastTickAt, now
	a.remoteReleases = slices.DeleteFunc(a.remoteReleases, func(release remoteRelease) bool { return release.expiresAt <= now })
	for subscriber, held := range a.leases {
		if held.expiresAt <= now {
			a.removeLease(subscriber)
			continue
		}
		if held.releasesAt != 0 && held.releasesAt <= now {
			a.releaseLease(held)
		}
		a.maxAccessDuration = max(a.maxAccessDuration, held.accessDuration)
		if totalWeight += a.getWeight(held); held.usesWebSocket {
			webSocketWeight += a.getWeight(held)
		}
	}
	a.webSocketPercent = uint32(100 * webSocketWeight / max(1, totalWeight))
	maps.DeleteFunc(a.accounts, func(_ accountID, holder *account) bool {
		return holder.heldCount == 0 && holder.newLeases.TokensAt(now.Time()) >= float64(holder.newLeases.Burst())
	})
}

// measureCoveredPercent returns the share of the stream's pay that its billed subscriptions' limits add up to.
// reportedPercent stands while the limits of inherited subscribers are unknown.
func (a *audience) measureCoveredPercent(payPerEpoch uint64, reportedPercent uint32) uint32 {
	sum, share := a.SumPositions(), 0.0
	for _, held := range a.leases {
		if !held.isReleased {
			share = min(1, share+held.withholdingLimit/float64(max(1, payPerEpoch)))
		}
	}
	percent := uint32(math.Round(100 * share))
	if sum.InheritedCount > 0 {
		return max(percent, reportedPercent)
	}
	return percent
}

// getWeightedCounts returns the subscribers at each position that count toward the audit's weights, and the number of
// those that do not.
func (a *audience) getWeightedCounts() (counts []uint32, unweightedCount uint32) {
	counts = make([]uint32, len(a.Positions))
	for index, position := range a.Positions {
		counts[index] = uint32(position.GetWeightedCount())
		unweightedCount += uint32(position.BilledCount+position.InheritedCount+position.FreeCount) - counts[index]
	}
	return counts, unweightedCount
}
