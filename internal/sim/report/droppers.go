package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// minAssignedShare of an equal share is the least that a dropper with tickets of its own must keep of the real
// subscribers. The margin covers the randomness of a small audience, and the exempt subscribers.
const minAssignedShare = 0.5

// getDroppingPeriod returns the time from a dropper's first drop to its ejection or the end of the run.
func (r *run) getDroppingPeriod(relayIndex int) workload.Interval {
	period := workload.Interval{Start: *r.Relays[relayIndex].FirstDropAt, End: r.plan.GetDuration()}
	if ejectedAt := r.Ledger.Relays[relayIndex].EjectedAt; ejectedAt != nil {
		period.End = min(period.End, *ejectedAt)
	}
	return period
}

// dropperPay sums a dropper's pay over the epochs that overlap its dropping period and whose withholding was due.
type dropperPay struct {
	kept, assigned float64
	// earned is the assigned pay for the share of each epoch's deliveries that it served.
	earned float64
	// withholdable is the pay for its loss, counted once, that subscribers who sign receipts could withhold.
	withholdable float64
	// The remaining fields cover only the whole epochs of the period.
	wholeKept, wholeAssigned float64
	wholeEpochCount          int
}

func (r *run) sumDropperPay(relayIndex int) (sum dropperPay) {
	period, outcome, epochLength := r.getDroppingPeriod(relayIndex), r.Ledger.Relays[relayIndex], r.plan.GetEpochLength()
	for index, pay := range outcome.Epochs {
		epoch := workload.Interval{Start: time.Duration(index) * epochLength, End: time.Duration(index+1) * epochLength}
		isDue := outcome.EjectedAt != nil || epoch.End+r.plan.GetWithholdingDelay() <= r.plan.GetDuration()
		if epoch.GetOverlap(period) == 0 || !isDue {
			continue
		}
		sum.kept, sum.assigned = sum.kept+float64(pay.Kept), sum.assigned+float64(pay.Assigned)
		selected := r.selectOverlapping(epoch)
		sum.earned += float64(pay.Assigned) * (1 - selected.getAssignedLoss(relayIndex))
		billedPay := float64(selected.sumSeries(record.GetWithholdableSeries(relayIndex))) / record.WithholdableScale
		servedPay := float64(selected.sumSeries(record.GetServedWithholdableSeries(relayIndex))) / record.WithholdableScale
		// Loss that is confined to some subscribers can miss the billed ones.
		sum.withholdable += min(selected.getAssignedLoss(relayIndex)*min(float64(pay.Assigned), billedPay), billedPay-servedPay)
		if epoch.GetOverlap(period) == epochLength {
			sum.wholeKept, sum.wholeAssigned = sum.wholeKept+float64(pay.Kept), sum.wholeAssigned+float64(pay.Assigned)
			sum.wholeEpochCount++
		}
	}
	return sum
}

func (r *run) measureDroppers(report *Report) {
	report.Droppers = []Dropper{}
	byStrategy := map[scenario.Strategy][]Dropper{}
	for _, planned := range r.Droppers {
		if r.Ledger.Relays[planned.RelayIndex] != nil {
			dropper := r.measureDropper(planned)
			report.Droppers = append(report.Droppers, dropper)
			byStrategy[dropper.Strategy] = append(byStrategy[dropper.Strategy], dropper)
		}
	}
	report.EjectionDelay = summarizeDelays(report.Droppers)
	report.EjectionByStrategy = map[scenario.Strategy]Distribution{}
	for strategy, droppers := range byStrategy {
		report.EjectionByStrategy[strategy] = summarizeDelays(droppers)
	}
}

