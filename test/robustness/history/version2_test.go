package history

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func editTerms(h *History, edit func(*StreamTerms)) {
	terms := h.Streams[1]
	edit(&terms)
	h.Streams[1] = terms
}

func addSecondPosition(h *History) { editTerms(h, func(terms *StreamTerms) { terms.RelayCount = 2 }) }

func addDeduction(h *History, deduction *apiv1.PayDeduction) {
	h.Export[5].Events = append(h.Export[5].Events, &apiv1.Event{Kind: &apiv1.Event_Court{Court: &apiv1.CourtEvent{Deductions: []*apiv1.PayDeduction{deduction}}}})
}

// deductFromJoinedEpochs takes the pay of epochs 1 and 2 for an outage of 4 s in the first.
func deductFromJoinedEpochs(h *History) {
	interruptLedger(h, 7_000)
	h.RelayOutages[0].Interval, h.NetworkReads = newInterval(-1, 3), nil
	h.ListSettlements()[0].Payments[0].UnpaidMs, h.ListSettlements()[1].Payments[0].UnpaidMs = 0, 0
	deductions := []*apiv1.PayDeduction{{RelayId: 1, Epoch: 1, DownMs: 4_000}, {RelayId: 1, Epoch: 2, DownMs: 4_000}}
	h.Export[5].Events = append(h.Export[5].Events, &apiv1.Event{Kind: &apiv1.Event_Court{Court: &apiv1.CourtEvent{Deductions: deductions}}})
}

func reportService(h *History) {
	addSecondPosition(h)
	interruptLedger(h, 7_000)
	first, second := h.ListSettlements()[0], h.ListSettlements()[1].Charges[0]
	first.UnobservedMs, first.Charges[0].Amount, first.Charges[0].DepositAfter = 2_000, 8, 7
	second.ReportedServiceMs, second.Amount = 4_000, 12
}

func closeStream(h *History) {
	editTerms(h, func(terms *StreamTerms) { terms.ClosedAt = 15 * time.Second })
	for _, subscription := range h.Subscriptions {
		subscription.IsEnded = true
	}
}

func activateRules(h *History) {
	h.IsUpgraded = true
	h.Export[0].Events = append(h.Export[0].Events, &apiv1.Event{Kind: &apiv1.Event_RulesActivated{RulesActivated: &apiv1.RulesActivation{Version: 2}}})
}

// replacePublisher lets one subscriber receive a last line of run 0 after its replacement began.
func replacePublisher(h *History) {
	h.PublisherRuns[0].ReplacedAt = 3
	h.Subscriptions[2].Deliveries = slices.Insert(h.Subscriptions[2].Deliveries, 0, Delivery{66 * time.Second, 3, 0, 2, 1})
}

// interruptLedger leaves the time from 1 ms to endMs unobserved.
func interruptLedger(h *History, endMs int64) {
	h.Export[0].SealTimeMs, h.Export[4].SealTimeMs = 1, endMs
}

// holdFivePayments lets epochs 1 and 2 end while publishers may still report.
func holdFivePayments(h *History) {
	for epoch := uint64(3); epoch <= 5; epoch++ {
		h.Export[5].Events = append(h.Export[5].Events, newSettlement(epoch, 0))
	}
	h.Final.Status.SettledEpoch, h.Final.Relays[0].HeldPay = 5, 55
	interruptLedger(h, 11_500)
}

// holdPayForUndecidedTime ends epoch 5 with a case, and with under half of its time decided as served.
func holdPayForUndecidedTime(h *History) {
	holdFivePayments(h)
	interruptLedger(h, 0)
	payment := h.ListSettlements()[4].Payments[0]
	payment.Held, payment.UndecidedMs = true, 3_001
}

// withholdAfterCut takes the pay of 3.5 s, rounded up: a position earns 5 in an epoch, and 2 s were unpaid.
func withholdAfterCut(h *History) {
	addSecondPosition(h)
	h.Cuts = []Cut{{newInterval(12, 12), 1, ""}}
	addDeduction(h, &apiv1.PayDeduction{RelayId: 1, Epoch: 2, Amount: 2})
}

func restartWithFastClock(h *History) {
	h.ClockSteps[0], h.NetworkReads[1].TimeMs = ClockStep{Interval: newInterval(0, 12), Offset: time.Hour, HasRestart: true}, 14_500
}

