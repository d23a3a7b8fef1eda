package node

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/durable"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	replicastorage "github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// firstLineageName names the lineage that starts at the genesis.
const firstLineageName = "genesis"

// InitializeHistory starts a new network's history in the empty or missing dataDirectory of one genesis member. The
// other members start on empty directories.
func InitializeHistory(initial *apiv1.Genesis, dataDirectory string) (durable.HistorySummary, error) {
	return RestoreBackup(initial, dataDirectory, nil, firstLineageName, nil)
}

// RestoreBackup is InitializeHistory for a lineage that continues backup, without the members in lostMemberIDs.
func RestoreBackup(
	initial *apiv1.Genesis, dataDirectory string, backup io.Reader, lineageName string, lostMemberIDs []protocol.ReplicaID,
) (durable.HistorySummary, error) {
	lock, err := lockDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return durable.HistorySummary{}, err
	}
	defer lock.Close()
	names, err := vfs.Default.List(dataDirectory)
	if err != nil {
		return durable.HistorySummary{}, err
	}
	for _, name := range names {
		if name != lockFileName && name != "lost+found" {
			return durable.HistorySummary{}, fmt.Errorf("data directory %s holds %q, expected it to be empty", dataDirectory, name)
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
func SalvageDirectory(initial *apiv1.Genesis, dataDirectory string, logger *slog.Logger, backup io.Writer) (durable.HistorySummary, error) {
	return useExistingDirectory(initial, dataDirectory, func(ledger *durable.Machine, log *replicastorage.Store) error {
		return ledger.Salvage(log, logger, backup)
	})
}

type offlineAction func(*durable.Machine, *replicastorage.Store) error

func useExistingDirectory(initial *apiv1.Genesis, dataDirectory string, action offlineAction) (durable.HistorySummary, error) {
	if _, err := vfs.Default.Stat(vfs.Default.PathJoin(dataDirectory, replicaDirectoryName)); err != nil {
		if _, err := vfs.Default.Stat(vfs.Default.PathJoin(dataDirectory, historyDirectoryName)); err != nil {
			return durable.HistorySummary{}, fmt.Errorf("%s is not the data directory of a ledger node: %w", dataDirectory, err)
		}
	}
	lock, err := lockDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return durable.HistorySummary{}, err
	}
	defer lock.Close()
	return useStoppedNode(initial, dataDirectory, action)
}

// useStoppedNode runs action on the files of dataDirectory, which the caller has locked.
func useStoppedNode(initial *apiv1.Genesis, dataDirectory string, action offlineAction) (_ durable.HistorySummary, err error) {
	ledger, err := durable.Open(durable.Config{Genesis: initial, Directory: vfs.Default.PathJoin(dataDirectory, historyDirectoryName)})
	if err != nil {
		return durable.HistorySummary{}, err
	}
	defer func() { err = errors.Join(err, ledger.Close()) }()
	log, err := replicastorage.Open(vfs.Default, vfs.Default.PathJoin(dataDirectory, replicaDirectoryName), genesis.GetNetworkID(initial))
	if err != nil {
		return durable.HistorySummary{}, err
	}
	err = errors.Join(action(ledger, log), log.Close())
	return durable.SummarizeHistory(ledger.GetMachine()), err
}

// RepairDirectory rewrites the damaged records of a stopped node from source, a backup, an export or the history/records
// file of another node. It returns the number of damaged parts.
func RepairDirectory(initial *apiv1.Genesis, dataDirectory string, logger *slog.Logger, source io.ReadSeeker) (repairCount uint64, err error) {
	frames, err := openFrames(initial, source)
	if err != nil {
		return 0, err
	}
	_, err = useExistingDirectory(initial, dataDirectory, func(ledger *durable.Machine, log *replicastorage.Store) error {
		// The node recomputes the records after its snapshot at each start.
		if _, _, err := replica.LoadState(ledger, log, logger); err != nil {
			return err
		}
		scrubber := historystore.NewScrubber(ledger.GetHistory())
		defer func() { repairCount = scrubber.RepairCount }()
		return scrubber.RepairFrom(frames)
	})
	return repairCount, err
}

// openFrames returns a reader that is positioned at the first record of source.
func openFrames(initial *apiv1.Genesis, source io.ReadSeeker) (io.Reader, error) {
	if backup, err := replicastorage.NewSnapshotReader(source, genesis.GetNetworkID(initial)); err == nil {
		frames := bufio.NewReader(backup)
		_, err := machine.ReadSnapshot(initial, nil, frames)
		return frames, err
	}
	if _, err := source.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	if _, err := history.ReadExportHeader(source); err == nil {
		return source, nil
	}
	_, err := source.Seek(0, io.SeekStart)
	return source, err
}
