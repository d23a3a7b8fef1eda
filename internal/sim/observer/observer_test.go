package observer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// Ledger node 0 is in site 0 and nodes 1 and 2 are in site 1, so site 0 has no majority from 40 s to 80 s.
const testScenario = `name = "observer"
seed = 1
run = { duration_s = 100, epoch_s = 60 }
network = { site_shares = [0.0, 1.0], ledger_sites = [0, 1, 1] }
relays = { count = 2, stake_zipf_exponent = 0 }
subscribers = { count = 0 }
sponsors = { deposit_epochs = 2 }
stream_tier = [{ count = 1, relays_min = 2, relays_max = 2, pay_per_epoch = 1000 }]
event = [{ kind = "partition", at_s = 40, duration_s = 40, minority_sites = [0] }]
`

// history is a correct run: two relays share one stream for an epoch, and then relay 2 is ejected.
type history struct {
	plan       *plan.Plan
	settlement *apiv1.Settlement
	ejection   *apiv1.Case
	// settlementReporters are the ledger nodes that report the settlement at once; the others do after the partition.
	settlementReporters []int
	state               *FinalState
	isSettlementLost    bool
	// extend runs before the final check.
	extend func(*Observer)
}

func newHistory(t *testing.T) *history {
	runPlan, err := plan.New(plan.Input{ScenarioText: testScenario, Hosts: []plan.Host{{Name: "127.0.0.1"}}, BasePort: plan.DefaultBasePort})
	require.NoError(t, err)
	relays := runPlan.Processes[plan.RoleRelay]
	return &history{
		plan: runPlan, settlementReporters: []int{1, 2}, extend: func(*Observer) {},
		settlement: &apiv1.Settlement{
			Epoch: 1, TotalPaid: 1000, Payments: []*apiv1.Payment{{RelayId: 1, Amount: 500}, {RelayId: 2, Amount: 500}},
			Charges: []*apiv1.StreamCharge{{StreamId: 1, Amount: 1000}},
		},
		ejection: &apiv1.Case{Id: 1, AccusedId: 2, Verdict: apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, SlashedAmount: 400, Panels: []*apiv1.Panel{{
			Seats: append(slices.Repeat([]uint32{1}, 11), slices.Repeat([]uint32{2}, 10)...),
			Votes: []*apiv1.Vote{{JurorId: 1, SeatCount: 21, Ballot: &apiv1.CastVote{Finding: apiv1.Finding_FINDING_GUILTY}}},
		}}},
		state: &FinalState{
			Status: &apiv1.NetworkStatus{Treasury: 400},
			Relays: []*apiv1.Relay{
				{Id: 1, Address: relays[0].Address, Stake: 1000, Bond: 42, TotalPaid: 500},
				{Id: 2, Address: relays[1].Address, Stake: 642, TotalPaid: 500, Status: apiv1.RelayStatus_RELAY_STATUS_EJECTED},
			},
			Streams:       []*apiv1.Stream{{Id: 1, TotalFunded: 2000, TotalPaid: 1000, Deposit: 1000}},
			OwnerBalances: []protocol.Amount{500, 500},
			OtherBalances: 2*plan.GenesisBalance - 4084,
		},
	}
}

func (h *history) getSettlementEvent() *apiv1.Event {
	return &apiv1.Event{Kind: &apiv1.Event_EpochSettled{EpochSettled: h.settlement}}
}

func (h *history) observe() record.LedgerRecord {
	observer := New(h.plan)
	for index, relay := range h.state.Relays {
		observer.RecordEvent(1, uint64(index+1), &apiv1.Event{Kind: &apiv1.Event_RelayChanged{RelayChanged: relay}}, -workload.Never)
	}
	observer.RecordRoute(&apiv1.StreamRoute{StreamId: 1, Relays: []*apiv1.RelayEndpoint{{RelayId: 1}, {RelayId: 2}}}, -workload.Never)
	for _, ledgerIndex := range h.settlementReporters {
		observer.RecordEvent(ledgerIndex, 3, h.getSettlementEvent(), 60*time.Second)
	}
	for ledgerIndex := range 3 {
		observer.RecordEvent(ledgerIndex, 3, h.getSettlementEvent(), 81*time.Second)
	}
	observer.RecordEvent(1, 4, &apiv1.Event{Kind: &apiv1.Event_CaseClosed{CaseClosed: h.ejection}}, 90*time.Second)
	h.extend(observer)
	settlements := map[protocol.Epoch]*apiv1.Settlement{1: h.settlement}
	if h.isSettlementLost {
		settlements[1] = nil
	}
	observer.CheckFinalState(h.state, settlements)
	return observer.GetRecord()
}

