package consensus

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

func TestFailoverAfterASilentLeader(t *testing.T) {
	h := newHarness(t, 5)
	h.replicas[1].Core = nil
	outcome := h.propose(3, "a")
	h.runTicks(electionTicks+2, matchAll)
	require.NoError(t, *outcome)
	h.requireAppliedEverywhere("a")
}

func TestFailoverAfterADisconnect(t *testing.T) {
	h := newHarness(t, 3)
	h.replicas[1].Core = nil
	h.replicas[2].ReportDisconnect(1)
	h.replicas[3].ReportDisconnect(1)
	h.runTicks(2, matchAll)
	require.True(t, h.replicas[2].GetStatus().IsLeader)
}

func TestOneDisconnectDoesNotReplaceALiveLeader(t *testing.T) {
	h := newHarness(t, 3)
	before := h.replicas[1].GetStatus()
	h.replicas[2].ReportDisconnect(1)
	h.runTicks(3*electionTicks, filter(matchAll).andNot(matchFromTo(1, 2)))
	require.Equal(t, before, h.replicas[1].GetStatus())
}

func TestLeaderWithAStalledDiskTransfersLeadership(t *testing.T) {
	h := newHarness(t, 3)
	h.replicas[1].isDiskStalled = true
	h.propose(1, "a")
	h.runTicks(writeStallTicks+2, matchAll)
	require.True(t, h.replicas[2].GetStatus().IsLeader)
}

func TestLostAndDuplicatedForwardsApplyOnce(t *testing.T) {
	h := newHarness(t, 3)
	lost := h.propose(2, "lost")
	late := h.inFlight
	h.inFlight = nil
	h.runTicks(retryTicks, matchAll)
	require.NoError(t, *lost)
	h.propose(2, "duplicated")
	h.inFlight = append(append(h.inFlight, h.inFlight...), late...)
	h.requireAppliedEverywhere("lost", "duplicated")
}

func TestSlowTransferKeepsTheLeaderAndTheProposalAndIsNotRepeated(t *testing.T) {
	for _, isProbing := range []bool{false, true} {
		h := newHarness(t, 3)
		before := h.replicas[1].GetStatus()
		if isProbing {
			h.replicas[1].ReportDisconnect(2)
			h.replicas[1].ReportDisconnect(3)
		}
		outcome := h.propose(2, "large")
		isToLeader := matchFromTo(2, 1).or(matchFromTo(3, 1))
		for range 2 * requestTimeoutTicks {
			h.deliver(isToLeader)
			h.replicas[2].ReportReceiving(1)
			h.replicas[3].ReportReceiving(1)
			h.tickReplicas()
		}
		copies := slices.DeleteFunc(slices.Clone(h.inFlight), func(e *replicapb.Envelope) bool { return !strings.Contains(string(e.GetRaft()), "large") })
		require.Len(t, copies, 2, "one copy for each follower")
		h.requireAppliedEverywhere("large")
		require.NoError(t, *outcome)
		require.Equal(t, before, h.replicas[1].GetStatus())
	}
}

func TestLostCommandIsNotResentAfterItsTimeout(t *testing.T) {
	h := newHarness(t, 3)
	outcome := h.propose(2, "lost")
	h.runTicks(requestTimeoutTicks, filter(matchAll).andNot(matchFromTo(2, 1)))
	h.requireAppliedEverywhere()
	require.ErrorIs(t, *outcome, ErrUnavailable)
}

func TestProposalsPastTheByteLimitAreRefused(t *testing.T) {
	h := newHarness(t, 3)
	h.replicas[2].ReportDisconnect(1)
	command := strings.Repeat("x", MaxCommandBytes)
	for range maxPendingBytes/MaxCommandBytes - 1 {
		require.ErrorIs(t, *h.propose(2, command), errPending)
	}
	require.ErrorIs(t, *h.propose(2, command), ErrOverloaded)
}

func TestFormerLeaderAnswersNoRead(t *testing.T) {
	h := newHarness(t, 3)
	outcome := errPending
	h.replicas[1].Read(func(err error) { outcome = err })
	h.runTicks(requestTimeoutTicks, matchAmong(2, 3))
	require.ErrorIs(t, outcome, ErrUnavailable)
}

func TestVoterIsKeptUntilItsReplacementHasCaughtUp(t *testing.T) {
	h := newHarness(t, 3)
	h.desired = []Member{newTestMember(2), newTestMember(3), newTestMember(4)}
	h.propose(1, "replace")
	h.runTicks(3*electionTicks, matchAll)
	require.True(t, h.replicas[1].GetStatus().IsLeader)
	h.start(4)
	h.runTicks(3*electionTicks, matchAll)
	require.False(t, h.replicas[1].GetStatus().IsVoter)
	require.Equal(t, newMembership(h.desired).Members, h.replicas[4].membership.committed.Members)
}

