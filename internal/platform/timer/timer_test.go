package timer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPreciseFiresAtItsLastTimeAndEndsAtClose(t *testing.T) {
	for _, precise := range []Precise{NewPrecise(), newRuntimeTimer()} {
		startedAt := time.Now()
		precise.Reset(time.Hour)
		precise.Reset(5 * time.Millisecond)
		require.True(t, precise.Wait())
		require.GreaterOrEqual(t, time.Since(startedAt), 5*time.Millisecond)
		precise.Reset(-time.Second)
		require.True(t, precise.Wait())
		precise.Reset(Never)
		time.AfterFunc(10*time.Millisecond, precise.Close)
		require.False(t, precise.Wait())
	}
}

func TestQueueFiresEachPendingTimerOnceAndNeverEarly(t *testing.T) {
	const timerCount = 300
	var queue Queue
	fired, startedAt := make(chan int, timerCount), time.Now()
	getDelay := func(index int) time.Duration { return time.Duration(index*7%50) * time.Millisecond }
	timers, expected := make([]*Timer, timerCount), []int(nil)
	for index := range timers {
		timers[index] = queue.NewTimer(func() { fired <- index })
		timers[index].Reset(time.Hour - getDelay(index))
	}
	for index, pending := range timers {
		switch index % 3 {
		case 0:
			pending.Reset(getDelay(index))
			expected = append(expected, index)
		case 1:
			require.True(t, pending.Stop())
		case 2:
			pending.Reset(Never)
		}
	}
	var actual []int
	for range expected {
		index := <-fired
		require.GreaterOrEqual(t, time.Since(startedAt), getDelay(index))
		require.False(t, timers[index].Stop())
		actual = append(actual, index)
	}
	require.ElementsMatch(t, expected, actual)
	require.Empty(t, fired)
}
