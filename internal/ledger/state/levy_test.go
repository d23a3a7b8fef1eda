package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestLevyPaysTheSeatsOfANetworkWithoutForfeits(t *testing.T) {
	requireFixedByRules(t, 4, func(t *testing.T, network *statetest.Network) bool {
		n := populateCourtNetwork(t, network)
		n.MustSubmit(service, newSentinelRecord(n.accusedID))
		decideCase(t, n.Network, n.accusedID, apiv1.Finding_FINDING_INNOCENT)
		n.AdvanceEpochs(2)
		require.NoError(t, n.CheckInvariants())
		var levied uint64
		for _, event := range n.Events {
			for _, movement := range event.GetMoneyMoved().GetMovements() {
				if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_COURT_LEVY {
					payment := getPayment(n.ListSettlements()[movement.Epoch-1], protocol.RelayID(movement.Source.RelayId))
					require.LessOrEqual(t, movement.Amount, payment.Amount/100+2)
					levied += movement.Amount
				}
			}
		}
		earned, paid := n.sumSeatFees()
		require.LessOrEqual(t, levied, uint64(n.GetParameters().Court.JurySize)*n.GetParameters().Court.SeatFee, "one jury's fees")
		require.Zero(t, n.GetStatus().Treasury)
		return paid == earned
	})
}
