package history

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const (
	insufficientFunds = apiv1.RejectionCode_REJECTION_CODE_INSUFFICIENT_FUNDS
	feeUnpaid         = apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID
)

func newInterval(startSeconds, endSeconds int) Interval {
	return Interval{time.Duration(startSeconds) * time.Second, time.Duration(endSeconds) * time.Second}
}

func newCall(nodeID uint64, startSeconds, endSeconds int) Call {
	return Call{nodeID, newInterval(startSeconds, endSeconds)}
}

func newSettlement(epoch, depositAfter uint64) *apiv1.Event {
	return &apiv1.Event{Kind: &apiv1.Event_EpochSettled{EpochSettled: &apiv1.Settlement{
		Epoch: epoch, EpochEndMs: int64(epoch) * 10_000, SettledAtMs: int64(epoch) * 10_000, TotalPaid: 10,
		Payments: []*apiv1.Payment{{RelayId: 1, Amount: 10, UnpaidMs: 2_000}},
		Charges:  []*apiv1.StreamCharge{{StreamId: 1, Amount: 10, DepositAfter: depositAfter, RelayIds: []uint32{1}, RelayAmounts: []uint64{10}}},
	}}}
}

// newEjection has 14 seats of relay 1, which votes to eject, and 7 of the accused.
func newEjection(accusedID uint32) *apiv1.Case {
	return &apiv1.Case{Id: 1, AccusedId: accusedID, Verdict: apiv1.Verdict_VERDICT_EJECTED, Panels: []*apiv1.Panel{{
		BeaconRound: 9, Seats: append(slices.Repeat([]uint32{1}, 14), slices.Repeat([]uint32{2}, 7)...),
		Votes: []*apiv1.Vote{{JurorId: 1, Ballot: &apiv1.CastVote{Finding: apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE}}},
	}}}
}

// newSuspension has 11 seats of relay 1, which cannot reach relay 5, and 10 of relay 2.
func newSuspension() *apiv1.Case {
	return &apiv1.Case{Id: 2, AccusedId: 5, Verdict: apiv1.Verdict_VERDICT_SUSPENDED, Panels: []*apiv1.Panel{{
		Seats: append(slices.Repeat([]uint32{1}, 11), slices.Repeat([]uint32{2}, 10)...),
		Votes: []*apiv1.Vote{{JurorId: 1, Ballot: &apiv1.CastVote{Finding: apiv1.Finding_FINDING_UNAVAILABLE}}},
	}}}
}

