package verifier

import (
	"errors"
	"fmt"
	"io"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/proof"
)

// ErrStartsLate reports an export whose records begin after Options.From.
var ErrStartsLate = errors.New("export does not start at the genesis")

// loadStart returns the machine before an export's first record.
func loadStart(header *apiv1.ExportHeader, export io.Reader, from time.Time) (*machine.Machine, error) {
	if header.FirstRecordIndex == 0 {
		ledger, err := machine.New(header.Genesis, nil)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidHeader, err)
		}
		return ledger, nil
	}
	signed, err := history.ReadSignedState(export)
	var ledger *machine.Machine
	if err == nil {
		ledger, err = proof.OpenSignedState(signed)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the state before record %d: %w", ErrInvalidHeader, header.FirstRecordIndex, err)
	}
	if count := ledger.GetRecordCount(); count != header.FirstRecordIndex || count > header.Checkpoint.RecordCount || !header.Genesis.EqualVT(signed.KeyChain.Genesis) {
		return nil, fmt.Errorf("%w: it does not match its state of %d records", ErrInvalidHeader, count)
	}
	if start := ledger.GetState().GetTime().Time(); start.After(from) {
		return nil, fmt.Errorf("%w: it takes the members' word for everything until %s", ErrStartsLate, start.UTC().Format(time.RFC3339Nano))
	}
	return ledger, nil
}

// startAtSignedState makes a replay trust the state that it begins with.
func (r *replay) startAtSignedState() {
	r.report.StartTime, r.coveredRecordCount = r.ledger.GetState().GetTime().Time(), r.ledger.GetRecordCount()
	r.startKey = beacon.GetPublicKey(r.ledger.GetBeaconState())
	r.keyChain.trustCurrentState(r.ledger)
	known := r.options.KnownCheckpoint
	r.continuity.precedesStart = known != nil && known.RecordCount < r.ledger.GetRecordCount() || r.isAtKnownCheckpoint()
	for _, lineage := range r.ledger.ListLineages() {
		r.trackContinuity(&apiv1.Entry{Kind: &apiv1.Entry_StartLineage{StartLineage: lineage}})
	}
	r.continuity.unvouched = nil // The key chain has reached the state's key.
}

// isStartConfirmed is false until a recorded reveal has shown that the signers of a state were the members of its time.
func (r *replay) isStartConfirmed() bool {
	return r.report.StartTime.IsZero() || r.report.RoundCount > 0
}
