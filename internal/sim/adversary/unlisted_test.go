package adversary_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

func TestUnlistedStrategiesReachTheirDropFractionInThreeEpochs(t *testing.T) {
	for _, table := range listTables(scenario.ListUnlistedStrategies()) {
		table.SubscriptionAgeS = 1
		expected := 0.1
		switch table.Strategy {
		case scenario.StrategySentinelOnly, scenario.StrategyPeersOnly:
			expected = 0.009
		case scenario.StrategyEstablishedOnly:
			expected = 0.088 // A fifth of the batches are the first of a subscription, which it serves for 1 s.
		case scenario.StrategyStartSelective:
			if table.Variant != scenario.VariantStartNew { // The mode of every subscription of runTraffic.
				require.Zero(t, getLossFraction(runTraffic(newDropper(table), adversary.ClientSubscriber)), table)
				continue
			}
		case scenario.StrategyRotatingStreams:
			table.PeriodS = 2 // It calibrates its probability on the periods of one epoch.
		default:
		}
		results := runTraffic(newDropper(table), adversary.ClientSubscriber)
		require.InEpsilon(t, expected, getLossFraction(results[:adversary.PromiseEpochCount*batchesPerEpoch]), 0.1, table)
	}
}

func TestOldFeedsCountsAgeFromTheFirstFrame(t *testing.T) {
	dropper := newDropper(scenario.Dropper{Strategy: scenario.StrategyOldFeeds, Variant: scenario.VariantSkip, DropFraction: 1})
	dropper.SetStreams([]adversary.StreamLoad{{MessagesPerS: 1, DeliveriesPerS: 1}})
	subscription := openSubscription(dropper, 1, 0)
	require.Equal(t, adversary.Forward, decideFrame(dropper, subscription, epochLength, adversary.FrameBatch))
	require.Equal(t, adversary.Drop, decideFrame(dropper, subscription, 2*epochLength, adversary.FrameBatch))
}

func TestEstablishedOnlyServesSubscriptionsThatOpenInItsOffPhase(t *testing.T) {
	dropper := newDropper(scenario.Dropper{Strategy: scenario.StrategyEstablishedOnly, Variant: scenario.VariantSkip})
	require.Equal(t, adversary.Drop, decideFrame(dropper, openSubscription(dropper, 1, -epochLength), time.Second, adversary.FrameBatch))
	require.Equal(t, adversary.Forward, decideFrame(dropper, openSubscription(dropper, 2, 0), time.Second, adversary.FrameBatch))
}

func TestDecoysFailOnlyTheirAuditor(t *testing.T) {
	for _, table := range listTables([]scenario.Strategy{scenario.StrategySentinelOnly, scenario.StrategyPeersOnly}) {
		failed, served := adversary.ClientSentinel, adversary.ClientRelay
		if table.Strategy == scenario.StrategyPeersOnly {
			failed, served = served, failed
		}
		require.InEpsilon(t, 0.1, getLossFraction(runTraffic(newDropper(table), failed)), 0.06, table)
		require.Zero(t, getLossFraction(runTraffic(newDropper(table), served)), table)
	}
}

func TestOutageWhenAccusedLastsOneEpoch(t *testing.T) {
	dropper := newDropper(scenario.Dropper{Strategy: scenario.StrategyOutageWhenAccused})
	subscription := openSubscription(dropper, 1, 0)
	require.Equal(t, adversary.Available, dropper.GetAvailability(0, subscription))
	dropper.SetAccused(time.Second, true)
	require.Equal(t, adversary.Refusing, dropper.GetAvailability(epochLength, subscription))
	require.Equal(t, adversary.Available, dropper.GetAvailability(epochLength+time.Second, subscription))
}

func TestBarelyLateMissesTheDeadlineByATwentieth(t *testing.T) {
	subscription := openSubscription(newDropper(scenario.Dropper{Strategy: scenario.StrategyBarelyLate}), 1, 0)
	require.Equal(t, 10500*time.Millisecond, subscription.GetLateDelay(10*time.Second))
}
