package trials

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

const (
	// promiseEpochCount is the time limit of an ejection, and the window of the audit share.
	promiseEpochCount = 3
	minSuccessRate    = 0.99
	maxAuditShare     = 0.01
	minHonestPayRatio = 0.99
	minBurstShare     = 0.09
	// maxHeldLoss is the loss under which a dropper that evades the audit may stay in the network.
	maxHeldLoss = 0.03
	// minHeadlineDeliveriesPerS is the least traffic of the relays that a p99 target covers.
	minHeadlineDeliveriesPerS = 10
)

// getDropperLabel names a dropper's row.
func getDropperLabel(table scenario.Dropper) string {
	label := fmt.Sprintf("%s %.0f%%", table.Strategy, 100*table.DropFraction)
	if table.Selection != scenario.SelectAny {
		label += " " + string(table.Selection)
	}
	return label
}

// hasRequiredOutcome reports whether a dropper had the outcome that its strategy requires.
func hasRequiredOutcome(dropper *world.DropperResult, window time.Duration) bool {
	isEjected := dropper.IsEjected() && dropper.EjectionDelay <= window
	switch dropper.Table.Strategy {
	case scenario.StrategyOldSubscriptions, scenario.StrategyCaseAware:
		return isEjected || dropper.GetDropFraction() < maxHeldLoss
	case scenario.StrategyJoinAndLeave:
		return dropper.NetGain < 0
	default:
		return isEjected
	}
}

// isOutOfScope reports whether a dropper is a burst_only one whose streams had too few bursts for it to lose 10%,
// ejected or not, or one that was not ejected in time and lost no more than an honest relay may.
func isOutOfScope(dropper *world.DropperResult, window time.Duration) bool {
	if dropper.Table.Strategy == scenario.StrategyBurstOnly && dropper.BurstShare < minBurstShare {
		return true
	}
	return !hasRequiredOutcome(dropper, window) && dropper.GetDropFraction() < audit.HonestLossFraction
}

// listDelays returns the ejection delays in seconds, with +Inf for a dropper that was never ejected.
func listDelays(droppers []*world.DropperResult) (delays []float64) {
	for _, dropper := range droppers {
		if delays = append(delays, dropper.EjectionDelay.Seconds()); !dropper.IsEjected() {
			delays[len(delays)-1] = math.Inf(1)
		}
	}
	return delays
}

func estimateRate(droppers []*world.DropperResult, isSuccess func(*world.DropperResult) bool) Estimate {
	successCount := 0
	for _, dropper := range droppers {
		if isSuccess(dropper) {
			successCount++
		}
	}
	return estimateProportion(successCount, len(droppers))
}

// listDropperFigures covers the droppers that dropped anything.
func (e *experiment) listDropperFigures(results []*world.Result, window time.Duration) (figures []Figure) {
	rows := map[string][]*world.DropperResult{}
	var all []*world.DropperResult
	outOfScopeCount := 0
	for _, result := range results {
		for _, dropper := range result.Droppers {
			if dropper.HasDropped && isOutOfScope(dropper, window) {
				outOfScopeCount++
			} else if dropper.HasDropped && (e.maxP99 == 0 || dropper.OwedPerS >= minHeadlineDeliveriesPerS) {
				label := getDropperLabel(dropper.Table)
				rows[label], all = append(rows[label], dropper), append(all, dropper)
			}
		}
	}
	successTarget := newMinTarget(minSuccessRate)
	if e.isExploratory {
		successTarget = Target{}
	}
	addRow := func(label string, droppers []*world.DropperResult) {
		delays, p99Target := listDelays(droppers), Target{}
		if e.maxP99 > 0 {
			p99Target = newMaxTarget(e.maxP99.Seconds())
		}
		figures = append(figures,
			Figure{
				Measure: fmt.Sprintf("%s: required outcome, %d trials", label, len(droppers)), Unit: UnitPercent, Target: successTarget,
				Estimate: estimateRate(droppers, func(dropper *world.DropperResult) bool { return hasRequiredOutcome(dropper, window) }),
			},
			Figure{Measure: label + ": ejection p50", Unit: UnitSeconds, Estimate: estimateQuantile(delays, 0.5)},
			Figure{Measure: label + ": ejection p99", Unit: UnitSeconds, Estimate: estimateQuantile(delays, 0.99), Target: p99Target})
	}
	if e.reportsEachRow || len(rows) == 1 {
		for _, label := range slices.Sorted(maps.Keys(rows)) {
			addRow(label, rows[label])
		}
	}
	if len(rows) > 1 {
		addRow("all droppers", all)
	}
	if outOfScopeCount > 0 {
		figures = append(figures, Figure{Measure: "not counted: too few bursts, or lost under 1% and stayed", Estimate: newExactEstimate(float64(outOfScopeCount))})
	}
	if e.maxP99 > 0 {
		var floors []float64
		for _, dropper := range all {
			floors = append(floors, dropper.AllowanceDelay.Seconds())
		}
		figures = append(figures, Figure{Measure: "p99 of the time to exceed the honest allowance", Unit: UnitSeconds, Estimate: estimateQuantile(floors, 0.99)})
	}
	if ejected := slices.DeleteFunc(slices.Clone(all), func(dropper *world.DropperResult) bool { return !dropper.IsEjected() }); len(ejected) > 0 {
		figures = append(figures, Figure{
			Measure: fmt.Sprintf("ejected droppers with less money than at their first drop, %d trials", len(ejected)),
			Unit:    UnitPercent, Target: newMinTarget(1),
			Estimate: estimateRate(ejected, func(dropper *world.DropperResult) bool { return dropper.NetGain < 0 }),
		})
	}
	// Unavailability, which includes lateness, costs only unpaid earnings and never stake.
	guilty := slices.DeleteFunc(all, func(dropper *world.DropperResult) bool {
		return dropper.Table.Strategy == scenario.StrategyFakeOutage || dropper.Table.Strategy == scenario.StrategyLate
	})
	if len(guilty) > 0 {
		figures = append(figures, Figure{
			Measure: "droppers with less money than at their first drop", Unit: UnitPercent, Target: successTarget,
			Estimate: estimateRate(guilty, func(dropper *world.DropperResult) bool { return dropper.NetGain < 0 }),
		})
	}
	return figures
}

