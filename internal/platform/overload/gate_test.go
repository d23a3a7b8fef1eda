package overload

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newSteppedGate returns a saturated gate, and a function that runs one of its rounds.
func newSteppedGate(t *testing.T) (*Gate, func()) {
	rounds := make(chan struct{})
	t.Cleanup(func() { close(rounds) })
	return &Gate{waitForScheduler: func() { <-rounds }}, func() { rounds <- struct{}{}; synctest.Wait() }
}

// startCallers returns a channel that gets each caller's result.
func startCallers(ctx context.Context, queue *Queue, count int, getSource func(index int) Source) chan error {
	results := make(chan error, count)
	for index := range count {
		go func() { results <- queue.WaitForTurn(ctx, getSource(index)) }()
		synctest.Wait()
	}
	return results
}

func getOwnSource(index int) Source { return NewNamedSource(fmt.Sprint(index)) }

func TestRenewalsPassAStormOfJoinsWithoutStarvingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, runRound := newSteppedGate(t)
		joins := startCallers(t.Context(), gate.NewQueue(QueueLimits{MaxLength: 1000, MaxWait: time.Minute}), 1000, getOwnSource)
		renewals := startCallers(t.Context(), gate.NewQueue(QueueLimits{MaxLength: 1000, MaxWait: time.Minute, IsUrgent: true}), 3*roundSize, getOwnSource)
		for range 3 {
			runRound()
		}
		require.Len(t, renewals, 3*roundSize)
		require.Len(t, joins, 3)
	})
}

func TestOneSourceTakesNeitherAQueueNorAllTurns(t *testing.T) {
	for _, addressFormat := range []string{"192.0.2.1:%d", "[2001:db8::%x]:1"} {
		synctest.Test(t, func(t *testing.T) {
			gate, runRound := newSteppedGate(t)
			limits := QueueLimits{MaxLength: 170, MaxWait: time.Minute}
			handshakes := startCallers(t.Context(), gate.NewQueue(limits), 100, getOwnSource)
			limits.IsUrgent = true
			requests := gate.NewQueue(limits)
			flood := startCallers(t.Context(), requests, 200, func(index int) Source { return NewAddressSource(fmt.Sprintf(addressFormat, index)) })
			require.Len(t, flood, 190, "refused")
			runRound()
			require.Len(t, handshakes, roundSize/2)
			require.Empty(t, startCallers(t.Context(), requests, 100, getOwnSource), "refused")
		})
	}
}

func TestRefusedCallersReturnAtTheServiceRateOnceHalfOfTheQueueHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, runRound := newSteppedGate(t)
		queue := gate.NewQueue(QueueLimits{MaxLength: 100 * roundSize, MaxWait: time.Hour})
		startCallers(t.Context(), queue, 100*roundSize, getOwnSource)
		for range 80 {
			time.Sleep(roundSize * 10 * time.Millisecond)
			runRound()
		}
		for range 5 { // These rounds accept a burst.
			time.Sleep(time.Second)
			runRound()
		}
		refusals := startCallers(t.Context(), queue, 85*roundSize+2000, getOwnSource)
		require.Len(t, refusals, 2000)
		var last *BusyError
		for range 2000 {
			require.ErrorAs(t, <-refusals, &last)
		}
		require.InDelta(t, ((50*roundSize + 2000) * 10 * time.Millisecond).Seconds(), last.RetryDelay.Seconds(), 0.1)
	})
}

func TestCallersThatLeaveOrWaitTooLongTakeNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, runRound := newSteppedGate(t)
		queue := gate.NewQueue(QueueLimits{MaxLength: 100, MaxWait: time.Second})
		late := startCallers(t.Context(), queue, 40, getOwnSource)
		time.Sleep(time.Second / 2)
		ctx, cancel := context.WithCancel(t.Context())
		cancelled := startCallers(ctx, queue, 40, getOwnSource)
		served := startCallers(t.Context(), queue, roundSize, func(int) Source { return Source{} })
		cancel()
		time.Sleep(time.Second / 2)
		synctest.Wait()
		runRound()
		require.ErrorIs(t, <-cancelled, context.Canceled)
		_, isBusy := errors.AsType[*BusyError](<-late)
		require.True(t, isBusy)
		require.Len(t, served, roundSize)
		require.NoError(t, <-served)
		require.Empty(t, queue.sources)
	})
}

