package withholding

import (
	"cmp"
	"maps"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// getAmounts returns the most that claim adds to the pay that the ledger withholds, and to its bound on that.
func getAmounts(claim *apiv1.AccountClaim) (withheld, bound float64) {
	return claim.PayPerMs * (claim.LossMs + claim.OutageMs), claim.PayPerMs * claim.DeliveryLossMs * 100 / rules.WithholdingRangePercent
}

// getUsedLimit returns the part of its account's limit that claim takes.
func getUsedLimit(claim *apiv1.AccountClaim) float64 {
	withheld, bound := getAmounts(claim)
	return min(claim.AccountLimit, max(withheld, bound))
}

// getScale returns the factor that reduces amount to at most limit.
func getScale(amount, limit float64) float64 {
	if amount <= limit {
		return 1
	}
	return limit / amount
}

func getOutageLimitMs(claim *apiv1.AccountClaim) float64 {
	if claim.MaxRelayOutageMs > 0 {
		return claim.MaxRelayOutageMs
	}
	return math.Inf(1)
}

// SumClaims takes all claims of some accounts in one epoch, and returns each relay's sum by ascending relay ID. The
// ledger burns the lesser of two amounts. An account's limit applies to both, so that it bounds what the account adds
// to the burn, whatever other accounts claim.
func SumClaims(claims []*apiv1.AccountClaim) (sums []*apiv1.WithholdingClaim) {
	accountTotals := map[uint64]float64{}
	for _, claim := range claims {
		accountTotals[claim.Account] += getUsedLimit(claim)
	}
	type relayTotal struct {
		lossMs, outageMs float64
		deliveryLosses   []estimate
		outageParts      []*apiv1.OutagePart
	}
	relayTotals := map[uint32]relayTotal{}
	// More receipts than expected may have been drawn. They must not make an outage longer than they state (P8).
	compareOutageLimits := func(left, right *apiv1.AccountClaim) int {
		return cmp.Compare(getOutageLimitMs(left), getOutageLimitMs(right))
	}
	for _, claim := range slices.SortedStableFunc(slices.Values(claims), compareOutageLimits) {
		withheld, bound := getAmounts(claim)
		limit := getUsedLimit(claim) * getScale(accountTotals[claim.Account], claim.AccountLimit)
		total := relayTotals[claim.RelayId]
		total.lossMs += claim.LossMs * getScale(withheld, limit)
		previousOutageMs := uint64(total.outageMs)
		total.outageMs = min(total.outageMs+claim.OutageMs*getScale(withheld, limit), getOutageLimitMs(claim))
		if claim.MaxRelayOutageMs > 0 {
			total.outageParts = append(total.outageParts, &apiv1.OutagePart{OutageMs: uint64(total.outageMs) - previousOutageMs, MaxTotalMs: uint64(claim.MaxRelayOutageMs)})
		}
		total.deliveryLosses = append(total.deliveryLosses, estimate{claim.DeliveryLossMs * getScale(bound, limit), claim.RelativeVariance})
		relayTotals[claim.RelayId] = total
	}
	for _, relay := range slices.Sorted(maps.Keys(relayTotals)) {
		total := relayTotals[relay]
		outageParts, _ := rules.MergeOutageParts(total.outageParts)
		sums = append(sums, &apiv1.WithholdingClaim{
			RelayId: relay, LossMs: uint64(total.lossMs), OutageMs: uint64(total.outageMs), ReceiptCount: uint32(len(total.deliveryLosses)),
			DeliveryLossMs: uint64(math.Round(getLowerBound(total.deliveryLosses))), OutageParts: outageParts,
		})
	}
	return sums
}

// NewBatches returns the transactions for all claims of epoch. A batch's ID is baseID plus the number of its range of relay
// IDs, so the ledger applies one sum for each relay, however many counters submit one and however often. A receipt that was
// sent twice counts once.
func NewBatches(epoch protocol.Epoch, baseID uint64, claims []*apiv1.AccountClaim) (batches []*apiv1.WithholdPay) {
	isSeen := map[uint64]bool{}
	claims = slices.DeleteFunc(slices.Clone(claims), func(claim *apiv1.AccountClaim) bool {
		isRepeat := isSeen[claim.ReceiptHash]
		isSeen[claim.ReceiptHash] = claim.ReceiptHash != 0
		return isRepeat
	})
	for _, sum := range SumClaims(claims) {
		id := uint64(epoch)<<32 + baseID + 1 + uint64(sum.RelayId/rules.MaxReportedRelays)
		if len(batches) == 0 || batches[len(batches)-1].BatchId != id {
			batches = append(batches, &apiv1.WithholdPay{Epoch: uint64(epoch), BatchId: id, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS})
		}
		batches[len(batches)-1].Claims = append(batches[len(batches)-1].Claims, sum)
	}
	return batches
}
