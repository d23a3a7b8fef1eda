package figures

import (
	"cmp"
	"slices"
	"sort"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// maxNamedReductions bounds the lookups of names for one earning.
const maxNamedReductions = 3

// AddReductionsByRules applies AddInferredReductions to the epochs before firstRecordedEpoch, and AddReductions to the others.
func AddReductionsByRules(earnings []*apiv1.Earning, contextCount int, firstRecordedEpoch uint64, epochMs int64, history StreamHistory) {
	inferredCount := sort.Search(len(earnings), func(index int) bool { return earnings[index].Epoch >= firstRecordedEpoch })
	AddInferredReductions(earnings[:inferredCount], contextCount, epochMs, history)
	AddReductions(earnings, max(contextCount, inferredCount), history)
}

// AddReductions takes one relay's earnings of consecutive epochs, which must list their streams, and changes none of the first
// contextCount. Each amount is a difference to the previous epoch, and each cause is one that a settlement has recorded.
func AddReductions(earnings []*apiv1.Earning, contextCount int, history StreamHistory) {
	previous := new(apiv1.Earning)
	for index, current := range earnings {
		if index >= contextCount && hasComparableStreams(current) {
			current.Reductions = listReductions(previous, current)
			for _, reduction := range current.Reductions {
				if reduction.StreamId != 0 {
					reduction.StreamName = history.GetStream(reduction.StreamId).GetSettings().GetName()
				}
			}
		}
		previous = current
	}
}

// hasComparableStreams is false for an abridged settlement, and where an ejection is the one cause.
func hasComparableStreams(earning *apiv1.Earning) bool {
	return !earning.Abridged && !earning.IsAfterEjection && earning.EjectionVerdict == apiv1.Verdict_VERDICT_UNSPECIFIED
}

func paysWholeEpoch(earning *apiv1.Earning) bool {
	payment := earning.Payment
	return max(payment.GetUnpaidMs(), payment.GetUndecidedMs(), payment.GetCarriedUnpaidMs(), earning.UnobservedMs) == 0
}

func getStreamAmounts(earning *apiv1.Earning) map[uint32]uint64 {
	amounts := make(map[uint32]uint64, len(earning.StreamIds))
	for index, id := range earning.StreamIds {
		amounts[id] = earning.StreamAmounts[index]
	}
	return amounts
}

func listReductions(previous, current *apiv1.Earning) (reductions []*apiv1.PayReduction) {
	previousAmounts, amounts := getStreamAmounts(previous), getStreamAmounts(current)
	getDecrease := func(id uint32) uint64 { return previousAmounts[id] - min(previousAmounts[id], amounts[id]) }
	causes := map[uint32]apiv1.ReductionCause{}
	for _, change := range previous.StreamChanges { // A stream that ended within that epoch still paid a part of it.
		isClosed, isLost := change.Cause == apiv1.ReductionCause_REDUCTION_CAUSE_CLOSED, change.Cause == apiv1.ReductionCause_REDUCTION_CAUSE_POSITION_LOST
		if getDecrease(change.StreamId) > 0 && (isClosed || isLost && amounts[change.StreamId] == 0) {
			causes[change.StreamId] = change.Cause
		}
	}
	for _, change := range current.StreamChanges {
		causes[change.StreamId] = change.Cause
	}
	for id, cause := range causes {
		reductions = append(reductions, &apiv1.PayReduction{StreamId: id, Cause: cause, Amount: getDecrease(id), StreamCount: 1})
	}
	slices.SortFunc(reductions, func(a, b *apiv1.PayReduction) int {
		return cmp.Or(cmp.Compare(b.Amount, a.Amount), cmp.Compare(a.StreamId, b.StreamId))
	})
	reductions = reductions[:min(len(reductions), maxNamedReductions)]

	others := new(apiv1.PayReduction)
	for _, id := range previous.StreamIds {
		if getDecrease(id) > 0 && !slices.ContainsFunc(reductions, func(named *apiv1.PayReduction) bool { return named.StreamId == id }) {
			others.Amount, others.StreamCount = others.Amount+getDecrease(id), others.StreamCount+1
		}
	}
	// The sum has a cause only if no other can have contributed to it.
	if previous.Payment.GetCauses().GetBackPaidMs() > 0 && len(causes) <= maxNamedReductions && paysWholeEpoch(current) {
		others.Cause = apiv1.ReductionCause_REDUCTION_CAUSE_BACK_PAY
	}
	if others.Amount > uint64(others.StreamCount) { // Rounding moves one unit between the relays of a stream.
		return append(reductions, others)
	}
	return reductions
}