func newRaftEnvelope(h *harness, from, to uint64, encoded []byte) *replicapb.Envelope {
	envelope := h.replicas[from].newEnvelope(to)
	envelope.Body = &replicapb.Envelope_Raft{Raft: encoded}
	return envelope
}

func TestMalformedRaftMessagesAreRefused(t *testing.T) {
	h := newHarness(t, 3)
	term, farIndex := h.replicas[1].hardState.Term, uint64(1000)
	for expectedError, message := range map[string]*raftpb.Message{
		"term 0 is invalid":     {Type: raftpb.MsgApp.Enum()},
		"18446744073709551615":  {Type: raftpb.MsgVote.Enum(), Term: new(uint64(1<<64 - 1))},
		"is not exchanged":      {Type: raftpb.MsgProp.Enum(), Term: &term},
		"has 0 entries":         {Type: raftpb.MsgReadIndex.Enum()},
		"context has 1 bytes":   {Type: raftpb.MsgHeartbeatResp.Enum(), Term: &term, Context: []byte{1}},
		"beyond the last index": {Type: raftpb.MsgHeartbeat.Enum(), Term: &term, Commit: &farIndex},
		"does not follow":       {Type: raftpb.MsgApp.Enum(), Term: &term, Entries: []*raftpb.Entry{{Index: &farIndex}}},
		"has no voter": {
			Type: raftpb.MsgApp.Enum(), Term: &term, Entries: []*raftpb.Entry{{Index: new(uint64(1)), Type: raftpb.EntryConfChange.Enum()}},
		},
	} {
		message.From = new(uint64(1))
		require.ErrorContains(t, h.replicas[2].Step(newRaftEnvelope(h, 1, 2, mustMarshal(message))), expectedError)
	}
	h.propose(2, "a")
	h.requireAppliedEverywhere("a")
}

func TestContradictionOfACommittedEntryStopsOnlyARecoveringReplica(t *testing.T) {
	h := newHarness(t, 3)
	laterTerm := h.replicas[2].hardState.Term + 1
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(3)), Term: &laterTerm, LogTerm: &laterTerm, Index: new(uint64(1))}
	err := h.replicas[2].Step(newRaftEnvelope(h, 3, 2, mustMarshal(message)))
	require.ErrorContains(t, err, "entry 1 has term")
	require.NotErrorIs(t, err, ErrDiverged)
	h.propose(2, "a")
	h.requireAppliedEverywhere("a")

	h.replicas[2].recovery.isRecovered = false
	require.ErrorIs(t, h.replicas[2].Step(newRaftEnvelope(h, 3, 2, mustMarshal(message))), ErrDiverged)
}

// FuzzStep sends one arbitrary envelope body to the leader or to a follower.
func FuzzStep(f *testing.F) {
	recorded := newHarness(f, 3)
	recorded.propose(1, "a")
	recorded.propose(2, "b")
	recorded.start(3)
	recorded.deliver(func(envelope *replicapb.Envelope) bool {
		f.Add(mustMarshal(envelope), envelope.To == 1)
		return true
	})
	f.Fuzz(func(t *testing.T, encoded []byte, isToLeader bool) {
		fuzzed := new(replicapb.Envelope)
		if fuzzed.UnmarshalVT(encoded) != nil {
			return
		}
		h, from, to := newHarness(t, 3), uint64(1), uint64(2)
		if isToLeader {
			from, to = to, from
		}
		envelope := h.replicas[from].newEnvelope(to)
		envelope.Body = fuzzed.Body
		_ = h.replicas[to].Step(envelope)
		h.replicas[to].Tick()
		h.replicas[to].Flush()
	})
}

func FuzzDecodeCommands(f *testing.F) {
	f.Add(encodeBatch(requestID{1, 2}, []Proposal{{Command: []byte("a")}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		commands, err := DecodeCommands(data)
		if err != nil {
			return
		}
		proposals := make([]Proposal, len(commands))
		for i, command := range commands {
			proposals[i].Command = command
		}
		decoded, err := DecodeCommands(encodeBatch(requestID{}, proposals))
		require.NoError(t, err)
		require.Equal(t, commands, decoded)
	})
}

func TestHigherRequiredVersionIsStoredInASnapshotAtOnce(t *testing.T) {
	h := newHarness(t, 3)
	h.propose(1, "a")
	h.requireAppliedEverywhere("a")
	require.Empty(t, h.replicas[2].snapshotIndexes)

	h.requiredVersion = 2
	h.propose(1, "activate")
	h.requireAppliedEverywhere("a", "activate")
	for _, r := range h.replicas {
		require.Equal(t, []uint64{r.log.applied.Position.Index}, r.snapshotIndexes)
	}
}