func TestCorrectHistoryHasNoProblem(t *testing.T) {
	observed := newHistory(t).observe()
	require.Empty(t, observed.Problems)
	require.InDelta(t, 500, observed.Relays[0].AvailablePay, 1e-6)
	require.EqualValues(t, 500, observed.Relays[0].Pay)
	require.Equal(t, 90*time.Second, *observed.Relays[1].EjectedAt)
	require.EqualValues(t, -400, observed.Relays[1].CaseGain)
	require.EqualValues(t, 100, observed.Relays[1].NetGain)
}

func TestAnEjectedRelaysShareMayStayInAShortDeposit(t *testing.T) {
	for deposit, isExplained := range map[protocol.Amount]bool{1250: true, 1350: false} {
		short := newHistory(t)
		short.plan.Streams[0].Deposit, short.state.Streams[0].TotalFunded = deposit, uint64(deposit)
		short.settlement.Charges[0].Shortfall = 1
		short.extend = func(o *Observer) { o.getOutcome(2).EjectedAt = new(30 * time.Second) }
		require.Equal(t, isExplained, len(short.observe().Problems) == 0)
	}
}

func TestOnlyADowntimeExplainsASuspension(t *testing.T) {
	for unexplainedCount, restarts := range [][]workload.Interval{{{Start: 70 * time.Second, End: 85 * time.Second}}, nil} {
		suspended := newHistory(t)
		suspended.plan.Pool.Relays[1].Restarts, suspended.ejection.Verdict = restarts, apiv1.Verdict_VERDICT_SUSPENDED
		require.Equal(t, unexplainedCount, suspended.observe().Relays[1].UnexplainedSuspensionCount)
	}
}

func newDeductionEvent(relayID uint32, amount uint64) *apiv1.Event {
	return &apiv1.Event{Kind: &apiv1.Event_Court{Court: &apiv1.CourtEvent{Deductions: []*apiv1.PayDeduction{{RelayId: relayID, Epoch: 1, Amount: amount}}}}}
}

func TestKeptPayExcludesDeductionsAndForfeits(t *testing.T) {
	penalized := newHistory(t)
	forfeit := &apiv1.Movement{Kind: apiv1.MovementKind_MOVEMENT_KIND_PAY_FORFEIT, Amount: 300, Source: &apiv1.Holding{RelayId: 2}}
	penalized.extend = func(o *Observer) {
		o.RecordEvent(1, 5, newDeductionEvent(1, 100), 95*time.Second)
		o.RecordEvent(1, 6, &apiv1.Event{Kind: &apiv1.Event_MoneyMoved{MoneyMoved: &apiv1.Movements{Movements: []*apiv1.Movement{forfeit}}}}, 95*time.Second)
	}
	observed := penalized.observe()
	require.Equal(t, []record.EpochPay{{Kept: 400, Assigned: 500}}, observed.Relays[0].Epochs)
	require.Equal(t, []record.EpochPay{{Kept: 200, Assigned: 500}}, observed.Relays[1].Epochs)
}

func TestRecordWaitsUntilTheNextPanelExceptBehindAFollowUpJury(t *testing.T) {
	for _, test := range []struct {
		runningKind   apiv1.PanelKind
		charge        apiv1.Charge
		expectedStart time.Duration
	}{
		{apiv1.PanelKind_PANEL_KIND_SCREENING, apiv1.Charge_CHARGE_UNAVAILABLE, 81 * time.Second},
		{apiv1.PanelKind_PANEL_KIND_FIRST_JURY, apiv1.Charge_CHARGE_UNAVAILABLE, 81 * time.Second},
		{apiv1.PanelKind_PANEL_KIND_FOLLOW_UP_JURY, apiv1.Charge_CHARGE_DROPPING, 81 * time.Second},
		{apiv1.PanelKind_PANEL_KIND_FOLLOW_UP_JURY, apiv1.Charge_CHARGE_UNAVAILABLE, 85 * time.Second},
	} {
		delayed := newHistory(t)
		delayed.ejection.SentinelEvidence, delayed.ejection.ClosedAtMs = []*apiv1.SentinelEvidence{{FiledAtMs: 1000, Record: &apiv1.SentinelRecord{Charge: test.charge}}}, 10_000
		delayed.ejection.Panels[0].DrawnAtMs = 8000
		running := &apiv1.Panel{Kind: test.runningKind, DrawnAtMs: 500, Seats: []uint32{1}, Votes: []*apiv1.Vote{{CastAtMs: 5000}}}
		delayed.ejection.Panels = slices.Insert(delayed.ejection.Panels, 0, running)
		expected := record.RecordWait{Interval: workload.Interval{Start: test.expectedStart, End: 88 * time.Second}, RelayIndex: 1, FollowUpTime: test.expectedStart - 81*time.Second}
		require.Equal(t, []record.RecordWait{expected}, delayed.observe().RecordWaits, test)
	}
}

