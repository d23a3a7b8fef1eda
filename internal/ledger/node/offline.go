package node

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/durable"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	replicastorage "github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// firstLineageName names the lineage that starts at the genesis.
const firstLineageName = "genesis"

// HistorySummary describes the end of the history in a backup or a data directory.
type HistorySummary struct {
	// Lineage is nil for a history that began before lineages and was never restored.
	Lineage      *apiv1.Lineage
	RecordCount  uint64
	LedgerTime   protocol.Timestamp
	SettledEpoch protocol.Epoch
	// position is known only for a backup, and is zero for one that was salvaged without its log.
	position consensus.Position
}

func summarizeHistory(ledger *machine.Machine) HistorySummary {
	return HistorySummary{
		Lineage: ledger.GetLineage(), RecordCount: ledger.GetRecordCount(), LedgerTime: ledger.GetState().GetTime(),
		SettledEpoch: protocol.Epoch(ledger.GetState().GetStatus().SettledEpoch),
	}
}

// IsBefore reports whether the backup that other describes is more up to date. A later Raft term takes precedence over
// a longer history, whose last records may be a deposed leader's.
func (s HistorySummary) IsBefore(other HistorySummary) bool {
	termOrder := 0
	if s.position.Term > 0 && other.position.Term > 0 {
		termOrder = cmp.Compare(s.position.Term, other.position.Term)
	}
	return cmp.Or(cmp.Compare(s.Lineage.GetStartedAtMs(), other.Lineage.GetStartedAtMs()), termOrder, cmp.Compare(s.RecordCount, other.RecordCount)) < 0
}

// InspectBackup reads the state at the start of a backup.
func InspectBackup(initial *apiv1.Genesis, backup io.Reader) (HistorySummary, error) {
	reader, err := replicastorage.NewSnapshotReader(backup, genesis.GetNetworkID(initial))
	if err != nil {
		return HistorySummary{}, err
	}
	ledger, err := machine.ReadSnapshot(initial, nil, bufio.NewReader(reader))
	if err != nil {
		return HistorySummary{}, err
	}
	summary := summarizeHistory(ledger)
	summary.position = reader.Metadata.Position
	return summary, nil
}

// InitializeHistory starts a new network's history in the empty or missing dataDirectory of one genesis member. The
// other members start on empty directories.
func InitializeHistory(initial *apiv1.Genesis, dataDirectory string) (HistorySummary, error) {
	return RestoreBackup(initial, dataDirectory, nil, firstLineageName, nil)
}

// RestoreBackup is InitializeHistory for a lineage that continues backup, without the members in lostMemberIDs.
func RestoreBackup(
	initial *apiv1.Genesis, dataDirectory string, backup io.Reader, lineageName string, lostMemberIDs []protocol.ReplicaID,
) (HistorySummary, error) {
	lock, err := lockDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return HistorySummary{}, err
	}
	defer lock.Close()
	names, err := vfs.Default.List(dataDirectory)
	if err != nil {
		return HistorySummary{}, err
	}
	for _, name := range names {
		if name != lockFileName && name != "lost+found" {
			return HistorySummary{}, fmt.Errorf("data directory %s holds %q, expected it to be empty", dataDirectory, name)
		}
	}
	summary, err := useStoppedNode(initial, dataDirectory, func(ledger *durable.Machine, log *replicastorage.Store) error {
		_, err := ledger.StartLineage(log, durable.LineageOptions{
			ID: rand.Uint64() | 1, Name: lineageName, Now: protocol.NewTimestamp(time.Now()), Backup: backup, LostMemberIDs: lostMemberIDs,
		})
		return err
	})
	if err != nil {
		for _, name := range []string{replicaDirectoryName, historyDirectoryName} {
			err = errors.Join(err, vfs.Default.RemoveAll(vfs.Default.PathJoin(dataDirectory, name)))
		}
	}
	return summary, err
}

// SalvageDirectory writes a backup of everything that a stopped node's dataDirectory holds.
func SalvageDirectory(initial *apiv1.Genesis, dataDirectory string, logger *slog.Logger, backup io.Writer) (HistorySummary, error) {
	return useExistingDirectory(initial, dataDirectory, func(ledger *durable.Machine, log *replicastorage.Store) error {
		return ledger.Salvage(log, logger, backup)
	})
}

type offlineAction func(*durable.Machine, *replicastorage.Store) error

func useExistingDirectory(initial *apiv1.Genesis, dataDirectory string, action offlineAction) (HistorySummary, error) {
	if _, err := vfs.Default.Stat(vfs.Default.PathJoin(dataDirectory, replicaDirectoryName)); err != nil {
		if _, err := vfs.Default.Stat(vfs.Default.PathJoin(dataDirectory, historyDirectoryName)); err != nil {
			return HistorySummary{}, fmt.Errorf("%s is not the data directory of a ledger node: %w", dataDirectory, err)
		}
	}
	lock, err := lockDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return HistorySummary{}, err
	}
	defer lock.Close()
	return useStoppedNode(initial, dataDirectory, action)
}

// useStoppedNode runs action on the files of dataDirectory, which the caller has locked.
func useStoppedNode(initial *apiv1.Genesis, dataDirectory string, action offlineAction) (_ HistorySummary, err error) {
	ledger, err := durable.Open(durable.Config{Genesis: initial, Directory: vfs.Default.PathJoin(dataDirectory, historyDirectoryName)})
	if err != nil {
		return HistorySummary{}, err
	}
	defer func() { err = errors.Join(err, ledger.Close()) }()
	log, err := replicastorage.Open(vfs.Default, vfs.Default.PathJoin(dataDirectory, replicaDirectoryName), genesis.GetNetworkID(initial))
	if err != nil {
		return HistorySummary{}, err
	}
	err = errors.Join(action(ledger, log), log.Close())
	return summarizeHistory(ledger.GetMachine()), err
}
