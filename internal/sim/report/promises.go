package report

import (
	"fmt"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/record"
)

// The figures of docs/guarantees.md.
const (
	maxAuditShare      = 0.01
	minHonestPayRatio  = 0.99
	maxCartelShare     = 0.15
	minEjectedFraction = 0.99
	// maxCartelPositionShare bounds the positions and the pay of a cartel with maxCartelShare of the stake.
	maxCartelPositionShare = 0.4
	// maxRecordWaitEpochs is the longest that a flag storm may delay a real case.
	maxRecordWaitEpochs = 0.2
	// minWithheldFraction of what receipts could withhold must be withheld. The margin covers their random draw.
	minWithheldFraction = 0.85
	// minSeatTail is the probability below which the cartel's seat count refutes a fair draw.
	minSeatTail = 1e-6
	// maxLostDepositFraction of its stake is the most that an honest relay may lose, net, by flagging.
	maxLostDepositFraction = 0.25

	// maxTimerDelayMs is half of the shortest default deadline.
	maxTimerDelayMs = 1000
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
	violations, unjudged, warnings := findings{&report.Violations}, findings{&report.Unjudged}, findings{&report.Warnings}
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
	if r.plan.Scenario.CountEpochs() == 0 {
		unjudged.addFinding("P6, P8: the run ends before its first settlement")
	}
	if report.BadMessages > 0 {
		violations.addFinding("P9: applications received %d altered, repeated or reordered messages", report.BadMessages)
	}
	if count := r.Counters[record.CounterSilentSkips]; count > 0 {
		violations.addFinding("P9: subscriptions passed %d published messages without reporting a gap", count)
	}
	if report.UnservedMissingCount > 0 {
		warnings.addFinding("subscribers missed %d messages while their stream had no reachable honest relay, which happened to %d streams",
			report.UnservedMissingCount, report.UnservedStreamCount)
	}
	if report.OwedCount-report.ReceivedCount > report.UnservedMissingCount {
		faultDependent.addFinding("P9: subscribers missed %d of the %d messages that they were owed, %d of them between two that arrived; the worst epoch's delivery ratio is %.7f",
			report.OwedCount-report.ReceivedCount, report.OwedCount, report.SkippedCount, report.DeliveryRatioMin)
	}
	r.checkAuditTraffic(faultDependent, unjudged)
	r.checkCartel(report, violations, faultDependent)
	r.checkHonestRelays(violations, faultDependent)
	r.checkDroppers(report, faultDependent, unjudged, warnings)

	if report.CartelStakeShareMax > max(r.plan.Scenario.Cartel.StakeShare, maxCartelShare) {
		warnings.addFinding("the cartel held up to %.2f%% of the stake, above cartel.stake_share", 100*report.CartelStakeShareMax)
	}
	if r.plan.Scenario.Cartel.StakeShare > maxCartelShare || max(r.plan.Scenario.Relays.LossRate, r.plan.Scenario.Relays.LossyLossRate) > adversary.MaxHonestLossRate {
		warnings.addFinding("cartel.stake_share or an honest relay's loss rate exceeds what P2 assumes")
	}
	if report.ConnectedSubscriptionCount < report.SubscriptionCount {
		warnings.addFinding("only %d of %d subscriptions were established", report.ConnectedSubscriptionCount, report.SubscriptionCount)
	}
	if count := int64(r.plan.Scenario.Subscribers.Count); report.SubscriberCount < count && len(r.unfinishedMachines) == 0 {
		warnings.addFinding("the tiers have subscriptions for only %d of the %d subscribers", report.SubscriberCount, count)
	}
	if delayMs := r.EnsureHistogram(record.HistogramTimerDelay).GetPercentileMs(100); delayMs > maxTimerDelayMs {
		warnings.addFinding("a subscriber process waited %.1f s for a processor; late or missing messages may be due to that", delayMs/1000)
	}
	if report.PublishedPerS < 0.99*report.ScheduledPerS {
		warnings.addFinding("publishers sent %.0f of the %.0f scheduled messages per second", report.PublishedPerS, report.ScheduledPerS)
	}
}

func (r *run) checkCartel(report *Report, violations, faultDependent findings) {
	cartel := r.plan.Scenario.Cartel
	if r.Ledger.RefutedCartelFlagCount > 0 && report.CartelNetGain > 0 && cartel.FlagsPerMin > 0 {
		violations.addFinding("P5: the cartel gained %d despite %d refuted flags", report.CartelNetGain, r.Ledger.RefutedCartelFlagCount)
	}
	if cartel.FlagsPerMin > 0 && report.RecordWaitMaxS > maxRecordWaitEpochs*report.EpochS {
		faultDependent.addFinding("P5: a sentinel's record waited %.1f s for a panel in a run with a flag storm", report.RecordWaitMaxS)
	}
	if cartel.StakeShare <= maxCartelShare && max(report.CartelPositionShare, report.CartelPayShare) > maxCartelPositionShare {
		violations.addFinding("cartel: %.0f%% of the stake got %.1f%% of the positions and %.1f%% of the pay",
			100*cartel.StakeShare, 100*report.CartelPositionShare, 100*report.CartelPayShare)
	}
	if ownLoss := max(r.plan.Scenario.Relays.LossRate, r.plan.Scenario.Relays.LossyLossRate); cartel.FloodsTargets && report.FlagTargetLossMax > ownLoss+adversary.MaxHonestLossRate {
		faultDependent.addFinding("flood: a target failed %.1f%% of its assigned deliveries", 100*report.FlagTargetLossMax)
	}
	if cartel.FloodsTargets && report.FloodSubscriptions == 0 {
		faultDependent.addFinding("run: cartel.floods_targets opened no subscription")
	}
	r.checkSeats(violations)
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
