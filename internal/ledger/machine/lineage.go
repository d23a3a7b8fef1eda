package machine

import (
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/protocol"
)

// EncodeLineage returns the entry that starts lineage.
func EncodeLineage(lineage *apiv1.Lineage) []byte {
	return encodeMessage(&apiv1.Entry{Kind: &apiv1.Entry_StartLineage{StartLineage: lineage}})
}

// ListLineages returns the immutable lineages of the history, oldest first.
func (m *Machine) ListLineages() []*apiv1.Lineage { return m.lineages }

// GetLineage returns the last lineage. It is nil for a history that began before lineages and was never restored.
func (m *Machine) GetLineage() *apiv1.Lineage {
	if len(m.lineages) == 0 {
		return nil
	}
	return m.lineages[len(m.lineages)-1]
}

func (m *Machine) startLineage(lineage *apiv1.Lineage) error {
	if err := protocol.ValidateName(lineage.GetName()); err != nil {
		return fmt.Errorf("lineage: %w", err)
	}
	if previousTimeMs := m.GetLineage().GetStartedAtMs(); lineage.Id == 0 || lineage.FirstRecordIndex != m.GetRecordCount() || lineage.StartedAtMs <= previousTimeMs {
		return fmt.Errorf("lineage has id %d, first_record_index %d and started_at_ms %d, expected more than 0, %d and more than %d",
			lineage.Id, lineage.FirstRecordIndex, lineage.StartedAtMs, m.GetRecordCount(), previousTimeMs)
	}
	if holderIDs := lineage.NewKeyHolderIds; len(holderIDs) > 0 {
		holders := slices.DeleteFunc(m.state.GetLedgerMembers(), func(member *apiv1.LedgerMember) bool { return !slices.Contains(holderIDs, member.Id) })
		if len(holders) != len(holderIDs) {
			return fmt.Errorf("new_key_holder_ids %v are not distinct ledger members", holderIDs)
		}
		m.beaconState = beacon.DiscardKey(m.beaconState, holders)
	}
	if lineage.FirstRecordIndex > 0 { // A network's first lineage starts at the genesis.
		m.state.RecordRestore(protocol.Timestamp(lineage.StartedAtMs))
	}
	m.lineages = append(slices.Clip(m.lineages), lineage)
	return nil
}
