package figures

import (
	"cmp"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// For an epoch before HistoryOnlyRulesVersion, a node gives the answers of the fourth release, which infers reductions from amounts.

const (
	// ReductionContextEpochs is the number of earlier epochs on which an earning's reductions depend.
	ReductionContextEpochs = 2
	// steadyPayRatio allows for unpaid time that falls unevenly on a relay's streams.
	steadyPayRatio = 0.9
)

// StreamHistory answers the lookups of AddInferredReductions.
type StreamHistory interface {
	GetStream(id uint32) *apiv1.Stream
	// IsClosed takes a result of GetStream.
	IsClosed(stream *apiv1.Stream) bool
	// GetCharge returns nil if stream has none in epoch, or that is not settled.
	GetCharge(stream *apiv1.Stream, epoch uint64) *apiv1.StreamCharge
}

// AddInferredReductions takes one relay's earnings of consecutive epochs, which must list their streams. It changes none of the
// first contextCount. ReductionContextEpochs of those make the result independent of where a list begins.
func AddInferredReductions(earnings []*apiv1.Earning, contextCount int, epochMs int64, history StreamHistory) {
	previous, previousShare := new(apiv1.Earning), 1.0
	for index, current := range earnings {
		// An epoch also pays for time that the previous one left undecided or unobserved.
		payment, earlierMs := current.GetPayment(), previous.GetPayment().GetUndecidedMs()+previous.UnobservedMs
		paidShare := max(0, 1+float64(earlierMs-payment.GetCarriedUnpaidMs()-payment.GetUnpaidMs()-payment.GetUndecidedMs()-current.UnobservedMs)/float64(epochMs))
		if index >= contextCount && hasComparableStreams(current) {
			current.Reductions = inferReductions(previous, current, max(1, previousShare), min(1, paidShare), history)
		}
		previous, previousShare = current, paidShare
	}
}

// inferReductions takes the time for which each earning paid, in epochs.
func inferReductions(previous, current *apiv1.Earning, previousShare, paidShare float64, history StreamHistory) (reductions []*apiv1.PayReduction) {
	amounts := getStreamAmounts(current)
	for index, id := range previous.StreamIds {
		// Rounding moves one unit between the relays of a stream.
		if expected := float64(previous.StreamAmounts[index]) / previousShare * paidShare; float64(amounts[id]+1) < steadyPayRatio*expected {
			reductions = append(reductions, &apiv1.PayReduction{StreamId: id, Amount: uint64(math.Round(expected)) - amounts[id], StreamCount: 1})
		}
	}
	slices.SortStableFunc(reductions, func(a, b *apiv1.PayReduction) int { return cmp.Compare(b.Amount, a.Amount) })
	named, others := reductions[:min(len(reductions), maxNamedReductions)], new(apiv1.PayReduction)
	for _, reduction := range reductions[len(named):] {
		others.Amount, others.StreamCount = others.Amount+reduction.Amount, others.StreamCount+1
	}
	for _, reduction := range named {
		stream := history.GetStream(reduction.StreamId)
		reduction.StreamName = stream.GetSettings().GetName()
		reduction.Cause = findReductionCause(stream, current.Epoch, float64(amounts[reduction.StreamId])/paidShare, history)
	}
	if others.StreamCount > 0 {
		return append(named, others)
	}
	return named
}

// findReductionCause takes what stream would have paid the relay in epoch without its unpaid time.
func findReductionCause(stream *apiv1.Stream, epoch uint64, amount float64, history StreamHistory) apiv1.ReductionCause {
	charge := history.GetCharge(stream, epoch)
	var bestAmount float64
	for _, paid := range charge.GetRelayAmounts() {
		bestAmount = max(bestAmount, float64(paid))
	}
	// The record has no time of closure. The epoch after it may still pay for late keepalives, and no later one does.
	settings := stream.GetSettings()
	isCutShort := bestAmount < steadyPayRatio*float64(settings.GetPayPerEpoch())/float64(settings.GetRelayCount())
	switch {
	case charge.GetShortfall() > 0:
		return apiv1.ReductionCause_REDUCTION_CAUSE_UNDERFUNDED
	case history.IsClosed(stream) && isCutShort && history.GetCharge(stream, epoch+2) == nil:
		return apiv1.ReductionCause_REDUCTION_CAUSE_CLOSED
	case charge == nil || amount+1 < steadyPayRatio*bestAmount:
		return apiv1.ReductionCause_REDUCTION_CAUSE_POSITION_LOST
	default:
		return apiv1.ReductionCause_REDUCTION_CAUSE_LOWER_PAY
	}
}
