package report

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// testScenario has 50 buckets of 2 s.
const testScenario = `name = "report"
seed = 1
run = { duration_s = 100, epoch_s = 20, ledger_replicas = 3 }
relays = { count = 10 }
subscribers = { count = 100, billed_fraction = 1.0 }
cartel = { relay_share = 0.1, flags_per_min = 1 }
stream_tier = [{ count = 1 }]
dropper = [{ strategy = "random" }]
`

// result is a two-machine run that keeps every promise. Its dropper fails 20% from 10 s, and is ejected at 30 s.
type result struct {
	plan                    *plan.Plan
	coordinator, worker     *record.Partial
	honest, dropper, cartel *record.RelayOutcome
	dropperIndex            int
}

// newResult takes pairs of a text in testScenario and its replacement.
func newResult(t *testing.T, replacements ...string) *result {
	input := plan.Input{ScenarioText: strings.NewReplacer(replacements...).Replace(testScenario), Hosts: []plan.Host{{Name: "a"}, {Name: "b"}}, BasePort: plan.DefaultBasePort}
	runPlan, err := plan.New(input)
	require.NoError(t, err)
	newPartial := func(machine int) *record.Partial {
		partial := &record.Partial{
			FormatVersion: record.FormatVersion, PlanID: runPlan.ID, LaunchTime: 1, Machine: machine, IsFinished: true,
			ProcessCounts: map[plan.Role]int{plan.RoleRelay: 5}, Measurements: record.NewMeasurements(),
		}
		for index := range runPlan.Buckets.List {
			for _, name := range []record.SeriesName{record.SeriesDeliveries, record.SeriesOwed, record.SeriesReceived} {
				partial.Measurements.AddToSeries(name, index, 1000)
			}
			partial.Measurements.AddAuditMessages(record.AuditProbe, index, 5)
		}
		partial.Measurements.EnsureHistogram(record.GetLatencyHistogram(0)).RecordDuration(time.Duration(1+machine) * time.Millisecond)
		return partial
	}
	droppers := runPlan.Pool.ListLoadIndependentDroppers()
	r := &result{plan: runPlan, coordinator: newPartial(0), worker: newPartial(1), dropperIndex: droppers[0].RelayIndex}
	ledger := record.LedgerRecord{Relays: map[int]*record.RelayOutcome{}, RefutedCartelFlagCount: 1}
	for _, relay := range runPlan.Pool.Relays {
		outcome := &record.RelayOutcome{ID: 1, Pay: 1000, AssignedPay: 1000, AvailablePay: 1000, PayTolerance: 5}
		ledger.Relays[relay.Index] = outcome
		switch {
		case relay.IsCartel:
			r.cartel, outcome.CaseGain = outcome, -50
		case relay.Index == r.dropperIndex:
			r.dropper, outcome.EjectedAt, outcome.CaseGain = outcome, new(30*time.Second), -500
		default:
			r.honest = outcome
		}
	}
	for epoch := range runPlan.Scenario.CountEpochs() {
		r.dropper.Epochs = append(r.dropper.Epochs, record.EpochPay{Kept: 200, Assigned: 200})
		ledger.Settlements = append(ledger.Settlements, record.SettlementRecord{
			Epoch: protocol.Epoch(epoch + 1), AcknowledgedAt: time.Duration(epoch+1) * (20*time.Second + 10*time.Millisecond),
		})
	}
	r.worker.Measurements.Relays[r.dropperIndex] = record.RelayRecord{OwedCount: 1000, FirstDropAt: new(10 * time.Second)}
	r.setLossPercent(r.dropperIndex, 20)
	r.coordinator.Coordinator = &record.CoordinatorRecord{Input: input, Droppers: droppers, Ledger: ledger, ExportSummary: "verified"}
	return r
}

