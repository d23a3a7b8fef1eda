package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestFourOfFiveVotersServeAfterTwoRestartOnIntactDisks(t *testing.T) {
	h := newHarness(t, 5)
	h.replicas[5].Core = nil
	h.start(1)
	h.start(2)
	h.runTicks(5*electionTicks, matchAll)
	outcome := h.propose(3, "a")
	h.runTicks(requestTimeoutTicks, matchAll)
	expectedfailure.Require(t, "restart-with-dead-host-blocks", *outcome, "quorum is unavailable")
}

// Replicas 1 to 4 have the same disks and receive the same messages as in the test above.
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
