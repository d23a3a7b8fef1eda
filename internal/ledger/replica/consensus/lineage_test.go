package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (h *harness) requireBlocked(expectedObstacle string, ids ...uint64) {
	h.t.Helper()
	for _, id := range ids {
		require.False(h.t, h.replicas[id].recovery.isAdmitted, "admission of replica %d", id)
		require.Contains(h.t, h.replicas[id].GetStatus().Obstacle, expectedObstacle)
	}
}

func TestEmptyReplicasStartNoHistory(t *testing.T) {
	h := newHarness(t, 3)
	for id := range uint64(3) {
		h.startOnEmptyDisk(id + 1)
	}
	h.runTicks(3*electionTicks, matchAll)
	h.requireBlocked("no voter holds a history", 1, 2, 3)
}

func TestMinorityOfDisksDoesNotContinueTheHistory(t *testing.T) {
	h := newHarness(t, 3)
	outcome := h.propose(1, "a")
	h.runTicks(1, matchAmong(1, 2))
	require.NoError(t, *outcome)
	h.startOnEmptyDisk(1)
	h.startOnEmptyDisk(2)
	h.start(3)
	h.runTicks(3*electionTicks, matchAll)
	h.requireBlocked("voters [1 2], a majority, have lost their data", 1, 2, 3)
}

func TestReplicaOfAnotherLineageNeitherJoinsNorDisturbs(t *testing.T) {
	h := newHarness(t, 3)
	h.replicas[3].disk = newFirstDisk(2)
	h.start(3)
	outcome := h.propose(2, "a")
	h.runTicks(3*electionTicks, matchAll)
	require.NoError(t, *outcome)
	h.requireBlocked("member 1 holds lineage test (0000000000000001)", 3)
	h.startOnEmptyDisk(3)
	h.requireAppliedEverywhere("a")
}

func TestIntroductionKeepsFoundersOnOldDisksFromContinuing(t *testing.T) {
	h := newHarness(t, 3)
	for id := uint64(1); id <= 3; id++ {
		h.start(id)
		h.replicas[id].Introduce(&replicapb.Introduction{Member: encodeMember(newTestMember(4), false), Lineage: h.replicas[id].lineage, MembershipIndex: 9})
	}
	h.runTicks(3*electionTicks, matchAll)
	h.requireBlocked("member 4 belongs to a newer membership", 1, 2, 3)
}

func TestFoundersOnOldDisksWaitForAMajorityOfTheConfiguredMembers(t *testing.T) {
	h := newHarness(t, 3)
	restartWithSeeds := func(seedCount uint64) {
		h.adjustConfig = func(config *Config) {
			for id := range seedCount {
				config.SeedMembers = append(config.SeedMembers, newTestMember(id+1))
			}
		}
		for id := range uint64(3) {
			h.start(id + 1)
		}
		h.runTicks(3*electionTicks, matchAll)
	}
	restartWithSeeds(7)
	h.requireBlocked("no answer from members [4 5 6 7]", 1, 2, 3)
	restartWithSeeds(4)
	require.True(t, h.replicas[1].GetStatus().IsRecovered, "a member that is configured before its addition blocks nothing")
}

func TestOneMembershipFileKeepsIsolatedFoundersOnOldDisksFromContinuing(t *testing.T) {
	for _, laterLineageMs := range []int64{0, 1} {
		h := newHarness(t, 3)
		recorded := h.replicas[2].membership.recorded.CloneVT()
		recorded.Lineage.StartedAtMs += laterLineageMs
		recorded.MembershipIndex += uint64(1 - laterLineageMs)
		h.adjustConfig = func(config *Config) {
			if config.ID == 2 {
				config.RecordedMembership = recorded
			}
		}
		for id := range uint64(3) {
			h.start(id + 1)
		}
		h.runTicks(3*electionTicks, matchAll)
		h.requireBlocked("the membership file of member 2", 1, 2, 3)
	}
}

