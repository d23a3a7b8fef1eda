package verifier_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/verifier"
)

// A node of the third release answers every request with a whole export.
func TestFollowerComparesAWholeExportWithItsRecords(t *testing.T) {
	t.Parallel()
	ledger := machinetest.NewLedger(t, time.Minute, vfs.NewMem(), "/history")
	exportNextRound := func() []byte {
		var export bytes.Buffer
		ledger.RunRound()
		ledger.WriteExport(&export)
		return export.Bytes()
	}
	first, second := exportNextRound(), exportNextRound()
	follower := verifier.NewFollower(verifier.Options{})
	for _, export := range [][]byte{first, second, second, exportNextRound()} {
		_, err := follower.VerifyPart(t.Context(), bytes.NewReader(export))
		require.NoError(t, err)
	}
	_, err := follower.VerifyPart(t.Context(), bytes.NewReader(second))
	require.ErrorIs(t, err, verifier.ErrHistoryChanged)
}
