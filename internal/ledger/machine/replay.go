package machine

import (
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

// ApplyRecorded is ApplyDecoded for the entry of record, an encoded HistoryRecord, which the caller then compares with
// the result. It reproduces one defect of the second release: a ledger that continued from a snapshot or backup signed
// the next record without the fees that were deferred at that point. Their amounts are burned all the same.
func (m *Machine) ApplyRecorded(entry Entry, record []byte) Applied {
	deferredCount := len(m.state.GetDeferredFees())
	m.state.SetBeaconState(m.beaconState)
	outcome, err := m.executeEntry(entry)
	if err != nil {
		return Applied{Outcome: outcome, Ignored: err}
	}
	var omittedCount int
	if deferredCount > 0 && len(outcome.Events) > 0 {
		omittedCount = omitUnrecordedFees(&outcome, deferredCount, record)
	}
	applied := m.recordOutcome(entry, outcome)
	applied.OmittedFeeCount = omittedCount
	return applied
}

// omitUnrecordedFees removes as many of the first deferredCount movements of outcome as record lacks.
func omitUnrecordedFees(outcome *state.Outcome, deferredCount int, record []byte) (omittedCount int) {
	_, recorded, err := history.DecodeRecord(record)
	if err != nil {
		return 0
	}
	lastIndex := len(outcome.Events) - 1
	moved := outcome.Events[lastIndex].GetMoneyMoved()
	omittedCount = len(moved.GetMovements())
	for _, event := range recorded.Events {
		omittedCount -= len(event.GetMoneyMoved().GetMovements())
	}
	if omittedCount <= 0 || omittedCount > deferredCount {
		return 0
	}
	if moved.Movements = moved.Movements[omittedCount:]; len(moved.Movements) == 0 {
		outcome.Events = slices.Delete(outcome.Events, lastIndex, lastIndex+1)
	}
	return omittedCount
}
