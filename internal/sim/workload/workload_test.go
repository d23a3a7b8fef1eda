package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/sim/scenario"
)

func loadReference(t require.TestingT) *scenario.Scenario {
	config, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(t, err)
	return config
}

func TestScheduleMatchesTheTierMeans(t *testing.T) {
	config := loadReference(t)
	config.Events = nil
	messageCounts, subscriberCounts := map[string]float64{}, map[string]int{}
	const secondCount = 2000
	for _, stream := range NewStreams(config) {
		subscriberCounts[stream.Tier.Name] += stream.SubscriberCount
		require.True(t, stream.RelayCount >= stream.Tier.RelaysMin && stream.RelayCount <= stream.Tier.RelaysMax)
		for second := range secondCount {
			messageCounts[stream.Tier.Name] += float64(stream.CountMessages(second))
		}
	}
	require.Equal(t, map[string]int{"quotes": 50 * 120, "scores": 900 * 8}, subscriberCounts)
	require.InEpsilon(t, 50*12, messageCounts["quotes"]/secondCount, 0.03)
	require.InEpsilon(t, 900*0.3, messageCounts["scores"]/secondCount, 0.03)
}

func TestRateChangeMultipliesAFractionOfOneTier(t *testing.T) {
	config := loadReference(t)
	config.Tiers[0].ActiveFraction = 1
	changedCount := 0
	for _, stream := range NewStreams(config)[:config.Tiers[0].Count] {
		require.Equal(t, stream.MessagesPerS, stream.GetRate(35))
		if stream.GetRate(34) == 4*stream.MessagesPerS {
			changedCount++
		}
	}
	require.Equal(t, 15, changedCount)
}

func TestPayloadRoundTripsAndDetectsAnyChange(t *testing.T) {
	streams := NewStreams(loadReference(t))
	rapid.Check(t, func(t *rapid.T) {
		id := MessageID{Second: rapid.IntRange(-1_000_000, 100_000).Draw(t, "second"), Ordinal: rapid.IntRange(0, 1<<20).Draw(t, "ordinal"), Incarnation: 1 << 31, Number: 7}
		publishedAt := time.Duration(id.Second)*time.Second + time.Duration(rapid.IntRange(0, 60_000_000).Draw(t, "delay"))*time.Microsecond
		payload := streams[0].NewPayload(id, publishedAt)
		parsedID, parsedTime, err := streams[0].ParsePayload(payload)
		require.NoError(t, err)
		require.Equal(t, id, parsedID)
		require.Equal(t, publishedAt, parsedTime)

		_, _, err = streams[1].ParsePayload(payload)
		require.Error(t, err)
		payload[rapid.IntRange(0, len(payload)-1).Draw(t, "offset")]++
		_, _, err = streams[0].ParsePayload(payload)
		require.Error(t, err)
	})
}

func FuzzParsePayload(f *testing.F) {
	stream := NewStreams(loadReference(f))[0]
	f.Add(stream.NewPayload(MessageID{Second: 1}, time.Second))
	f.Fuzz(func(_ *testing.T, payload []byte) { _, _, _ = stream.ParsePayload(payload) })
}

func TestSubscribersHoldEverySubscriptionOnce(t *testing.T) {
	config := loadReference(t)
	streams := NewStreams(config)
	audience := NewAudience(config, streams)
	regularCounts, cartelCount := make([]int, len(streams)), 0
	for index := range audience.CountSubscribers() {
		subscriber := audience.GetSubscriber(index)
		seen := map[int]bool{}
		for _, subscription := range subscriber.Subscriptions {
			require.False(t, seen[subscription.Stream.Index])
			seen[subscription.Stream.Index] = true
			switch {
			case subscriber.IsCartel:
				cartelCount++
			case index < config.Subscribers.Count:
				regularCounts[subscription.Stream.Index]++
			default:
				require.Equal(t, 60*time.Second, subscription.Periods[0].End-subscription.Periods[0].Start)
			}
		}
	}
	require.Equal(t, 600, cartelCount)
	for _, stream := range streams {
		require.Equal(t, stream.SubscriberCount, regularCounts[stream.Index])
	}
}

func TestLifetimesAreConsecutiveAndTurnOverSteadily(t *testing.T) {
	config := loadReference(t)
	audience := NewAudience(config, NewStreams(config))
	var countsByHalf [2]float64
	for index := range config.Subscribers.Count {
		end := -Never
		for generation, lifetime := range audience.ListLifetimes(audience.GetSubscriber(index)) {
			require.Equal(t, end, lifetime.Start)
			if end = lifetime.End; generation > 0 {
				countsByHalf[lifetime.Start/(120*time.Second)]++
			}
		}
		require.GreaterOrEqual(t, end, config.Run.DurationS.Duration())
	}
	require.InEpsilon(t, countsByHalf[0], countsByHalf[1], 0.1)
}

func TestCartelNeverExceedsItsStakeShare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := loadReference(t)
		config.Seed = rapid.Int64().Draw(t, "seed")
		config.Cartel.RelayShare = rapid.Float64Range(0.05, 0.4).Draw(t, "relay_share")
		config.Churn.LeavePerEpoch = rapid.Float64Range(0, 0.1).Draw(t, "leave_per_epoch")
		config.Droppers[0].Selection = rapid.SampledFrom([]scenario.Selection{scenario.SelectAny, scenario.SelectBusiest, scenario.SelectLeastBusy}).Draw(t, "selection")
		pool := NewPool(config)
		loads := make([]float64, len(pool.Relays))
		for index, relay := range pool.Relays {
			loads[index] = float64(relay.Stake)
		}
		isEjected := map[int]bool{}
		for _, dropper := range pool.SelectDroppers(loads) {
			isEjected[dropper.RelayIndex] = true
		}
		require.Len(t, isEjected, 3)
		for now := time.Duration(0); now < config.Run.DurationS.Duration(); now += 5 * time.Second {
			var total, cartel float64
			for _, relay := range pool.Relays {
				require.GreaterOrEqual(t, int64(relay.Stake), config.Relays.StakeMin)
				if relay.JoinsAt <= now && now < relay.LeavesAt && !isEjected[relay.Index] {
					total += float64(relay.Stake)
				}
				if relay.IsCartel {
					cartel += float64(relay.Stake)
				}
			}
			require.LessOrEqual(t, cartel/total, config.Cartel.StakeShare)
		}
	})
}
