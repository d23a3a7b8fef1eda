package machine

import (
	"bytes"
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ReplayChecked applies encoded HistoryRecords from an untrusted source with the checks of Apply, requires the same records
// as the result, and returns their hashes. After an error the machine must be discarded.
func (m *Machine) ReplayChecked(records [][]byte, allowsLineages bool) (hashes []protocol.Hash, _ error) {
	entries := make([][]byte, len(records))
	for index, encoded := range records {
		record := new(apiv1.HistoryRecord)
		if err := record.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("decode record %d: %w", m.GetRecordCount()+uint64(index), err)
		}
		entries[index] = record.Entry
	}
	// The signers of a checkpoint have checked the reveals that it covers, so only the last of each key need a pairing.
	type reveal struct {
		checkpoint  *apiv1.LedgerCheckpoint
		recordIndex uint64
	}
	var unverified []reveal
	for index, proposal := range CheckInParallel(m.state.GetNetworkID(), entries) {
		recordIndex, previous := m.GetRecordCount(), m.signedCheckpoint
		applied, err := m.replayProposal(proposal, records[index], allowsLineages)
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", recordIndex, err)
		}
		if hashes = append(hashes, applied.RecordHash); m.signedCheckpoint != previous {
			for len(unverified) > 0 {
				last := unverified[len(unverified)-1]
				if last.recordIndex >= m.signedCheckpoint.RecordCount || !bytes.Equal(last.checkpoint.PublicKey, m.signedCheckpoint.PublicKey) {
					break
				}
				unverified = unverified[:len(unverified)-1]
			}
			unverified = append(unverified, reveal{m.signedCheckpoint, recordIndex})
		}
	}
	for _, revealed := range unverified {
		if err := m.scheme.VerifyCheckpoint(revealed.checkpoint); err != nil {
			return nil, fmt.Errorf("record %d: %w", revealed.recordIndex, err)
		}
	}
	return hashes, nil
}

// CheckRecorded makes the checks of ApplyProposal for the entry of the next record, but for those of a reveal and a lineage.
func (m *Machine) CheckRecorded(proposal Proposal) error {
	if seal := proposal.Message.GetSealRound(); seal != nil && proposal.err == nil {
		return m.CheckSealWindows(seal)
	}
	return proposal.err
}

func (m *Machine) replayProposal(proposal Proposal, record []byte, allowsLineages bool) (applied Applied, _ error) {
	if err := m.CheckRecorded(proposal); err != nil {
		return applied, err
	}
	if proposal.Message.GetStartLineage() != nil && !allowsLineages {
		return applied, fmt.Errorf("%w: it starts a lineage within one", ErrForged)
	}
	if applied = m.ApplyRecorded(proposal.Entry, record); applied.Ignored == nil && !bytes.Equal(applied.Record, record) {
		return applied, errors.New("it has another outcome than this release computes")
	}
	return applied, applied.Ignored
}