// newValidHistory has node 5 cut off from 10 s to 20 s, two settled epochs, an ejection of relay 2, and a suspension of the dead relay 5.
func newValidHistory() *History {
	payer, payee := Counter{1, 0}, Counter{1, 1}
	first := newSettlement(1, 5)
	return &History{
		StartTime: time.UnixMilli(0), Epoch: 10 * time.Second, Supply: 221, DeadRelayID: 5, SeatFee: 1, AdminKey: []byte("admin"),
		InitialStakes: map[uint32]uint64{1: 40, 2: 40},
		InitialValues: map[int][]uint64{1: {11, 11}},
		Streams:       map[uint32]StreamTerms{1: {PayPerEpoch: 10, InitialFunding: 15, RelayCount: 1, HasPublisher: true, Name: "s"}},
		Partitions:    []Partition{{Interval: newInterval(10, 20), Minority: []uint64{5}}},
		RelayOutages:  []RelayOutage{{Interval: newInterval(1, 5), RelayID: 1}, {Interval: newInterval(0, 100), RelayID: 2}},
		Restores:      []Restore{{Lineage: "a", NodeLineages: []string{"a", "a"}, Return: Partition{Interval: newInterval(26, 29), Minority: []uint64{4}}, IsForkShown: true, IsExtension: true}},
		Damages:       []Damage{{Original: 1, Final: 1}},
		ClockSteps:    []ClockStep{{newInterval(0, 10), time.Hour, true, false}},
		AccessProbes:  []AccessProbe{{IsValid: true, IsServed: true}, {}},
		LedgerOutages: []Interval{newInterval(30, 60)},
		Transactions: []Transaction{
			{"a", Transfer{payer, payee, 6}, []Attempt{{Call: newCall(1, 1, 2)}, {newCall(2, 3, 4), true, 0, 1}, {newCall(5, 11, 12), true, 0, 0}}},
			{"b", Transfer{payer, payee, 6}, []Attempt{{newCall(1, 13, 14), true, insufficientFunds, 2}}},
			{"unanswered", Transfer{payee, payer, 2}, []Attempt{{Call: newCall(1, 25, 26)}}},
		},
		FeeProbes:       []FeeProbe{{Funded: make([]Attempt, 3), Unfunded: Attempt{Code: feeUnpaid}, UnfundedID: "unfunded"}},
		KeyRotations:    []KeyRotation{{"a", "b"}, {"b", "c"}},
		WatchProbes:     []WatchProbe{{SharedWatchCount, true, false}},
		CounterReads:    []CounterRead{{newCall(3, 5, 6), payee, 17}, {newCall(3, 27, 28), payee, 17}},
		NetworkReads:    []StatusRead{{newCall(1, 5, 5), Progress{8, 7, 0, 5_000}}, {newCall(2, 11, 12), Progress{9, 9, 1, 13_000}}},
		LocalReads:      []StatusRead{{newCall(5, 15, 16), Progress{9, 9, 1, 13_000}}},
		SettlementReads: []SettlementRead{{newCall(1, 12, 13), 1, ComputeDigest(first.GetEpochSettled())}},
		CaseReads:       []CaseRead{{newCall(2, 21, 22), 1, true, map[uint64][]uint32{9: newEjection(2).Panels[0].Seats}, apiv1.Verdict_VERDICT_EJECTED}},
		EventReads:      []EventRead{{4, 1, ComputeDigest(first)}},
		Routes:          []*Route{{newInterval(0, 100), "s", []uint32{1, 3}}},
		PublisherRuns: []*PublisherRun{
			{Stream: "s", WriteTimes: []time.Duration{1, 2, 3}},
			{Stream: "s", Run: 1, WriteTimes: []time.Duration{4, 40 * time.Second}, Flushed: true, Handover: Interval{3, 3}},
		},
		Subscriptions: []*Subscription{
			{Stream: "s", Gaps: []Gap{{4, 2, 2, 49, true}}, Deliveries: []Delivery{{1, 1, 0, 0, 1}, {2, 2, 0, 1, 1}, {4, 50, 1, 0, 1}, {41 * time.Second, 51, 1, 1, 1}}},
			{Stream: "s", SubscribedAt: 35 * time.Second, Deliveries: []Delivery{{41 * time.Second, 51, 1, 1, 1}}},
			{Stream: "s", SubscribedAt: 65 * time.Second, ResumedAfter: &Delivery{2, 2, 0, 1, 1}, Deliveries: []Delivery{{66 * time.Second, 50, 1, 0, 1}, {66 * time.Second, 51, 1, 1, 1}}},
		},
		Final: &FinalState{
			Status:   &apiv1.NetworkStatus{RulesVersion: 5, TimeMs: 25_000, SettledEpoch: 2, Treasury: 3, Burned: 4},
			Balances: []uint64{67},
			Relays: []*apiv1.Relay{
				{Id: 1, Stake: 40, Bond: 21, HeldPay: 20, TotalPaid: 20},
				{Id: 2, Stake: 40, ForfeitedPay: 1, Status: apiv1.RelayStatus_RELAY_STATUS_EJECTED},
				{Id: 5, Bond: 21, Status: apiv1.RelayStatus_RELAY_STATUS_SUSPENDED},
			},
			Streams: []*apiv1.Stream{{Id: 1, Deposit: 5}},
		},
		Export: []Record{
			{Events: []*apiv1.Event{first}},
			{TransactionID: "a", IsTransfer: true},
			{TransactionID: "b", IsTransfer: true, Code: insufficientFunds},
			{TransactionID: "top-up", TopUp: &apiv1.TopUpStream{StreamId: 1, Amount: 10}},
			{Events: []*apiv1.Event{
				newSettlement(2, 5),
				{Kind: &apiv1.Event_PanelDrawn{PanelDrawn: newEjection(2)}},
				{Kind: &apiv1.Event_CaseClosed{CaseClosed: newEjection(2)}},
				{Kind: &apiv1.Event_CaseClosed{CaseClosed: newSuspension()}},
			}},
			{TransactionID: "free", IsTransfer: true, SignerKey: []byte("admin")},
		},
	}
}

type historyChange struct {
	check, name string
	apply       func(*History)
}

