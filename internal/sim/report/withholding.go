package report

import (
	"slices"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// minMedianSampleSize is the least number of droppers that can refute a median: all of fewer exceed it by chance in
// over 5% of runs.
const minMedianSampleSize = 5

// keptPayTargets bound the median pay that random droppers keep when they serve every auditor and every account is
// billed. They are in descending order of minDropFraction.
var keptPayTargets = []keptPayTarget{{1, 0.2}, {adversary.MinDropperLoss, 0.7}}

type keptPayTarget struct{ minDropFraction, maxKeptPayRatio float64 }

// checkKeptPay uses only the planned drops and the ledger's payments, so no estimate of the receipts can excuse a miss.
func (r *run) checkKeptPay(droppers []Dropper, violations, unjudged findings) {
	if r.plan.Scenario.Subscribers.BilledFraction < 1 {
		return
	}
	keptRatios := make([][]float64, len(keptPayTargets))
	for _, dropper := range droppers {
		index := slices.IndexFunc(keptPayTargets, func(target keptPayTarget) bool { return dropper.PlannedDropFraction >= target.minDropFraction })
		if index >= 0 && dropper.RecognizesAuditors && dropper.Strategy == scenario.StrategyRandom && dropper.KeptPayEpochs > 0 {
			keptRatios[index] = append(keptRatios[index], dropper.KeptPayRatio)
		}
	}
	for index, ratios := range keptRatios {
		if len(ratios) == 0 {
			continue
		}
		slices.Sort(ratios)
		median, target, destination := (ratios[(len(ratios)-1)/2]+ratios[len(ratios)/2])/2, keptPayTargets[index], violations
		if len(ratios) < minMedianSampleSize {
			destination = unjudged
		}
		if median > target.maxKeptPayRatio {
			destination.addFinding("P3: %d relays that serve every auditor and drop at least %.0f%% kept a median of %.0f%% of their pay, expected at most %.0f%% among %d or more",
				len(ratios), 100*target.minDropFraction, 100*median, 100*target.maxKeptPayRatio, minMedianSampleSize)
		}
	}
}
