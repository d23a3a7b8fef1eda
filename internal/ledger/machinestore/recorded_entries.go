package machinestore

import (
	"crypto/sha256"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/protocol"
)

// recordedEntries holds the hashes of the entries that an earlier run recorded after the snapshot. The replay of the log
// applies them without a check. So it gives the records that it gave before, and a reveal that no longer signs them stops
// the node. If all nodes ignored such a reveal as forged, they would agree on a new history.
type recordedEntries map[protocol.Hash]struct{}

// maxRecordedEntries exceeds the entries of a log between two snapshots. An interrupted catch-up may leave any number.
const maxRecordedEntries = 1 << 20

func readRecordedEntries(store *historystore.Store) recordedEntries {
	entries := recordedEntries{}
	// An entry whose record is unreadable gets the checks of a new one. A node must be able to refill a lost cold directory.
	_ = store.ScanSurplusRecords(func(encoded []byte) bool {
		record := new(apiv1.HistoryRecord)
		if record.UnmarshalVT(encoded) != nil {
			return false
		}
		entries[sha256.Sum256(record.Entry)] = struct{}{}
		return len(entries) < maxRecordedEntries
	})
	return entries
}

// takeCommands removes commands from the set. It returns a copy of them in which each that was in the set is nil.
func (r recordedEntries) takeCommands(commands [][]byte) (unrecorded [][]byte) {
	if len(r) == 0 {
		return commands
	}
	unrecorded = slices.Clone(commands)
	for index, command := range commands {
		hash := sha256.Sum256(command)
		if _, isRecorded := r[hash]; isRecorded {
			unrecorded[index] = nil
			delete(r, hash)
		}
	}
	return unrecorded
}