// setLossPercent sets a relay's assigned loss from 10 s. Its sockets see no drop, as if its victims had left.
func (r *result) setLossPercent(relayIndex int, percent int64) {
	assigned, served := make([]int64, len(r.plan.Buckets.List)), make([]int64, len(r.plan.Buckets.List))
	for index, bucket := range r.plan.Buckets.List {
		if assigned[index], served[index] = 100, 100; bucket.Start >= 10*time.Second {
			served[index] -= percent
		}
	}
	r.worker.Measurements.Series[record.GetWithholdableSeries(relayIndex)] = slices.Repeat([]int64{20 * record.WithholdableScale}, len(assigned))
	r.coordinator.Measurements.Series[record.GetAssignedSeries(relayIndex)], r.worker.Measurements.Series[record.GetServedSeries(relayIndex)] = assigned, served
}

// keepDropper leaves the dropper in the network with keptPay of the 200 of each epoch.
func (r *result) keepDropper(keptPay int64) {
	r.dropper.EjectedAt, r.dropper.CaseGain = nil, 0
	for index := range r.dropper.Epochs {
		r.dropper.Epochs[index].Kept = keptPay
	}
}

// judge passes the partial results through their files.
func (r *result) judge(t *testing.T) *Report {
	directory := t.TempDir()
	require.NoError(t, record.WritePartial(directory, r.coordinator))
	require.NoError(t, record.WritePartial(directory, r.worker))
	partials, err := ReadPartials(directory)
	require.NoError(t, err)
	report, err := New(partials)
	require.NoError(t, err)
	return report
}

func TestReportHasTheFixedKeysAndMergedFigures(t *testing.T) {
	report := newResult(t).judge(t)
	require.Empty(t, report.Violations)
	require.Empty(t, report.Unjudged)
	require.InDelta(t, 0.2, report.Droppers[0].AssignedLoss, 1e-9)
	require.Equal(t, 1000.0, report.DeliveriesPerS)
	require.Equal(t, 0.005, report.AuditMessageShare)
	require.InEpsilon(t, 2, report.DeliveryP99Ms, 0.01)
	require.Equal(t, 20.0, *report.Droppers[0].EjectionDelayS)
	require.Equal(t, 50.0, report.SettlementMaxMs)

	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	for key := range strings.FieldsSeq(`relay_count stream_count subscriber_count process_count machine_count published_per_s
		deliveries_per_s delivery_p50_ms delivery_p99_ms delivery_ratio_min audit_message_share audit_byte_share droppers relay_id
		strategy measured_drop_fraction owed_per_s pay_ratio ejection_delay_s honest_ejections honest_slashes honest_pay_ratio_min
		cartel_net_gain flags_submitted juries_drawn epochs_settled epochs_unsettled settlement_max_ms assigned_loss kept_pay_ratio`) {
		require.Contains(t, string(encoded), `"`+key+`":`)
	}
	require.Contains(t, string(encoded), `"violations":[]`)
}

