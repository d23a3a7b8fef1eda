package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

// With a dead voter, restarts block the ledger exactly if they leave no majority running, and only until that voter
// answers or is declared lost.
func TestRestartsBesideADeadVoterBlockOnlyWithoutARunningMajority(t *testing.T) {
	for name, endWait := range map[string]func(*harness){
		"the voter returns": func(h *harness) { h.start(5) },
		"the voter is declared lost": func(h *harness) {
			h.adjustConfig = func(config *Config) { config.LostMemberIDs = []protocol.ReplicaID{5} }
			h.start(1)
			h.start(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			runCommand := func(command string) error {
				h.runTicks(5*electionTicks, matchAll)
				outcome := h.propose(3, command)
				h.runTicks(requestTimeoutTicks, matchAll)
				return *outcome
			}
			h.replicas[5].Core = nil
			h.start(1)
			require.NoError(t, runCommand("one restart"))
			h.start(1)
			h.start(2)
			require.ErrorIs(t, runCommand("two restarts"), ErrUnavailable)
			require.Equal(t, "no leader, and no answer from voters [5]", h.replicas[1].GetStatus().Obstacle)
			endWait(h)
			require.NoError(t, runCommand("resumed"))
			h.requireAppliedEverywhere("one restart", "resumed")
		})
	}
}

func TestFollowerThatCannotReachItsLeaderFailsReadsAndDropsExpiredCommands(t *testing.T) {
	h := newHarness(t, 3)
	isDelivered := filter(matchAll).andNot(matchFromTo(2, 1))
	readErr := errPending
	h.replicas[2].Read(func(err error) { readErr = err })
	held, direct := h.propose(2, "held"), h.propose(3, "direct")
	h.runTicks(2*requestTimeoutTicks, isDelivered)
	require.ErrorIs(t, readErr, ErrUnavailable, "a node whose reads fail ends its calls, so its clients go elsewhere")
	require.NoError(t, *direct)
	require.ErrorIs(t, *held, errPending)
	h.requireAppliedEverywhere("direct")
	require.ErrorIs(t, *held, ErrUnavailable, "a command past its deadline is not sent again")
}

// Replicas 1 to 4 have the same disks and receive the same messages as after the two restarts above.
func TestSilentVoterMayHoldTheOnlyCopyOfAnAcknowledgedCommand(t *testing.T) {
	h := newHarness(t, 5)
	oldDisks := map[uint64]StoredState{1: h.replicas[1].disk, 2: h.replicas[2].disk}
	outcome := h.propose(1, "acknowledged")
	h.runTicks(1, matchAmong(1, 2, 5))
	require.NoError(t, *outcome)
	for id := uint64(1); id <= 2; id++ {
		h.replicas[id].disk = oldDisks[id]
		h.start(id)
	}
	h.runTicks(5*electionTicks, matchAmong(1, 2, 3, 4))
	h.requireAppliedEverywhere("acknowledged")
}

// A rule that serves without a long-silent voter must exclude it from the majorities. This is what that would cost.
func TestVoterFormsAMajorityAsSoonAsItReturnsFromALongPartition(t *testing.T) {
	const partitionTicks = int(time.Minute / TickInterval)
	for name, test := range map[string]struct {
		voterCount                      uint64
		connectedIDs, laterConnectedIDs []uint64
	}{
		"three voters": {3, []uint64{1, 2}, []uint64{2, 3}},
		"five voters":  {5, []uint64{1, 2, 3, 4}, []uint64{3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, test.voterCount)
			h.runTicks(partitionTicks, matchAmong(test.connectedIDs...))
			h.runTicks(5*electionTicks, matchAmong(test.laterConnectedIDs...))
			outcome := h.propose(test.laterConnectedIDs[0], "a")
			h.runTicks(requestTimeoutTicks, matchAmong(test.laterConnectedIDs...))
			require.NoError(t, *outcome)
		})
	}
}

// Replicas 3 and 4 cannot distinguish this from a voter 5 that has been dead for a minute, and a restart on intact disks.
func TestLongSilentVoterMayHoldTheOnlyCopyOfAnAcknowledgedCommand(t *testing.T) {
	h := newHarness(t, 5)
	h.runTicks(int(time.Minute/TickInterval), matchAmong(1, 2, 3, 4))
	oldDisks := map[uint64]StoredState{1: h.replicas[1].disk, 2: h.replicas[2].disk}
	outcome := h.propose(1, "acknowledged")
	h.runTicks(electionTicks/2, matchAmong(1, 2, 5))
	require.NoError(t, *outcome)
	for id := uint64(1); id <= 2; id++ {
		h.replicas[id].disk = oldDisks[id]
		h.start(id)
	}
	h.runTicks(5*electionTicks, matchAmong(1, 2, 3, 4))
	h.requireAppliedEverywhere("acknowledged")
}
