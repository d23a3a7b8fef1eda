package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/expectedfailure"
)

func TestFourOfFiveVotersServeAfterTwoRestartOnIntactDisks(t *testing.T) {
	h := newHarness(t, 5)
	h.replicas[5].Core = nil
	h.start(1)
	h.start(2)
	h.runTicks(5*electionTicks, matchAll)
	outcome := h.propose(3, "a")
	h.runTicks(requestTimeoutTicks, matchAll)
	expectedfailure.Require(t, "restart-with-dead-host-blocks", *outcome)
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
