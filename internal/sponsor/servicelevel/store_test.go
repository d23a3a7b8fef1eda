package servicelevel

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var (
	update = flag.Bool("update", false, "rewrite the fixture")
	noon   = time.Date(2027, time.January, 10, 12, 0, 0, 0, time.UTC)
	// served has 100 messages, of which one is slow.
	served = &audit.Measurement{IsAvailable: true, LostCount: 2, Batches: []audit.MeasuredBatch{{MessageCount: 98, Delay: 30 * time.Millisecond}, {MessageCount: 1, Delay: -time.Second}, {MessageCount: 1, Delay: time.Second}}}
	failed = &audit.Measurement{LostCount: 50, Batches: served.Batches}
)

// runStore is one life of a sentinel.
func runStore(t *testing.T, directory string, use func(*Store)) {
	store := NewStore(directory, identity.PublicKey{}, nil)
	use(store)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store.Run(ctx, slog.Default())
}

func requireSum(t *testing.T, store *Store, day Day, servedCount, failedCount uint64) {
	levels, err := store.sumDay(day)
	require.NoError(t, err)
	level := levels.Streams["quotes"]
	require.Equal(t, []uint64{servedCount + failedCount, servedCount, 2 * servedCount, 100 * servedCount},
		[]uint64{level.GetSampleCount(), level.GetAvailableCount(), level.GetLostCount(), CountDelivered(level)})
}

func TestSumsSpanRestartsAndEndWithTheDayAndTheRetention(t *testing.T) {
	directory, today := filepath.Join(t.TempDir(), "levels"), GetDay(noon)
	for life := range uint64(2) {
		runStore(t, directory, func(store *Store) {
			store.AddMeasurement("quotes", served, noon.Add(12*time.Hour-1))
			store.AddMeasurement("quotes", failed, noon.Add(12*time.Hour))
			store.AddMeasurement("scores", served, noon)
			requireSum(t, store, today, life+1, 0)
			requireSum(t, store, today+1, 0, life+1)
		})
	}
	runStore(t, directory, func(store *Store) { store.AddMeasurement("quotes", served, noon.Add(RetainedDays*DayLength)) })
	runStore(t, directory, func(store *Store) {
		requireSum(t, store, today, 0, 0)
		requireSum(t, store, today+1, 0, 2)
	})
}

func TestDelayNeedsEnoughMessages(t *testing.T) {
	level := newLevel(served)
	for percent, expectedMs := range map[uint64]uint64{1: 1, 50: 32, 99: 32} {
		delayMs, isKnown := GetDelayMs(level, percent)
		require.True(t, isKnown)
		require.Equal(t, expectedMs, delayMs)
	}
	level.DelayCounts[40]++
	delayMs, _ := GetDelayMs(level, 99)
	require.EqualValues(t, 1024, delayMs)
	level.DelayCounts[20] -= 2
	_, isKnown := GetDelayMs(level, 99)
	require.False(t, isKnown, "99 messages")
}

func TestVersion1DayOpens(t *testing.T) {
	if *update {
		require.NoError(t, os.RemoveAll("testdata"))
		runStore(t, "testdata", func(store *Store) {
			store.AddMeasurement("quotes", served, noon)
			store.AddMeasurement("quotes", failed, noon)
		})
	}
	requireSum(t, NewStore("testdata", identity.PublicKey{}, nil), GetDay(noon), 1, 1)
}

func TestUnreadableDayIsAnErrorAndIsKept(t *testing.T) {
	for content, expected := range map[string]string{"\xff": "is damaged", "": "format_version 0", "\x08\x02": "format_version 2"} {
		path := filepath.Join(t.TempDir(), "2027-01-10")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		store := NewStore(filepath.Dir(path), identity.PublicKey{}, nil)
		store.AddMeasurement("quotes", served, noon)
		require.ErrorContains(t, store.saveDays(), expected)
		_, err := store.sumDay(GetDay(noon))
		require.ErrorContains(t, err, expected)
	}
}

func TestFailedSaveLosesNoMeasurement(t *testing.T) {
	for name, createObstacle := range map[string]func(directory string) error{
		// A dangling link holds no file, and cannot become a directory.
		"write": func(directory string) error { return os.Symlink(directory+".missing", directory) },
		"read":  func(directory string) error { return os.MkdirAll(filepath.Join(directory, "2027-01-10"), 0o700) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "levels")
			require.NoError(t, createObstacle(directory))
			runStore(t, directory, func(store *Store) {
				for range 2 {
					store.AddMeasurement("quotes", served, noon)
					require.Error(t, store.saveDays())
				}
				require.NoError(t, os.RemoveAll(directory))
				requireSum(t, store, GetDay(noon), 2, 0)
			})
			runStore(t, directory, func(store *Store) { requireSum(t, store, GetDay(noon), 2, 0) })
		})
	}
}

func TestCallerNeedsTheServiceKey(t *testing.T) {
	_, err := NewStore(t.TempDir(), identity.PublicKey{}, nil).GetServiceLevels(t.Context(), new(apiv1.GetServiceLevelsRequest))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}
