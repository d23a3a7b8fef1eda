package issuer

import (
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// getPayShare returns a billed subscription's share of a stream's pay, which is divided into partCount parts.
func getPayShare(partReduction, partCount float64) float64 {
	if partReduction >= 1 {
		return 0
	}
	return (1 - partReduction) / max(1-partReduction, partCount)
}

// reduceParts lets a billed subscription count less when its account's limit for each subscription is under half of the
// median account's. A relay with one billed account could otherwise shrink every part with idle subscriptions.
func (t *audienceTable) reduceParts(now protocol.Timestamp) {
	type accountLimit struct{ limit, leaseCount float64 }
	isCounted := func(held *lease) bool { return held.isBilled() && !held.isReleased && held.expiresAt > now }
	accounts := map[accountID]accountLimit{}
	t.visitAudiences(func(a *audience) {
		for _, held := range a.leases {
			if isCounted(held) {
				known := accounts[held.account]
				accounts[held.account] = accountLimit{max(known.limit, held.withholdingLimit), known.leaseCount + 1}
			}
		}
	})
	limitsPerLease, fullLimit := make([]float64, 0, len(accounts)), 0.0
	for _, known := range accounts {
		limitsPerLease = append(limitsPerLease, known.limit/known.leaseCount)
	}
	if len(limitsPerLease) > 0 {
		fullLimit = findMedian(limitsPerLease) / 2
	}
	t.visitAudiences(func(a *audience) {
		a.partReduction = 0
		for _, held := range a.leases {
			if known, exists := accounts[held.account]; exists && isCounted(held) {
				held.partReduction = max(0, 1-known.limit/known.leaseCount/fullLimit)
				a.partReduction += held.partReduction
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
