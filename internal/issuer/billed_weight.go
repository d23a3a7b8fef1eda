package issuer

import (
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/weighting"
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

// recordBilledWeights keeps the weights that a tick of epoch has counted. Its receipts arrive when they may have changed.
func (t *audienceTable) recordBilledWeights(epoch protocol.Epoch) {
	t.visitAudiences(func(a *audience) {
		for _, held := range a.leases {
			if claimed := held.openClaims(epoch); held.billedWeight > 0 {
				claimed.tickCount++
				claimed.billedWeight += (float32(held.billedWeight) - claimed.billedWeight) / claimed.tickCount
			}
		}
	})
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
