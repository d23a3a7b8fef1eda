package state

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
)

func TestSettlementsAreAbridgedNoMoreThanNeeded(t *testing.T) {
	charge := &apiv1.StreamCharge{StreamId: 1, Amount: 64, RelayIds: slices.Repeat([]uint32{1}, 64), RelayAmounts: slices.Repeat([]uint64{1}, 64)}
	settlement := &apiv1.Settlement{Charges: []*apiv1.StreamCharge{charge}, Payments: []*apiv1.Payment{{RelayId: 1, Amount: 64}}}
	outcome := &apiv1.Outcome{Events: []*apiv1.Event{{}, {Kind: &apiv1.Event_EpochSettled{EpochSettled: settlement}}}}

	abridgeSettlements(outcome.Events, outcome.SizeVT())
	require.False(t, settlement.Abridged)
	abridgeSettlements(outcome.Events, outcome.SizeVT()-1)
	require.True(t, settlement.Abridged)
	require.Empty(t, settlement.Charges[0].RelayIds)
	abridgeSettlements(outcome.Events, outcome.SizeVT()-1)
	require.Empty(t, settlement.Charges)
	require.Len(t, settlement.Payments, 1)
}

// Every stream is refunded and every relay is paid, with the largest amounts, in a seal that ends the most epochs.
func TestLargestAbridgedSealFitsOneRecord(t *testing.T) {
	const amount, epoch = math.MaxInt64, math.MaxUint32
	measureMovement := func(source, destination *apiv1.Holding) int {
		return (&apiv1.Movements{Movements: []*apiv1.Movement{{Kind: 1, Amount: amount, Epoch: epoch, Source: source, Destination: destination}}}).SizeVT()
	}
	key := make([]byte, 32)
	ofRelay := &apiv1.Holding{Kind: 1, AccountKey: key, RelayId: MaxRelayIDs}
	refundSize := measureMovement(&apiv1.Holding{Kind: 1, AccountKey: key, StreamId: math.MaxUint32}, newBalanceHolding(key))
	// A relay has its pay, a release or forfeit, a restoration of stake and a return of stake.
	relayMovementCount := 4*MaxStakedRelayCount + maxMovementsPerSeal
	relayEpochSize := (&apiv1.Settlement{Payments: []*apiv1.Payment{{RelayId: MaxRelayIDs, Amount: amount, Held: true, UnpaidMs: 24 * 3600 * 1000}}}).SizeVT() +
		(&apiv1.Membership{RelayIds: []uint32{MaxRelayIDs}, Stakes: []uint64{amount}}).SizeVT()

	size := MaxStreamCount*refundSize + relayMovementCount*measureMovement(ofRelay, ofRelay) + maxEpochsPerSeal*MaxStakedRelayCount*relayEpochSize
	t.Logf("%d MiB", size>>20)
	require.Less(t, size, history.MaxRecordSize*3/4, "a quarter must remain for the events of cases and relays")
	require.Equal(t, history.MaxRecordSize, maxVersion1EventBytes)
}
