package history

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// DecodeRecord returns the entry and the outcome in an encoded HistoryRecord.
func DecodeRecord(encoded []byte) (*apiv1.Entry, *apiv1.Outcome, error) {
	record, entry, outcome := &apiv1.HistoryRecord{}, &apiv1.Entry{}, &apiv1.Outcome{}
	if err := record.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode record: %w", err)
	}
	if err := entry.UnmarshalVT(record.Entry); err != nil {
		return nil, nil, fmt.Errorf("decode entry: %w", err)
	}
	if err := outcome.UnmarshalVT(record.Outcome); err != nil {
		return nil, nil, fmt.Errorf("decode outcome: %w", err)
	}
	return entry, outcome, nil
}

// DecodeSealTime returns the time in an encoded HistoryRecord of a seal.
func DecodeSealTime(encoded []byte) (_ protocol.Timestamp, isSeal bool) {
	record, entry := &apiv1.HistoryRecord{}, &apiv1.Entry{}
	if record.UnmarshalVT(encoded) != nil || entry.UnmarshalVT(record.Entry) != nil {
		return 0, false
	}
	return protocol.Timestamp(entry.GetSealRound().GetTimeMs()), entry.GetSealRound() != nil
}