func TestEachViolationIsFound(t *testing.T) {
	for expected, plant := range map[string]func(*result){
		"P1: no export":                     func(r *result) { r.coordinator.Coordinator.ExportSummary = "" },
		"was slashed by 1":                  func(r *result) { r.honest.SlashedAmount = 1 },
		"was ejected at 5.0 s":              func(r *result) { r.honest.EjectedAt = new(5 * time.Second) },
		"was ejected before its first drop": func(r *result) { r.dropper.EjectedAt = new(5 * time.Second) },
		"was not ejected within 3 epochs":   func(r *result) { r.dropper.EjectedAt = nil },
		"was ejected only after 61 s":       func(r *result) { r.dropper.EjectedAt = new(71 * time.Second) },
		"no more than the 60 that it kept":  func(r *result) { r.dropper.CaseGain = -59 },
		"after deductions of 20":            func(r *result) { r.honest.Pay, r.honest.DeductedPay = 980, 20 },
		"41.0% of the positions":            func(r *result) { r.coordinator.Coordinator.Ledger.CartelPositionShare = 0.41 },
		"50.0% of the pay":                  func(r *result) { r.cartel.Pay = 9000 },
		"waited 5.0 s for a panel": func(r *result) {
			r.coordinator.Coordinator.Ledger.RecordWaits = []record.RecordWait{{Interval: workload.Interval{End: 5 * time.Second}}}
		},
		"although it had been available": func(r *result) { r.honest.UnexplainedSuspensionCount = 1 },
		"although its link had no fault": func(r *result) { r.honest.MaintenanceTimes = []time.Duration{50 * time.Second} },
		"lost deposits of 9000":          func(r *result) { r.honest.LostDeposits, r.honest.CaseGain = 9000, -9000 },
		"drew 35 of 100 seats": func(r *result) {
			ledger := &r.coordinator.Coordinator.Ledger
			ledger.SeatCount, ledger.CartelSeatCount, ledger.MaxCartelStakeShare = 100, 35, 0.15
		},
		"P4: audit messages reached 1.000": func(r *result) { r.worker.Measurements.AddAuditMessages(record.AuditLossReport, 49, 300) },
		"P5: the cartel gained 1":          func(r *result) { r.cartel.CaseGain = 1 },
		"P6: 1 of 5 epochs": func(r *result) {
			ledger := &r.coordinator.Coordinator.Ledger
			ledger.Settlements = ledger.Settlements[:4]
		},
		"for assigned time worth 1000":        func(r *result) { r.honest.Pay = 2000 },
		"P9: subscribers missed 1 of":         func(r *result) { r.worker.Measurements.AddToSeries(record.SeriesReceived, 3, -1) },
		"passed 1 published messages without": func(r *result) { r.worker.Measurements.Counters[record.CounterSilentSkips]++ },
		"P9: applications received 1":         func(r *result) { r.worker.Measurements.Counters[record.CounterBadMessages]++ },
		"for available time worth 1000":       func(r *result) { r.honest.Pay = 980 },
		"1 machines did not finish":           func(r *result) { r.worker.IsFinished = false },
		"crash: relay-1":                      func(r *result) { r.worker.Measurements.AddProblem("crash: relay-1") },
		"P6: from the ledger":                 func(r *result) { r.coordinator.Coordinator.Ledger.Problems = []string{"P6: from the ledger"} },
	} {
		planted := newResult(t)
		plant(planted)
		violations := planted.judge(t).Violations
		require.Len(t, violations, 1, expected)
		require.Contains(t, violations[0], expected)
	}
}

func TestAuditTrafficAfterAFallInLoadCountsTheEpochThatFundedIt(t *testing.T) {
	// The deliveries end with the first epoch, which has 20,000. Of that time no window but the first has any.
	judgeLateMessages := func(messageCount int) []string {
		fallen := newResult(t)
		for _, partial := range []*record.Partial{fallen.coordinator, fallen.worker} {
			for index, bucket := range fallen.plan.Buckets.List {
				if partial.Measurements.AddAuditMessages(record.AuditProbe, index, -5); bucket.Start >= fallen.plan.GetEpochLength() {
					partial.Measurements.AddToSeries(record.SeriesDeliveries, index, -1000)
				}
			}
		}
		index, _ := fallen.plan.Buckets.FindIndex(fallen.plan.GetEpochLength())
		fallen.worker.Measurements.AddAuditMessages(record.AuditProbe, index, messageCount)
		return fallen.judge(t).Violations
	}
	require.Empty(t, judgeLateMessages(190))
	require.Equal(t, []string{"P4: audit messages reached 1.050% of the deliveries of three epochs"}, judgeLateMessages(210))
}

