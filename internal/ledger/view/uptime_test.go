package view

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeTrackerDatesPausesAndRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "heartbeat")
	synctest.Test(t, func(t *testing.T) {
		tracker := newUptimeTracker(path, 4*time.Second)
		runTracker := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			tracker.run(ctx)
		}
		requireUptime := func(uptimeMs, downtimeMs int64) {
			t.Helper()
			uptime := tracker.getUptime()
			require.Equal(t, []int64{uptimeMs, downtimeMs}, []int64{uptime.UptimeMs, uptime.DowntimeMs})
		}
		runTracker(10_500 * time.Millisecond)
		requireUptime(10_500, 0)

		beforePause := tracker.getLastStop()
		time.Sleep(31 * time.Second)
		requireUptime(0, 30_000)
		tracker.acknowledgeStop(beforePause)
		time.Sleep(9 * time.Second) // A shorter pause does not hide an unacknowledged one.
		requireUptime(0, 8000)
		earlier := tracker.getUptime().EarlierUptimes
		require.Equal(t, []int64{-39_000, -9000}, []int64{earlier[0].EndMs, earlier[1].StartMs})
		require.False(t, tracker.getUptime().IsAcknowledged)
		tracker.acknowledgeStop(tracker.getLastStop())
		require.True(t, tracker.getUptime().IsAcknowledged)
		requireUptime(0, 8000) // A restore can lose an acknowledged stop.

		runTracker(2500 * time.Millisecond)
		time.Sleep(time.Minute)
		tracker = newUptimeTracker(path, 4*time.Second)
		requireUptime(0, 59_500)
	})
}

func TestUptimeTrackerKeepsUnacknowledgedUptimesAcrossRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "heartbeat")
	synctest.Test(t, func(t *testing.T) {
		tracker := newUptimeTracker(path, 4*time.Second)
		restartTracker := func() (offsetsMs []int64) {
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			defer cancel()
			tracker.run(ctx)
			time.Sleep(7500 * time.Millisecond)
			tracker = newUptimeTracker(path, 4*time.Second)
			for _, uptime := range tracker.getUptime().EarlierUptimes {
				offsetsMs = append(offsetsMs, uptime.StartMs, uptime.EndMs)
			}
			return offsetsMs
		}
		require.Equal(t, []int64{-10_000, -7000}, restartTracker())
		require.Equal(t, []int64{-20_000, -17_000, -10_000, -7000}, restartTracker())
		tracker.acknowledgeStop(tracker.getLastStop())
		require.Empty(t, restartTracker())
		restartTracker()
		require.EqualValues(t, 7000, tracker.getUptime().FirstDowntimeMs)
	})
}
