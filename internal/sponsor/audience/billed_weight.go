package audience

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// weighBilledSubscriptions lets a billed subscription count less when its account's limit for each subscription is under half
// of the median account's. A relay with one billed account could otherwise dilute its loss with idle subscriptions.
// Claims are shares of a relay's peak load, so a released subscription uses up the limit too, and a brief one as many as would
// fill an epoch. One that an earlier tick counted does so once more after its expiry, because it can be part of a peak since.
func (c *Counter) weighBilledSubscriptions(now protocol.Timestamp) {
	c.mutex.Lock()
	uses := make([]limitUse, 0, c.subscriptionCount)
	c.mutex.Unlock()
	c.visitAudiences(func(_ protocol.StreamID, a *streamAudience) {
		for _, held := range a.subscriptions {
			if held.usesLimit = held.isBilled() && (held.expiresAt > now || held.billedWeight > 0); held.usesLimit {
				count := c.limits.CountedDuration / rules.WindowEpochs / max(held.accessDuration, ticket.MinLifetime)
				uses = append(uses, limitUse{held: held, account: held.account, limit: held.withholdingLimit, count: float64(max(1, count)), weight: held.billedWeight})
			}
		}
	})
	if len(uses) == 0 {
		return
	}
	fullLimit := weighting.FindMedian(divideLimits(uses)) / 2
	for part := range slices.Chunk(uses, maxLockedUses) {
		c.mutex.Lock()
		for _, use := range part {
			if weight := min(1, use.limit/fullLimit); weight != use.weight {
				use.held.billedWeight = weight
			}
		}
		c.mutex.Unlock()
	}
}

// maxLockedUses bounds the time for which weighBilledSubscriptions delays a ticket event.
const maxLockedUses = 4096

// limitUse copies what weighBilledSubscriptions needs of held, because each access to one of millions is a cache miss.
type limitUse struct {
	held                 *subscription
	account              AccountID
	limit, count, weight float64
}

// divideLimits sets each limit to its account's limit for one subscription, and returns that once for each account.
func divideLimits(uses []limitUse) []float64 {
	slices.SortFunc(uses, func(left, right limitUse) int { return cmp.Compare(left.account, right.account) })
	limits := make([]float64, 0, len(uses))
	for start, end := 0, 0; start < len(uses); start = end {
		var limit, count float64
		for ; end < len(uses) && uses[end].account == uses[start].account; end++ {
			limit, count = max(limit, uses[end].limit), count+uses[end].count
		}
		for index := start; index < end; index++ {
			uses[index].limit = limit / count
		}
		limits = append(limits, limit/count)
	}
	return limits
}

// recordBilledWeights keeps the mean of the weights that the ticks of epoch have counted, because its receipts arrive when
// they may have changed. It returns the revisions that give the ticks' counts those means too.
func (c *Counter) recordBilledWeights(epoch protocol.Epoch, now protocol.Timestamp) (revisions []withholding.WeightRevision) {
	c.visitAudiences(func(_ protocol.StreamID, a *streamAudience) {
		indexes := map[withholding.WeightRevision]int{}
		for _, held := range a.subscriptions {
			claimed, weight := held.openClaims(epoch), float32(held.billedWeight)
			if weight == 0 {
				continue
			}
			claimed.tickCount, claimed.firstTickAt = claimed.tickCount+1, cmp.Or(claimed.firstTickAt, now)
			change, route := (weight-claimed.billedWeight)/claimed.tickCount, a.countedRoute
			if claimed.billedWeight += change; claimed.tickCount == 1 || change == 0 || held.isReleased || !held.isBilled() || len(route.GetRelays()) == 0 {
				continue
			}
			key := withholding.WeightRevision{
				Stream: protocol.StreamID(route.GetStreamId()), Relay: protocol.RelayID(route.GetRelays()[findGrantedPosition(route, held)].GetRelayId()),
				Since: max(claimed.firstTickAt, held.primarySince),
			}
			if _, exists := indexes[key]; !exists {
				indexes[key], revisions = len(revisions), append(revisions, key)
			}
			revisions[indexes[key]].EarlierCount += float64(change)
			revisions[indexes[key]].CurrentCount += float64(claimed.billedWeight - weight)
		}
	})
	return revisions
}