// loseOnlyCopy lets the killed publisher's last line reach only relay 1, which is down when the next run starts.
func loseOnlyCopy(h *History) {
	replacePublisher(h)
	h.PublisherRuns[0].ReplacedAt, h.PublisherRuns[1].Handover, h.Cuts = 0, newInterval(2, 2), []Cut{{RelayID: 3, Stream: "s"}}
}

func restartInLedgerFault(h *History) {
	h.PublisherRuns[0].Flushed, h.Faults = true, []Fault{{Interval: newInterval(0, 1), Kind: "ledger pause"}}
	h.Subscriptions[0].Deliveries[2].At = minLedgerOutage + h.PublisherRuns[1].Handover.End
}

// restoreLedger gives a gap after a line that was written 40 s after a restore.
func restoreLedger(h *History) {
	h.Faults = []Fault{{Interval: newInterval(-1, 0), Kind: "ledger restore of an old backup"}}
	h.Subscriptions[0].Gaps = []Gap{{time.Minute, 4, 51, 52, true}}
	answerEachSecond(h, 0, 60)
}

// resumeAfterRestore gives a resumed subscription a gap at its start, and another after its first delivery.
func resumeAfterRestore(h *History) {
	restoreLedger(h)
	h.Subscriptions[2] = &Subscription{
		Stream: "s", SubscribedAt: 41 * time.Second, ResumedAfter: &h.Subscriptions[0].Deliveries[2], Deliveries: h.Subscriptions[0].Deliveries[3:],
		Gaps: []Gap{{41 * time.Second, 0, 50, 51, true}, {time.Minute, 1, 51, 52, true}},
	}
}

func answerEachSecond(h *History, startSecond, endSecond int) {
	for second := startSecond; second < endSecond; second++ {
		h.CaseReads = append(h.CaseReads, CaseRead{Call: newCall(1, second, second), Found: true})
	}
}

// startWithGap starts a subscription, with a possible gap from 0, delay after the first delivery of the second run.
func startWithGap(delay time.Duration) func(*History) {
	return func(h *History) {
		startedAt := h.Subscriptions[0].Deliveries[2].At + delay
		h.Subscriptions[1] = &Subscription{Stream: "s", SubscribedAt: startedAt, Gaps: []Gap{{At: startedAt, Through: 49, IsUncertain: true}}}
	}
}

func openAbsenceCase(h *History) {
	drawn := h.ListDraws()[0]
	drawn.RulesVersion, drawn.AccusedId, drawn.AbsenceEvidence, h.Export[4].Events[1].TimeMs = 2, 1, &apiv1.AbsenceEvidence{}, 20_000
}