func (r *run) measureDropper(planned workload.Dropper) Dropper {
	index, policy := planned.RelayIndex, r.plan.NewDropperPolicy(planned)
	table, counted, outcome := policy.GetTable(), r.Relays[index], r.Ledger.Relays[index]
	dropper := Dropper{
		RelayID: outcome.ID, RelayIndex: index, Strategy: table.Strategy, Variant: table.Variant, Selection: table.Selection,
		RecognizesRelays: table.RecognizesRelays, RecognizesAuditors: table.RecognizesAuditors,
		Requirement: policy.GetRequirement(), Outcome: OutcomeNeverDropped, ShowsOnlyPathFaults: policy.ShowsOnlyPathFaults(),
		PlannedDropFraction:  table.DropFraction,
		MeasuredDropFraction: divide(counted.DroppedCount, counted.OwedCount, 0),
		OwedPerS:             counted.AssignedPerS,
		PayRatio:             divide(outcome.Pay, outcome.AssignedPay, 0),
		SlashedAmount:        outcome.SlashedAmount,
		NetGain:              outcome.NetGain,
		History:              outcome.History,
	}
	if outcome.EjectedAt != nil {
		dropper.Outcome = OutcomeEjected
	}
	if counted.FirstDropAt == nil {
		return dropper
	}
	period, pay := r.getDroppingPeriod(index), r.sumDropperPay(index)
	dropping := r.selectOverlapping(period)
	dropper.DeadlineS = r.getDeadline(index, period.Start).Seconds()
	dropper.FirstDropS, dropper.AssignedLoss = new(period.Start.Seconds()), r.getLossSince(dropping, index)
	dropper.AssignedShare = divide(dropping.sumSeries(record.GetAssignedSeries(index)), dropping.sumSeries(record.GetEqualShareSeries(index)), 1)
	dropper.WithholdablePayRatio = divide(pay.withholdable, pay.assigned-pay.earned, 0)
	dropper.KeptPayRatio, dropper.KeptPayEpochs = divide(pay.wholeKept, pay.wholeAssigned, 0), pay.wholeEpochCount
	for _, window := range r.listWindows(period) {
		// P3 counts no loss in excused downtime. A window that is mostly disturbed would leave too little to show a loss.
		if undisturbed := window.removeDisturbed(index); 2*undisturbed.sumDuration() >= window.sumDuration() {
			window = undisturbed
		}
		dropper.AssignedLossMax = max(dropper.AssignedLossMax, r.getLossSince(window, index))
	}
	switch {
	case outcome.EjectedAt != nil:
		dropper.EjectionDelayS = new((*outcome.EjectedAt - period.Start).Seconds())
	case dropper.Requirement.AcceptsHeld && dropper.AssignedLossMax < adversary.MinDropperLoss:
		dropper.Outcome = OutcomeHeld
	case pay.kept < pay.assigned-outcome.PayTolerance && pay.kept <= adversary.GetMaxUnpaidPay(pay.earned, pay.assigned)+outcome.PayTolerance, pay.kept == 0 && pay.assigned > 0:
		dropper.Outcome = OutcomeUnpaid
	default:
		dropper.Outcome = OutcomePaid
	}
	return dropper
}

// getLossSince returns the assigned loss of selected, less the part of a bucket that precedes the first drop. It
// leaves out the bucket of an ejection unless that is the only one, because subscribers learn of it only later.
func (r *run) getLossSince(selected selection, relayIndex int) float64 {
	period := r.getDroppingPeriod(relayIndex)
	if last := len(selected.indexes) - 1; last > 0 && r.plan.Buckets.List[selected.indexes[last]].End > period.End {
		selected.indexes = selected.indexes[:last]
	}
	assignedName, servedName := record.GetAssignedSeries(relayIndex), record.GetServedSeries(relayIndex)
	assigned := float64(selected.sumSeries(assignedName))
	if index, _ := r.plan.Buckets.FindIndex(period.Start); slices.Contains(selected.indexes, index) {
		bucket := r.plan.Buckets.List[index]
		earlierFraction := divide((period.Start - bucket.Start).Seconds(), (min(bucket.End, period.End) - bucket.Start).Seconds(), 0)
		assigned -= min(earlierFraction*float64(r.GetValue(assignedName, index)), float64(r.GetValue(servedName, index)))
	}
	return divide(selected.countFailedDeliveries(relayIndex), assigned, 0)
}

func summarizeDelays(droppers []Dropper) (summary Distribution) {
	var delays []float64
	for _, dropper := range droppers {
		if dropper.FirstDropS != nil {
			summary.DropperCount++
		}
		if dropper.EjectionDelayS != nil {
			delays = append(delays, *dropper.EjectionDelayS)
		}
	}
	if summary.EjectedCount = len(delays); len(delays) > 0 {
		slices.Sort(delays)
		getQuantile := func(fraction float64) float64 { return stat.Quantile(fraction, stat.Empirical, delays, nil) }
		summary.P50, summary.P90, summary.P99, summary.Max = getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(1)
	}
	return summary
}

func (d Dropper) describeBehavior() string {
	description := string(d.Strategy)
	if d.Variant != "" {
		description += "/" + string(d.Variant)
	}
	if d.RecognizesAuditors {
		description += ", recognizes auditors"
	} else if d.RecognizesRelays {
		description += ", recognizes relays"
	}
	return fmt.Sprintf("%s, failed %.1f%% of %.0f deliveries/s", description, 100*d.AssignedLoss, d.OwedPerS)
}

// getDeadline returns the end of the three epochs after firstDropAt, not counting the excused intervals.
func (r *run) getDeadline(relayIndex int, firstDropAt time.Duration) time.Duration {
	deadline := firstDropAt + r.getPromiseWindow()
	for _, interval := range r.listExcusedIntervals(relayIndex) {
		if interval.Start < deadline {
			deadline += max(0, interval.End-max(interval.Start, firstDropAt))
		}
	}
	return deadline
}

