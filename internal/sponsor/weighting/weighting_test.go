package weighting

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const positionCount = 7

func drawStream(random *rand.Rand, subscriberCount int, isBilled bool) *Stream {
	stream := NewStream(positionCount)
	for range subscriberCount {
		position := random.IntN(positionCount)
		stream.AddSubscriptions(Placement{position, position, isBilled}, 1)
	}
	return &stream
}

func TestRealAudiencesAreRarelyCapped(t *testing.T) {
	const streamCount = 2000
	random := rand.New(rand.NewPCG(1, 2))
	for _, subscriberCount := range []int{3, 10, 30, 100, 500} {
		cappedCount, omittedCount := 0, 0
		for range streamCount {
			stream := drawStream(random, subscriberCount, false)
			stream.UpdateWeights(FreeLimit{})
			for _, position := range stream.Positions {
				omittedCount += position.FreeCount - position.GetWeightedCount()
				cappedCount += min(1, position.FreeCount-position.GetWeightedCount())
			}
		}
		t.Log(subscriberCount, cappedCount, omittedCount)
		require.Less(t, cappedCount, streamCount*positionCount/200, "subscriberCount %d", subscriberCount)
		require.Less(t, omittedCount, streamCount*subscriberCount/2000, "subscriberCount %d", subscriberCount)
	}
}

func TestFreeAccountsOnWholeStreamsChangeNoBilledPositionWhereAllAreBilled(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	streams := make([]*Stream, 9)
	for index := range streams {
		streams[index] = drawStream(random, 1+5*index, true)
	}
	flooded := streams[:len(streams)/2]
	for _, stream := range flooded {
		for position := range positionCount {
			stream.AddSubscriptions(Placement{position, position, false}, 1_000_000)
		}
	}
	for _, stream := range flooded {
		stream.UpdateWeights(NewFreeLimit(streams))
		for _, position := range stream.Positions {
			require.Equal(t, max(1, position.BilledCount), position.GetWeightedCount())
			require.InDelta(t, 1, position.GetReportWeight(true), 0)
			require.InDelta(t, max(0, 1-position.BilledCount), position.GetReportWeight(false)*float64(position.FreeCount), 1e-9)
		}
	}
}

func TestStreamWithoutBilledSubscriptionsIsStillAudited(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	free := drawStream(random, 1000, false)
	free.UpdateWeights(NewFreeLimit([]*Stream{free, drawStream(random, 70, true)}))
	for _, position := range free.Positions {
		require.Equal(t, 10, position.GetWeightedCount())
	}
}

func TestOneBilledSubscriptionLeavesEveryPositionAudited(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	mixed := drawStream(random, 200, false)
	mixed.AddSubscriptions(Placement{IsBilled: true}, 1)
	mixed.UpdateWeights(NewFreeLimit([]*Stream{mixed, drawStream(random, 80, true)}))
	for _, position := range mixed.Positions {
		require.Positive(t, position.GetWeightedCount())
	}
}
