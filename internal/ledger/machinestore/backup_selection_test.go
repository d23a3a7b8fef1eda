package machinestore_test

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// backupCase describes a backup that continues one common history.
type backupCase struct {
	// steps has a character for each step: r is a round, L a lineage, and any other a transfer of that amount.
	steps                  string
	term, unconfirmedCount uint64
}

func applySteps(ledger *machinetest.Ledger, steps string) (entries [][]byte) {
	for _, step := range steps {
		switch recordCount := ledger.GetMachine().GetRecordCount(); step {
		case 'r':
			ledger.RunRound()
		case 'L':
			ledger.ApplyEntry(machine.EncodeLineage(&apiv1.Lineage{Id: 1, Name: "restored", FirstRecordIndex: recordCount, StartedAtMs: int64(recordCount)}))
		default:
			transfer := &apiv1.Transfer{RecipientKey: machinetest.DeriveKey("recipient", 0).Public().Bytes(), Amount: uint64(step), RecipientChecked: true}
			applied := ledger.Submit(machinetest.DeriveKey("admin", 0), transaction.NewBody(transfer))
			record := new(apiv1.HistoryRecord)
			_ = record.UnmarshalVT(applied.Record)
			entries = append(entries, record.Entry)
		}
	}
	return entries
}

func (c backupCase) encodeBackup(t *testing.T) []byte {
	ledger := runLedger(t, vfs.NewMem())
	applySteps(ledger, c.steps)
	snapshot, err := ledger.Snapshot(replica.ScopeFull)
	require.NoError(t, err)
	metadata := consensus.SnapshotMetadata{Position: consensus.Position{Term: c.term, Index: 1}, UnconfirmedRecordCount: c.unconfirmedCount}
	var backup bytes.Buffer
	require.NoError(t, storage.EncodeSnapshot(&backup, ledger.GetMachine().GetState().GetNetworkID(), metadata, snapshot.Save))
	return backup.Bytes()
}

func TestSelectBackupKeepsEveryCommittedRecordOrRefuses(t *testing.T) {
	for name, test := range map[string]struct {
		backups []backupCase
		// expectedSteps is empty for a conflict.
		expectedSteps          string
		expectedDivergentNames []string
	}{
		"rolled-back nodes ran":             {backups: []backupCase{{"abr", 2, 0}, {"r", 3, 0}}},
		"rollback within one round":         {backups: []backupCase{{"a", 2, 0}, {"r", 3, 0}}},
		"signed records marked unconfirmed": {backups: []backupCase{{"ar", 2, 3}, {"b", 3, 0}}},
		"two lineages ran":                  {backups: []backupCase{{"ar", 2, 0}, {"Lr", 2, 0}}},
		"prefix with a later term":          {[]backupCase{{"abr", 2, 0}, {"a", 9, 0}}, "abr", nil},
		"later lineage with a lower term":   {[]backupCase{{"a", 9, 0}, {"aLb", 2, 0}}, "aLb", nil},
		"lineage that never ran":            {[]backupCase{{"ab", 2, 0}, {"LL", 1, 0}}, "ab", []string{"LL"}},
		"deposed leader's longer log":       {[]backupCase{{"axyz", 2, 3}, {"ab", 3, 1}}, "ab", []string{"axyz"}},
		"unconfirmed extension":             {[]backupCase{{"abc", 4, 2}, {"axyz", 5, 3}, {"ab", 6, 1}}, "abc", []string{"axyz"}},
		"history without its log":           {[]backupCase{{"abc", 0, 0}, {"axyzw", 2, 4}}, "abc", []string{"axyzw"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for range 2 {
				var files []machinestore.BackupFile
				for _, backup := range test.backups {
					files = append(files, machinestore.BackupFile{Name: backup.steps, Content: bytes.NewReader(backup.encodeBackup(t))})
				}
				selection, err := machinestore.SelectBackup(machinetest.NewGenesis(1, time.Minute), nil, files)
				if test.expectedSteps == "" {
					require.ErrorContains(t, err, "lacks records of "+files[0].Name)
				} else {
					require.NoError(t, err)
					require.Equal(t, test.expectedSteps, selection.Selected.Name)
					require.Equal(t, test.expectedDivergentNames, selection.DivergentNames)
				}
				slices.Reverse(test.backups)
			}
		})
	}
}

func TestSelectBackupNamesATruncatedFile(t *testing.T) {
	backup := backupCase{steps: "a"}.encodeBackup(t)
	_, err := machinestore.SelectBackup(machinetest.NewGenesis(1, time.Minute), nil, []machinestore.BackupFile{
		{Name: "intact", Content: bytes.NewReader(backup)}, {Name: "truncated", Content: bytes.NewReader(backup[:len(backup)-1])},
	})
	require.ErrorContains(t, err, "backup truncated")
}

func TestSalvageCountsRecordsThatAreNeitherCommittedNorApplied(t *testing.T) {
	for _, test := range []struct{ committedCount, appliedCount, expected uint64 }{{0, 0, 3}, {2, 1, 1}, {1, 2, 1}, {0, 3, 0}} {
		fileSystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
		ledger := runLedger(t, fileSystem)
		network := ledger.GetMachine().GetState().GetNetworkID()
		store, err := storage.Open(fileSystem, "/replica", network)
		require.NoError(t, err)
		require.NoError(t, replica.StartLineage(ledger, store, nil, ledger.GetRequirements().Members))
		write := consensus.Write{HardState: consensus.HardState{Term: 2, Commit: 1 + test.committedCount}}
		for offset, entry := range applySteps(runLedger(t, vfs.NewMem()), "abc") {
			batch := protowire.AppendBytes(make([]byte, 16), entry) // A batch has a header of 16 bytes.
			write.Entries = append(write.Entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(2 + offset)), Data: batch})
		}
		applySteps(ledger, "abc"[:test.appliedCount])
		require.NoError(t, store.Write([]consensus.Write{write}))
		require.NoError(t, ledger.GetHistory().Sync())

		var backup bytes.Buffer
		require.NoError(t, openMachine(t, ledger.Genesis, fileSystem).Salvage(store, logger, &backup))
		require.NoError(t, store.Close())
		reader, err := storage.NewSnapshotReader(&backup, network)
		require.NoError(t, err)
		require.Equal(t, test.expected, reader.Metadata.UnconfirmedRecordCount, "%+v", test)
	}
}
