package issuer

import (
	"cmp"
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// weighBilledLeases lets a billed subscription count less when its account's limit for each subscription is under half
// of the median account's. A relay with one billed account could otherwise dilute its loss with idle subscriptions.
// Claims are shares of a relay's peak load, so a released lease uses up the limit too, and a brief one as many as would
// fill an epoch. One that an earlier tick counted does so once more after its expiry, because it can be part of a peak since.
func (t *audienceTable) weighBilledLeases(now protocol.Timestamp) {
	type accountLimit struct{ limit, leaseCount float64 }
	accounts := map[accountID]accountLimit{}
	t.visitAudiences(func(a *audience) {
		for _, held := range a.leases {
			if held.usesLimit = held.isBilled() && (held.expiresAt > now || held.billedWeight > 0); held.usesLimit {
				known, count := accounts[held.account], t.leaseDuration/rules.WindowEpochs/max(held.accessDuration, minTicketLifetime)
				accounts[held.account] = accountLimit{max(known.limit, held.withholdingLimit), known.leaseCount + float64(max(1, count))}
			}
		}
	})
	limitsPerLease, fullLimit := make([]float64, 0, len(accounts)), 0.0
	for _, known := range accounts {
		limitsPerLease = append(limitsPerLease, known.limit/known.leaseCount)
	}
	if len(limitsPerLease) > 0 {
		fullLimit = weighting.FindMedian(limitsPerLease) / 2
	}
	t.visitAudiences(func(a *audience) {
		for _, held := range a.leases {
			if known := accounts[held.account]; held.usesLimit {
				held.billedWeight = min(1, known.limit/known.leaseCount/fullLimit)
			}
		}
	})
}

// recordBilledWeights keeps the mean of the weights that the ticks of epoch have counted, because its receipts arrive when
// they may have changed. It returns the revisions that give the ticks' counts those means too.
func (t *audienceTable) recordBilledWeights(epoch protocol.Epoch, now protocol.Timestamp) (revisions []withholding.WeightRevision) {
	t.visitAudiences(func(a *audience) {
		indexes := map[withholding.WeightRevision]int{}
		for _, held := range a.leases {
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

// visitAudiences holds the mutex during each call of visit, and releases it between them.
func (t *audienceTable) visitAudiences(visit func(*audience)) {
	t.mutex.Lock()
	audiences := slices.Collect(maps.Values(t.audiences))
	t.mutex.Unlock()
	for _, a := range audiences {
		t.mutex.Lock()
		visit(a)
		t.mutex.Unlock()
	}
}
