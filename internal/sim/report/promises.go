package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// The figures of docs/guarantees.md.
const (
	maxAuditShare      = 0.01
	maxHonestLoss      = 0.01
	minHonestPayRatio  = 0.99
	maxCartelShare     = 0.15
	minEjectedFraction = 0.99
	// minDropFraction is the loss from which ejection is promised. A relay that is set to it may measure a little less.
	minDropFraction         = 0.10
	minMeasuredDropFraction = 0.09
	// maxAdaptiveLoss is the loss under which an adaptive dropper may be held instead of ejected.
	maxAdaptiveLoss = 0.03
	// minSeatTail is the probability below which the cartel's seat count refutes a fair draw.
	minSeatTail = 1e-6
	// maxLostDepositFraction of its stake is the most that an honest relay may lose, net, by flagging.
	maxLostDepositFraction = 0.25

	// maxListedCount bounds the relays that one check names.
	maxListedCount = 10
)

// findings is where a check writes: the violations, or the warnings when its premise does not hold.
type findings struct{ list *[]string }

func (f findings) addFinding(format string, arguments ...any) {
	*f.list = append(*f.list, fmt.Sprintf(format, arguments...))
}

func (f findings) addFindings(messages []string) {
	*f.list = append(*f.list, messages[:min(len(messages), maxListedCount)]...)
	if len(messages) > maxListedCount {
		f.addFinding("%s; and %d more like it", messages[maxListedCount], len(messages)-maxListedCount-1)
	}
}

// checkPromises fills the report's violations and warnings. Faults from outside the scenario are unknown to the
// model of who could be served or paid, so with them only the promises that no fault excuses give violations.
func (r *run) checkPromises(report *Report) {
	violations, warnings := findings{&report.Violations}, findings{&report.Warnings}
	faultDependent := violations
	if r.toleratesFaults {
		faultDependent = warnings
	}
	report.Violations = append(report.Violations, slices.Concat(r.Ledger.Problems, r.Problems)...)
	if count := len(r.unfinishedMachines); count > 0 {
		faultDependent.addFinding("run: %d machines did not finish, the first being machine %d", count, r.unfinishedMachines[0])
	}
	if report.Export == "" {
		violations.addFinding("P1: no export of the ledger was verified")
	}
	if report.EpochsUnsettled > 0 {
		violations.addFinding("P6: %d of %d epochs were not settled", report.EpochsUnsettled, r.plan.Scenario.CountEpochs())
	}
	if report.BadMessages > 0 {
		violations.addFinding("P7: applications received %d altered, repeated or reordered messages", report.BadMessages)
	}
	if report.DeliveryRatioMin < 1 {
		faultDependent.addFinding("P7: subscribers missed %d of the %d messages that they were owed, %d of them between two that arrived; the worst epoch's delivery ratio is %.7f",
			report.OwedCount-report.ReceivedCount, report.OwedCount, report.SkippedCount, report.DeliveryRatioMin)
	}
	if report.AuditWindowShareMax >= maxAuditShare {
		faultDependent.addFinding("P4: audit messages reached %.3f%% of the deliveries of three epochs", 100*report.AuditWindowShareMax)
	}
	checkMeter(report, faultDependent, warnings)
	if r.Ledger.RefutedCartelFlagCount > 0 && report.CartelNetGain > 0 && r.plan.Scenario.Cartel.FlagsPerMin > 0 {
		violations.addFinding("P5: the cartel gained %d despite %d refuted flags", report.CartelNetGain, r.Ledger.RefutedCartelFlagCount)
	}
	r.checkSeats(violations)
	r.checkHonestRelays(violations, faultDependent)
	r.checkDroppers(report, faultDependent, warnings)

	if report.CartelStakeShareMax > max(r.plan.Scenario.Cartel.StakeShare, maxCartelShare) {
		warnings.addFinding("the cartel held up to %.2f%% of the stake, above cartel.stake_share", 100*report.CartelStakeShareMax)
	}
	if r.plan.Scenario.Cartel.StakeShare > maxCartelShare || max(r.plan.Scenario.Relays.LossRate, r.plan.Scenario.Relays.LossyLossRate) > maxHonestLoss {
		warnings.addFinding("cartel.stake_share or an honest relay's loss rate exceeds what P2 assumes")
	}
	if report.ConnectedSubscriptionCount < report.SubscriptionCount {
		warnings.addFinding("only %d of %d subscriptions were established", report.ConnectedSubscriptionCount, report.SubscriptionCount)
	}
	if count := int64(r.plan.Scenario.Subscribers.Count); report.SubscriberCount < count && len(r.unfinishedMachines) == 0 {
		warnings.addFinding("the tiers have subscriptions for only %d of the %d subscribers", report.SubscriberCount, count)
	}
	if report.PublishedPerS < 0.99*report.ScheduledPerS {
		warnings.addFinding("publishers sent %.0f of the %.0f scheduled messages per second", report.PublishedPerS, report.ScheduledPerS)
	}
}

