package machinestore

import (
	"bytes"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// deferredFeesMachineVersion is the newest rules version of the first release that restores a snapshot's deferred fees.
const deferredFeesMachineVersion = 3

// recoverDeferredFees completes restored, whose records the store holds, if the second release wrote its snapshot. Without
// those fees the node would compute another record than the nodes that never stopped.
func (m *Machine) recoverDeferredFees(restored *machine.Machine) error {
	if !restored.GetState().HasUnknownDeferredFees() {
		return nil
	}
	if !restored.GetState().HasAnyExtendedRequest() {
		restored.GetState().SetDeferredFees(nil)
		return nil
	}
	trailing, err := m.listTrailingTransactions()
	if err != nil {
		return err
	}
	var fees []*apiv1.Movement
	if len(trailing) > 0 && restored.GetState().HasExtendedRequest(trailing) {
		if fees, err = m.replayDeferredFees(restored); err != nil {
			return fmt.Errorf("recover the fees of repeated requests from the history: %w", err)
		}
	}
	restored.GetState().SetDeferredFees(fees)
	return nil
}

// listTrailingTransactions returns those after the last record that leaves no fee deferred. That includes the start of a
// lineage, where the second release discarded them on every node.
func (m *Machine) listTrailingTransactions() (trailing []transaction.Checked, err error) {
	for count := m.store.GetRecordCount(); count > 0; count-- {
		record, err := m.store.ReadRecord(count - 1)
		if err != nil {
			return nil, err
		}
		entry, outcome, err := history.DecodeRecord(record)
		if err != nil {
			return nil, err
		}
		if entry.GetKeygen() != nil {
			continue
		}
		if entry.GetTransaction() == nil || len(outcome.Events) > 0 {
			break
		}
		checked, err := transaction.Decode(entry.GetTransaction())
		if err != nil {
			return nil, err
		}
		trailing = append(trailing, checked)
	}
	return trailing, nil
}

// replayDeferredFees starts at the genesis, because whether a repeat paid a fee depends on the free units at its time.
func (m *Machine) replayDeferredFees(restored *machine.Machine) ([]*apiv1.Movement, error) {
	replayed, err := machine.New(m.config.Genesis, m.config.Curve)
	if err != nil {
		return nil, err
	}
	err = m.store.ScanRecords(0, restored.GetRecordCount(), func(_ uint64, record []byte) error {
		_, err := applyRecord(replayed, bytes.Clone(record))
		return err
	})
	if err != nil {
		return nil, err
	}
	if replayed.GetRootHash() != restored.GetRootHash() {
		return nil, fmt.Errorf("root of %d records is %v, the snapshot has %v", replayed.GetRecordCount(), replayed.GetRootHash(), restored.GetRootHash())
	}
	fees := replayed.GetState().GetDeferredFees()
	omittedCount, err := m.countSignedOmissions(replayed)
	return fees[min(omittedCount, len(fees)):], err
}

// countSignedOmissions continues replayed with the records that an earlier run left after the snapshot. If a majority once
// restarted from that snapshot, it signed them without the deferred fees. A start that failed wrote the same records, but
// no signature covers them.
func (m *Machine) countSignedOmissions(replayed *machine.Machine) (signedCount int, _ error) {
	var omittedCount int
	var listedRecordCount uint64
	err := m.store.ScanSurplusRecords(func(record []byte) bool {
		applied, err := applyRecord(replayed, record)
		if err != nil {
			return false
		}
		if listedRecordCount == 0 && len(replayed.GetState().GetDeferredFees()) == 0 {
			omittedCount, listedRecordCount = applied.OmittedFeeCount, replayed.GetRecordCount()
		}
		checkpoint := replayed.GetCheckpoint()
		if listedRecordCount == 0 || checkpoint.GetRecordCount() < listedRecordCount {
			return true
		}
		if verifyCheckpoint(replayed.GetScheme(), checkpoint) == nil {
			signedCount = omittedCount
		}
		return false
	})
	return signedCount, err
}

// applyRecord applies the entry of an encoded HistoryRecord, and requires the same record as the result.
func applyRecord(ledger *machine.Machine, encoded []byte) (applied machine.Applied, err error) {
	index, record := ledger.GetRecordCount(), new(apiv1.HistoryRecord)
	if err := record.UnmarshalVT(encoded); err != nil {
		return applied, fmt.Errorf("decode record %d: %w", index, err)
	}
	entry, err := machine.DecodeEntry(record.Entry)
	if err != nil {
		return applied, fmt.Errorf("decode record %d: %w", index, err)
	}
	if applied = ledger.ApplyRecorded(entry, encoded); applied.Ignored != nil {
		return applied, fmt.Errorf("replay record %d: %w", index, applied.Ignored)
	}
	if !bytes.Equal(applied.Record, encoded) {
		return applied, fmt.Errorf("record %d has another outcome than this release computes", index)
	}
	return applied, nil
}