func TestIntroductionToOneReplicaStopsARunningFork(t *testing.T) {
	for contactedID := uint64(1); contactedID <= 3; contactedID++ {
		h := newHarness(t, 3)
		contacted := h.replicas[contactedID]
		contacted.Introduce(&replicapb.Introduction{Member: encodeMember(newTestMember(4), false), Lineage: contacted.lineage, MembershipIndex: 9})
		h.runTicks(3*electionTicks, matchAll)
		h.requireBlocked("the ledger is forked", 1, 2, 3)
		for id, r := range h.replicas {
			writeOutcome, readOutcome := h.propose(id, "a"), errPending
			r.Read(func(err error) { readOutcome = err })
			h.runTicks(requestTimeoutTicks, matchAll)
			require.ErrorIs(t, *writeOutcome, ErrUnavailable)
			require.ErrorIs(t, readOutcome, ErrUnavailable)
		}
	}
}

func TestReplicaThatLagsBehindAMembershipIsNotForked(t *testing.T) {
	h := newHarness(t, 3)
	h.desired = append(h.desired, newTestMember(4))
	h.propose(1, "add")
	h.runTicks(2*requestTimeoutTicks, filter(matchAll).andNot(matchFromTo(1, 3).and(matchType(raftpb.MsgApp))))
	require.NotEmpty(t, h.replicas[3].reads.waiting, "the peers' introductions have started a check")
	h.requireAppliedEverywhere("add")
	require.True(t, h.replicas[3].GetStatus().IsRecovered)
}

func TestIntroductionOfARemovedMemberHasNoEffect(t *testing.T) {
	h := newHarness(t, 4)
	h.desired = h.desired[:3]
	h.propose(1, "remove")
	h.runTicks(removalGraceTicks+electionTicks, matchAll)
	h.replicas[2].Introduce(&replicapb.Introduction{Member: encodeMember(newTestMember(4), false), Lineage: h.replicas[2].lineage, MembershipIndex: 1})
	require.Equal(t, []Member{newTestMember(1), newTestMember(3)}, h.replicas[2].listPeers())
}

func TestLostMemberIsNotAwaitedAndCountsAsALostDisk(t *testing.T) {
	h := newHarness(t, 5)
	h.propose(1, "a")
	h.deliver(matchAll)
	h.replicas[5].Core = nil
	h.start(1)
	h.start(2)
	h.runTicks(3*electionTicks, matchAll)
	h.requireBlocked("no answer from voters [5]", 1, 2)

	h.adjustConfig = func(config *Config) { config.LostMemberIDs = []protocol.ReplicaID{5} }
	h.start(1)
	h.requireAppliedEverywhere("a")

	h.startOnEmptyDisk(1)
	h.startOnEmptyDisk(2)
	h.runTicks(3*electionTicks, matchAll)
	h.requireBlocked("voters [1 2 5], a majority", 1, 2)
}

func TestOriginalOfACloneRecoversBeforeItActs(t *testing.T) {
	h := newHarness(t, 3)
	original := h.replicas[1]
	h.start(1)
	h.runTicks(3*electionTicks, matchAll)
	outcome := h.propose(1, "through the clone")
	h.runTicks(3*electionTicks, matchAmong(1, 2))
	require.NoError(t, *outcome)

	h.replicas[1] = original
	outcome = h.propose(1, "through the original")
	h.runTicks(requestTimeoutTicks, matchAmong(1, 3))
	require.ErrorIs(t, *outcome, ErrUnavailable)
	h.requireBlocked("no answer from voters [2]", 1)
	h.requireAppliedEverywhere("through the clone")
}

func TestReleaseWithoutTheRequiredVersionIsRefused(t *testing.T) {
	h := newHarness(t, 3)
	h.adjustConfig = func(config *Config) { config.MachineVersion = 1 }
	h.start(3)
	h.propose(1, "a")
	h.requireAppliedEverywhere("a")

	h.requiredVersion = 2
	h.propose(1, "activate")
	h.deliver(matchAll)
	outcome := errPending
	h.replicas[3].Read(func(err error) { outcome = err })
	h.runTicks(requestTimeoutTicks, matchAll)
	require.ErrorIs(t, outcome, ErrUnavailable)
	h.start(3)
	h.runTicks(3*electionTicks, matchAll)
	h.requireBlocked("requires rules version 2", 3)
}