// checkSeats compares the cartel's seats with the binomial distribution of its largest stake share.
func (r *run) checkSeats(violations findings) {
	ledger := r.Ledger
	if ledger.CartelSeatCount == 0 {
		return
	}
	seats := distuv.Binomial{N: float64(ledger.SeatCount), P: ledger.MaxCartelStakeShare}
	if seats.Survival(float64(ledger.CartelSeatCount-1)) < minSeatTail {
		violations.addFinding("P1: the cartel drew %d of %d seats with at most %.1f%% of the stake",
			ledger.CartelSeatCount, ledger.SeatCount, 100*ledger.MaxCartelStakeShare)
	}
}

func (r *run) checkHonestRelays(violations, faultDependent findings) {
	var slashes, ejections, suspensions, drained, underpayments, overpayments []string
	for _, index := range r.listHonestRelays() {
		outcome := r.Ledger.Relays[index]
		name := fmt.Sprintf("honest relay %d (process %s)", outcome.ID, r.plan.Processes[plan.RoleRelay][index].GetName())
		switch {
		case outcome.SlashedAmount > 0:
			slashes = append(slashes, fmt.Sprintf("P2: %s was slashed by %d", name, outcome.SlashedAmount))
		case outcome.EjectedAt != nil && !r.exceedsPermittedOutage(index):
			ejections = append(ejections, fmt.Sprintf("P8: %s was ejected at %.1f s", name, outcome.EjectedAt.Seconds()))
		case outcome.EjectedAt == nil && float64(outcome.Pay) < minHonestPayRatio*outcome.AvailablePay-outcome.PayTolerance:
			underpayments = append(underpayments, fmt.Sprintf("P8: %s was paid %d for available time worth %.0f", name, outcome.Pay, outcome.AvailablePay))
		}
		// A suspended relay holds no stream, so the comparison of its pay cannot show a wrong suspension.
		if outcome.UnexplainedSuspensionCount > 0 {
			suspensions = append(suspensions, fmt.Sprintf("P8: %s was suspended although it had been available", name))
		}
		if stake := r.plan.Pool.Relays[index].Stake; float64(min(int64(outcome.LostDeposits), -outcome.CaseGain)) > maxLostDepositFraction*float64(stake) {
			drained = append(drained, fmt.Sprintf("P5: %s lost deposits of %d from a stake of %d", name, outcome.LostDeposits, stake))
		}
		if float64(outcome.Pay) > outcome.AssignedPay/minHonestPayRatio+outcome.PayTolerance && r.ExportSummary != "" {
			overpayments = append(overpayments, fmt.Sprintf("P6: %s was paid %d for assigned time worth %.0f", name, outcome.Pay, outcome.AssignedPay))
		}
	}
	violations.addFindings(slashes)
	faultDependent.addFindings(ejections)
	faultDependent.addFindings(suspensions)
	faultDependent.addFindings(drained)
	faultDependent.addFindings(underpayments)
	faultDependent.addFindings(overpayments)
}

// exceedsPermittedOutage reports whether the scenario keeps a relay down for longer than one epoch at once.
// P8 then requires its ejection unless the outage is shared.
func (r *run) exceedsPermittedOutage(relayIndex int) bool {
	downtimes := r.plan.GetDowntimes(plan.RoleRelay)
	for _, outage := range downtimes.ListIntervals(relayIndex) {
		if outage.End-outage.Start <= r.plan.GetEpochLength() {
			continue
		}
		var downStake, totalStake float64
		for index, relay := range r.plan.Pool.Relays {
			totalStake += float64(relay.Stake)
			if slices.ContainsFunc(downtimes[index], func(other plan.Downtime) bool { return other.Contains((outage.Start + outage.End) / 2) }) {
				downStake += float64(relay.Stake)
			}
		}
		if downStake <= maxCartelShare*totalStake {
			return true
		}
	}
	return false
}

