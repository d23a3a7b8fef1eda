package durable

import (
	"bufio"
	"cmp"
	"io"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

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

// SummarizeHistory describes the history of ledger.
func SummarizeHistory(ledger *machine.Machine) HistorySummary {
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

// InspectBackup reads the state at the start of a backup. curve is as in Config.
func InspectBackup(initial *apiv1.Genesis, curve beacon.Curve, backup io.Reader) (HistorySummary, error) {
	reader, err := storage.NewSnapshotReader(backup, genesis.GetNetworkID(initial))
	if err != nil {
		return HistorySummary{}, err
	}
	ledger, err := machine.ReadSnapshot(initial, curve, bufio.NewReader(reader))
	if err != nil {
		return HistorySummary{}, err
	}
	summary := SummarizeHistory(ledger)
	summary.position = reader.Metadata.Position
	return summary, nil
}