// Each permit gives a history that check accepts, and violate then makes the least change that it must report.
var version2Changes = []struct {
	check, name     string
	permit, violate func(*History)
}{
	{"lineage", "node keeps its old lineage", nil, func(h *History) { h.Restores[0].NodeLineages[1] = "" }},
	{"lineage", "status shows no fork", nil, func(h *History) { h.Restores[0].IsForkShown = false }},
	{"lineage", "verify accepts a rollback", nil, func(h *History) { h.Restores[0].LosesRecords = true }},
	{"lineage", "salvage loses records", nil, func(h *History) { h.Restores[0].IsExtension = false }},
	{"lineage", "old directory answers a query", nil, func(h *History) { h.CounterReads[1].NodeID = 4 }},
	{"lineage", "old directory answers a transaction", nil, func(h *History) { h.Transactions[0].Attempts[2].Call = newCall(4, 27, 28) }},
	{"repair", "damage remains", nil, func(h *History) { h.Damages[0].Final = 3 }},
	{"monotonic_status", "time moves back", nil, func(h *History) { h.NetworkReads[1].TimeMs = 4_999 }},
	{"ledger_time", "step is followed too fast", nil, func(h *History) { h.NetworkReads[1].TimeMs += 100 }},
	{"ledger_time", "minority moves the time", nil, func(h *History) { h.ClockSteps[0].IsMajority = false }},
	{"ledger_time", "running minority takes the leader's whole lead", restartWithFastClock, func(h *History) { h.ClockSteps[0].HasRestart = false }},
	{"ledger_time", "restarted minority exceeds the leader's lead", restartWithFastClock, func(h *History) { h.NetworkReads[1].TimeMs += 100 }},
	{"activation", "rules 1 remain", activateRules, func(h *History) { h.Final.Status.RulesVersion = 1 }},
	{"activation", "no event", nil, func(h *History) { h.IsUpgraded = true }},
	{"activation", "within an epoch", activateRules, func(h *History) { h.Export[0].Events = h.Export[0].Events[1:] }},
	{"access", "valid token is refused", nil, func(h *History) { h.AccessProbes[0].IsServed = false }},
	{"access", "invalid token is served", nil, func(h *History) { h.AccessProbes[1].IsServed = true }},
	{"gaps", "certain gap", nil, func(h *History) { h.Subscriptions[0].Gaps[0].IsUncertain = false }},
	{"gaps", "gap within a run", nil, func(h *History) { h.Subscriptions[0].Gaps[0] = Gap{4, 1, 1, 1, true} }},
	{"gaps", "gap in the last run", nil, func(h *History) { h.Subscriptions[0].Gaps[0] = Gap{time.Minute, 4, 51, 52, true} }},
	{"gaps", "gap after a clean restart during a relay's outage", nil, func(h *History) { h.PublisherRuns[0].Flushed = true }},
	{"gaps", "gap after a clean restart long after a ledger fault", restartInLedgerFault, func(h *History) { h.Faults[0].Interval = newInterval(-20, -10) }},
	{"gaps", "gap after a clean restart during an issuer's fault", restartInLedgerFault, func(h *History) { h.Faults[0].Kind = "sponsor daemon kill" }},
	{"delivery", "replaced publisher's line is lost silently", replacePublisher, func(h *History) { h.Subscriptions[0].Gaps = nil }},
	{"delivery", "gap covers a line from before the replacement", replacePublisher, func(h *History) { h.PublisherRuns[0].ReplacedAt = time.Hour }},
	{"delivery", "replaced publisher exits with 0 and loses a line", replacePublisher, func(h *History) { h.PublisherRuns[0].Flushed = true }},
	{"delivery", "unreachable line is lost silently", loseOnlyCopy, func(h *History) { h.Subscriptions[0].Gaps = nil }},
	{"delivery", "another relay has the lost line", loseOnlyCopy, func(h *History) { h.Cuts = nil }},
	{"delivery", "the only relay with the lost line is reachable", loseOnlyCopy, func(h *History) { h.RelayOutages = nil }},
	{
		"gaps", "gap on resuming within a registered run",
		func(h *History) {
			restartInLedgerFault(h)
			h.Subscriptions[0].Gaps = nil
			h.Subscriptions = append(h.Subscriptions, &Subscription{
				Stream: "s", SubscribedAt: 8 * time.Second, ResumedAfter: &Delivery{4, 50, 1, 0, 1},
				Gaps: []Gap{{At: 8 * time.Second, After: 50, Through: 99, IsUncertain: true}},
			})
		},
		func(h *History) { h.Faults = nil },
	},
	{
		"gaps", "gap at the start of a subscription after a clean restart",
		func(h *History) {
			h.Subscriptions[0].Gaps, h.Subscriptions[1].Gaps = nil, []Gap{{At: 36 * time.Second, Through: 49, IsUncertain: true}}
		},
		func(h *History) { h.PublisherRuns[0].Flushed = true },
	},
	{"gaps", "gap at a start after a restart on the same directory", startWithGap(redialTime + 1), func(h *History) { h.PublisherRuns[1].KeepsDirectory = true }},
	{
		"gaps", "gap at a start after the redial of a restart on the same directory",
		func(h *History) {
			startWithGap(redialTime)(h)
			h.PublisherRuns[1].KeepsDirectory = true
		},
		startWithGap(redialTime + 1),
	},
	{"gaps", "gap at a start after max_offline", startWithGap(maxOverlapTime + runLogReadTime), startWithGap(maxOverlapTime + runLogReadTime + 1)},
	{
		"gaps", "gap at a start after the end of a replaced publisher",
		func(h *History) {
			startWithGap(runLogReadTime)(h)
			h.PublisherRuns[0].ReplacedAt, h.PublisherRuns[0].ExitedAt = 3, 4
		},
		startWithGap(runLogReadTime + 1),
	},
	{
		"gaps", "gap at a start after a replaced publisher has ended without a ledger fault",
		func(h *History) {
			startWithGap(time.Minute)(h)
			h.PublisherRuns[0].ReplacedAt, h.PublisherRuns[0].ExitedAt = 3, 2*time.Second
			h.Faults = []Fault{{Interval: newInterval(0, 1), Kind: "ledger pause"}}
		},
		func(h *History) { h.Faults = nil },
	},
	{
		"gaps", "gap at a start after a provisional run has registered",
		func(h *History) {
			restartInLedgerFault(h)
			answerEachSecond(h, 2, 60)
			startWithGap(runLogReadTime)(h)
		},
		startWithGap(runLogReadTime + 1),
	},
	{"gaps", "two gaps within a run after one restore", restoreLedger, func(h *History) {
		h.Subscriptions[0].Gaps = append(h.Subscriptions[0].Gaps, Gap{time.Minute, 4, 51, 53, true})
	}},
	{
		"lineage", "a publisher blames a restore that did not occur",
		func(h *History) {
			restartInLedgerFault(h)
			h.Faults[0].Kind, h.PublisherRuns[1].FailedForRestoreAt = "ledger restore of an old backup", time.Minute
		},
		func(h *History) { h.Faults[0].Kind = "ledger pause" },
	},
	{"gaps", "two gaps at a resumption after one restore", resumeAfterRestore, func(h *History) {
		h.Subscriptions[2].Gaps = slices.Insert(h.Subscriptions[2].Gaps, 1, Gap{41 * time.Second, 0, 50, 52, true})
	}},
	{"gaps", "two gaps after a resumed subscription's first delivery", resumeAfterRestore, func(h *History) { h.Subscriptions[2].Gaps[0].DeliveryCount = 1 }},
	{"gaps", "gap long after a restore", restoreLedger, func(h *History) { h.PublisherRuns[1].WriteTimes[1]++ }},
	{"gaps", "gap after a clean restart while a majority answers", restartInLedgerFault, func(h *History) { h.CaseReads[0].Call = newCall(2, 0, 1) }},
	{
		"gaps", "gap at a closure without a fault of the ledger or the issuer",
		func(h *History) {
			h.Streams[99] = StreamTerms{Name: "closed", ClosedAt: 50 * time.Second}
			h.Faults = []Fault{{Interval: newInterval(50, 55), Kind: "sponsor daemon kill"}}
			h.Subscriptions = []*Subscription{{Stream: "closed", Gaps: []Gap{{At: time.Minute, Through: math.MaxInt64, IsUncertain: true}}}}
		},
		func(h *History) { h.Faults[0].Kind = "relay kill" },
	},
	{"delivery", "an intact relay delivered the lost line", loseOnlyCopy, func(h *History) {
		h.Subscriptions[2].Deliveries[0].At, h.Subscriptions[2].Deliveries[0].RelayID = time.Second, 3
	}},
	{"delivery", "the unreachable relay never had the lost line", loseOnlyCopy, func(h *History) {
		h.RelayOutages[0].Start, h.RelayOutages[0].StoppedUntil = -time.Second, 4*time.Second
	}},
	{
		"deductions", "a publisher's half-open link costs the pay of another stream",
		func(h *History) {
			withholdAfterCut(h)
			h.Cuts[0].Stream = "s"
		},
		func(h *History) { h.Cuts[0].Stream = "other" },
	},
	{"unobserved_time", "time without a late round is unobserved", nil, func(h *History) { h.ListSettlements()[0].UnobservedMs = 1 }},
	{
		"unobserved_time", "a brief delay is unobserved without a fault",
		func(h *History) {
			interruptLedger(h, 2_001)
			h.ListSettlements()[0].UnobservedMs, h.Faults = 2_000, []Fault{{Interval: newInterval(0, 2), Kind: "ledger pause"}}
		},
		func(h *History) { h.Faults[0].Kind = "publisher kill" },
	},
	{
		"stopped_time", "a stop that is shorter than an epoch is paid",
		func(h *History) {
			h.RelayOutages[0] = RelayOutage{Interval: newInterval(1, 10), RelayID: 1, StoppedUntil: 10 * time.Second}
			h.ListSettlements()[0].UnobservedMs, h.ListSettlements()[0].Charges = 1_000, nil
		},
		func(h *History) { h.ListSettlements()[0].UnobservedMs-- },
	},
	{"unpaid_time", "carried unpaid time exceeds the downtime", nil, func(h *History) { h.ListSettlements()[1].Payments[0].CarriedUnpaidMs = 64 * h.Epoch.Milliseconds() }},
	{
		"stopped_time", "the dead relay is paid for most of its first epoch",
		func(h *History) { h.DeadRelayID, h.DeadRelayKilledAt = 1, 12*time.Second },
		func(h *History) { h.DeadRelayKilledAt -= time.Second },
	},
	{"served_time", "a share includes unpaid time", nil, func(h *History) { h.ListSettlements()[0].Payments[0].UnpaidMs++ }},
	{
		"epoch_unpaid_time", "the downtime of one epoch excuses unpaid time in another",
		func(h *History) { h.RelayOutages[0].Interval = newInterval(0, 5) },
		func(h *History) {
			h.RelayOutages[0].Interval, h.NetworkReads[0].Call = newInterval(-1, 3), newCall(1, 3, 3)
		},
	},
	{"closed_streams", "subscription does not end", closeStream, func(h *History) { h.Subscriptions[0].IsEnded = false }},
	{"closed_streams", "subscription of an open stream ends", nil, func(h *History) { h.Subscriptions[0].IsEnded = true }},
	{"closed_streams", "charge after the closing", closeStream, func(h *History) {
		editTerms(h, func(terms *StreamTerms) { terms.ClosedAt = 9 * time.Second })
	}},
	{"deposits", "unobserved time is charged without a report", reportService, func(h *History) { h.ListSettlements()[1].Charges[0].ReportedServiceMs = 2_000 }},
	{"deposits", "full charge for a partly observed epoch", nil, func(h *History) { h.ListSettlements()[0].UnobservedMs = 1_000 }},
	{"unobserved_time", "charged time is carried over", reportService, func(h *History) { h.ListSettlements()[1].Charges[0].CarriedServiceMs = h.Epoch.Milliseconds() * 64 }},
	{"unobserved_time", "time is reported twice", reportService, func(h *History) { h.ListSettlements()[1].Charges[0].ReportedServiceMs++ }},
	{"unobserved_time", "report without a publisher", reportService, func(h *History) {
		editTerms(h, func(terms *StreamTerms) { terms.HasPublisher = false })
	}},
	{"unobserved_time", "outage counts as observed", nil, func(h *History) { h.RestoreOutages = []Interval{newInterval(5, 15)} }},
	{
		"deductions", "downtime is paid for twice",
		func(h *History) {
			addSecondPosition(h)
			addDeduction(h, &apiv1.PayDeduction{RelayId: 1, Epoch: 1, Amount: 1})
		},
		func(h *History) { addDeduction(h, &apiv1.PayDeduction{RelayId: 1, Epoch: 1, Amount: 1}) },
	},
	{"deductions", "epoch without an outage", withholdAfterCut, func(h *History) { h.Cuts[0].RelayID = 3 }},
	{"deductions", "half-open connection costs more than its time", withholdAfterCut, func(h *History) { h.listDeductions()[0].Amount++ }},
	{
		"deductions", "pay of another epoch",
		func(h *History) {
			withholdAfterCut(h)
			h.listDeductions()[0].Epoch = 1
			interruptLedger(h, 7_000)
		},
		func(h *History) { interruptLedger(h, 6_000) },
	},
	{"held_pay", "epoch long after unobserved time does not count", holdFivePayments, func(h *History) { interruptLedger(h, 11_499) }},
	{"held_pay", "epoch with undecided time and no case does not count", holdPayForUndecidedTime, func(h *History) { h.ListSettlements()[4].Payments[0].Held = false }},
	{"held_pay", "half-served epoch with a case does not count", holdPayForUndecidedTime, func(h *History) { h.ListSettlements()[4].Payments[0].UndecidedMs-- }},
	{
		"held_pay", "late seal is observed",
		func(h *History) {
			holdFivePayments(h)
			h.Export[0].SealTimeMs, h.ListSettlements()[0].UnobservedMs, h.ListSettlements()[1].UnobservedMs = 9_000, 1_000, 1_500
		},
		func(h *History) { h.Export[0].SealTimeMs-- },
	},
	{"served_time", "dead relay is paid", func(h *History) { h.DeadRelayID, h.DeadRelayKilledAt = 1, 5*time.Second }, func(h *History) { h.DeadRelayKilledAt -= time.Second }},
	{
		"served_time", "stopped relay is paid",
		func(h *History) {
			h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil, h.RelayOutages[0].IsRunning = 20*time.Second, 20*time.Second, true
		},
		func(h *History) { h.RelayOutages[0].IsRunning = false },
	},
	{
		"served_time", "a relay that restarts at the epoch's end is paid",
		func(h *History) {
			h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil = 21*time.Second, 20*time.Second-1
		},
		func(h *History) { h.RelayOutages[0].StoppedUntil++ },
	},
	{"served_time", "a share includes time that the next epoch calls unpaid", nil, func(h *History) { h.ListSettlements()[1].Payments[0].CarriedUnpaidMs = 1 }},
	{
		"stopped_time", "a stop is paid whose observed time exceeds the grace",
		func(h *History) {
			h.RelayOutages[0] = RelayOutage{Interval: newInterval(0, 16), RelayID: 1, StoppedUntil: 16 * time.Second}
			interruptLedger(h, 8_001)
			h.ListSettlements()[0].UnobservedMs, h.ListSettlements()[0].Payments[0].UnpaidMs = 8_000, 0
		},
		func(h *History) { h.ListSettlements()[0].UnobservedMs-- },
	},
	{"epoch_unpaid_time", "a verdict on joined epochs exceeds their downtime", deductFromJoinedEpochs, func(h *History) { h.RelayOutages[0].End-- }},
	{"unpaid_time", "equal verdicts on separate epochs exceed the downtime", deductFromJoinedEpochs, func(h *History) { interruptLedger(h, 0) }},
	{
		"withholding", "unreachable relay keeps its pay",
		func(h *History) {
			h.RelayOutages[0], h.ListSettlements()[0].Payments[0].UnpaidMs = RelayOutage{Interval: newInterval(0, 9), RelayID: 1, IsOnlyFault: true}, 0
			addDeduction(h, &apiv1.PayDeduction{RelayId: 1, Epoch: 1, Amount: 2})
		},
		func(h *History) { h.listDeductions()[0].Amount-- },
	},
	{
		"withholding", "only a deduction before the outage takes a joined epoch's pay",
		func(h *History) {
			interruptLedger(h, 7_000)
			h.RelayOutages[0], h.ListSettlements()[1].Payments[0].UnpaidMs = RelayOutage{Interval: newInterval(11, 20), RelayID: 1, IsOnlyFault: true}, 0
			addDeduction(h, &apiv1.PayDeduction{RelayId: 1, Epoch: 1, Amount: 2, TimeMs: 25_000})
		},
		func(h *History) { h.listDeductions()[0].TimeMs = 11_000 },
	},
	{"deductions", "no event", nil, func(h *History) { h.Final.Relays[0].Penalties = &apiv1.RelayPenalties{DeductedPay: 1} }},
	{"burned", "deducted pay is not burned", nil, func(h *History) { h.Final.Relays[0].Penalties = &apiv1.RelayPenalties{DeductedPay: 1} }},
	{"unpaid_time", "verdict takes unpaid time again", nil, func(h *History) { addDeduction(h, &apiv1.PayDeduction{RelayId: 1, Epoch: 1, DownMs: 1}) }},
	{"accusations", "absence without an outage", openAbsenceCase, func(h *History) { h.RelayOutages = nil }},
	{"accusations", "record of relay faults after an outage", openAbsenceCase, func(h *History) { h.ListDraws()[0].SentinelEvidence = []*apiv1.SentinelEvidence{{}} }},
	{
		"ejections", "votes for excused downtime",
		func(h *History) {
			vote := h.ListClosedCases()[0].Panels[0].Votes[0]
			vote.Ballot.Finding, vote.ExceedsExcusedDowntime = apiv1.Finding_FINDING_UNAVAILABLE, true
		},
		func(h *History) { h.ListClosedCases()[0].Panels[0].Votes[0].ExceedsExcusedDowntime = false },
	},
}

func listVersion2Violations() (changes []historyChange) {
	for _, change := range version2Changes {
		changes = append(changes, historyChange{change.check, change.name, func(h *History) {
			if change.permit != nil {
				change.permit(h)
			}
			change.violate(h)
		}})
	}
	return changes
}

func TestChecksAcceptPermittedChanges(t *testing.T) {
	for _, change := range version2Changes {
		if h := newValidHistory(); change.permit != nil {
			change.permit(h)
			require.Empty(t, slices.DeleteFunc(Check(h), func(v Violation) bool { return v.Check != change.check }), change.name)
		}
	}
}