func TestEachDropperIsHeldToItsRequirement(t *testing.T) {
	for _, test := range []struct {
		table                string
		lossPercent, keptPay int64
		expectedOutcome      Outcome
		expectedViolation    string
	}{
		{`"burst_only"`, 2, 200, OutcomePaid, "was not ejected"},
		{`"close_old"`, 9, 200, OutcomeHeld, ""},
		{`"close_old"`, 11, 200, OutcomePaid, "was not ejected"},
		{`"websocket_only", drop_fraction = 0.1`, 9, 200, OutcomeHeld, ""},
		{`"websocket_only", drop_fraction = 0.1`, 11, 200, OutcomePaid, "was not ejected"},
		{`"late"`, 20, 100, OutcomeUnpaid, "was not ejected"},
		{`"late", recognizes_relays = true`, 20, 100, OutcomeUnpaid, ""},
		{`"late", recognizes_relays = true`, 20, 167, OutcomeUnpaid, ""},
		{`"late", recognizes_relays = true`, 20, 170, OutcomePaid, "was not ejected"},
		{`"fake_outage", drop_fraction = 0.38, period_s = 60`, 38, 124, OutcomeUnpaid, ""},
		{`"fake_outage", drop_fraction = 0.38, period_s = 60`, 38, 160, OutcomePaid, "kept 640 of pay for deliveries worth 534"},
		{`"random", recognizes_auditors = true`, 100, 22, OutcomeUnpaid, ""},
		{`"random", recognizes_auditors = true`, 100, 30, OutcomePaid, ""},
		{`"random", recognizes_auditors = true`, 100, 56, OutcomePaid, "whose receipts were worth 700"},
		{`"random", recognizes_auditors = true`, 100, 80, OutcomePaid, "whose receipts were worth 700"},
		{`"join_and_leave"`, 100, 30, OutcomePaid, "lost 0, no more than"},
	} {
		planted := newResult(t, `"random"`, test.table, "billed_fraction", "websocket_fraction = 0.1, billed_fraction")
		planted.setLossPercent(planted.dropperIndex, test.lossPercent)
		planted.keepDropper(test.keptPay)
		report := planted.judge(t)
		require.Equal(t, test.expectedOutcome, report.Droppers[0].Outcome, test)
		require.InDelta(t, float64(test.keptPay)/200, report.Droppers[0].KeptPayRatio, 1e-9, test)
		require.Equal(t, 3, report.Droppers[0].KeptPayEpochs, "epoch 1 is not whole, and the withholding of epoch 5 is not due")
		require.Equal(t, test.expectedViolation == "", len(report.Violations) == 0, "%v: %v", test, report.Violations)
		require.Contains(t, strings.Join(report.Violations, "\n"), test.expectedViolation)
	}
}

func TestOnlyServedBilledSubscribersExcuseKeptPay(t *testing.T) {
	for servedPay, violationCount := range map[int64]int{20: 0, 16: 1} {
		planted := newResult(t, `"random"`, `"subscriber_selective", recognizes_auditors = true`)
		planted.keepDropper(200)
		planted.worker.Measurements.Series[record.GetServedWithholdableSeries(planted.dropperIndex)] =
			slices.Repeat([]int64{servedPay * record.WithholdableScale}, len(planted.plan.Buckets.List))
		require.Len(t, planted.judge(t).Violations, violationCount)
	}
}

func TestSmallNetworkMustEjectForPathFaults(t *testing.T) {
	for _, table := range []string{`"late"`, `"random"`, `"random", variant = "all_frames", drop_fraction = 1.0`} {
		planted := newResult(t, `"random"`, table)
		planted.keepDropper(100)
		report := planted.judge(t)
		require.Contains(t, strings.Join(report.Violations, "\n"), "was not ejected", table)
		require.Empty(t, report.Unjudged, table)
	}
}

func TestNetworkWithoutSentinelMustEjectDropperThatRecognizesRelays(t *testing.T) {
	planted := newResult(t, `"random"`, `"random", recognizes_relays = true`, "relays = { count = 10 }", "relays = { count = 10 }\nsponsors = { sentinel = false }")
	planted.keepDropper(0)
	require.Contains(t, strings.Join(planted.judge(t).Violations, "\n"), "was not ejected")
}

func TestForbiddenSlashAndLostAudienceAreFound(t *testing.T) {
	slashed := newResult(t, `"random"`, `"declared_gaps"`)
	slashed.dropper.SlashedAmount = 400
	require.Contains(t, slashed.judge(t).Violations[0], "was slashed by 400")

	phantom := newResult(t, `"random"`, `"phantom_audience"`)
	phantom.worker.Measurements.AddToSeries(record.GetEqualShareSeries(phantom.dropperIndex), 6, 4000)
	require.Contains(t, phantom.judge(t).Violations[0], "kept only 25% of its share")
}

func TestFloodMustHappenAndItsTargetMustServe(t *testing.T) {
	flooded := newResult(t, "flags_per_min = 1", "floods_targets = true, flag_target_count = 2")
	require.Contains(t, flooded.judge(t).Violations[0], "opened no subscription")
	flooded.worker.Measurements.Counters[record.CounterFloodSubscriptions]++
	require.Empty(t, flooded.judge(t).Violations)
	for _, relay := range flooded.plan.Pool.Relays {
		flooded.setLossPercent(relay.Index, 20)
	}
	require.Contains(t, flooded.judge(t).Violations[0], "a target failed 18.0%")
}

