package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestRetractedVotesSuspendNoHealedRelay(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		ballot := n.castUnreachableSeats()
		ballot.IsUnreachable = false
		altered := ballot.CloneVT()
		altered.Samples.Downtime.DownMs--
		for _, vote := range court.GetCurrentPanel(n.getOpenCase()).Votes {
			jurorKey := statetest.DeriveNodeKey(protocol.RelayID(vote.JurorId))
			require.Equal(t, apiv1.RejectionCode_REJECTION_CODE_CONFLICT, n.Submit(jurorKey, altered).RejectionCode)
			n.Submit(jurorKey, ballot)
		}
		n.castFinding(court.JurySize, apiv1.Finding_FINDING_ABSTAIN)
		isActive := n.getAccused().Status == relayActive
		require.Equal(t, isActive, n.listVerdicts()[0] == apiv1.Verdict_VERDICT_UNPAID)
		n.AdvanceEpochs(1)
		require.Positive(t, n.getAccused().Penalties.GetDeductedPay())
		return isActive
	})
}
