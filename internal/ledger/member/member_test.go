package member_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	ownHistory   = 1
	otherHistory = 2
)

func newHead(historyID byte, recordCount uint64) *apiv1.HistoryHead {
	root := protocol.Hash{historyID, byte(recordCount)}
	return &apiv1.HistoryHead{RecordCount: recordCount, RootHash: root[:]}
}

// fixture is member 1 of 3, with 10 records after log entry 10.
type fixture struct {
	*member.Core
	t     testing.TB
	input member.Input
}

func newFixture(t testing.TB) *fixture {
	initial := machinetest.NewGenesis(3, 20*time.Second)
	ledger, err := machine.New(initial, beacontest.InsecureCurve{})
	require.NoError(t, err)
	core := member.New(member.Config{
		DriverConfig:    machine.DriverConfig{Genesis: initial, ID: 1, NodeKey: machinetest.DeriveKey("member", 1), Curve: beacontest.InsecureCurve{}, Random: rand.Reader},
		MaxRulesVersion: 2,
		GetRootHash: func(recordCount uint64) (protocol.Hash, error) {
			return protocol.Hash(newHead(ownHistory, recordCount).RootHash), nil
		},
	})
	return &fixture{Core: core, t: t, input: member.Input{
		WallClock: machinetest.StartTime, View: ledger.GetView(), Head: newHead(ownHistory, 10), AppliedIndex: 10, VoterIDs: []protocol.ReplicaID{1, 2, 3},
	}}
}

// deliverReport returns the error of the Step after the report.
func (f *fixture) deliverReport(from protocol.ReplicaID, report *apiv1.MemberReport) error {
	payload, err := report.MarshalVT()
	require.NoError(f.t, err)
	_, err = f.Receive(f.input.Uptime, from, payload)
	require.NoError(f.t, err)
	_, err = f.Step(f.input)
	return err
}

func (f *fixture) advanceTime(duration time.Duration) machine.Actions {
	f.input.Uptime, f.input.WallClock = f.input.Uptime+duration, f.input.WallClock.Add(duration)
	actions, err := f.Step(f.input)
	require.NoError(f.t, err)
	return actions
}

func TestNodeActsOnlyAfterAMajorityHoldsAllOfItsHistory(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.deliverReport(2, &apiv1.MemberReport{Head: newHead(ownHistory, 9)}))
	require.NoError(t, f.deliverReport(4, &apiv1.MemberReport{Head: newHead(ownHistory, 10)}))
	require.NoError(t, f.deliverReport(2, &apiv1.MemberReport{Head: newHead(ownHistory, 12), AppliedIndex: 12}))
	require.NoError(t, f.deliverReport(2, &apiv1.MemberReport{Head: newHead(ownHistory, 20), AppliedIndex: 20}))
	require.Empty(t, f.advanceTime(time.Second).Proposals)
	require.False(t, f.GetStatus().IsConfirmed)

	f.input.Head, f.input.AppliedIndex = newHead(ownHistory, 15), 15
	require.NotEmpty(t, f.advanceTime(0).Proposals)
	require.True(t, f.GetStatus().IsConfirmed)
}

func TestOnlyAMajorityWithAnotherHistoryStopsANode(t *testing.T) {
	for name, contradiction := range map[string]*apiv1.MemberReport{
		"other root":                      {Head: newHead(otherHistory, 10)},
		"other root of a prefix":          {Head: newHead(otherHistory, 7)},
		"more records after the same log": {Head: newHead(ownHistory, 11), AppliedIndex: 10},
	} {
		f := newFixture(t)
		require.NoError(t, f.deliverReport(2, &apiv1.MemberReport{Head: newHead(ownHistory, 10)}), name)
		require.NoError(t, f.deliverReport(3, contradiction), name)
		require.True(t, f.GetStatus().IsConfirmed, name)
		require.Equal(t, []protocol.ReplicaID{2}, f.GetStatus().AgreeingPeerIDs, name)
		require.ErrorIs(t, f.deliverReport(2, contradiction), history.ErrDiverged, name)
		require.False(t, f.GetStatus().IsConfirmed, name)
	}
}

func TestRulesNeedARecentReportOfEveryMember(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.deliverReport(2, &apiv1.MemberReport{MaxRulesVersion: 2}))
	require.ErrorContains(t, f.GetStatus().CheckRulesSupport(2), "member 3 does not answer")
	require.NoError(t, f.deliverReport(3, &apiv1.MemberReport{}))
	require.ErrorContains(t, f.GetStatus().CheckRulesSupport(2), "member 3 implements rules version 1")
	require.NoError(t, f.deliverReport(3, &apiv1.MemberReport{MaxRulesVersion: 2}))
	require.NoError(t, f.GetStatus().CheckRulesSupport(2))
	f.advanceTime(time.Minute)
	require.ErrorContains(t, f.GetStatus().CheckRulesSupport(2), "member 2 does not answer")
}

