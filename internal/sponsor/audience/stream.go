package audience

import (
	"maps"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
)

// account holds one account's subscriptions of one stream.
type account struct {
	// subscriptions holds the unreleased ones, least recently renewed first.
	subscriptions []*subscription
	// startsPaidAt is when the account's limit of new subscriptions has recovered from those so far, in Unix nanoseconds.
	startsPaidAt int64
	// heldCount includes the released ones, whose tickets stay valid.
	heldCount int
}

// streamAudience holds one stream's subscriptions.
type streamAudience struct {
	subscriptions map[identity.PublicKey]*subscription
	accounts      map[AccountID]*account
	// Stream omits the best-effort subscriptions. bestEffortCount has the unreleased ones.
	weighting.Stream
	bestEffortCount int
	// webSocketPercent is the weighted share of the subscriptions that use WebSocket, and coveredPercent the share of the
	// stream's pay that their withholding limits add up to. Both are from the last tick.
	webSocketPercent, coveredPercent uint32
	// maxAccessDuration is the longest of the subscriptions.
	maxAccessDuration time.Duration
	// countedRoute is the one by which the last tick divided the subscriptions among the relays, or nil.
	countedRoute *apiv1.StreamRoute
	// changeLog is shared by all streams of the counter.
	changeLog *changeLog
}

func (a *streamAudience) getPosition(slot protocol.Slot) *weighting.Position {
	return &a.Positions[protocol.GetPrimaryPosition(slot, len(a.Positions))]
}

// countSubscription adds change, which is 1 or -1, to the count that includes counted.
func (a *streamAudience) countSubscription(counted *subscription, change int) {
	switch {
	case counted.isBestEffort && counted.isReleased:
	case counted.isBestEffort:
		a.bestEffortCount += change
	case counted.isReleased:
		a.getPosition(counted.slot).ReleasedCount += change
	default:
		a.AddSubscriptions(weighting.Placement{
			DrawnPosition:   protocol.GetPrimaryPosition(counted.drawnSlot, len(a.Positions)),
			PrimaryPosition: protocol.GetPrimaryPosition(counted.slot, len(a.Positions)), IsBilled: counted.isBilled(),
		}, change)
	}
}

// getWeight returns how much a subscription counts toward the audit's weights.
func (a *streamAudience) getWeight(held *subscription) float64 {
	if held.isReleased || held.isBestEffort {
		return 0
	}
	return a.getPosition(held.slot).GetWeight(held.isBilled())
}

// setPositionCount recounts the subscriptions when the stream's number of relays has changed.
func (a *streamAudience) setPositionCount(positionCount int) {
	if len(a.Positions) == positionCount {
		return
	}
	var weightedCounts, unweightedCounts []uint32
	for _, position := range a.Positions {
		weightedCounts, unweightedCounts = append(weightedCounts, uint32(position.InheritedCount)), append(unweightedCounts, uint32(position.UnweightedInheritedCount))
	}
	a.Stream, a.bestEffortCount = weighting.NewStream(positionCount), 0
	a.setInheritedCounts(weightedCounts, unweightedCounts)
	for _, held := range a.subscriptions {
		a.countSubscription(held, 1)
	}
}

// addSubscription counts added, whose account must exist. Past maxAccountCount it releases the least recently renewed
// one: a killed subscriber releases nothing, and must not lock its account out.
func (a *streamAudience) addSubscription(subscriber identity.PublicKey, added *subscription, maxAccountCount int) {
	a.removeSubscription(subscriber)
	holder := a.accounts[added.account]
	if len(holder.subscriptions) >= maxAccountCount {
		a.releaseSubscription(holder.subscriptions[0])
	}
	holder.subscriptions, a.subscriptions[subscriber] = append(holder.subscriptions, added), added
	holder.heldCount++
	a.countSubscription(added, 1)
	a.maxAccessDuration = max(a.maxAccessDuration, added.accessDuration)
	a.changeLog.recordStart(a, added)
}

func (a *streamAudience) releaseSubscription(released *subscription) {
	if released.isReleased {
		return
	}
	holder := a.accounts[released.account]
	holder.subscriptions = slices.DeleteFunc(holder.subscriptions, func(held *subscription) bool { return held == released })
	a.countSubscription(released, -1)
	released.isReleased = true
	a.countSubscription(released, 1)
	a.changeLog.recordEnd(a, released)
}

func (a *streamAudience) removeSubscription(subscriber identity.PublicKey) {
	if removed := a.subscriptions[subscriber]; removed != nil {
		a.releaseSubscription(removed)
		a.countSubscription(removed, -1)
		if holder := a.accounts[removed.account]; holder != nil { // The release of an inherited ticket has no account.
			holder.heldCount--
		}
		delete(a.subscriptions, subscriber)
	}
}

// removeInherited reports whether a subscriber with a ticket from before the counter's start was among the inherited ones.
func (a *streamAudience) removeInherited(slot protocol.Slot) bool {
	switch position := a.getPosition(slot); {
	case position.InheritedCount > 0:
		position.InheritedCount--
	case position.UnweightedInheritedCount > 0:
		position.UnweightedInheritedCount--
	default:
		return false
	}
	return true
}

// removeExpired also measures the shares. reportedPercent stands as coveredPercent while the limits of inherited
// subscribers are unknown.
func (a *streamAudience) removeExpired(now protocol.Timestamp, payPerEpoch uint64, reportedPercent uint32) {
	var totalWeight, webSocketWeight, totalLimit float64
	a.maxAccessDuration = 0
	for subscriber, held := range a.subscriptions {
		if held.expiresAt <= now {
			a.removeSubscription(subscriber)
			continue
		}
		a.maxAccessDuration = max(a.maxAccessDuration, held.accessDuration)
		if totalWeight += a.getWeight(held); held.usesWebSocket {
			webSocketWeight += a.getWeight(held)
		}
		if held.isBilled() && !held.isReleased {
			totalLimit += held.withholdingLimit
		}
	}
	a.webSocketPercent = uint32(100 * webSocketWeight / max(1, totalWeight))
	a.coveredPercent = uint32(math.Round(100 * min(1, totalLimit/float64(max(1, payPerEpoch)))))
	if a.SumPositions().InheritedCount > 0 {
		a.coveredPercent = max(a.coveredPercent, reportedPercent)
	}
	maps.DeleteFunc(a.accounts, func(_ AccountID, holder *account) bool {
		return holder.heldCount == 0 && holder.startsPaidAt <= now.Time().UnixNano()
	})
}

// getWeightedCounts returns the subscribers at each position that count toward the audit's weights, the other covered ones
// (nil if there is none), and the sum of those and the best-effort ones.
func (a *streamAudience) getWeightedCounts() (counts, coveredCounts []uint32, unweightedCount uint32) {
	counts, coveredCounts = make([]uint32, len(a.Positions)), make([]uint32, len(a.Positions))
	for index, position := range a.Positions {
		counts[index] = uint32(position.GetWeightedCount())
		coveredCounts[index] = uint32(position.GetCoveredCount()) - counts[index]
		unweightedCount += coveredCounts[index]
	}
	if unweightedCount == 0 {
		coveredCounts = nil
	}
	return counts, coveredCounts, unweightedCount + uint32(a.bestEffortCount)
}
