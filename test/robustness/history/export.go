package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// Record is one record of an export.
type Record struct {
	// TransactionID is empty for a record that holds no transaction.
	TransactionID string
	Code          apiv1.RejectionCode
	SignerKey     []byte
	IsTransfer    bool
	TopUp         *apiv1.TopUpStream
	Events        []*apiv1.Event
	// SealTimeMs is 0 for a record that seals no round.
	SealTimeMs int64
	// Sightings is the report of member MemberID.
	Sightings *apiv1.Sightings
	MemberID  uint64
	// Service holds the records of a publisher's ReportService.
	Service []*apiv1.ServiceRecord
	// ClosedStreamID is 0 unless the transaction is a CloseStream.
	ClosedStreamID uint32
}

// GetTransactionID identifies a transaction by its signature.
func GetTransactionID(transaction *apiv1.Transaction) string {
	digest := sha256.Sum256(transaction.GetSignature())
	return hex.EncodeToString(digest[:12])
}

// ComputeDigest hashes a settlement or an event.
func ComputeDigest(message proto.Message) string {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return err.Error()
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:12])
}

// ParseExport decodes the format of docs/formats.md. It leaves checksums and signatures to `streamjury verify`.
func ParseExport(content []byte) ([]Record, error) {
	rest, found := bytes.CutPrefix(content, []byte("streamjury-export v1\n"))
	if !found {
		return nil, errors.New("export does not start with the version 1 header")
	}
	records := []Record{}
	for index := -1; len(rest) > 0; index++ {
		if len(rest) < 8 || int64(binary.BigEndian.Uint32(rest)) > int64(len(rest)-8) {
			return nil, fmt.Errorf("frame %d is truncated", index)
		}
		body := rest[4 : 4+binary.BigEndian.Uint32(rest)]
		rest = rest[len(body)+8:]
		if index < 0 {
			continue
		}
		record, err := parseRecord(body)
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
		records = append(records, record)
	}
	return records, nil
}

func parseRecord(encoded []byte) (Record, error) {
	var (
		stored  apiv1.HistoryRecord
		entry   apiv1.Entry
		outcome apiv1.Outcome
		body    apiv1.TransactionBody
	)
	err := errors.Join(proto.Unmarshal(encoded, &stored), proto.Unmarshal(stored.GetEntry(), &entry),
		proto.Unmarshal(stored.GetOutcome(), &outcome), proto.Unmarshal(entry.GetTransaction().GetBody(), &body))
	record := Record{Code: outcome.GetResult().GetRejectionCode(), TopUp: body.GetTopUpStream(), Events: outcome.GetEvents(), SealTimeMs: entry.GetSealRound().GetTimeMs()}
	record.ClosedStreamID, record.Service = body.GetCloseStream().GetStreamId(), body.GetReportService().GetRecords()
	if attested := entry.GetSightings(); attested != nil {
		record.Sightings, record.MemberID = new(apiv1.Sightings), attested.GetMemberId()
		err = errors.Join(err, proto.Unmarshal(attested.GetBody(), record.Sightings))
	}
	if transaction := entry.GetTransaction(); transaction != nil {
		record.TransactionID, record.SignerKey, record.IsTransfer = GetTransactionID(transaction), transaction.GetSignerKey(), body.GetTransfer() != nil
	}
	return record, err
}

// ListEvents returns the export's events. The event with sequence number n has index n-1.
func (h *History) ListEvents() []*apiv1.Event {
	var events []*apiv1.Event
	for _, record := range h.Export {
		events = append(events, record.Events...)
	}
	return events
}

// ListSettlements returns the export's settlements in ledger order.
func (h *History) ListSettlements() []*apiv1.Settlement {
	return selectEvents(h, (*apiv1.Event).GetEpochSettled)
}

// ListClosedCases returns the export's verdicts in ledger order.
func (h *History) ListClosedCases() []*apiv1.Case {
	return selectEvents(h, (*apiv1.Event).GetCaseClosed)
}

// ListDraws returns each case as it was just after a draw.
func (h *History) ListDraws() []*apiv1.Case { return selectEvents(h, (*apiv1.Event).GetPanelDrawn) }

func selectEvents[T any](h *History, get func(*apiv1.Event) *T) []*T {
	var selected []*T
	for _, event := range h.ListEvents() {
		if value := get(event); value != nil {
			selected = append(selected, value)
		}
	}
	return selected
}
