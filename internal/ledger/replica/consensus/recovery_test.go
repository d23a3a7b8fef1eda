package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

var isPreVote = matchType(raftpb.MsgPreVote, raftpb.MsgPreVoteResp)

func TestRestartOfAFollowerKeepsTheLeaderAndItsTerm(t *testing.T) {
	h := newHarness(t, 5)
	h.propose(1, "a")
	h.deliver(matchAll)
	before := h.replicas[1].GetStatus()
	h.replicas[5].Core = nil
	h.startOnEmptyDisk(2)
	h.requireAppliedEverywhere("a")
	require.True(t, h.replicas[2].GetStatus().IsRecovered)
	require.Equal(t, before, h.replicas[1].GetStatus())
}

func TestRestartedReplicaDoesNotCompleteAQuorum(t *testing.T) {
	h := newHarness(t, 3)
	h.start(2)
	outcome := h.propose(1, "a")
	h.runTicks(requestTimeoutTicks, matchAmong(1, 2))
	require.ErrorIs(t, *outcome, ErrUnavailable)
	require.False(t, h.replicas[2].GetStatus().IsRecovered)
	require.Contains(t, h.replicas[2].GetStatus().Obstacle, "voters [3]")
}

func TestLostAcknowledgementIsNotCounted(t *testing.T) {
	h := newHarness(t, 5)
	outcome := h.propose(1, "a")
	h.deliver(matchAmong(1, 2))
	h.startOnEmptyDisk(2)
	h.deliver(matchAmong(1, 2))
	h.deliver(matchAmong(1, 3))
	require.ErrorIs(t, *outcome, errPending)
}

// Two of four voters are a majority of three, which is what removing the restarted one for a moment would leave.
func TestResetOfProgressDoesNotShrinkTheQuorum(t *testing.T) {
	h := newHarness(t, 4)
	outcome := h.propose(1, "a")
	h.deliver(matchAmong(1, 2))
	h.start(3)
	h.deliver(matchFromTo(3, 1))
	require.ErrorIs(t, *outcome, errPending)
}

func TestForgottenVoteIsNotCastAgain(t *testing.T) {
	h := newHarness(t, 5)
	h.start(1)
	h.deliver(isRecovery)
	h.campaign(2)
	h.deliver(isPreVote)
	h.campaign(4)
	h.deliver(isPreVote.andNot(matchAmong(2, 4)))
	h.deliver(matchAmong(2, 3))
	h.deliver(matchAmong(4, 5))
	// Replicas 2 and 4 each have two votes, and one of those for 2 is from 3.
	h.startOnEmptyDisk(3)
	h.deliver(isRecovery)
	h.deliver(matchAmong(1, 2).and(matchType(raftpb.MsgVote, raftpb.MsgVoteResp)))
	require.True(t, h.replicas[2].isLeading())

	term, last := h.replicas[2].hardState.Term, h.replicas[4].log.getLastPosition()
	h.replicas[4].send(h.replicas[4].wrapRaftMessage(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(4)), To: new(uint64(3)), Term: &term, LogTerm: &last.Term, Index: &last.Index,
	}))
	h.flush(4)
	h.deliver(matchAmong(3, 4))
	require.False(t, h.replicas[4].isLeading())
}

// Replica 3 reports before it holds the entry, and replica 1 after it has lost it, so one pass over the voters
// would miss an acknowledged entry.
func TestRoundStartsAgainWhenAReporterRestarts(t *testing.T) {
	h := newHarness(t, 5)
	outcome := h.propose(1, "a")
	h.deliver(matchFromTo(1, 2))
	h.startOnEmptyDisk(2)
	h.deliver(matchAmong(2, 3, 4, 5).and(isRecovery))
	h.deliver(matchFromTo(2, 1).andNot(isRecovery))
	h.deliver(matchAmong(1, 3))
	require.NoError(t, *outcome)
	h.drop(matchAll)

	h.startOnEmptyDisk(1)
	h.runTicks(probeIntervalTicks, matchAmong(1, 2))
	h.runTicks(3*electionTicks, matchAmong(2, 4, 5))
	h.requireAppliedEverywhere("a")
}

func TestFloorThatNobodyHoldsIsLowered(t *testing.T) {
	h := newHarness(t, 3)
	h.replicas[1].isDiskStalled = true
	h.propose(1, "unsynced")
	h.drop(matchAll)
	h.start(2)
	h.start(3)
	h.deliver(isRecovery)
	h.drop(matchAll)
	require.True(t, h.replicas[2].log.getLastPosition().IsBefore(h.replicas[2].recovery.floor))
	h.start(1)
	h.runTicks(3*electionTicks, matchAll)
	h.propose(1, "a")
	h.requireAppliedEverywhere("a")
}

// Only replica 4 reaches the floor, and only replica 1 knows that its promotion is committed.
func TestPromotedLearnerWithTheLongestLogIsElected(t *testing.T) {
	h := newHarness(t, 3)
	h.desired = append(h.desired, newTestMember(4))
	h.propose(1, "add")
	h.deliver(matchAll)
	h.start(4)
	leader := h.replicas[1]
	for tickCount := 0; !isVoter(leader.log.getMembershipAt(leader.log.getLastPosition().Index), 4); tickCount++ {
		require.Less(t, tickCount, requestTimeoutTicks, "ticks until the promotion is proposed")
		h.deliver(matchAll)
		for id, r := range h.replicas {
			r.Tick()
			h.flush(id)
		}
	}
	leader.isDiskStalled = true
	h.propose(1, "tail")
	h.deliver(matchAmong(1, 4))
	leader.unsynced[0].Entries = nil
	leader.isDiskStalled = false
	firstAppendOnly := matchFromTo(1, 2).and(matchType(raftpb.MsgApp))
	require.NoError(t, h.replicas[2].Step(h.inFlight[slices.IndexFunc(h.inFlight, firstAppendOnly)]))
	h.flush(2)
	h.deliver(matchFromTo(2, 1))
	h.drop(matchAll)
	require.True(t, leader.GetStatus().IsVoter && isVoter(leader.membership.committed, 4))

	for id := range uint64(4) {
		h.start(id + 1)
	}
	h.requireAppliedEverywhere("add", "tail")
}
