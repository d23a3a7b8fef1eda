package trials

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

const (
	minSuccessRate    = 0.99
	maxAuditShare     = 0.01
	minHonestPayRatio = 0.99
)

// getDropperLabel names a dropper's row.
func getDropperLabel(dropper *world.DropperResult) string {
	table := dropper.Table
	label := fmt.Sprintf("%s %.0f%%", table.Strategy, 100*table.DropFraction)
	if table.Selection != scenario.SelectAny {
		label += " " + string(table.Selection)
	}
	if table.Variant == scenario.VariantMaintenanceEarly { // No auditor can tell it from an honest relay with an outage.
		label += " with early maintenance"
	}
	if table.RecognizesAuditors { // It needs no ejection, so it would count as a success in the row of the others.
		label += " that serves auditors"
	}
	if dropper.ShowsOnlyPathFaults {
		label += " (path faults)"
	}
	return label
}

func isEjectedWithin(dropper *world.DropperResult, window time.Duration) bool {
	return dropper.IsEjected() && dropper.EjectionDelay <= window
}

// hasRequiredOutcome judges a dropper by its requirement, which follows from the scenario and not from the run.
func hasRequiredOutcome(dropper *world.DropperResult, window time.Duration) bool {
	required := dropper.Requirement
	isHeld := dropper.MaxLoss < adversary.MinDropperLoss
	isUnpaid := dropper.IsEjected() || dropper.KeptPay < dropper.AssignedPay-dropper.PayTolerance &&
		dropper.KeptPay <= adversary.GetMaxUnpaidPay(dropper.EarnedPay, dropper.AssignedPay)+dropper.PayTolerance
	switch {
	case required.ForbidsSlash && dropper.IsSlashed, required.RequiresNetLoss && dropper.KeptPay-dropper.EarnedPay >= dropper.Penalty, required.RequiresUnpaid && !isUnpaid:
		return false
	default:
		return !required.RequiresEjection || isEjectedWithin(dropper, window) || required.AcceptsHeld && isHeld || required.AcceptsUnpaid && isUnpaid
	}
}