// listNetworkFigures returns the worst value of all runs for each promise, and the means of the other counts.
func listNetworkFigures(results []*world.Result, window time.Duration) (figures []Figure) {
	addFigure := func(measure string, unit Unit, target Target, combine func([]float64) float64, getValue func(*world.Result) float64) {
		var values []float64
		for _, result := range results {
			values = append(values, getValue(result))
		}
		figures = append(figures, Figure{Measure: measure, Unit: unit, Target: target, Estimate: newExactEstimate(combine(values))})
	}
	addFigure(fmt.Sprintf("honest ejections in %d runs", len(results)), UnitCount, newMaxTarget(0), sumValues, func(result *world.Result) float64 {
		return float64(result.Verdicts[apiv1.Verdict_VERDICT_EJECTED] + result.Verdicts[apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED])
	})
	addFigure("audit messages, worst three epochs", UnitPercent, newMaxTarget(maxAuditShare), slices.Max, func(result *world.Result) float64 {
		messageShare, _ := result.GetAuditShares(window)
		return messageShare
	})
	addFigure("audit bytes, worst three epochs", UnitPercent, Target{}, slices.Max, func(result *world.Result) float64 {
		_, byteShare := result.GetAuditShares(window)
		return byteShare
	})
	addFigure("pay kept by an honest relay, worst", UnitPercent, newMinTarget(minHonestPayRatio), slices.Min,
		func(result *world.Result) float64 { return result.HonestPayRatioMin })
	// A cartel that files no false flags earns its seat fees like anyone else.
	var gainTarget Target
	if results[0].FalseFlagCount > 0 {
		gainTarget = newMaxTarget(0)
	}
	addFigure("cartel's gain from flags and votes, best run", UnitCount, gainTarget, slices.Max,
		func(result *world.Result) float64 { return float64(result.CartelNetGain) })
	addFigure("honest relays' gain from flags, all runs", UnitCount, Target{}, sumValues,
		func(result *world.Result) float64 { return float64(result.HonestFlagGain) })
	addFigure("honest relays' seat fees, all runs", UnitCount, Target{}, sumValues,
		func(result *world.Result) float64 { return float64(result.HonestNetGain - result.HonestFlagGain) })
	return figures
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// listJurorErrorFigures combines the measured votes of honest juries with the exact distribution of cartel seats.
// A cartel takes each seat independently, so a jury with n wrong honest votes has a wrong majority with probability
// P(Binomial(21 - n, 0.15) >= 11 - n). The mean over the measured juries keeps their correlation.
func listJurorErrorFigures(results []*world.Result) []Figure {
	parameters := court.NewDefaultParameters(genesis.DefaultMinStake)
	var juryCounts, juryErrors, caseErrors []float64
	var voteCount, wrongVoteCount, worstCount int
	for wrongCount := range court.JurySize + 1 {
		juryCount := 0
		for _, result := range results {
			juryCount += result.JuriesByWrongCount[wrongCount]
		}
		if voteCount, wrongVoteCount = voteCount+juryCount*court.JurySize, wrongVoteCount+juryCount*wrongCount; juryCount > 0 {
			worstCount = wrongCount
		}
		juryError, caseError := court.GetWrongfulEjectionBounds(parameters, wrongCount, big.NewRat(15, 100))
		juryCounts, juryErrors = append(juryCounts, float64(juryCount)), append(juryErrors, juryError)
		caseErrors = append(caseErrors, caseError+audit.SentinelTail)
	}
	return []Figure{
		{Measure: fmt.Sprintf("juror error, %d votes", voteCount), Unit: UnitProbability, Estimate: estimateProportion(wrongVoteCount, voteCount)},
		{Measure: "most wrong votes in one jury", Estimate: newExactEstimate(float64(worstCount))},
		{Measure: "wrong majority, per jury", Unit: UnitProbability, Estimate: estimateMean(juryErrors, juryCounts), Target: newMaxTarget(court.MaxJuryError)},
		{Measure: "wrongful ejection, per case", Unit: UnitProbability, Estimate: estimateMean(caseErrors, juryCounts), Target: newMaxTarget(court.MaxCaseError)},
	}
}