func TestBilledLiarsMayWithholdOnlyTheirLimitsFromTheirOwnVictim(t *testing.T) {
	attacked := newResult(t, "flags_per_min = 1", "subscriber_share = 0.01, billed_fraction = 1.0") // One limit of 50 for 5 epochs.
	attacked.worker.Measurements.Counters[record.GetFalseReceiptCounter(2)] = 5
	attacked.honest.ID, attacked.honest.Pay, attacked.honest.DeductedPay = 2, 750, 250
	require.Empty(t, attacked.judge(t).Violations)
	attacked.honest.Pay, attacked.honest.DeductedPay = 730, 270
	require.Len(t, attacked.judge(t).Violations, 1)
	attacked.honest.ID, attacked.honest.Pay, attacked.honest.DeductedPay = 3, 980, 20
	require.Len(t, attacked.judge(t).Violations, 1)
}

func TestAllowedLossExcusesNoDeduction(t *testing.T) {
	lossy := newResult(t, "count = 10 ", "count = 10, loss_rate = 0.01 ")
	lossy.honest.Pay, lossy.honest.DeductedPay = 980, 20
	require.Len(t, lossy.judge(t).Violations, 1)
}

func TestShortRunStatesWhatItCannotJudge(t *testing.T) {
	short := newResult(t, "duration_s = 100", "duration_s = 20")
	short.keepDropper(200)
	short.worker.Measurements.AddAuditMessages(record.AuditProbe, 0, 300)
	report := short.judge(t)
	require.Empty(t, report.Violations)
	require.Equal(t, 0.02, report.AuditWindowShareMax)
	require.Len(t, report.Unjudged, 2)
	require.Contains(t, report.Unjudged[0], "P4: the run has no three whole epochs; audit messages were 2.000%")
	require.Contains(t, report.Unjudged[1], "P3: the run ends before the deadline")
	short.worker.Measurements.AddAuditMessages(record.AuditProbe, 0, 280)
	require.Contains(t, short.judge(t).Violations[0], "P4")
}

func TestOnlyTheLossOfALedgerMajorityExtendsTheDeadline(t *testing.T) {
	late := newResult(t)
	late.dropper.EjectedAt, late.dropper.Pay = new(75*time.Second), 0
	downtime := workload.Interval{Start: 20 * time.Second, End: 30 * time.Second}
	late.worker.LedgerDowntimes = []record.LedgerDowntime{{Interval: downtime, LedgerIndex: 0}}
	require.Len(t, late.judge(t).Violations, 1)
	late.coordinator.LedgerDowntimes = []record.LedgerDowntime{{Interval: downtime, LedgerIndex: 1}}
	require.Empty(t, late.judge(t).Violations)
}

// The dropper is ejected 5 s late. Each of the ten sponsor nodes' sites follows site_shares, and the first two run sentinels.
func TestOnlyAFaultThatCutsOffTheDropperExtendsItsDeadline(t *testing.T) {
	const partition = `{ kind = "partition", at_s = 20, duration_s = 10, minority_sites = [%d] }`
	for _, test := range []struct {
		siteShares, ledgerSites, event string
		isExcused                      bool
	}{
		{"[1.0, 0.0]", "[0, 0, 1]", fmt.Sprintf(partition, 1), false},
		{"[1.0, 0.0]", "[0, 1, 1]", fmt.Sprintf(partition, 0), true},
		{"[1.0, 0.0]", "[0, 0, 1]", `{ kind = "sponsor_restart", at_s = 20, duration_s = 10, process_fraction = 0.1 }`, false},
		{"[1.0, 0.0]", "[0, 0, 1]", `{ kind = "sponsor_restart", at_s = 20, duration_s = 10, process_fraction = 1.0 }`, true},
	} {
		late := newResult(t, "seed = 1", fmt.Sprintf("seed = 1\nnetwork = { site_shares = %s, ledger_sites = %s }\nevent = [%s]", test.siteShares, test.ledgerSites, test.event))
		late.dropper.EjectedAt, late.dropper.Pay = new(75*time.Second), 0
		violations := late.judge(t).Violations
		require.Equal(t, test.isExcused, len(violations) == 0, "%v: %v", test, violations)
	}
}

