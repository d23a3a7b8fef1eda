package state

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"iter"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	recordLengthSize = 4
	writeBufferSize  = 64 << 10
)

// Snapshot is a State at one moment. Later entries do not modify it.
type Snapshot struct {
	// encodedRecords holds everything that precedes the requests.
	encodedRecords [][]byte
	requests       []requestBucket
	encodedCourt   []byte
	rules          *ruleSet
}

// CaptureSnapshot takes time linear in the accounts, relays, streams and cases, whatever the number of remembered
// requests.
func (s *State) CaptureSnapshot() *Snapshot {
	snapshot := &Snapshot{
		rules:        s.rules,
		requests:     s.requests.captureBuckets(),
		encodedCourt: appendRecord(nil, &statepb.SnapshotRecord{Kind: &statepb.SnapshotRecord_Court{Court: s.court.Snapshot()}}),
	}
	var chunk []byte
	for record := range s.iterateRecords() {
		if chunk = appendRecord(chunk, record); len(chunk) >= writeBufferSize {
			snapshot.encodedRecords, chunk = append(snapshot.encodedRecords, slices.Clone(chunk)), chunk[:0]
		}
	}
	snapshot.encodedRecords = append(snapshot.encodedRecords, chunk)
	return snapshot
}

// Write writes a sequence of records: a 4-byte big-endian length, then an encoded statepb.SnapshotRecord. Equal
// states give equal bytes.
func (s *Snapshot) Write(writer io.Writer) error {
	// A bufio.Writer keeps its first error, and Flush returns it.
	buffered := bufio.NewWriterSize(writer, writeBufferSize)
	for _, chunk := range s.encodedRecords {
		_, _ = buffered.Write(chunk)
	}
	request := new(statepb.RequestRecord)
	record := &statepb.SnapshotRecord{Kind: &statepb.SnapshotRecord_Request{Request: request}}
	for _, bucket := range s.requests {
		for index := range bucket.requests {
			entry := bucket.getEntry(index)
			request.Key = bucket.requests[index].key[:]
			request.ActionHash, request.ExpirySecond, request.Result = entry.actionHash, entry.expirySecond, s.rules.getStoredResult(entry.result)
			request.IsExtensionUnpaid = entry.isExtensionUnpaid
			_, _ = buffered.Write(appendRecord(buffered.AvailableBuffer(), record))
		}
	}
	_, _ = buffered.Write(s.encodedCourt)
	return buffered.Flush()
}

func appendRecord(buffer []byte, record *statepb.SnapshotRecord) []byte {
	size := record.SizeVT()
	buffer = slices.Grow(binary.BigEndian.AppendUint32(buffer, uint32(size)), size)
	end := len(buffer) + size
	_, _ = record.MarshalToSizedBufferVT(buffer[len(buffer):end]) // The generated encoder has no failure path.
	return buffer[:end]
}

// WriteSnapshot captures and writes the whole state.
func (s *State) WriteSnapshot(writer io.Writer) error { return s.CaptureSnapshot().Write(writer) }

// GetHash returns the SHA-256 hash of the snapshot. Its cost is linear in the size of the state.
func (s *State) GetHash() protocol.Hash {
	hasher := sha256.New()
	_ = s.WriteSnapshot(hasher) // Neither a hash nor the generated encoder fails.
	return protocol.Hash(hasher.Sum(nil))
}

// iterateRecords yields the records that precede the requests. They alias the state and are valid only until the next one.
func (s *State) iterateRecords() iter.Seq[*statepb.SnapshotRecord] {
	return func(yield func(*statepb.SnapshotRecord) bool) {
		record, isConsumed := new(statepb.SnapshotRecord), true
		emit := func() { isConsumed = isConsumed && yield(record) }

		// The format's version is that of the rules, so a release can read exactly the states that it can continue.
		record.Kind = &statepb.SnapshotRecord_Preamble{
			Preamble: &statepb.SnapshotPreamble{FormatVersion: s.GetRequiredRulesVersion(), NetworkId: s.networkID[:], DeferredFees: s.captureDeferredFees()},
		}
		emit()
		record.Kind = &statepb.SnapshotRecord_Header{Header: s.header}
		emit()
		compareKeys := func(left, right identity.PublicKey) int { return bytes.Compare(left[:], right[:]) }
		for _, key := range slices.SortedFunc(maps.Keys(s.balances), compareKeys) {
			record.Kind = &statepb.SnapshotRecord_Account{Account: &apiv1.Account{Key: key[:], Balance: s.balances[key]}}
			emit()
		}
		for _, key := range slices.SortedFunc(maps.Keys(s.usedFreeUnits), compareKeys) {
			record.Kind = &statepb.SnapshotRecord_UsedAllowance{UsedAllowance: &statepb.UsedAllowance{Key: key[:], UnitCount: s.usedFreeUnits[key]}}
			emit()
		}
		for _, key := range slices.SortedFunc(maps.Keys(s.publishers), compareKeys) {
			record.Kind = &statepb.SnapshotRecord_Publisher{Publisher: s.publishers[key]}
			emit()
		}
		for _, stored := range s.sponsors.elements {
			record.Kind = &statepb.SnapshotRecord_Sponsor{Sponsor: stored.Sponsor}
			if emit(); stored.keyEscrow != nil {
				record.Kind = &statepb.SnapshotRecord_KeyEscrow{KeyEscrow: stored.keyEscrow}
				emit()
			}
			if stored.changeNumbers.SizeVT() > 0 {
				record.Kind = &statepb.SnapshotRecord_SponsorChangeNumbers{SponsorChangeNumbers: stored.changeNumbers}
				emit()
			}
		}
		for _, stored := range s.relays.elements {
			record.Kind = &statepb.SnapshotRecord_Relay{Relay: stored.RelayState}
			emit()
		}
		for _, stored := range s.streams.elements {
			record.Kind = &statepb.SnapshotRecord_Stream{Stream: stored.StreamState}
			emit()
		}
	}
}