func TestForwardStepOfTheClockIsSpreadOverTime(t *testing.T) {
	f := newFixture(t)
	getReportedLead := func(duration time.Duration) time.Duration {
		report := new(apiv1.MemberReport)
		require.NoError(t, report.UnmarshalVT(f.advanceTime(duration).Broadcast))
		return protocol.Timestamp(report.ClockMs).Sub(machinetest.StartTime.Add(f.input.Uptime))
	}
	stepClock := func(step time.Duration) { f.input.WallClock = f.input.WallClock.Add(step) }
	require.Zero(t, getReportedLead(time.Second))
	stepClock(-time.Hour)
	require.Equal(t, -time.Hour, getReportedLead(time.Second))
	stepClock(time.Hour)
	require.Zero(t, getReportedLead(time.Second), "a step back is undone at once")
	stepClock(time.Hour)
	require.Equal(t, time.Minute, getReportedLead(10*time.Minute))
	require.Equal(t, 59*time.Minute, f.GetStatus().ClockOffset)

	f.input.View.Time = f.input.WallClock
	require.InDelta(t, time.Hour, getReportedLead(time.Second), float64(5*time.Second), "a step to the ledger's time is not limited")
}

func FuzzReceive(f *testing.F) {
	f.Add(member.EncodeRepair(&apiv1.RepairMessage{RecordIndex: 1}))
	f.Add(newFixture(f).advanceTime(0).Broadcast)
	f.Fuzz(func(t *testing.T, payload []byte) {
		core := newFixture(t)
		_, _ = core.Receive(0, 2, payload)
		_, err := core.Step(core.input)
		require.NotErrorIs(t, err, history.ErrDiverged, "one member is no majority")
	})
}

func TestExtrapolatedTimeDecidesBetweenTwoClocks(t *testing.T) {
	f := newFixture(t)
	f.input.View.Time = f.input.WallClock
	reportClock := func(from protocol.ReplicaID, offset time.Duration, isExtrapolated bool) time.Duration {
		report := &apiv1.MemberReport{ClockMs: int64(f.input.WallClock.Add(offset))}
		if isExtrapolated {
			report.ExtrapolatedTimeMs = report.ClockMs
		}
		require.NoError(t, f.deliverReport(from, report))
		return -f.GetStatus().SealClockOffset
	}
	f.advanceTime(0)
	f.advanceTime(time.Hour)
	require.Zero(t, reportClock(2, -time.Minute, true), "the peer's clock is behind")
	require.Zero(t, reportClock(2, time.Minute, false), "the peer's clock is ahead")
	require.Equal(t, time.Minute, reportClock(2, time.Minute, true), "this node's clock is behind")
	require.Zero(t, reportClock(3, 0, false), "a majority's clocks outvote an extrapolated time")
}

func TestLeaderWithAFastClockSealsBetweenItsPeersReports(t *testing.T) {
	const roundLength, maxClockLead = 250 * time.Millisecond, 2500 * time.Millisecond
	f := newFixture(t)
	peerClock := f.input.WallClock.Add(-time.Minute)
	f.input.IsLeader = true
	f.input.View = machine.View{
		BeaconState: &apiv1.BeaconState{Active: f.input.View.BeaconState.Pending}, SealedRound: 1, Time: peerClock.Add(maxClockLead),
	}
	require.NoError(t, f.deliverReport(2, &apiv1.MemberReport{ClockMs: int64(peerClock), Head: f.input.Head}))
	early := f.advanceTime(roundLength - time.Millisecond)
	require.Empty(t, early.Proposals, "the seal would lead the majority's clocks by over maxClockLead")

	proposals := f.advanceTime(time.Millisecond).Proposals
	require.Len(t, proposals, 1)
	require.Equal(t, time.Millisecond, early.Timeout)
	entry := new(apiv1.Entry)
	require.NoError(t, entry.UnmarshalVT(proposals[0]))
	require.EqualValues(t, f.input.View.Time.Add(roundLength), entry.GetSealRound().GetTimeMs())
}

func TestResumedLeaderSealsOnlyAfterARecentReport(t *testing.T) {
	f := newFixture(t)
	f.input.IsLeader = true
	f.input.View = machine.View{BeaconState: &apiv1.BeaconState{Active: f.input.View.BeaconState.Pending}, SealedRound: 1, Time: f.input.WallClock}
	require.NoError(t, f.deliverReport(2, &apiv1.MemberReport{ClockMs: int64(f.input.WallClock), Head: f.input.Head}))
	require.Empty(t, f.advanceTime(9*time.Second).Proposals)

	payload, err := (&apiv1.MemberReport{ClockMs: int64(f.input.WallClock), Head: f.input.Head}).MarshalVT()
	require.NoError(t, err)
	_, err = f.Receive(f.input.Uptime, 2, payload)
	require.NoError(t, err)
	proposals := f.advanceTime(0).Proposals
	require.Len(t, proposals, 1)
	entry := new(apiv1.Entry)
	require.NoError(t, entry.UnmarshalVT(proposals[0]))
	require.EqualValues(t, f.input.WallClock, entry.GetSealRound().GetTimeMs())
}
