package archive

import (
	"math"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

var (
	entryField  = getFieldNumber(&apiv1.HistoryRecord{}, "entry")
	keygenField = getFieldNumber(&apiv1.Entry{}, "keygen")
)

// addDeal does nothing unless record holds a deal of a key generation.
func (w *recordWriter) addDeal(record []byte) {
	encoded, _ := findField(record, entryField)
	if keygen, _ := findField(encoded, keygenField); keygen == nil {
		return
	}
	entry, step := new(apiv1.Entry), new(apiv1.KeygenStep)
	if entry.UnmarshalVT(encoded) == nil && step.UnmarshalVT(entry.GetKeygen().GetStep()) == nil && step.GetDeal() != nil {
		w.set(encodeKey(dealTable, step.SessionId, w.recordIndex), nil)
	}
}

// ListKeySessions returns the record indexes of the deals of each session of key generation, oldest first.
func (a *Archive) ListKeySessions() (sessions [][]uint64, err error) {
	var lastSessionID uint64
	err = a.scan(encodeKey(dealTable), encodeKey(dealTable, math.MaxUint64), ascending, func(key, _ []byte) (bool, error) {
		if sessionID := decodeNumber(key, 0); sessionID != lastSessionID || sessions == nil {
			sessions, lastSessionID = append(sessions, nil), sessionID
		}
		sessions[len(sessions)-1] = append(sessions[len(sessions)-1], decodeNumber(key, 1))
		return true, nil
	})
	return sessions, err
}

// FindClosure returns the index of the record that closed a case.
func (a *Archive) FindClosure(id protocol.CaseID) (recordIndex uint64, isFound bool, _ error) {
	location, err := a.getValue(encodeKey(caseTable, uint64(id)))
	return decodeNumber(location, 1), location != nil, err
}

// FindSettlement returns the index of the record that settled an epoch.
func (a *Archive) FindSettlement(epoch protocol.Epoch) (recordIndex uint64, isFound bool, _ error) {
	location, err := a.getValue(encodeKey(settlementTable, uint64(epoch)))
	return decodeNumber(location, 1), location != nil, err
}