func listCompleteRuns(results []*world.Result) []*world.Result {
	return slices.DeleteFunc(slices.Clone(results), func(result *world.Result) bool { return result.IsTruncated })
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

// listDropperFigures covers every dropper, except those to which the ledger assigned no subscriber before the run.
func (e *experiment) listDropperFigures(results []*world.Result, window time.Duration) (figures []Figure) {
	rows := map[string][]*world.DropperResult{}
	var all []*world.DropperResult
	for _, result := range results {
		for _, dropper := range result.Droppers {
			if label := getDropperLabel(dropper); dropper.OwedPerS > 0 {
				rows[label], all = append(rows[label], dropper), append(all, dropper)
			}
		}
	}
	for _, label := range slices.Sorted(maps.Keys(rows)) {
		figures = append(figures, e.listRowFigures(label, rows[label], window)...)
	}
	if len(rows) > 1 {
		figures = append(figures, Figure{
			Measure: fmt.Sprintf("all droppers: required outcome, %d trials", len(all)), Unit: UnitPercent,
			Dropper: "all droppers", Column: outcomeColumn, TrialCount: len(all),
			Estimate: estimateRate(all, func(dropper *world.DropperResult) bool { return hasRequiredOutcome(dropper, window) }),
		})
	}
	if e.maxP99 > 0 {
		floors := mapDroppers(all, func(dropper *world.DropperResult) float64 { return dropper.AllowanceDelay.Seconds() })
		figures = append(figures, Figure{Measure: "p99 of the time to exceed the honest allowance", Unit: UnitSeconds, Estimate: estimateQuantile(floors, 0.99)})
		figures = append(figures, listStageFigures(all)...)
	}
	var ejected []*world.DropperResult
	for _, result := range listCompleteRuns(results) {
		ejected = append(ejected, result.Droppers...)
	}
	if ejected = slices.DeleteFunc(ejected, func(dropper *world.DropperResult) bool { return !dropper.IsEjected() }); len(ejected) > 0 {
		figures = append(figures, Figure{
			Measure: fmt.Sprintf("ejected droppers with less money than at their first drop, %d trials", len(ejected)),
			Unit:    UnitPercent, Target: newMinTarget(1),
			Estimate: estimateRate(ejected, func(dropper *world.DropperResult) bool { return dropper.NetGain < 0 }),
		})
	}
	return figures
}

// listStageFigures divides the delay of the ejected droppers. A stage that a case skipped takes no time.
func listStageFigures(droppers []*world.DropperResult) (figures []Figure) {
	names := [...]string{"first accusation", "wait for a screening", "screening", "juries"}
	var durations [len(names)][]float64
	for _, dropper := range droppers {
		if !dropper.IsEjected() {
			continue
		}
		var start time.Duration
		for stage, end := range [...]time.Duration{dropper.AccusationDelay, dropper.ScreeningDelay, dropper.JuryDelay, dropper.EjectionDelay} {
			durations[stage], start = append(durations[stage], max(0, end-start).Seconds()), max(start, end)
		}
	}
	for stage, values := range durations {
		for _, percentile := range []float64{50, 99} {
			if len(values) > 0 {
				figures = append(figures, Figure{
					Measure: fmt.Sprintf("stage %d, %s: p%.0f", stage+1, names[stage], percentile), Unit: UnitSeconds, Estimate: estimateQuantile(values, percentile/100),
				})
			}
		}
	}
	return figures
}

func mapDroppers(droppers []*world.DropperResult, getValue func(*world.DropperResult) float64) (values []float64) {
	for _, dropper := range droppers {
		values = append(values, getValue(dropper))
	}
	return values
}

func (e *experiment) listRowFigures(label string, droppers []*world.DropperResult, window time.Duration) []Figure {
	table := droppers[0].Table
	remaining := slices.DeleteFunc(slices.Clone(droppers), func(dropper *world.DropperResult) bool { return isEjectedWithin(dropper, window) })
	var figures []Figure
	if table.RecognizesAuditors {
		figures = []Figure{{
			Measure: fmt.Sprintf("%s: not slashed, %d trials", label, len(droppers)), Unit: UnitPercent, Target: newMinTarget(1),
			Estimate: estimateRate(droppers, func(dropper *world.DropperResult) bool { return !dropper.IsSlashed }),
		}}
	} else {
		delays, p99Target := listDelays(droppers), Target{}
		if e.maxP99 > 0 {
			p99Target = newMaxTarget(e.maxP99.Seconds())
		}
		figures = []Figure{
			{
				Measure: fmt.Sprintf("%s: required outcome, %d trials", label, len(droppers)), Unit: UnitPercent, Target: newMinTarget(minSuccessRate),
				Dropper: label, Column: outcomeColumn, TrialCount: len(droppers),
				Estimate: estimateRate(droppers, func(dropper *world.DropperResult) bool { return hasRequiredOutcome(dropper, window) }),
			},
			{Measure: label + ": ejection p50", Dropper: label, Column: "p50", Unit: UnitSeconds, Estimate: estimateQuantile(delays, 0.5)},
			{Measure: label + ": ejection p99", Dropper: label, Column: "p99", Unit: UnitSeconds, Estimate: estimateQuantile(delays, 0.99), Target: p99Target},
		}
		if e.minSlashedShare > 0 {
			figures = append(figures, Figure{
				Measure: label + ": slashed", Unit: UnitPercent, Target: newMinTarget(e.minSlashedShare),
				Estimate: estimateRate(droppers, func(dropper *world.DropperResult) bool { return dropper.IsSlashed }),
			})
		}
	}
	if len(remaining) == 0 {
		return figures
	}
	var payTarget Target
	if limit, isSet := e.maxPayRatios[table.DropFraction]; isSet {
		payTarget = newMaxTarget(limit)
	}
	prefix := fmt.Sprintf("%s: %d not ejected in time, median", label, len(remaining))
	if locked := mapDroppers(remaining, func(dropper *world.DropperResult) float64 { return dropper.LockedPay }); slices.Max(locked) > 0 {
		figures = append(figures, Figure{Measure: prefix + " pay locked", Estimate: estimateQuantile(locked, 0.5)})
	}
	return append(figures,
		Figure{Measure: prefix + " loss", Unit: UnitPercent, Estimate: estimateQuantile(mapDroppers(remaining, func(dropper *world.DropperResult) float64 { return dropper.MaxLoss }), 0.5)},
		Figure{
			Measure: prefix + " pay kept", Dropper: label, Column: "median pay kept if not ejected", Unit: UnitPercent, Target: payTarget,
			Estimate: estimateQuantile(mapDroppers(remaining, func(dropper *world.DropperResult) float64 { return dropper.PayRatio }), 0.5),
		})
}

// listNetworkFigures returns the worst value of all runs for each promise, and the means of the other counts.
func (e *experiment) listNetworkFigures(results []*world.Result, window time.Duration) (figures []Figure) {
	addFigure := func(measure, column string, unit Unit, target Target, combine func([]float64) float64, getValue func(*world.Result) float64) {
		var values []float64
		for _, result := range results {
			values = append(values, getValue(result))
		}
		figures = append(figures, Figure{Measure: measure, Column: column, Unit: unit, Target: target, Estimate: newExactEstimate(combine(values))})
	}
	addFigure(fmt.Sprintf("honest ejections in %d runs", len(results)), "honest ejections", UnitCount, newMaxTarget(0), sumValues, func(result *world.Result) float64 {
		return float64(result.Verdicts[apiv1.Verdict_VERDICT_EJECTED] + result.Verdicts[apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED])
	})
	addFigure("sentinel records of relay faults against honest relays", "", UnitCount, newMaxTarget(0), sumValues,
		func(result *world.Result) float64 { return float64(result.WrongRecordCount) })
	if results = listCompleteRuns(results); len(results) == 0 {
		return append(figures, Figure{Measure: "complete runs, which judge audit traffic and pay", Estimate: newExactEstimate(0), Target: newMinTarget(1)})
	}
	addFigure(fmt.Sprintf("audit messages, worst three epochs of %d runs", len(results)), "audit messages", UnitPercent, newMaxTarget(maxAuditShare), slices.Max, func(result *world.Result) float64 {
		messageShare, _ := result.GetAuditShares(window)
		return messageShare
	})
	addFigure("audit bytes, worst three epochs", "audit bytes", UnitPercent, Target{}, slices.Max, func(result *world.Result) float64 {
		_, byteShare := result.GetAuditShares(window)
		return byteShare
	})
	var honestRatios, lossyRatios []float64
	for _, result := range results {
		honestRatios, lossyRatios = append(honestRatios, result.HonestPayRatios...), append(lossyRatios, result.LossyPayRatios...)
	}
	if len(honestRatios) > 0 {
		figures = append(figures, Figure{
			Measure: "pay kept by an honest relay, worst", Column: "honest pay, worst", Unit: UnitPercent,
			Estimate: newExactEstimate(slices.Min(honestRatios)), Target: newMinTarget(minHonestPayRatio),
		})
	}
	if len(lossyRatios) > 0 {
		figures = append(figures, Figure{
			Measure: "pay kept with a poor link, worst", Unit: UnitPercent,
			Estimate: newExactEstimate(slices.Min(lossyRatios)), Target: newMinTarget(minHonestPayRatio),
		})
	}
	// A cartel that files no false flags earns its seat fees like anyone else.
	var gainTarget Target
	if results[0].FalseFlagCount > 0 {
		gainTarget = newMaxTarget(0)
	}
	addFigure("cartel's gain from flags and votes, best run", "cartel's gain", UnitCount, gainTarget, slices.Max,
		func(result *world.Result) float64 { return float64(result.CartelNetGain) })
	addFigure("honest relays' gain from flags and votes, worst run", "", UnitCount, Target{}, slices.Min,
		func(result *world.Result) float64 { return float64(result.HonestNetGain) })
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
		caseErrors = append(caseErrors, caseError+1/rules.RecordThreshold)
	}
	return []Figure{
		{Measure: fmt.Sprintf("juror error, %d votes", voteCount), Unit: UnitProbability, Estimate: estimateProportion(wrongVoteCount, voteCount)},
		{Measure: "most wrong votes in one jury", Estimate: newExactEstimate(float64(worstCount))},
		{Measure: "wrong majority, per jury", Unit: UnitProbability, Estimate: estimateMean(juryErrors, juryCounts), Target: newMaxTarget(court.MaxJuryError)},
		{Measure: "wrongful ejection, per case", Column: "error per case", Unit: UnitProbability, Estimate: estimateMean(caseErrors, juryCounts), Target: newMaxTarget(court.MaxCaseError)},
	}
}