func TestSourcesThatShareAQueueShareItsRetryRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sourceCount, roundDuration = 8, roundSize * 10 * time.Millisecond
		gate, runRound := newSteppedGate(t)
		queue := gate.NewQueue(QueueLimits{MaxLength: 3000, MaxWait: time.Hour})
		getSource := func(index int) Source { return getOwnSource(index % sourceCount) }
		startCallers(t.Context(), queue, 1000, getSource)
		startCallers(t.Context(), gate.NewQueue(QueueLimits{MaxLength: 1000, MaxWait: time.Hour}), 1000, getOwnSource)
		for range 80 {
			time.Sleep(roundDuration)
			runRound()
		}
		refusals := startCallers(t.Context(), queue, 2000, getSource)
		refusedCount := len(refusals)
		var last *BusyError
		for range refusedCount {
			require.ErrorAs(t, <-refusals, &last)
		}
		// The queue has half of the admissions, one in 20 ms.
		require.InEpsilon(t, (time.Duration(queue.waiters.Len()/2+refusedCount) * 20 * time.Millisecond).Seconds(), last.RetryDelay.Seconds(), 0.05)
	})
}

func TestCallersBeyondTheLongestDelayDoNotReturnAtOnce(t *testing.T) {
	schedule, counts := retrySchedule{lastRetryAt: time.Now().Add(MaxRetryDelay)}, map[time.Duration]int{}
	for range 1000 {
		delay := schedule.scheduleRetry(time.Minute, 0, MaxRetryDelay).RetryDelay
		require.True(t, delay >= MaxRetryDelay/2 && delay <= MaxRetryDelay, delay)
		counts[delay.Truncate(time.Second)]++
	}
	require.Greater(t, len(counts), 20)
}

func TestColdBurstIsScheduledAtTheRateThatFollowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime, burstSize = time.Millisecond, 30 * roundSize
		gate, runRound := newSteppedGate(t)
		queue := gate.NewQueue(QueueLimits{MaxLength: 1 << 16, MaxWait: time.Hour})
		for range minSampleCount + 1 {
			for range burstSize {
				queue.RunInTurn(Source{}, func(*BusyError) {})
			}
			synctest.Wait()
			time.Sleep(roundSize*serviceTime + burstSize*serviceTime/arrivalsPerAdmission)
			runRound()
		}
		require.Equal(t, (minSampleCount+1)*(burstSize-roundSize)*serviceTime, queue.GetExpectedWait())
	})
}

func TestTaskIsRefusedIfItWouldWaitOrHasWaitedTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, runRound := newSteppedGate(t)
		queue, results := gate.NewQueue(QueueLimits{MaxLength: 1000, MaxWait: 10 * time.Second}), make(chan *BusyError, 1000)
		addTasks := func(count int) {
			for range count {
				queue.RunInTurn(Source{}, func(refusal *BusyError) { results <- refusal })
			}
			synctest.Wait()
		}
		requireResults := func(count int, isRefused bool) {
			require.Len(t, results, count)
			for range count {
				require.Equal(t, isRefused, <-results != nil)
			}
		}
		addTasks(8 * roundSize)
		for range 6 {
			time.Sleep(roundSize * 100 * time.Millisecond)
			runRound()
			requireResults(roundSize, false)
		}
		addTasks(100) // The queue holds 10 s, or 100 tasks.
		requireResults(2*roundSize, true)
		time.Sleep(21 * time.Second)
		for range 7 {
			runRound()
		}
		requireResults(100, true)
		addTasks(200) // The pause limits no later burst.
		require.Equal(t, 200, len(results)+queue.waiters.Len())
		requireResults(len(results), false)
	})
}

func TestOneSlowFirstRoundRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, runRound := newSteppedGate(t)
		queue := gate.NewQueue(QueueLimits{MaxLength: 1 << 16, MaxWait: 20 * time.Second})
		for _, duration := range []time.Duration{0, 10 * time.Second, 0, 0, 0, 0, 0} {
			for range 1000 {
				queue.RunInTurn(Source{}, func(refusal *BusyError) { assert.Nil(t, refusal) })
			}
			time.Sleep(duration + time.Millisecond)
			runRound()
		}
	})
}

func TestLongestRetryDelayGrowsWithTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, runRound := newSteppedGate(t)
		queue := gate.NewQueue(QueueLimits{MaxLength: 100 * roundSize, MaxWait: time.Hour, MaxFirstDelay: 10 * time.Second})
		startCallers(t.Context(), queue, 100*roundSize, getOwnSource)
		for _, longest := range []time.Duration{20 * time.Second, 30 * time.Second} {
			for range 10 {
				time.Sleep(time.Second)
				runRound()
			}
			var refusal *BusyError
			require.ErrorAs(t, <-startCallers(t.Context(), queue, 10*roundSize+1, func(int) Source { return Source{} }), &refusal)
			require.InDelta(t, longest*3/4, refusal.RetryDelay, float64(longest/4))
		}
	})
}