func TestLossInAPlannedOutageDoesNotCountAgainstAHeldDropper(t *testing.T) {
	for event, expected := range map[string]Outcome{
		"": OutcomePaid,
		`{ kind = "relay_outage", at_s = 40, duration_s = 10, relay_fraction = 1.0 }`: OutcomeHeld,
		`{ kind = "relay_outage", at_s = 5, duration_s = 90, relay_fraction = 1.0 }`:  OutcomePaid, // Most buckets are disturbed, so all count.
	} {
		planted := newResult(t, `"random"`, `"close_old"`, "seed = 1", "seed = 1\nevent = ["+event+"]")
		planted.setLossPercent(planted.dropperIndex, 5)
		clear(planted.worker.Measurements.Series[record.GetServedSeries(planted.dropperIndex)][20:25])
		planted.keepDropper(200)
		require.Equal(t, expected, planted.judge(t).Droppers[0].Outcome)
	}
}

func TestMaintenanceExcusesNoSilentDropper(t *testing.T) {
	for _, variant := range []string{"maintenance_early", "maintenance_flagged"} {
		planted := newResult(t, `"random"`, fmt.Sprintf(`"join_and_leave", variant = %q`, variant))
		planted.setLossPercent(planted.dropperIndex, 100)
		planted.keepDropper(30)
		planted.dropper.MaintenanceTimes = []time.Duration{13 * time.Second}
		require.Contains(t, strings.Join(planted.judge(t).Violations, "\n"), "that it kept for what it did not deliver", variant)
		planted.dropper.Pay += 100
		require.Contains(t, strings.Join(planted.judge(t).Violations, "\n"), "its time outside maintenance was worth 1000", variant)
	}
}

func TestToleratedFaultsExcuseLossButNoSlash(t *testing.T) {
	faulty := newResult(t)
	faulty.worker.ToleratesFaults, faulty.worker.IsFinished = true, false
	faulty.worker.Measurements.AddToSeries(record.SeriesReceived, 3, -1)
	report := faulty.judge(t)
	require.Empty(t, report.Violations)
	require.Len(t, report.Warnings, 2)
	faulty.honest.SlashedAmount = 1
	require.Len(t, faulty.judge(t).Violations, 1)
}

func TestPartialsOfAnotherRunAreRefused(t *testing.T) {
	mixed := newResult(t)
	_, err := New([]*record.Partial{mixed.worker})
	require.ErrorContains(t, err, "coordinator's")
	mixed.worker.LaunchTime++
	_, err = New([]*record.Partial{mixed.coordinator, mixed.worker})
	require.ErrorContains(t, err, "machine 1 belongs to another run")
}

func TestVersion1PartialsStillMerge(t *testing.T) {
	partials, err := ReadPartials("testdata/version1")
	require.NoError(t, err)
	report, err := New(partials)
	require.NoError(t, err)
	require.Positive(t, report.DeliveryP99Ms)
	require.Equal(t, 1.0, report.DeliveryRatioMin)
}

func TestVersion2PartialsStillMerge(t *testing.T) {
	partials, err := ReadPartials("testdata/version2")
	require.NoError(t, err)
	report, err := New(partials)
	require.NoError(t, err)
	servesOnlyAuditors := report.Droppers[len(report.Droppers)-1]
	require.InDelta(t, 1, servesOnlyAuditors.AssignedLoss, 0.02)
	require.Equal(t, 2, servesOnlyAuditors.KeptPayEpochs)
}

func TestProcessorShortageIsAWarningAndExcusesNothing(t *testing.T) {
	r := newResult(t)
	r.worker.Measurements.EnsureHistogram(record.HistogramTimerDelay).RecordDuration(3 * time.Second)
	r.worker.Measurements.AddToSeries(record.SeriesOwed, 0, 1)
	report := r.judge(t)
	require.Contains(t, strings.Join(report.Warnings, "\n"), "waited 3.0 s for a processor")
	require.Contains(t, strings.Join(report.Violations, "\n"), "P9")
}

