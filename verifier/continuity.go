package verifier

import (
	"fmt"
	"io"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Lineage is the start of a history, or its continuation from a backup. Whatever the ledger had acknowledged after
// that backup is not in the history.
type Lineage struct {
	ID               uint64    `json:"id,string"`
	Name             string    `json:"name"`
	StartTime        time.Time `json:"start_time"`
	FirstRecordIndex uint64    `json:"first_record_index"`
	// NewKeyHolderIDs is set if the restore discarded the beacon's key. These members generated the next one.
	NewKeyHolderIDs []uint64 `json:"new_key_holder_ids,omitempty"`
}

// ReadCheckpoint returns the checkpoint that an export's header states. It verifies nothing.
func ReadCheckpoint(export io.Reader) (*Checkpoint, error) {
	header, err := history.ReadExportHeader(export)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	checkpoint, err := convertCheckpoint(header.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	return checkpoint, nil
}

func convertCheckpoint(stated *apiv1.LedgerCheckpoint) (*Checkpoint, error) {
	rootHash, err := protocol.NewHash(stated.RootHash)
	if err != nil {
		return nil, fmt.Errorf("root_hash: %w", err)
	}
	return &Checkpoint{Round: stated.Round, Time: protocol.Timestamp(stated.TimeMs).Time(), RecordCount: stated.RecordCount, RootHash: rootHash}, nil
}

// continuity relates the replayed records to Options.KnownCheckpoint.
type continuity struct {
	containsKnown bool
	// precedesStart is true if the known checkpoint lies before a signed state, or matches before the first reveal after it.
	// Former members could sign a state there, so it shows nothing about the records that follow.
	precedesStart bool
	// unvouched is the last lineage that discarded the beacon's key, until the known checkpoint covers its replacement.
	unvouched *apiv1.Lineage
}

func (r *replay) trackContinuity(entry *apiv1.Entry) {
	if lineage := entry.GetStartLineage(); lineage != nil {
		r.report.Lineages = append(r.report.Lineages, Lineage{
			ID: lineage.Id, Name: lineage.Name, StartTime: protocol.Timestamp(lineage.StartedAtMs).Time(), FirstRecordIndex: lineage.FirstRecordIndex,
			NewKeyHolderIDs: lineage.NewKeyHolderIds,
		})
		if len(lineage.NewKeyHolderIds) > 0 {
			r.continuity.unvouched = lineage
		}
	}
	if isAtKnown := r.isAtKnownCheckpoint(); isAtKnown && !r.isStartConfirmed() {
		r.continuity.precedesStart = true
	} else if isAtKnown {
		r.continuity.containsKnown = true
		r.keyChain.trustCurrentState(r.ledger)
		if r.ledger.GetBeaconState().GetActive() != nil {
			r.continuity.unvouched = nil
		}
	}
}

func (r *replay) isAtKnownCheckpoint() bool {
	known := r.options.KnownCheckpoint
	return known != nil && known.RecordCount == r.ledger.GetRecordCount() && known.RootHash == r.ledger.GetRootHash()
}

func (r *replay) checkContinuity() error {
	if !r.isStartConfirmed() {
		return fmt.Errorf("%w: it reveals no round after its state", ErrInvalidHeader)
	}
	if known := r.options.KnownCheckpoint; known != nil && !r.continuity.containsKnown {
		if r.continuity.precedesStart {
			return fmt.Errorf("%w: its %d records end before the first round after the export's state; verify an export that starts earlier",
				ErrCheckpointBeforeStart, known.RecordCount)
		}
		cause := "it records no restore that explains this"
		for _, lineage := range r.report.Lineages {
			if lineage.FirstRecordIndex > 0 && lineage.FirstRecordIndex < known.RecordCount {
				cause = fmt.Sprintf("lineage %q continues a backup of %d records", lineage.Name, lineage.FirstRecordIndex)
			}
		}
		return fmt.Errorf("%w: the export of %d records does not begin with the known %d records with root %v; %s",
			ErrHistoryChanged, r.ledger.GetRecordCount(), known.RecordCount, known.RootHash, cause)
	}
	if lineage := r.continuity.unvouched; lineage != nil {
		return fmt.Errorf("%w: lineage %q starts at record %d, and the export ends at checkpoint %d:%v",
			ErrUnvouchedLineage, lineage.Name, lineage.FirstRecordIndex, r.ledger.GetRecordCount(), r.ledger.GetRootHash())
	}
	if r.ledger.GetState().GetRulesVersion() >= machine.ProvenRulesVersion && !r.keyChain.isTrusted {
		return fmt.Errorf("%w: no majority of the members before the change approved a later beacon key, and the export ends at checkpoint %d:%v",
			ErrUnvouchedMembers, r.ledger.GetRecordCount(), r.ledger.GetRootHash())
	}
	return nil
}