func TestHistoryListsClosedAndOpenCases(t *testing.T) {
	planted := newHistory(t)
	filed := &apiv1.SentinelRecord{Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true, Samples: &apiv1.SampleSummary{SampleCount: 40, UnavailableCount: 4}}
	planted.state.Status.LaunchTimeMs, planted.ejection.ClosedAtMs = 1000, 10_000
	planted.state.OpenCases = []*apiv1.Case{{Id: 2, AccusedId: 1, SentinelEvidence: []*apiv1.SentinelEvidence{{FiledAtMs: 3000, Record: filed}}}}
	panel := planted.ejection.Panels[0]
	panel.Kind, panel.DrawnAtMs, panel.SeatMessageBudget, panel.Votes[0].CastAtMs = apiv1.PanelKind_PANEL_KIND_FIRST_JURY, 5000, 60, 9000
	relays := planted.observe().Relays
	require.Equal(t, []record.CaseStep{{AtS: 2, CaseID: 2, Kind: "path_fault_accusation", Detail: "unavailable; 4 of 40 samples failed"}}, relays[0].History)
	require.Equal(t, []record.CaseStep{
		{AtS: 4, CaseID: 1, Kind: "first_jury", Detail: "60 messages a seat; 21 seats, 21 guilty by 8 s"},
		{AtS: 9, CaseID: 1, Kind: "verdict", Detail: "ejected_and_slashed"},
	}, relays[1].History)
}

func TestEachViolationIsFound(t *testing.T) {
	for expected, plant := range map[string]func(*history){
		"without the majority of a 21-seat jury": func(h *history) { h.ejection.Panels[0].Seats[0] = 2 },
		"ejected without a recorded verdict":     func(h *history) { h.state.Relays[0].Status = apiv1.RelayStatus_RELAY_STATUS_EJECTED },
		"relay 1 was paid twice":                 func(h *history) { h.settlement.Payments[1].RelayId = 1 },
		"payments of epoch 1 sum to 1001":        func(h *history) { h.settlement.Payments[1].Amount++ },
		"above its pay_per_epoch":                func(h *history) { h.settlement.Charges[0].Amount++ },
		"the charges of epoch 1 sum to 999":      func(h *history) { h.settlement.Charges[0].Amount-- },
		"has a shortfall in epoch 1":             func(h *history) { h.settlement.Charges[0].Shortfall = 1 },
		"above its deposits of 2000":             func(h *history) { h.state.Streams[0].TotalPaid = 2001 },
		"money is not conserved":                 func(h *history) { h.state.OwnerBalances[0]++ },
		"was funded with 2100":                   func(h *history) { h.state.Streams[0].TotalFunded += 100 },
		"cannot be read back":                    func(h *history) { h.isSettlementLost = true },
		"decided the settlement of epoch 1":      func(h *history) { h.settlementReporters = []int{0} },
		"epoch 1 was settled when epoch 2 was next": func(h *history) {
			h.extend = func(o *Observer) { o.RecordEvent(1, 5, h.getSettlementEvent(), 95*time.Second) }
		},
		"exceed its pay for epoch 1": func(h *history) {
			h.extend = func(o *Observer) { o.RecordEvent(1, 5, newDeductionEvent(1, 501), 95*time.Second) }
		},
		"event 4 that differs": func(h *history) {
			h.extend = func(o *Observer) { o.RecordEvent(2, 4, h.getSettlementEvent(), 95*time.Second) }
		},
		"acknowledged on the minority side": func(h *history) {
			h.extend = func(o *Observer) {
				o.RecordTopUp(0, 0, 0, workload.Interval{Start: 50 * time.Second, End: 51 * time.Second})
			}
		},
		"but 2100 was acknowledged": func(h *history) {
			h.extend = func(o *Observer) {
				o.RecordTopUpAttempt(0, 100)
				o.RecordTopUp(0, 100, 1, workload.Interval{})
			}
		},
	} {
		planted := newHistory(t)
		plant(planted)
		require.Contains(t, strings.Join(planted.observe().Problems, "\n"), expected)
	}
}
