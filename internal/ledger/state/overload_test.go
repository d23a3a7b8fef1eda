package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
)

// overloadScenario has two sponsors of equal pay on relay 1, whose capacity is 100. The counts are those of one position.
type overloadScenario struct {
	ownCount, otherCount, otherUnweightedCount uint32
	isOtherIssuerDown                          bool
	lossPercent                                uint64
}

// measureDeduction returns what the first sponsor's receipts of epoch 3 burn.
func (o overloadScenario) measureDeduction(network *statetest.Network) uint64 {
	join := network.NewJoin(largeStake)
	join.Capacity = 100
	network.MustSubmit(owner, join)
	populateAndLaunch(network, 4, newOrder("quotes", 5, 5*positionPay, 1<<40))
	other, order := admitSecondSponsor(network), newOrder("scores", 5, 5*positionPay, 0)
	order.Settings.PublisherKey = unknownSigner.Public().Bytes()
	network.MustSubmit(other, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{order}})
	for quarter := range 12 {
		network.MustSubmit(service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: 1, SubscriberCounts: slices.Repeat([]uint32{o.ownCount}, 5)}}})
		if quarter == 1 || quarter > 1 && !o.isOtherIssuerDown {
			network.MustSubmit(other, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{
				{StreamId: 2, SubscriberCounts: slices.Repeat([]uint32{o.otherCount}, 5), UnweightedCount: 5 * o.otherUnweightedCount},
			}})
		}
		network.AdvanceTime(epochLength / 4)
	}
	network.AdvanceTime(epochLength / 4)
	lossMs := o.lossPercent * uint64(epochLength.Milliseconds()) / 100
	network.MustSubmit(service, &apiv1.WithholdPay{Epoch: 3, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: []*apiv1.WithholdingClaim{
		{RelayId: 1, OutageMs: lossMs, DeliveryLossMs: lossMs, ReceiptCount: 25},
	}})
	return network.GetRelay(1).Penalties.GetDeductedPay()
}

// Under rules 4 the quotas keep covered subscribers within the capacity, so idle tickets at two sponsors excuse no loss.
func TestOnlyRules3ExcuseSubscribersPastTheCapacity(t *testing.T) {
	for name, scenario := range map[string]overloadScenario{
		"both at their share":    {ownCount: 75, otherCount: 75, lossPercent: 34},
		"the larger is refused":  {ownCount: 75, otherCount: 40, lossPercent: 21},
		"free subscribers count": {ownCount: 75, otherUnweightedCount: 40, lossPercent: 21},
	} {
		t.Run(name, func(t *testing.T) {
			requireFixedByLegacyRules3(t, func(_ *testing.T, network *statetest.Network) bool { return scenario.measureDeduction(network) == 0 })
			require.Positive(t, scenario.measureDeduction(statetest.NewNetwork(t, epochLength)))
		})
	}
}

func TestOverloadExcusesNoOtherLoss(t *testing.T) {
	for name, scenario := range map[string]overloadScenario{
		"more than the excess":        {ownCount: 75, otherCount: 75, lossPercent: 35},
		"the other sponsor's excess":  {ownCount: 40, otherCount: 75, lossPercent: 2},
		"within the capacity":         {ownCount: 75, otherCount: 25, lossPercent: 2},
		"capacity below one audience": {ownCount: 1000, otherCount: 25, lossPercent: 2},
		"unconfirmed audience":        {ownCount: 75, otherCount: 75, isOtherIssuerDown: true, lossPercent: 2},
	} {
		require.Positive(t, scenario.measureDeduction(statetest.NewNetworkWithRules(t, epochLength, 3)), name)
	}
}
