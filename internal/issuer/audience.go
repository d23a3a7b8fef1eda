package issuer

import (
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

// accountID is a keyed hash of a token's subject, or of the subscriber key for public access.
type accountID uint64

// lease counts one subscriber in an audience until it releases its ticket or stops renewing. Relays accept a released
// ticket until it expires, so a released lease counts toward their capacity until then.
type lease struct {
	slot                      protocol.Slot
	account                   accountID
	withholdingLimit          float64
	expiresAt                 protocol.Timestamp
	isReleased, usesWebSocket bool
	// accessDuration is the lifetime of the holder's longest ticket.
	accessDuration time.Duration
	// billedWeight is the lease's weight in withholding. It is 0 until weighBilledLeases has counted the lease against its
	// account's limit, and set usesLimit.
	billedWeight float64
	usesLimit    bool
	// claims is indexed by the epoch's parity, because receipts of two epochs are accepted at once.
	claims [2]claimedTime
}

type claimedTime struct {
	epoch        protocol.Epoch
	durationMs   int64
	receiptCount uint8
}

func (l *lease) isBilled() bool { return l.withholdingLimit > 0 }

// hasTransport is false for a WebSocket subscriber when the relay at position has no WebSocket URL, and another has one.
// Auditors sample such a relay over TLS only, so it must owe nothing to a browser.
func (l *lease) hasTransport(route *apiv1.StreamRoute, position int) bool {
	hasURL := func(relay *apiv1.RelayEndpoint) bool { return relay.GetWebsocketUrl() != "" }
	relay := route.GetRelays()[position]
	return !l.usesWebSocket || hasURL(relay) || relay.GetRelayId() == 0 || !slices.ContainsFunc(route.GetRelays(), hasURL)
}

type account struct {
	// leases holds the unreleased leases, least recently renewed first.
	leases    []*lease
	newLeases *rate.Limiter
}

// positionCounts counts the leases whose primary is one relay position.
type positionCounts struct {
	billed, free, released uint32
	// inherited counts the subscribers from before the issuer's start that have neither renewed nor left.
	inherited uint32
	// freeWeight is the share of the free leases that counts toward the audit's weights. freeReportWeight also
	// falls with the released leases, whose report rights stay valid.
	freeWeight, freeReportWeight float64
}

// getWeightedCount always counts one free lease, so that no position with a subscriber escapes the audit.
func (p positionCounts) getWeightedCount() uint32 {
	return p.billed + p.inherited + min(p.free, max(1, uint32(p.freeWeight*float64(p.free))))
}

// audience holds one stream's leases.
type audience struct {
	leases    map[identity.PublicKey]*lease
	accounts  map[accountID]*account
	positions []positionCounts
	// webSocketPercent is the weighted share of the leases that use WebSocket, as of the last removeExpired.
	webSocketPercent uint32
	// coveredPercent is the last result of measureCoveredPercent.
	coveredPercent uint32
	// maxAccessDuration is the longest of the leases.
	maxAccessDuration time.Duration
}

func newAudience() *audience {
	return &audience{leases: map[identity.PublicKey]*lease{}, accounts: map[accountID]*account{}}
}

func (a *audience) getPosition(slot protocol.Slot) *positionCounts {
	return &a.positions[protocol.GetPrimaryPosition(slot, len(a.positions))]
}

func (a *audience) getCounter(counted *lease) *uint32 {
	switch position := a.getPosition(counted.slot); {
	case counted.isReleased:
		return &position.released
	case counted.isBilled():
		return &position.billed
	default:
		return &position.free
	}
}

// getWeight returns how much a lease counts toward the audit's weights.
func (a *audience) getWeight(held *lease) float64 {
	switch {
	case held.isReleased:
		return 0
	case held.isBilled():
		return 1
	default:
		return a.getPosition(held.slot).freeWeight
	}
}

// setPositionCount recounts the leases when the stream's number of relays has changed.
func (a *audience) setPositionCount(positionCount int) {
	if len(a.positions) == positionCount {
		return
	}
	a.positions = slices.Repeat([]positionCounts{{freeWeight: 1, freeReportWeight: 1}}, positionCount)
	for _, held := range a.leases {
		*a.getCounter(held)++
	}
}

// addLease counts added, whose account must exist. Past maxAccountLeases it releases the account's stalest lease: a
// killed subscriber releases nothing, and must not lock its account out.
func (a *audience) addLease(subscriber identity.PublicKey, added *lease, maxAccountLeases int) {
	a.removeLease(subscriber)
	holder := a.accounts[added.account]
	if len(holder.leases) >= maxAccountLeases {
		a.releaseLease(holder.leases[0])
	}
	holder.leases, a.leases[subscriber] = append(holder.leases, added), added
	*a.getCounter(added)++
	a.maxAccessDuration = max(a.maxAccessDuration, added.accessDuration)
}

func (a *audience) releaseLease(released *lease) {
	if released.isReleased {
		return
	}
	holder := a.accounts[released.account]
	holder.leases = slices.DeleteFunc(holder.leases, func(held *lease) bool { return held == released })
	*a.getCounter(released)--
	released.isReleased = true
	*a.getCounter(released)++
}

func (a *audience) removeLease(subscriber identity.PublicKey) {
	if removed := a.leases[subscriber]; removed != nil {
		a.releaseLease(removed)
		*a.getCounter(removed)--
		delete(a.leases, subscriber)
	}
}

// removeInherited accounts for a subscriber that shows a ticket from before the issuer's start.
func (a *audience) removeInherited(slot protocol.Slot) {
	if position := a.getPosition(slot); position.inherited > 0 {
		position.inherited--
	}
}

func (a *audience) removeExpired(now protocol.Timestamp) {
	var totalWeight, webSocketWeight float64
	a.maxAccessDuration = 0
	for subscriber, held := range a.leases {
		if held.expiresAt <= now {
			a.removeLease(subscriber)
			continue
		}
		a.maxAccessDuration = max(a.maxAccessDuration, held.accessDuration)
		if totalWeight += a.getWeight(held); held.usesWebSocket {
			webSocketWeight += a.getWeight(held)
		}
	}
	a.webSocketPercent = uint32(100 * webSocketWeight / max(1, totalWeight))
	maps.DeleteFunc(a.accounts, func(_ accountID, holder *account) bool {
		return len(holder.leases) == 0 && holder.newLeases.TokensAt(now.Time()) >= float64(holder.newLeases.Burst())
	})
}

// measureCoveredPercent returns the share of the stream's pay that its billed subscriptions' limits add up to.
// reportedPercent stands while the limits of inherited subscribers are unknown.
func (a *audience) measureCoveredPercent(payPerEpoch uint64, reportedPercent uint32) uint32 {
	sum, share := a.sumPositions(), 0.0
	for _, held := range a.leases {
		if !held.isReleased {
			share = min(1, share+held.withholdingLimit/float64(max(1, payPerEpoch)))
		}
	}
	percent := uint32(math.Round(100 * share))
	if sum.inherited > 0 {
		return max(percent, reportedPercent)
	}
	return percent
}

func (a *audience) sumPositions() (sum positionCounts) {
	for _, position := range a.positions {
		sum.billed, sum.free, sum.inherited = sum.billed+position.billed, sum.free+position.free, sum.inherited+position.inherited
	}
	return sum
}

// getWeightedCounts returns the subscribers at each position that count toward the audit's weights, and the number of
// those that do not.
func (a *audience) getWeightedCounts() (counts []uint32, unweightedCount uint32) {
	counts = make([]uint32, len(a.positions))
	for index, position := range a.positions {
		counts[index] = position.getWeightedCount()
		unweightedCount += position.billed + position.inherited + position.free - counts[index]
	}
	return counts, unweightedCount
}