var violatingChanges = []historyChange{
	{"linearizability", "stale read", func(h *History) { h.CounterReads[0].Value = 11 }},
	{"linearizability", "lost transfer", func(h *History) { h.CounterReads[1].Value = 11 }},
	{"linearizability", "overdraft", func(h *History) { h.Transactions[1].Attempts[0].Code = 0 }},
	{"linearizability", "FEE_UNPAID with a balance", func(h *History) { h.Transactions[0].Attempts[0].Code = feeUnpaid }},
	{"gaps", "repeated gap", func(h *History) { h.Subscriptions[0].Gaps = slices.Repeat(h.Subscriptions[0].Gaps, 2) }},
	{"refunds", "refund of an open stream", func(h *History) { h.Final.Streams[0].Refund = 1 }},
	{"idempotency", "repeat has another result", func(h *History) { h.Transactions[0].Attempts[2].Code = insufficientFunds }},
	{"monotonic_status", "round moves back", func(h *History) { h.NetworkReads[1].SealedRound = 7 }},
	{"minority", "round is sealed during the partition", func(h *History) { h.ClockSteps = nil }},
	{"minority", "acknowledgement", func(h *History) { h.Transactions[1].Attempts[0].NodeID = 5 }},
	{"minority", "query", func(h *History) { h.SettlementReads[0].NodeID = 5 }},
	{"minority", "beacon round", func(h *History) { h.LocalReads[0].RevealedRound++ }},
	{"minority", "settlement", func(h *History) { h.LocalReads[0].SettledEpoch++ }},
	{"agreement", "other event", func(h *History) { h.EventReads[0].Digest = "other" }},
	{"agreement", "lost event", func(h *History) { h.EventReads[0].Sequence = 6 }},
	{"agreement", "no export", func(h *History) { h.Export, h.EventReads = nil, append(h.EventReads, EventRead{5, 1, "other"}) }},
	{"delivery", "gap", func(h *History) { h.Subscriptions[0].Deliveries = h.Subscriptions[0].Deliveries[1:] }},
	{"delivery", "flushed last message", func(h *History) { h.Subscriptions[0].Deliveries = h.Subscriptions[0].Deliveries[:3] }},
	{"delivery", "duplicate", func(h *History) { h.Subscriptions[1].Deliveries = slices.Repeat(h.Subscriptions[1].Deliveries, 2) }},
	{"delivery", "reordering", func(h *History) { slices.Reverse(h.Subscriptions[0].Deliveries) }},
	{"delivery", "reused sequence", func(h *History) { h.Subscriptions[1].Deliveries[0].Sequence = 2 }},
	{"delivery", "altered payload", func(h *History) { h.Subscriptions[0].Deliveries[1].Run = -1 }},
	{"delivery", "reported gap", func(h *History) { h.Subscriptions[0].Errors = []string{"gap"} }},
	{"delivery", "killed publisher's last message reached only another subscriber", func(h *History) {
		h.PublisherRuns[1].Handover = newInterval(2, 2)
		h.Subscriptions[2].Deliveries = slices.Insert(h.Subscriptions[2].Deliveries, 0, Delivery{66 * time.Second, 3, 0, 2, 1})
	}},
	{"delivery", "resumption skips a message", func(h *History) { h.Subscriptions[2].Deliveries = h.Subscriptions[2].Deliveries[1:] }},
	{"delivery", "resumption repeats a message", func(h *History) { h.Subscriptions[2].ResumedAfter = &Delivery{4, 50, 1, 0, 1} }},
	{"beacon_key", "unchanged key", func(h *History) { h.KeyRotations[0].After = "a" }},
	{"beacon_key", "earlier key", func(h *History) { h.KeyRotations[1].After = "a" }},
	{"watch_reserve", "funded key is refused", func(h *History) { h.WatchProbes[0].IsFundedKeyServed = false }},
	{"watch_reserve", "unfunded key is served", func(h *History) { h.WatchProbes[0].IsUnfundedKeyServed = true }},
	{"watch_reserve", "no limit", func(h *History) { h.WatchProbes[0].AnonymousCount++ }},
	{"fees", "funded account is refused", func(h *History) { h.FeeProbes[0].Funded[1].Code = feeUnpaid }},
	{"fees", "repeat is refused", func(h *History) { h.FeeProbes[0].Funded[2].Code = feeUnpaid }},
	{"fees", "empty account is served", func(h *History) { h.FeeProbes[0].Unfunded.Code = insufficientFunds }},
	{"fees", "unpaid transaction is recorded", func(h *History) { h.FeeProbes[0].UnfundedID = "a" }},
	{"burned", "fee goes to the treasury", func(h *History) { h.Final.Status.Burned, h.Final.Status.Treasury = 3, 4 }},
	{"burned", "admin pays a fee", func(h *History) { h.Final.Status.Burned, h.Final.Balances[0] = 5, 66 }},
	{"held_pay", "early release", func(h *History) { h.Final.Relays[0].HeldPay-- }},
	{"held_pay", "no release", func(h *History) { holdFivePayments(h); interruptLedger(h, 0) }},
	{"held_pay", "forfeit without an ejection", func(h *History) { h.Final.Relays[0].ForfeitedPay = 1 }},
	{"held_pay", "ejected relay keeps its pay", func(h *History) { h.Final.Relays[1].HeldPay = 1 }},
	{"stakes", "stake is lost without a flag", func(h *History) { h.Final.Relays[0].Stake-- }},
	{"stakes", "deposit of a successful flag is lost", func(h *History) {
		h.ListClosedCases()[0].Flags, h.Final.Relays[0].Stake = []*apiv1.Flag{{FlaggerId: 1, Deposit: 5}}, 35
	}},
	{"stakes", "bond is lost without an ejection", func(h *History) { h.Final.Relays[0].Bond = 0 }},
	{"stakes", "ejected relay keeps its bond", func(h *History) { h.Final.Relays[1].Bond = 21 }},
	{"accusations", "absence evidence", func(h *History) {
		h.ListDraws()[0].AccusedId, h.ListDraws()[0].AbsenceEvidence = 1, &apiv1.AbsenceEvidence{}
	}},
	{"accusations", "sentinel record", func(h *History) {
		h.ListDraws()[0].AccusedId, h.ListDraws()[0].SentinelEvidence = 1, []*apiv1.SentinelEvidence{{}}
	}},
	{"accusations", "guilty vote", func(h *History) {
		h.ListClosedCases()[0].Panels[0].Votes[0].Ballot.Finding = apiv1.Finding_FINDING_GUILTY
	}},
	{"accusations", "vote with a miss", func(h *History) {
		h.ListClosedCases()[0].Panels[0].Votes[0].Ballot.Samples = &apiv1.SampleSummary{MissCount: 1}
	}},
	{"accusations", "flag with a miss", func(h *History) {
		h.ListClosedCases()[0].Flags = []*apiv1.Flag{{Accusation: &apiv1.FlagRelay{Samples: &apiv1.SampleSummary{MissCount: 1}}}}
	}},
	{"payments", "unequal shares for equal times", func(h *History) {
		addSecondPosition(h)
		settlement := h.ListSettlements()[1]
		settlement.Payments[0].UnpaidMs = 0
		settlement.Charges[0].RelayIds, settlement.Charges[0].RelayAmounts = []uint32{1, 2}, []uint64{10, 0}
	}},
	{"ledger_outage", "late first message", func(h *History) { h.Subscriptions[1].Deliveries[0].At = 61 * time.Second }},
	{"durability", "lost transaction", func(h *History) { h.Export[1].TransactionID = "" }},
	{"durability", "transaction recorded twice", func(h *History) { h.Export = append(h.Export, h.Export[1]) }},
	{"durability", "other record index", func(h *History) { h.Transactions[0].Attempts[1].RecordIndex = 3 }},
	{"durability", "other result", func(h *History) { h.Export[2].Code = 0 }},
	{"durability", "settlement changed", func(h *History) { h.ListSettlements()[0].SettledAtMs++ }},
	{"durability", "settlement not found", func(h *History) { h.SettlementReads[0].Digest = "" }},
	{"epoch_order", "settled twice", func(h *History) { h.ListSettlements()[1].Epoch = 1 }},
	{"epoch_order", "settled early", func(h *History) { h.ListSettlements()[1].SettledAtMs-- }},
	{"epoch_order", "not settled", func(h *History) { h.Final.Status.TimeMs = 30_000 }},
	{"payments", "two payments", func(h *History) {
		h.ListSettlements()[1].Payments = slices.Repeat(h.ListSettlements()[1].Payments, 2)
	}},
	{"payments", "payment above its shares", func(h *History) { h.ListSettlements()[1].Charges[0].RelayAmounts[0]-- }},
	{"payments", "payments above the charges", func(h *History) { h.ListSettlements()[1].Charges[0].Amount-- }},
	{"payments", "credited twice", func(h *History) { h.Final.Relays[0].TotalPaid += 10 }},
	{"deposits", "charge above the deposit", func(h *History) { h.Export[3].Code = insufficientFunds }},
	{"deposits", "charge above pay_per_epoch", func(h *History) { editTerms(h, func(terms *StreamTerms) { terms.PayPerEpoch = 9 }) }},
	{"conservation", "money created", func(h *History) { h.Final.Balances[0]++ }},
	{"juries", "other seat", func(h *History) { h.CaseReads[0].SeatsByRound[9][0] = 2 }},
	{"juries", "other verdict", func(h *History) { h.CaseReads[0].Verdict = apiv1.Verdict_VERDICT_ACQUITTED }},
	{"juries", "case not found", func(h *History) { h.CaseReads[0].Found = false }},
	{"ejections", "13 seats of one jury", func(h *History) { h.ListClosedCases()[0].Panels[0].Seats[0] = 2 }},
	{"ejections", "no verdict", func(h *History) { h.Export[4].Events = h.Export[4].Events[:2] }},
	{"ejections", "honest relay", func(h *History) { h.RelayOutages = h.RelayOutages[:1] }},
	{"ejections", "shared outage", func(h *History) {
		h.RelayOutages[1] = RelayOutage{Interval: newInterval(1, 50), RelayID: 2, IsShared: true}
	}},
	{"ejections", "slash", func(h *History) { h.ListClosedCases()[0].SlashedAmount = 1 }},
	{"ejections", "dead relay stays active", func(h *History) { h.Final.Relays[2].Status = apiv1.RelayStatus_RELAY_STATUS_ACTIVE }},
	{"ejections", "dead relay keeps a stream", func(h *History) { h.Final.Relays[2].StreamCount = 1 }},
	{"ejections", "10 seats suspend the dead relay", func(h *History) { h.ListClosedCases()[1].Panels[0].Seats[0] = 2 }},
	{"ejections", "one long stop", func(h *History) { h.RelayOutages[1].StoppedUntil = 99 * time.Second }},
	{"ejections", "excused partition", func(h *History) {
		h.RelayOutages[1] = RelayOutage{Interval: newInterval(0, 12), RelayID: 2, IsRunning: true}
	}},
	{"ejections", "dead relay is ejected", func(h *History) { h.DeadRelayID = 2 }},
	{"sightings", "pay without a report", func(h *History) { h.ListSettlements()[0].Status = &apiv1.NetworkStatus{RulesVersion: 4} }},
	{"confirmations", "silent loss", func(h *History) {
		confirmed := newConfirmedHistory()
		h.RecordedRuns, h.Readers, confirmed.Readers[0].Gaps = confirmed.RecordedRuns, confirmed.Readers, nil
	}},
	{"watchlists", "omitted stream", func(h *History) {
		h.Watchlists, h.WatchedStreams = []*Watchlist{{}}, []WatchedStream{{"omitted", Interval{0, MaxListingTime}}}
	}},
	{"budgets", "created balance", func(h *History) { h.BudgetReads = []*BudgetRead{{Balance: 1}} }},
	{"unpaid_time", "more than the downtime", func(h *History) { h.RelayOutages[0].Start += time.Second }},
}

