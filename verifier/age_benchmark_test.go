package verifier_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
)

var retainedEpochCount = flag.Int("retained-epochs", 48, "retention of BenchmarkDiskAtFullScale")

func sumFileMegabytes(directory string) (size int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && !info.IsDir() { // The archive deletes files meanwhile.
			size += info.Size()
		}
		return nil
	})
	return size / 1e6
}

// BenchmarkDiskAtFullScale prints the sizes of a node's history and archive under a retention, as they level off.
func BenchmarkDiskAtFullScale(b *testing.B) {
	historyDirectory, archiveDirectory := b.TempDir(), b.TempDir()
	retention := historystore.Retention{ColdDirectory: b.TempDir(), Period: time.Duration(*retainedEpochCount) * genesis.DefaultEpochLength}
	ledger := machinetest.NewLedger(b, genesis.DefaultEpochLength, vfs.Default, historyDirectory)
	state := ledger.GetMachine().GetState()
	index, err := archive.Open(archive.Config{
		FS: vfs.Default, Directory: archiveDirectory, Network: state.GetNetworkID(), History: ledger.GetHistory(), Logger: slog.Default(),
		RetainedEpochCount: uint64(*retainedEpochCount),
	})
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	stopped := make(chan error)
	go func() { stopped <- index.Run(ctx) }()
	defer func() {
		cancel()
		assert.NoError(b, <-stopped)
		assert.NoError(b, index.Close())
	}()
	config := newFullScaleWorkload(*benchmarkEpochCount)
	config.onEpochEnd = func(epoch int) {
		index.Enqueue(0, ledger.GetMachine().GetRecordCount())
		require.NoError(b, ledger.GetHistory().Sync())
		require.NoError(b, ledger.GetHistory().Compact(ctx, retention, state.GetTime()))
		if require.NoError(b, index.WaitUntilCurrent(ctx)); epoch%24 == 0 {
			fmt.Printf("epoch %d: %d records; history %d MB, archive %d MB, cold directory %d MB\n", epoch, ledger.GetMachine().GetRecordCount(),
				sumFileMegabytes(historyDirectory), sumFileMegabytes(archiveDirectory), sumFileMegabytes(retention.ColdDirectory))
		}
	}
	runWorkload(b, ledger, config)
}

// BenchmarkCatchUpAtFullScale times the recovery of each hour's lag after the first: the transfer through memory, the checked
// replay, and the saving and loading of the state.
func BenchmarkCatchUpAtFullScale(b *testing.B) {
	const epochsPerHour, hourCount = 6, 4
	ledger := machinetest.NewLedger(b, genesis.DefaultEpochLength, vfs.Default, b.TempDir())
	lagging, err := machinestore.Open(machinestore.Config{Genesis: ledger.Genesis, Directory: b.TempDir()})
	require.NoError(b, err)
	defer lagging.Close()
	require.NoError(b, lagging.Reset())
	var longest time.Duration
	config := newFullScaleWorkload(hourCount * epochsPerHour)
	config.onEpochEnd = func(epoch int) {
		if epoch%epochsPerHour != 0 {
			return
		}
		start, catchUp := time.Now(), lagging.StartCatchUp()
		held, err := catchUp.Open()
		require.NoError(b, err)
		var records, snapshot bytes.Buffer
		require.NoError(b, ledger.WriteRecords(&records, held.RecordCount, ledger.GetHead().RecordCount))
		megabytes := records.Len() / 1e6
		require.NoError(b, catchUp.ReadRecords(&records, ledger.GetHead()))
		require.NoError(b, catchUp.Save(&snapshot))
		require.NoError(b, catchUp.Close())
		require.NoError(b, lagging.Restore(&snapshot))
		require.True(b, ledger.GetHead().EqualVT(lagging.GetHead()))
		if b.Logf("%d MB in %v", megabytes, time.Since(start)); epoch > epochsPerHour {
			longest = max(longest, time.Since(start))
		}
	}
	runWorkload(b, ledger, config)
	b.ReportMetric(longest.Seconds(), "s/hour")
}
