package machinestore

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol"
)

// HistorySummary describes the end of the history in a backup or a data directory.
type HistorySummary struct {
	// Lineage is nil for a history that began before lineages and was never restored.
	Lineage      *apiv1.Lineage
	RecordCount  uint64
	LedgerTime   protocol.Timestamp
	SettledEpoch protocol.Epoch
}

// SummarizeHistory describes the history of ledger.
func SummarizeHistory(ledger *machine.Machine) HistorySummary {
	return HistorySummary{
		Lineage: ledger.GetLineage(), RecordCount: ledger.GetRecordCount(), LedgerTime: ledger.GetState().GetTime(),
		SettledEpoch: protocol.Epoch(ledger.GetState().GetStatus().SettledEpoch),
	}
}

// FormatLineage includes the ID, because two restores may have the same name.
func FormatLineage(lineage *apiv1.Lineage) string {
	if lineage == nil {
		return "unnamed"
	}
	return fmt.Sprintf("%s/%016x", lineage.Name, lineage.Id)
}