// checkDroppers holds each dropper to the requirement of its table. Only the clock can leave one unjudged.
func (r *run) checkDroppers(report *Report, violations, unjudged, warnings findings) {
	var overdue, undecided, broken []string
	judgedCount := 0
	for _, dropper := range report.Droppers {
		name := fmt.Sprintf("dropper %d (%s)", dropper.RelayID, dropper.describeBehavior())
		requirement, outcome, firstDropAt := dropper.Requirement, r.Ledger.Relays[dropper.RelayIndex], r.Relays[dropper.RelayIndex].FirstDropAt
		if outcome.EjectedAt != nil && (firstDropAt == nil || *outcome.EjectedAt < *firstDropAt) {
			broken = append(broken, fmt.Sprintf("P2: %s was ejected before its first drop", name))
			continue
		}
		if firstDropAt == nil {
			undecided = append(undecided, fmt.Sprintf("P3: the run gave %s nothing to drop", name))
			continue
		}
		deadline := r.getDeadline(dropper.RelayIndex, *firstDropAt)
		isDue := deadline <= r.plan.GetDuration()
		if outcome.EjectedAt == nil && !isDue && (requirement.RequiresEjection || requirement.RequiresUnpaid || requirement.RequiresNetLoss || requirement.ServesAllAuditors) {
			undecided = append(undecided, fmt.Sprintf("P3: the run ends before the deadline of %s at %.0f s", name, deadline.Seconds()))
			continue
		}
		isAccepted := dropper.Outcome == OutcomeHeld || dropper.Outcome == OutcomeUnpaid && requirement.AcceptsUnpaid
		if requirement.RequiresEjection && isDue {
			judgedCount++
		}
		switch {
		case !requirement.RequiresEjection || isAccepted:
		case outcome.EjectedAt == nil:
			overdue = append(overdue, fmt.Sprintf("P3: %s was not ejected within 3 epochs, and is %s", name, dropper.Outcome))
		case *outcome.EjectedAt > deadline && !requirement.AcceptsUnpaid && (!requirement.AcceptsHeld || dropper.AssignedLossMax >= adversary.MinDropperLoss):
			overdue = append(overdue, fmt.Sprintf("P3: %s was ejected only after %.0f s", name, *dropper.EjectionDelayS))
		}
		if problem := r.checkPenalty(dropper); problem != "" {
			broken = append(broken, fmt.Sprintf("P3: %s %s", name, problem))
		}
	}
	if len(overdue) > int(math.Floor((1-minEjectedFraction)*float64(judgedCount)+1e-9)) {
		violations.addFindings(overdue)
	} else {
		warnings.addFindings(overdue)
	}
	violations.addFindings(broken)
	unjudged.addFindings(undecided)
	r.checkKeptPay(report.Droppers, violations, unjudged)
}

// checkPenalty returns what is wrong with the money of a dropper that is ejected or past its deadline, or "".
func (r *run) checkPenalty(dropper Dropper) (problem string) {
	requirement, outcome, pay := dropper.Requirement, r.Ledger.Relays[dropper.RelayIndex], r.sumDropperPay(dropper.RelayIndex)
	penalty := float64(-outcome.CaseGain)
	switch {
	case requirement.ForbidsSlash && outcome.SlashedAmount > 0:
		return fmt.Sprintf("was slashed by %d without an undeclared fault that an auditor saw", outcome.SlashedAmount)
	case len(outcome.MaintenanceTimes) > 0 && float64(outcome.Pay) > outcome.AssignedPay/minHonestPayRatio+outcome.PayTolerance:
		return fmt.Sprintf("was paid %d, although its time outside maintenance was worth %.0f", outcome.Pay, outcome.AssignedPay)
	case dropper.Strategy == scenario.StrategyPhantomAudience && dropper.AssignedShare < minAssignedShare:
		return fmt.Sprintf("kept only %.0f%% of its share of the real subscribers", 100*dropper.AssignedShare)
	case (outcome.EjectedAt != nil || requirement.RequiresNetLoss) && pay.kept-pay.earned >= penalty:
		return fmt.Sprintf("lost %.0f, no more than the %.0f that it kept for what it did not deliver", penalty, pay.kept-pay.earned)
	case requirement.RequiresUnpaid && dropper.Outcome == OutcomePaid:
		return fmt.Sprintf("kept %.0f of pay for deliveries worth %.0f", pay.kept, pay.earned)
	case requirement.ServesAllAuditors && pay.assigned-pay.kept < minWithheldFraction*pay.withholdable-adversary.MaxHonestLossRate*pay.assigned-outcome.PayTolerance:
		return fmt.Sprintf("lost %.0f of its pay, although it failed billed subscribers whose receipts were worth %.0f", pay.assigned-pay.kept, pay.withholdable)
	default:
		return ""
	}
}
