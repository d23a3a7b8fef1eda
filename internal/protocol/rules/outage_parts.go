package rules

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// MaxOutageParts bounds WithholdingClaim.outage_parts, so that a batch of MaxReportedRelays claims fits a transaction.
const MaxOutageParts = 16

// MergeOutageParts adds parts up by ascending MaxTotalMs, and lets none raise totalMs above its own. merged has the same
// total in at most MaxOutageParts parts: beyond that, the two with the closest limits share the higher one.
func MergeOutageParts(parts []*apiv1.OutagePart) (merged []*apiv1.OutagePart, totalMs uint64) {
	compareLimits := func(left, right *apiv1.OutagePart) int {
		return cmp.Compare(left.GetMaxTotalMs(), right.GetMaxTotalMs())
	}
	for _, part := range slices.SortedFunc(slices.Values(parts), compareLimits) {
		addedMs := min(part.GetOutageMs(), part.GetMaxTotalMs()-totalMs)
		if addedMs == 0 {
			continue
		}
		if len(merged) == 0 || merged[len(merged)-1].MaxTotalMs != part.MaxTotalMs {
			merged = append(merged, &apiv1.OutagePart{MaxTotalMs: part.MaxTotalMs})
		}
		merged[len(merged)-1].OutageMs += addedMs
		if totalMs += addedMs; len(merged) > MaxOutageParts {
			merged = mergeClosestParts(merged)
		}
	}
	return merged, totalMs
}

func mergeClosestParts(parts []*apiv1.OutagePart) []*apiv1.OutagePart {
	getDistanceMs := func(index int) uint64 { return parts[index+1].MaxTotalMs - parts[index].MaxTotalMs }
	closestIndex := 0
	for index := range len(parts) - 1 {
		if getDistanceMs(index) < getDistanceMs(closestIndex) {
			closestIndex = index
		}
	}
	parts[closestIndex+1].OutageMs += parts[closestIndex].OutageMs
	return slices.Delete(parts, closestIndex, closestIndex+1)
}
