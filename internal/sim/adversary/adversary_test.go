package adversary_test

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

const (
	epochLength       = 60 * time.Second
	deliveryInterval  = time.Millisecond
	batchesPerEpoch   = int(epochLength / deliveryInterval)
	streamCount       = 20
	subscriptionCount = 4000
)

// batchResult is what happened to one batch.
type batchResult struct {
	messageCount float64
	isLost       bool
}

// runTraffic sends batches of uneven size to a changing audience, and returns four epochs after one of warm-up.
func runTraffic(policy adversary.Policy, client adversary.Client) (results []batchResult) {
	var streams []adversary.StreamLoad
	for stream := range protocol.StreamID(streamCount) {
		streams = append(streams, adversary.StreamLoad{Stream: stream, DeliveriesPerS: 50, ArrivalsPerS: 10})
	}
	policy.SetStreams(streams)
	random := rand.New(rand.NewPCG(1, 2))
	subscriptions := make([]*adversary.Subscription, subscriptionCount)
	for now := -epochLength; now < 4*epochLength; now += deliveryInterval {
		index := random.IntN(subscriptionCount)
		if subscriptions[index] == nil || random.IntN(5) == 0 {
			subscriptions[index] = &adversary.Subscription{
				SubscriberID: random.Uint64(), OpenedAt: now, Stream: protocol.StreamID(index % streamCount), Client: client, IsWebSocket: random.IntN(4) == 0,
			}
			policy.OpenSubscription(subscriptions[index])
		}
		delivery := adversary.Delivery{Now: now, MessageCount: 1 + random.IntN(5), RateRatio: 3 * random.Float64()}
		isLost := policy.GetAvailability(now, subscriptions[index]) != adversary.Available || policy.DecideDelivery(subscriptions[index], delivery).IsLoss()
		if now >= 0 {
			results = append(results, batchResult{float64(delivery.MessageCount), isLost})
		}
	}
	return results
}

func getLossFraction(results []batchResult) float64 {
	var lostCount, totalCount float64
	for _, result := range results {
		if totalCount += result.messageCount; result.isLost {
			lostCount += result.messageCount
		}
	}
	return lostCount / totalCount
}

func newDropper(table scenario.Dropper) *adversary.Dropper {
	config := &scenario.Scenario{
		Run: scenario.Run{EpochS: scenario.Seconds(epochLength.Seconds())}, Subscribers: scenario.Subscribers{WebSocketFraction: 0.25},
		Sponsors: scenario.Sponsors{Sentinel: true},
	}
	table.DropFraction, table.PeriodS, table.SubscriptionAgeS = cmp.Or(table.DropFraction, 0.1), cmp.Or(table.PeriodS, 20), cmp.Or(table.SubscriptionAgeS, 12)
	return adversary.NewDropper(config, table, 0, 1)
}

// listTables returns a table for each variant of each strategy.
func listTables(strategies []scenario.Strategy) (tables []scenario.Dropper) {
	for _, strategy := range strategies {
		variants := strategy.ListVariants()
		if variants == nil {
			variants = []scenario.Variant{""}
		}
		for _, variant := range variants {
			tables = append(tables, scenario.Dropper{Strategy: strategy, Variant: variant})
		}
	}
	return tables
}

func openSubscription(policy adversary.Policy, subscriberID uint64, now time.Duration) *adversary.Subscription {
	subscription := &adversary.Subscription{SubscriberID: subscriberID, OpenedAt: now}
	policy.OpenSubscription(subscription)
	return subscription
}

func decideFrame(policy adversary.Policy, subscription *adversary.Subscription, now time.Duration, kind adversary.FrameKind) adversary.Action {
	return policy.DecideDelivery(subscription, adversary.Delivery{Now: now, Kind: kind, MessageCount: 1, RateRatio: 2})
}

func TestEveryStrategyReachesItsDropFraction(t *testing.T) {
	for _, table := range listTables(scenario.ListStrategies()) {
		loss := getLossFraction(runTraffic(newDropper(table), adversary.ClientSubscriber))
		switch table.Strategy {
		case scenario.StrategyJoinAndLeave:
			require.InDelta(t, 1, loss, 0, table)
		case scenario.StrategyInvalidFrame:
			require.Zero(t, loss)
		case scenario.StrategyCloseOld:
			require.InDelta(t, 0.05, loss, 0.01, "half of the batches are due on old subscriptions")
		default:
			require.InEpsilon(t, 0.1, loss, 0.06, table)
		}
	}
}

