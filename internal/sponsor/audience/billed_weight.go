package audience

import (
	"cmp"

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
	type accountLimit struct{ limit, subscriptionCount float64 }
	accounts := map[AccountID]accountLimit{}
	c.visitAudiences(func(_ protocol.StreamID, a *streamAudience) {
		for _, held := range a.subscriptions {
			if held.usesLimit = held.isBilled() && (held.expiresAt > now || held.billedWeight > 0); held.usesLimit {
				known, count := accounts[held.account], c.limits.CountedDuration/rules.WindowEpochs/max(held.accessDuration, ticket.MinLifetime)
				accounts[held.account] = accountLimit{max(known.limit, held.withholdingLimit), known.subscriptionCount + float64(max(1, count))}
			}
		}
	})
	limitsPerSubscription, fullLimit := make([]float64, 0, len(accounts)), 0.0
	for _, known := range accounts {
		limitsPerSubscription = append(limitsPerSubscription, known.limit/known.subscriptionCount)
	}
	if len(limitsPerSubscription) > 0 {
		fullLimit = weighting.FindMedian(limitsPerSubscription) / 2
	}
	c.visitAudiences(func(_ protocol.StreamID, a *streamAudience) {
		for _, held := range a.subscriptions {
			if known := accounts[held.account]; held.usesLimit {
				held.billedWeight = min(1, known.limit/known.subscriptionCount/fullLimit)
			}
		}
	})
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
