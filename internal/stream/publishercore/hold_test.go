package publishercore

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/stretchr/testify/require"
)

type holdResult struct {
	batchCount, writeCount int
	maxDelay, lastDelay    time.Duration
}

// runHolds drives a Cadence and one stream's HoldPolicy as the publisher does, for messages after each of gaps.
func runHolds(t *testing.T, policy HoldPolicy, gaps []time.Duration) holdResult {
	return runHoldsWithSize(t, policy, gaps, 1)
}

func runHoldsWithSize(t *testing.T, policy HoldPolicy, gaps []time.Duration, messageSize int) (result holdResult) {
	cadence, now, isOpen := Cadence[int]{Interval: DefaultBatchInterval}, time.Unix(1, 0), false
	var unsent []time.Time
	var isListed bool
	runRoundsUntil := func(end time.Time) {
		for roundAt, isScheduled := cadence.GetRoundTime(); isScheduled && !roundAt.After(end); roundAt, isScheduled = cadence.GetRoundTime() {
			if roundAt.After(now) {
				now = roundAt
			}
			streams, nextAt := cadence.TakeRound(now, nil)
			require.NotEmpty(t, streams)
			if isOpen = false; policy.RecordRound(now, nextAt) {
				continue
			}
			policy.EndHold(now)
			result.writeCount++
			result.maxDelay, result.lastDelay, unsent = max(result.maxDelay, now.Sub(unsent[0])), now.Sub(unsent[len(unsent)-1]), nil
		}
		now = end
	}
	for _, gap := range gaps {
		runRoundsUntil(now.Add(gap))
		if policy.RecordMessage(now, messageSize) {
			cadence.ShortenHold(0)
			isOpen, isListed = true, true
		}
		if unsent = append(unsent, now); isOpen && (isListed || !policy.IsBatchDue(now)) {
			continue
		}
		result.batchCount++
		sendAt, startsHold := policy.RecordBatch(now)
		if isOpen, isListed = true, cadence.AddBatch(now, 0, policy.IsHolding()); startsHold {
			cadence.AddHold(0, sendAt)
		}
	}
	runRoundsUntil(now.Add(time.Second))
	require.Empty(t, unsent)
	return result
}

func newPoissonGaps(messagesPerS float64) []time.Duration {
	random, gaps := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, 20_000)
	for index := range gaps {
		gaps[index] = time.Duration(random.ExpFloat64() / messagesPerS * float64(time.Second))
	}
	return gaps
}

var defaultHoldPolicy = HoldPolicy{Budget: DefaultLatencyBudget, Interval: DefaultBatchInterval, Deadline: 2 * time.Second}

func TestBusyStreamSharesWritesWithinTheBudgetAndKeepsItsBatches(t *testing.T) {
	for _, messagesPerS := range []float64{16, 100, 1000, 20_000} {
		gaps := newPoissonGaps(messagesPerS)
		held, prompt := runHolds(t, defaultHoldPolicy, gaps), runHolds(t, HoldPolicy{}, gaps)
		require.LessOrEqual(t, held.maxDelay, DefaultLatencyBudget)
		require.LessOrEqual(t, prompt.maxDelay, DefaultBatchInterval)
		require.InEpsilon(t, prompt.batchCount, held.batchCount, 0.05, "the audit's evidence at %v messages/s", messagesPerS)
		require.InEpsilon(t, float64(len(gaps))/(1+messagesPerS*DefaultLatencyBudget.Seconds()), held.writeCount, 0.15, messagesPerS)
	}
}

func TestStreamWaitsOnlyWhereThatSavesWrites(t *testing.T) {
	ticker := slices.Repeat([]time.Duration{20 * time.Millisecond}, 1000)
	require.Zero(t, runHolds(t, defaultHoldPolicy, ticker).maxDelay, "a steady message")
	require.LessOrEqual(t, runHolds(t, defaultHoldPolicy, newPoissonGaps(2)).maxDelay, DefaultBatchInterval, "a slow stream")
	require.Zero(t, runHolds(t, defaultHoldPolicy, append(newPoissonGaps(1000), time.Second)).lastDelay, "the first message after a pause")
	shortDeadline := HoldPolicy{Budget: 50 * time.Millisecond, Deadline: 100 * time.Millisecond}
	require.LessOrEqual(t, runHolds(t, shortDeadline, newPoissonGaps(1000)).maxDelay, DefaultBatchInterval, "a short deadline")
}

func TestHoldEndsOnceItIsFull(t *testing.T) {
	const messageSize = 400
	gaps := newPoissonGaps(20_000)
	result := runHoldsWithSize(t, defaultHoldPolicy, gaps, messageSize)
	require.InDelta(t, wire.MaxBatchSize, len(gaps)*messageSize/result.writeCount, 20_000*messageSize*DefaultBatchInterval.Seconds())
	require.LessOrEqual(t, result.maxDelay, DefaultLatencyBudget)
}