func TestValidHistoryHasNoViolation(t *testing.T) {
	require.Empty(t, Check(newValidHistory()))
}

func TestEachCheckFindsItsViolations(t *testing.T) {
	isProven := map[string]bool{}
	for _, change := range slices.Concat(violatingChanges, listVersion2Violations()) {
		isProven[change.check] = true
		t.Run(change.check+"/"+change.name, func(t *testing.T) {
			h := newValidHistory()
			change.apply(h)
			violations := Check(h)
			require.True(t, slices.ContainsFunc(violations, func(v Violation) bool { return v.Check == change.check }), "%v", violations)
		})
	}
	for _, check := range checks {
		require.True(t, isProven[check.name], "check %s has no violating history", check.name)
	}
}

func TestDowntimeLastsUntilANodeThatTheRelayKnowsAnswers(t *testing.T) {
	h := newValidHistory()
	hasViolation := func() bool {
		return slices.ContainsFunc(Check(h), func(violation Violation) bool { return violation.Check == "unpaid_time" })
	}
	h.NetworkReads[0].NodeID = 4 // Node 2 answers 7 s after it.
	h.ListSettlements()[0].Payments[0].UnpaidMs += 7000
	require.True(t, hasViolation())
	h.RelayOutages[0].MaxKnownNodeID = 3
	require.False(t, hasViolation())
	h.ListSettlements()[0].Payments[0].UnpaidMs++
	require.True(t, hasViolation())
}

func TestParseExportReadsTheFixtureAndRefusesATruncatedOne(t *testing.T) {
	content, err := os.ReadFile("../../../verifier/testdata/v1.export")
	require.NoError(t, err)
	records, err := ParseExport(content)
	require.NoError(t, err)
	require.NotEmpty(t, (&History{Export: records}).ListSettlements())
	_, err = ParseExport(content[:len(content)-1])
	require.ErrorContains(t, err, "truncated")
}