func TestRecognizedAuditorsAreServedPerfectly(t *testing.T) {
	for _, table := range listTables(scenario.ListStrategies()) {
		table.RecognizesRelays = true
		require.Zero(t, getLossFraction(runTraffic(newDropper(table), adversary.ClientRelay)), table)
		sentinelLoss := getLossFraction(runTraffic(newDropper(table), adversary.ClientSentinel))
		require.Equal(t, table.Strategy != scenario.StrategyInvalidFrame, sentinelLoss > 0, table)
		table.RecognizesAuditors = true
		require.Zero(t, getLossFraction(runTraffic(newDropper(table), adversary.ClientSentinel)), table)
	}
}

func TestStrategiesForwardWhatWouldExposeThem(t *testing.T) {
	for strategy, now := range map[scenario.Strategy]time.Duration{
		scenario.StrategyRandom: -time.Second, scenario.StrategyBurstOnly: 0, scenario.StrategyCaseAware: 0, scenario.StrategySampleAware: 0,
		scenario.StrategyOldSubscriptions: 12 * time.Second, scenario.StrategyCloseOld: 12 * time.Second,
	} {
		dropper := newDropper(scenario.Dropper{Strategy: strategy, DropFraction: 1})
		dropper.SetAccused(0, true)
		require.Equal(t, adversary.Forward, decideFrame(dropper, openSubscription(dropper, 1, 0), now, adversary.FrameBatch), strategy)
	}
}

func TestHeartbeatsAreConcealedOnlyWhileTheyWouldProveAGap(t *testing.T) {
	dropper := newDropper(scenario.Dropper{Strategy: scenario.StrategyOnOff})
	subscription := openSubscription(dropper, 1, 0)
	require.Equal(t, adversary.Forward, decideFrame(dropper, subscription, 0, adversary.FrameHeartbeat))
	require.Equal(t, adversary.Conceal, decideFrame(dropper, subscription, time.Second, adversary.FrameBatch))
	require.Equal(t, adversary.Conceal, decideFrame(dropper, subscription, 5*time.Second, adversary.FrameHeartbeat))
	require.Equal(t, adversary.Forward, decideFrame(dropper, subscription, 6*time.Second, adversary.FrameBatch))
	require.Equal(t, adversary.Forward, decideFrame(dropper, subscription, 7*time.Second, adversary.FrameHeartbeat))
}

func TestRedialResetsOnlyTheConnectionAge(t *testing.T) {
	for variant, expected := range map[scenario.Variant]adversary.Action{scenario.VariantConnectionAge: adversary.Forward, scenario.VariantKeyAge: adversary.Disconnect} {
		dropper := newDropper(scenario.Dropper{Strategy: scenario.StrategyCloseOld, Variant: variant, DropFraction: 1})
		require.Equal(t, adversary.Disconnect, decideFrame(dropper, openSubscription(dropper, 1, 0), time.Minute, adversary.FrameBatch))
		require.Equal(t, expected, decideFrame(dropper, openSubscription(dropper, 1, time.Minute), time.Minute, adversary.FrameBatch))
	}
}

func TestSampleAwareDropperPausesAfterABurstOfArrivals(t *testing.T) {
	dropper := newDropper(scenario.Dropper{Strategy: scenario.StrategySampleAware, DropFraction: 1})
	dropper.SetStreams([]adversary.StreamLoad{{ArrivalsPerS: 0.5}})
	subscription := openSubscription(dropper, 0, 0)
	require.Equal(t, adversary.Drop, decideFrame(dropper, subscription, 0, adversary.FrameBatch))
	for subscriberID := range uint64(8) {
		openSubscription(dropper, subscriberID, time.Second)
	}
	require.Equal(t, adversary.Forward, decideFrame(dropper, subscription, 2*time.Second, adversary.FrameBatch))
	require.Equal(t, adversary.Drop, decideFrame(dropper, subscription, epochLength, adversary.FrameBatch))
}