func TestMissingMessageIsPermittedOnlyWhileItsStreamIsUnserved(t *testing.T) {
	for _, test := range []struct{ streamIndex, second, violationCount int }{{0, 6, 0}, {0, 5, 1}, {0, 8, 1}, {1, 6, 1}} {
		planted := newResult(t)
		planted.coordinator.Coordinator.Ledger.UnservedPeriods = map[int][]workload.Interval{0: {{Start: 6 * time.Second, End: 8 * time.Second}}}
		planted.worker.Measurements.AddToSeries(record.SeriesReceived, test.second/2, -1)
		planted.worker.Measurements.AddMissingMessages(test.streamIndex, test.second, 1, workload.Interval{End: workload.Never})
		report := planted.judge(t)
		require.Len(t, report.Violations, test.violationCount, "%+v", test)
		require.EqualValues(t, 1-test.violationCount, report.UnservedMissingCount)
		require.Less(t, report.DeliveryRatioMin, 1.0)
	}
}

// The stream is unserved from 30 s to 50 s. A heartbeat of 2 s and a deadline of 5 s reveal a concealed message.
func TestConcealedMessageIsPermittedOnlyInAGapOfTheUnservedPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		second         int
		gapTimes       []time.Duration
		violationCount int
	}{
		"gaps in the period":               {23, []time.Duration{30 * time.Second, 49 * time.Second}, 0},
		"an honest relay had time for it":  {22, []time.Duration{35 * time.Second}, 1},
		"published after the period":       {50, []time.Duration{49 * time.Second}, 1},
		"one gap before the period":        {23, []time.Duration{35 * time.Second, 29 * time.Second}, 1},
		"one gap after the period":         {23, []time.Duration{50 * time.Second, 35 * time.Second}, 1},
		"one subscription reported no gap": {23, []time.Duration{35 * time.Second, workload.Never}, 1},
	} {
		planted := newResult(t, "[{ count = 1 }]", "[{ count = 1, deadline_s = 5 }]")
		planted.coordinator.Coordinator.Ledger.UnservedPeriods = map[int][]workload.Interval{0: {{Start: 30 * time.Second, End: 50 * time.Second}}}
		for index, gapTime := range test.gapTimes {
			measurements := []*record.Partial{planted.worker, planted.coordinator}[index].Measurements
			measurements.AddToSeries(record.SeriesReceived, test.second/2, -1)
			measurements.AddMissingMessages(0, test.second, 1, workload.Interval{Start: gapTime, End: gapTime})
		}
		require.Len(t, planted.judge(t).Violations, test.violationCount, name)
	}
}

func TestGoodputShowsACollapsePastSaturationAndTheEndOfTheRecovery(t *testing.T) {
	r := newResult(t, "seed = 1\n", `seed = 1
phase = [{ name = "base", at_s = 0 }, { name = "peak", at_s = 20, best_effort = true }, { name = "collapse", at_s = 40, best_effort = true }, { name = "recovered", at_s = 60 }]
`)
	for index, bucket := range r.plan.Buckets.List {
		r.worker.Measurements.AddToSeries(record.SeriesOwed, index, []int64{0, 18_000, 98_000, 0}[bucket.PhaseIndex])
		r.worker.Measurements.AddToSeries(record.SeriesDeliveries, index, []int64{0, 10_000, 2000, 0}[bucket.PhaseIndex])
	}
	for range 2000 {
		r.coordinator.Measurements.EnsureHistogram(record.HistogramLateArrival).RecordDuration(65 * time.Second)
	}
	r.worker.Measurements.EnsureHistogram(record.HistogramLateArrival).RecordDuration(75 * time.Second)
	report := r.judge(t)
	for index, expected := range []float64{1, 1, 1.0 / 3, 1} {
		require.InDelta(t, expected, report.Phases[index].GoodputShare, 1e-9, report.Phases[index].Name)
	}
	require.InDelta(t, 65, report.BacklogEndS, 1)
	require.InDelta(t, 75, report.LastLateDeliveryS, 1)
}