func (r *run) checkDroppers(report *Report, violations, warnings findings) {
	excused := r.listExcusedIntervals()
	var overdue, undecided, profitable, premature []string
	judgedCount := 0
	for _, dropper := range report.Droppers {
		name := fmt.Sprintf("%s dropper %d (%.1f%% of %.1f deliveries/s)", dropper.Strategy, dropper.RelayID, 100*dropper.MeasuredDropFraction, dropper.OwedPerS)
		outcome := r.Ledger.Relays[dropper.RelayIndex]
		firstDropAt := r.Relays[dropper.RelayIndex].FirstDropAt
		if outcome.EjectedAt != nil && (firstDropAt == nil || *outcome.EjectedAt < *firstDropAt) {
			premature = append(premature, fmt.Sprintf("P2: %s was ejected before its first drop", name))
			continue
		}
		if firstDropAt == nil || outcome.EjectedAt == nil && !r.isEjectionPromised(dropper) {
			undecided = append(undecided, fmt.Sprintf("%s was not ejected, and P3 does not cover it", name))
			continue
		}
		deadline := *firstDropAt + promiseEpochs*r.plan.GetEpochLength()
		for _, interval := range excused {
			if interval.Start < deadline {
				deadline += max(0, interval.End-max(interval.Start, *firstDropAt))
			}
		}
		judgedCount++
		switch {
		case outcome.EjectedAt == nil && deadline > r.plan.GetDuration():
			undecided = append(undecided, fmt.Sprintf("%s was not ejected, but the run ended before its deadline", name))
		case outcome.EjectedAt == nil:
			overdue = append(overdue, fmt.Sprintf("P3: %s was not ejected within 3 epochs", name))
		case *outcome.EjectedAt > deadline && r.isEjectionPromised(dropper):
			overdue = append(overdue, fmt.Sprintf("P3: %s was ejected only after %.0f s", name, *dropper.EjectionDelayS))
		case *outcome.EjectedAt <= deadline && r.hasGainedByDropping(dropper, outcome, *firstDropAt):
			profitable = append(profitable, fmt.Sprintf("P3: %s lost %d, less than its pay for the time in which it dropped", name, outcome.SlashedAmount))
		}
	}
	if len(overdue) > int(math.Floor((1-minEjectedFraction)*float64(judgedCount)+1e-9)) {
		violations.addFindings(overdue)
	} else {
		warnings.addFindings(overdue)
	}
	violations.addFindings(premature)
	violations.addFindings(profitable)
	warnings.addFindings(undecided)
}

// hasGainedByDropping compares a relay's slash with the pay that it kept beyond its share for the time before its
// first drop. A relay that fakes recurring outages may also keep its pay for the time between them.
func (r *run) hasGainedByDropping(dropper Dropper, outcome *record.RelayOutcome, firstDropAt time.Duration) bool {
	paidTime := min(*outcome.EjectedAt, time.Duration(r.plan.Scenario.CountEpochs())*r.plan.GetEpochLength())
	unearnedFraction := 1 - min(1, divide(firstDropAt.Seconds(), paidTime.Seconds(), 1))
	if dropper.Strategy == scenario.StrategyFakeOutage {
		unearnedFraction *= dropper.PlannedDropFraction
	}
	return float64(outcome.Pay)-outcome.AssignedPay*(1-unearnedFraction) > float64(outcome.SlashedAmount)+outcome.PayTolerance
}

func (r *run) isEjectionPromised(dropper Dropper) bool {
	isAdaptive := dropper.Strategy == scenario.StrategyOldSubscriptions || dropper.Strategy == scenario.StrategyCaseAware
	if !r.plan.Scenario.Sponsors.Sentinel && (isAdaptive || dropper.Strategy == scenario.StrategyAuditAware) {
		return false
	}
	if isAdaptive && dropper.PlannedDropFraction >= minDropFraction {
		return dropper.MeasuredDropFraction >= maxAdaptiveLoss
	}
	if dropper.Strategy == scenario.StrategyBurstOnly {
		return dropper.MeasuredDropFraction >= minMeasuredDropFraction // Its loss depends on the scenario's bursts.
	}
	// Subscribers leave a relay that drops their messages, which lowers the measured fraction of a selective one.
	return dropper.PlannedDropFraction >= minDropFraction || dropper.Strategy == scenario.StrategyJoinAndLeave
}

// listExcusedIntervals returns the time that does not count toward an ejection deadline: the ledger's majority
// or a part of the sponsor is unreachable, or the load is beyond capacity on purpose.
func (r *run) listExcusedIntervals() []workload.Interval {
	intervals := r.plan.Buckets.ListBestEffortIntervals()
	for _, partition := range r.plan.ListPartitions() {
		intervals = append(intervals, partition.Interval)
	}
	for _, event := range r.plan.Scenario.ListOccurrences(scenario.EventSponsorRestart) {
		intervals = append(intervals, workload.NewEventInterval(event))
	}
	for _, downtime := range r.ledgerDowntimes {
		endByNode := map[int]time.Duration{}
		for _, other := range r.ledgerDowntimes {
			if other.Contains(downtime.Start) {
				endByNode[other.LedgerIndex] = max(endByNode[other.LedgerIndex], other.End)
			}
		}
		// A majority is back when all but a minority of these nodes are.
		if surplus := len(endByNode) - r.plan.Scenario.Run.LedgerReplicas/2; surplus > 0 {
			intervals = append(intervals, workload.Interval{Start: downtime.Start, End: slices.Sorted(maps.Values(endByNode))[surplus-1]})
		}
	}
	return workload.MergeIntervals(intervals)
}