func TestRequirementFollowsTheTable(t *testing.T) {
	for table, expected := range map[scenario.Dropper]adversary.Requirement{
		{Strategy: scenario.StrategyBurstOnly}:                                    {RequiresEjection: true},
		{Strategy: scenario.StrategyAuditAware, DropFraction: 1}:                  {RequiresEjection: true},
		{Strategy: scenario.StrategyRandom, DropFraction: 0.05}:                   {},
		{Strategy: scenario.StrategyRandom, RecognizesAuditors: true}:             {ServesAllAuditors: true, ForbidsSlash: true},
		{Strategy: scenario.StrategyLate, RecognizesRelays: true}:                 {RequiresEjection: true, AcceptsUnpaid: true},
		{Strategy: scenario.StrategyOldSubscriptions}:                             {RequiresEjection: true, AcceptsHeld: true},
		{Strategy: scenario.StrategyOldSubscriptions, SubscriptionAgeS: 13}:       {ServesAllAuditors: true},
		{Strategy: scenario.StrategyFakeOutage, DropFraction: 0.38, PeriodS: 180}: {RequiresUnpaid: true},
		{Strategy: scenario.StrategyFakeOutage, DropFraction: 0.52, PeriodS: 180}: {RequiresUnpaid: true, RequiresEjection: true},
		{Strategy: scenario.StrategyFakeOutage, DropFraction: 0.2, PeriodS: 5}:    {RequiresUnpaid: true, RequiresEjection: true},
	} {
		require.Equal(t, expected, newDropper(table).GetRequirement(), table)
	}
}

func TestHonestLinksUseButNeverExceedTheAllowance(t *testing.T) {
	for _, pattern := range []scenario.LossPattern{
		scenario.LossIndependent, scenario.LossOneBurst, scenario.LossOneStream, scenario.LossOneSubscriber, scenario.LossShortOutages,
	} {
		link := adversary.NewLink(adversary.LinkConfig{Pattern: pattern, LossRate: 0.01, BurstLength: 3, EpochDuration: epochLength}, 1)
		results := runTraffic(link, adversary.ClientSubscriber)
		var worstFraction float64
		for start := 0; start+batchesPerEpoch <= len(results); start += 500 {
			worstFraction = max(worstFraction, getLossFraction(results[start:start+batchesPerEpoch]))
		}
		require.InDelta(t, 0.01, worstFraction, 0.0004, pattern)
	}
}

func TestHonestLinkLosesTheStartOfABurstOrResets(t *testing.T) {
	for pattern, expected := range map[scenario.LossPattern]adversary.Action{scenario.LossBurstStart: adversary.Drop, scenario.LossResets: adversary.Reset} {
		link := adversary.NewLink(adversary.LinkConfig{Pattern: pattern, LossRate: 0.01, EpochDuration: epochLength}, 1)
		subscription := openSubscription(link, 1, 0)
		for index := range 500 {
			require.Equal(t, adversary.Forward, decideFrame(link, subscription, time.Duration(index)*10*time.Millisecond, adversary.FrameBatch))
		}
		require.Equal(t, expected, decideFrame(link, subscription, 10*time.Second, adversary.FrameBatch))
	}
}

func TestMemberAttacksHonestRelaysAndShieldsDroppers(t *testing.T) {
	config := &scenario.Scenario{
		Relays: scenario.Relays{Count: 10},
		Cartel: scenario.Cartel{StakeShare: 0.15, RelayShare: 0.2, Votes: scenario.VotesCollude, FlagsOwnDroppers: true},
	}
	member := adversary.NewMember(config, 1)
	peers := []adversary.Peer{
		{RelayID: 1, IsCartel: true}, {RelayID: 2, IsDropper: true}, {RelayID: 3},
		{RelayID: 4, IsFlagTarget: true}, {RelayID: 5, IsCartel: true, IsDropper: true},
	}
	require.Nil(t, member.SelectFlag(peers[:2], 0))
	for peerCount := 3; peerCount <= 5; peerCount++ {
		require.EqualValues(t, peerCount, member.SelectFlag(peers[:peerCount], 0).AccusedId)
	}
	record := &apiv1.Case{Panels: []*apiv1.Panel{{}}}
	require.Equal(t, apiv1.Finding_FINDING_INNOCENT, member.DecideVote(record, peers[1], 0).Finding)
	require.Equal(t, apiv1.Finding_FINDING_GUILTY, member.DecideVote(record, peers[2], 0).Finding)
}

func TestSelectionWidensOnlyWhileTheLossIsShort(t *testing.T) {
	dropper := newDropper(scenario.Dropper{Strategy: scenario.StrategySubscriberSelective})
	require.False(t, dropper.WidenSelection(0.095))
	require.True(t, dropper.WidenSelection(0.01))
	require.InEpsilon(t, 0.12, getLossFraction(runTraffic(dropper, adversary.ClientSubscriber)), 0.06)
}
