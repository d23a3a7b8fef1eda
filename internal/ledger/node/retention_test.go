package node_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestLedgerWithARetentionKeepsItsWholeHistory(t *testing.T) {
	coldDirectory := t.TempDir()
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Second, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Retention = node.Retention{ColdDirectory: coldDirectory, Period: time.Second, SegmentBytes: 4096}
		require.NoError(t, os.MkdirAll(filepath.Join(coldDirectory, config.Key.Public().FormatWithChecksum()), 0o700))
	}})
	l.Fund(l.account, 70)
	l.Launch()
	waitForColdRecords := func(id protocol.ReplicaID) {
		l.WaitUntil("the first records have left the data directory", func() bool {
			paths, err := filepath.Glob(filepath.Join(l.GetDirectory(id), "history", "records.000000.*.cold"))
			return err == nil && len(paths) == 1
		})
	}
	forEachNode(waitForColdRecords, 1, 2, 3)
	l.WaitForEpoch(4)
	l.WipeNode(3)
	l.StartNode(3)
	l.requireBalance(70, 3)
	waitForColdRecords(3)
	requireValidExport(t, l.Cluster, 3)

	rebuilt := newDirectClient(l.Cluster, 3)
	_, err := rebuilt.GetSettlement(l.NewContext(), &apiv1.GetSettlementRequest{Epoch: 1})
	require.NoError(t, err)
	statement, err := rebuilt.GetAccountStatement(l.NewContext(), &apiv1.GetAccountStatementRequest{Key: l.account.Bytes()})
	require.NoError(t, err)
	require.EqualValues(t, 1, statement.MovementCount)
	_, err = rebuilt.ListMovements(l.NewContext(), &apiv1.ListMovementsRequest{Key: l.account.Bytes()})
	require.ErrorIs(t, err, client.ErrInvalidRequest)
	require.ErrorContains(t, err, "select a later period")

	l.restoreBackup(l.salvageNode(3), nil, 1, 2, 3)
	l.requireBalance(70, 1, 2, 3)
}

func TestIncrementalBackupDownloadsOnlyNewRecordsAndRestores(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{EpochLength: time.Minute})
	directory := filepath.Join(t.TempDir(), "backup")
	// updateBackup omits the last lostBytes of the download.
	updateBackup := func(lostBytes int) (firstIndex, recordCount uint64, _ error) {
		summary, err := node.UpdateBackupDirectory(l.Genesis, directory, func(request *apiv1.ExportRequest, writer io.Writer) error {
			var export bytes.Buffer
			firstIndex = request.FirstRecordIndex
			if err := l.NewClient(l.AdminKey).ExportPart(l.NewContext(), request, &export); err != nil {
				return err
			}
			_, err := writer.Write(export.Bytes()[:export.Len()-lostBytes])
			return err
		}, nil)
		return firstIndex, summary.RecordCount, err
	}
	earlier := l.takeBackup()
	l.Fund(l.account, 70)
	_, firstCount, err := updateBackup(0)
	require.NoError(t, err)
	l.Fund(l.account, 7)
	firstIndex, _, err := updateBackup(1)
	require.ErrorContains(t, err, "truncated")
	require.Equal(t, firstCount, firstIndex)
	firstIndex, _, err = updateBackup(0)
	require.NoError(t, err)
	require.Greater(t, firstIndex, firstCount, "an interrupted update keeps its records")

	l.restoreBackup(earlier, nil, 1)
	_, _, err = updateBackup(0)
	require.ErrorContains(t, err, "do not begin with the caller's")

	backup, err := node.OpenBackupDirectory(l.Genesis, directory)
	require.NoError(t, err)
	defer backup.Close()
	content, err := io.ReadAll(backup)
	require.NoError(t, err)
	l.restoreBackup(content, nil, 1)
	l.requireBalance(77, 1)
	requireValidExport(t, l.Cluster, 1)
}
