package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

func TestMissesAfterAMoveEjectOnlyIfTheirJurorsFollowMoves(t *testing.T) {
	for name, test := range map[string]struct {
		rulesVersion           uint32
		hasMoved, followsMoves bool
		expected               apiv1.RelayStatus
	}{
		"released jurors":               {state.MaxRulesVersion, true, false, relayActive},
		"released jurors under rules 4": {4, true, false, relayEjected},
		"current jurors":                {state.MaxRulesVersion, true, true, relayEjected},
		"an update without a move":      {state.MaxRulesVersion, false, false, relayEjected},
	} {
		t.Run(name, func(t *testing.T) {
			n := newCourtNetwork(t, test.rulesVersion)
			n.startFault(n.accusedID, relayFault{downPercent: 30})
			n.runUntilFollowUpWindow()
			n.endFault(n.accusedID)
			update := &apiv1.UpdateRelay{RelayId: uint32(n.accusedID), Address: n.getAccused().Address}
			if test.hasMoved {
				update.Address = "moved.example:7200"
			}
			n.MustSubmit(owner, update)
			n.AdvanceRound()
			require.Equal(t, n.GetHash(), forkNetwork(t, n.Network).GetHash())
			ballot := newBallot(n.getOpenCase(), apiv1.Finding_FINDING_UNAVAILABLE)
			ballot.FollowsMoves, ballot.Samples.Downtime = test.followsMoves, &apiv1.DowntimePeriod{StartedAtMs: int64(n.GetTime()), EndedAtMs: int64(n.GetTime())}
			n.castSeats(n.getOpenCase(), court.JurySize, ballot)
			n.runAudits(epochLength)
			n.requireStatus(test.expected)
			require.NoError(t, n.CheckInvariants())
		})
	}
}
