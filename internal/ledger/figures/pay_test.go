package figures_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestPayReleasesPredictTheOwnersBalance(t *testing.T) {
	n := newNetwork(t, 4, 60_000)
	for _, pay := range []uint64{1000, 2500, 400, 7000, 900, 1500} {
		n.MustSubmit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PayPerEpoch: &pay}}})
		n.AdvanceEpochs(1)
	}
	expected := map[uint64]uint64{}
	for id := range protocol.RelayID(5) {
		relay, sum := figures.GetRelay(n.State, id+1), uint64(0)
		require.Len(t, relay.PayReleases, 4)
		for _, release := range relay.PayReleases {
			expected[release.Epoch], sum = expected[release.Epoch]+release.Amount, sum+release.Amount
		}
		require.Equal(t, relay.HeldPay, sum)
	}
	for range 4 {
		epoch, balance := uint64(n.GetEpoch()), n.GetBalance(statetest.Owner.Public())
		n.AdvanceEpochs(1)
		require.EqualValues(t, expected[epoch], n.GetBalance(statetest.Owner.Public())-balance, "epoch %d", epoch)
	}
	n.MustSubmit(statetest.Owner, &apiv1.LeaveRelay{RelayId: 1})
	require.Empty(t, figures.GetRelay(n.State, 1).PayReleases)
	require.Nil(t, figures.GetRelay(n.State, 6))
}

// settledHistory is a figures.StreamHistory of a network's settlements.
type settledHistory struct{ network }

func (h settledHistory) GetStream(id uint32) *apiv1.Stream {
	return h.State.GetStream(protocol.StreamID(id))
}

func (settledHistory) IsClosed(stream *apiv1.Stream) bool {
	return stream.GetStatus() != apiv1.StreamStatus_STREAM_STATUS_OPEN
}

func (h settledHistory) GetCharge(stream *apiv1.Stream, epoch uint64) *apiv1.StreamCharge {
	for _, settlement := range h.ListSettlements() {
		for _, charge := range settlement.Charges {
			if settlement.Epoch == epoch && charge.StreamId == stream.Id {
				return charge
			}
		}
	}
	return nil
}

// explainEpochs returns the reasons for relay 1's pay in each settled epoch.
func (n network) explainEpochs() (reasons [][]string) {
	var earnings []*apiv1.Earning
	for _, settlement := range n.ListSettlements() {
		earning := &apiv1.Earning{Epoch: settlement.Epoch, Payment: new(apiv1.Payment)}
		if len(settlement.Payments) > 0 && settlement.Payments[0].RelayId == 1 {
			earning.Payment = settlement.Payments[0]
		}
		for _, charge := range settlement.Charges {
			if index := slices.Index(charge.RelayIds, 1); index >= 0 {
				earning.StreamIds, earning.StreamAmounts = append(earning.StreamIds, charge.StreamId), append(earning.StreamAmounts, charge.RelayAmounts[index])
			}
		}
		earnings = append(earnings, earning)
	}
	figures.AddInferredReductions(earnings, 0, epochLength.Milliseconds(), settledHistory{n})
	for _, earning := range earnings {
		reasons = append(reasons, figures.ExplainEarning(earning))
	}
	return reasons
}

func TestLowerPayNamesItsStreamAmountAndCause(t *testing.T) {
	const prefix = " less than in the previous epoch from stream "
	for name, testCase := range map[string]struct {
		funding  uint64
		change   func(network)
		expected [][]string
	}{
		"closure": {60_000, func(n network) { n.MustSubmit(statetest.Sponsor, &apiv1.CloseStream{StreamId: 1}) },
			[][]string{nil, {"90" + prefix + `"quotes", which closed`}, {"30" + prefix + `"quotes", which closed`}, nil}},
		"empty deposit": {900, func(network) {},
			[][]string{nil, {"60" + prefix + `"quotes", whose deposit ran out`}, {"60" + prefix + `"quotes", whose deposit ran out`}, nil}},
		"lower pay": {60_000, func(n network) {
			n.MustSubmit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PayPerEpoch: new(uint64(100))}}})
		}, [][]string{nil, nil, {"100" + prefix + `"quotes", which lowered the pay of a position`}, nil}},
		"maintenance": {60_000, func(n network) { n.MustSubmit(statetest.Owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true}) }, [][]string{
			nil, {"without keepalives, suspended or in maintenance for 7m30s"},
			{"without keepalives, suspended or in maintenance for 10m0s"}, {"without keepalives, suspended or in maintenance for 10m0s"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, testCase.funding)
			n.CreateStreams(statetest.NewOrder("steady", 5, 6000, 600_000))
			n.AdvanceTime(epochLength * 5 / 4)
			testCase.change(n)
			n.AdvanceEpochs(3)
			require.Equal(t, testCase.expected, n.explainEpochs())
		})
	}
}

func TestLostPositionsAreNamedUpToThree(t *testing.T) {
	n := newNetwork(t, 4, 60_000)
	for _, name := range []string{"a", "b", "c", "d"} {
		n.CreateStreams(statetest.NewOrder(name, 5, 6000, 600_000))
	}
	n.AdvanceEpochs(2)
	n.MustSubmit(statetest.Owner, &apiv1.LeaveRelay{RelayId: 1})
	n.AdvanceEpochs(2)
	reasons := n.explainEpochs()[3]
	require.Len(t, reasons, 4)
	require.Regexp(t, `^\d+ less than in the previous epoch from stream ".", in which the relay lost its position$`, reasons[0])
	require.Regexp(t, `^\d+ less than in the previous epoch from 2 other streams$`, reasons[3])
}

func TestPayThatMovesBetweenEpochsIsNoReduction(t *testing.T) {
	newEarning := func(amount uint64, payment *apiv1.Payment) *apiv1.Earning {
		return &apiv1.Earning{StreamIds: []uint32{1}, StreamAmounts: []uint64{amount}, Payment: payment}
	}
	earnings := []*apiv1.Earning{newEarning(400, nil), newEarning(300, &apiv1.Payment{UndecidedMs: 1000}), newEarning(500, nil), newEarning(400, nil)}
	figures.AddInferredReductions(earnings, 0, 4000, settledHistory{newNetwork(t, 4, 900)})
	for _, earning := range earnings {
		require.Empty(t, earning.Reductions)
	}
}
