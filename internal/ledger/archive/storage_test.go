package archive_test

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
)

var updateFixture = flag.Bool("update", false, "rewrite "+fixtureDirectory)

const fixtureDirectory = "testdata/version5"

func openDirectory(t *testing.T, directory string) *archive.Archive {
	opened, err := archive.Open(archive.Config{FS: vfs.Default, Directory: directory, History: newHistory(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return opened
}

func copyFixture(t *testing.T) (directory string) {
	directory = filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
	return directory
}

// runUntilCurrent indexes what opened lacks of newHistory, calls visit, and closes opened.
func runUntilCurrent(t *testing.T, opened *archive.Archive, visit func() error) error {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { err := opened.Run(ctx); cancel(); done <- err }()
	opened.Enqueue(0, newHistory().getRecordCount())
	err := opened.WaitUntilCurrent(ctx)
	if err == nil {
		err = visit()
	}
	cancel()
	return errors.Join(err, <-done, opened.Close())
}

// checkContent returns a storage error, and fails the test on a wrong answer.
func checkContent(t *testing.T, opened *archive.Archive) error {
	var events []*apiv1.Event
	for expected := newHistory().events; len(events) < len(expected); {
		batch, err := opened.ReadEvents(uint64(len(events))+1, true)
		if err != nil {
			return err
		}
		require.NotEmpty(t, batch)
		events = append(events, batch...)
		require.True(t, slices.EqualFunc(expected[:len(events)], events, (*apiv1.Event).EqualVT))
	}
	lines, _, err := listStatementLines(opened, 1, 0, nil, archive.Page{Size: epochCount * streamCount})
	if err == nil {
		require.Len(t, lines, epochCount*streamCount/2)
	}
	return err
}

func TestFixtureOpensWithoutRebuild(t *testing.T) {
	if *updateFixture {
		require.NoError(t, os.RemoveAll(fixtureDirectory))
		created := openDirectory(t, fixtureDirectory)
		require.NoError(t, runUntilCurrent(t, created, created.Flush))
	}
	opened := openDirectory(t, copyFixture(t))
	require.NoError(t, errors.Join(checkContent(t, opened), opened.Close()))
}

func TestOlderArchivesAreRebuilt(t *testing.T) {
	for _, fixture := range []string{"testdata/version1", "testdata/version2", "testdata/version3"} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(fixture)))
		opened := openDirectory(t, directory)
		require.NoError(t, runUntilCurrent(t, opened, func() error { return checkContent(t, opened) }))
	}
}

func TestArchiveOfAnotherHistoryIsRebuilt(t *testing.T) {
	eventCount := len(newHistory().events)
	for _, otherEventCount := range []int{eventCount / 2, eventCount, 2 * eventCount} {
		other, directory := newHistory(), t.TempDir()
		slices.Reverse(other.events)
		other.events = slices.Repeat(other.events, 2)[:otherEventCount]
		stale, err := archive.Open(archive.Config{FS: vfs.Default, Directory: directory, History: other, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- stale.Run(ctx) }()
		stale.Enqueue(0, other.getRecordCount())
		require.NoError(t, errors.Join(stale.WaitUntilCurrent(ctx), stale.Flush()))
		cancel()
		require.NoError(t, errors.Join(<-done, stale.Close()))

		opened := openDirectory(t, directory)
		require.NoError(t, runUntilCurrent(t, opened, func() error {
			indexedCount, _ := opened.GetEventCount()
			require.EqualValues(t, eventCount, indexedCount)
			return checkContent(t, opened)
		}))
	}
}

func TestDamagedArchiveIsRebuiltAndNeverWrong(t *testing.T) {
	const damageCountPerFile = 12
	files, err := os.ReadDir(fixtureDirectory)
	require.NoError(t, err)
	for _, file := range files {
		t.Run(file.Name(), func(t *testing.T) {
			t.Parallel()
			for index := range damageCountPerFile {
				directory := copyFixture(t)
				path := filepath.Join(directory, file.Name())
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				switch {
				case index == 0 || len(content) == 0:
					require.NoError(t, os.Remove(path))
				case index == 1:
					require.NoError(t, os.Truncate(path, int64(len(content)/2)))
				default:
					content[(len(content)-1)*(index-2)/(damageCountPerFile-3)] ^= 0x10
					require.NoError(t, os.WriteFile(path, content, 0o600))
				}
				startAndCheck := func() error {
					opened := openDirectory(t, directory)
					return runUntilCurrent(t, opened, func() error { return checkContent(t, opened) })
				}
				if startAndCheck() != nil {
					require.NoError(t, startAndCheck(), "second start after damage %d", index)
				}
				if len(content) == 0 {
					return
				}
			}
		})
	}
}
