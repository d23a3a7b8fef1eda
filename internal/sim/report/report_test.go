package report

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const testScenario = `name = "report"
seed = 1
run = { duration_s = 100, epoch_s = 20, ledger_replicas = 3 }
relays = { count = 10 }
subscribers = { count = 0 }
cartel = { relay_share = 0.1, flags_per_min = 1 }
stream_tier = [{ count = 1 }]
dropper = [{ strategy = "random" }, { strategy = "fake_outage", drop_fraction = 0.5 }]
`

// result is a two-machine run that keeps every promise.
type result struct {
	coordinator, worker     *record.Partial
	honest, dropper, cartel *record.RelayOutcome
}

func newResult(t *testing.T) *result {
	input := plan.Input{ScenarioText: testScenario, Hosts: []plan.Host{{Name: "a"}, {Name: "b"}}, BasePort: plan.DefaultBasePort}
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
			partial.Measurements.AddToSeries(record.SeriesAuditMessages, index, 5)
		}
		partial.Measurements.GetHistogram(record.GetLatencyHistogram(0)).RecordDuration(time.Duration(1+machine) * time.Millisecond)
		return partial
	}
	r := &result{coordinator: newPartial(0), worker: newPartial(1)}
	droppers := runPlan.Pool.ListLoadIndependentDroppers()[:1]
	ledger := record.LedgerRecord{Relays: map[int]*record.RelayOutcome{}, RefutedCartelFlagCount: 1}
	for _, relay := range runPlan.Pool.Relays {
		outcome := &record.RelayOutcome{ID: 1, Pay: 1000, AssignedPay: 1000, AvailablePay: 1000, PayTolerance: 5}
		ledger.Relays[relay.Index] = outcome
		switch {
		case relay.IsCartel:
			r.cartel, outcome.CaseGain = outcome, -50
		case relay.Index == droppers[0].RelayIndex:
			r.dropper, outcome.EjectedAt, outcome.Pay = outcome, new(30*time.Second), 330
		default:
			r.honest = outcome
		}
	}
	for epoch := range 5 {
		ledger.Settlements = append(ledger.Settlements, record.SettlementRecord{
			Epoch: protocol.Epoch(epoch + 1), AcknowledgedAt: time.Duration(epoch+1) * (20*time.Second + 10*time.Millisecond),
		})
	}
	r.worker.Measurements.Relays[droppers[0].RelayIndex] = record.RelayRecord{OwedCount: 1000, DroppedCount: 100, FirstDropAt: new(10 * time.Second)}
	r.coordinator.Coordinator = &record.CoordinatorRecord{Input: input, Droppers: droppers, Ledger: ledger, ExportSummary: "verified"}
	return r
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
	require.Equal(t, 400.0, report.DeliveriesPerS)
	require.Equal(t, 0.005, report.AuditMessageShare)
	require.InEpsilon(t, 2, report.DeliveryP99Ms, 0.01)
	require.Equal(t, 20.0, *report.Droppers[0].EjectionDelayS)
	require.Equal(t, 50.0, report.SettlementMaxMs)

	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	for key := range strings.FieldsSeq(`relay_count stream_count subscriber_count process_count machine_count published_per_s
		deliveries_per_s delivery_p50_ms delivery_p99_ms delivery_ratio_min audit_message_share audit_byte_share droppers relay_id
		strategy measured_drop_fraction owed_per_s pay_ratio ejection_delay_s honest_ejections honest_slashes honest_pay_ratio_min
		cartel_net_gain flags_submitted juries_drawn epochs_settled epochs_unsettled settlement_max_ms`) {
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
		"less than its pay":                 func(r *result) { r.dropper.Pay = 340 },
		"fake_outage dropper":               func(r *result) { r.coordinator.Coordinator.Droppers[0].TableIndex, r.dropper.Pay = 1, 680 },
		"although it had been available":    func(r *result) { r.honest.UnexplainedSuspensionCount = 1 },
		"lost deposits of 9000":             func(r *result) { r.honest.LostDeposits, r.honest.CaseGain = 9000, -9000 },
		"drew 35 of 100 seats": func(r *result) {
			ledger := &r.coordinator.Coordinator.Ledger
			ledger.SeatCount, ledger.CartelSeatCount, ledger.MaxCartelStakeShare = 100, 35, 0.15
		},
		"P4: audit messages reached 1.000": func(r *result) { r.worker.Measurements.AddToSeries(record.SeriesAuditMessages, 19, 120) },
		"metered 0 of socket_bytes":        func(r *result) { r.worker.Measurements.AddToSeries(record.SeriesObservedAuditBytes, 3, 200_000) },
		"P5: the cartel gained 1":          func(r *result) { r.cartel.CaseGain = 1 },
		"P6: 1 of 5 epochs": func(r *result) {
			ledger := &r.coordinator.Coordinator.Ledger
			ledger.Settlements = ledger.Settlements[:4]
		},
		"for assigned time worth 1000":  func(r *result) { r.honest.Pay = 2000 },
		"P7: subscribers missed 1 of":   func(r *result) { r.worker.Measurements.AddToSeries(record.SeriesReceived, 3, -1) },
		"P7: applications received 1":   func(r *result) { r.worker.Measurements.Counters[record.CounterBadMessages]++ },
		"for available time worth 1000": func(r *result) { r.honest.Pay = 980 },
		"1 machines did not finish":     func(r *result) { r.worker.IsFinished = false },
		"crash: relay-1":                func(r *result) { r.worker.Measurements.AddProblem("crash: relay-1") },
		"P6: from the ledger":           func(r *result) { r.coordinator.Coordinator.Ledger.Problems = []string{"P6: from the ledger"} },
	} {
		planted := newResult(t)
		plant(planted)
		violations := planted.judge(t).Violations
		require.Len(t, violations, 1, expected)
		require.Contains(t, violations[0], expected)
	}
}

func TestUndercountIsAViolationAndStillCounts(t *testing.T) {
	for _, kind := range record.ListObservedKinds() {
		planted := newResult(t)
		planted.worker.Measurements.AddToSeries(record.GetMeteredSeries(kind), 3, 5)
		planted.coordinator.Measurements.AddToSeries(record.GetObservedSeries(kind), 3, 205)
		report := planted.judge(t)
		require.Equal(t, 0.01, report.AuditMessageShare, kind)
		expected := fmt.Sprintf("P4: the daemons metered 5 of %s, but the simulator observed 205", kind)
		require.Equal(t, kind != audit.KindLossReport, slices.Contains(report.Violations, expected), kind)
	}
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
