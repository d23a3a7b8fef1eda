package verifier_test

import (
	"cmp"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/verifier"
)

var (
	benchmarkExportPath = flag.String("export", "", "path at which BenchmarkVerifyFullScale keeps its export between runs")
	benchmarkEpochCount = flag.Int("epochs", 144, "epochs of BenchmarkVerifyFullScale and BenchmarkDiskAtFullScale")
)

// BenchmarkVerifyFullScale verifies one day of 6,000 relays and 40,000 streams with 500 false flags a minute.
// Building the export takes several minutes and is not timed.
func BenchmarkVerifyFullScale(b *testing.B) {
	path := cmp.Or(*benchmarkExportPath, filepath.Join(b.TempDir(), "ledger.export"))
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		writeFullScaleExport(b, path)
	}
	for b.Loop() {
		export, err := os.Open(path)
		require.NoError(b, err)
		var peakHeapSize uint64
		var memory runtime.MemStats
		progressCount := 0
		report, err := verifier.Verify(b.Context(), export, verifier.Options{OnProgress: func(verifier.Progress) {
			if progressCount++; progressCount%100 == 0 {
				runtime.ReadMemStats(&memory)
				peakHeapSize = max(peakHeapSize, memory.HeapInuse)
			}
		}})
		require.NoError(b, errors.Join(err, export.Close()))
		b.Logf("%+v", report)
		b.ReportMetric(float64(peakHeapSize>>20), "peak-heap-MiB")
	}
}

func writeFullScaleExport(b *testing.B, path string) {
	ledger := machinetest.NewLedger(b, genesis.DefaultEpochLength, vfs.Default, b.TempDir())
	runWorkload(b, ledger, newFullScaleWorkload(*benchmarkEpochCount))
	export, err := os.Create(path)
	require.NoError(b, err)
	ledger.WriteExport(export)
	require.NoError(b, export.Close())
}
