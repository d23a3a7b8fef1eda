package rpc

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/streamjury/streamjury/internal/protocol"
)

// HistoryHeader carries a HistoryMark. A response states the node's, and a request the newest ones that its client has
// seen, each from another member.
const HistoryHeader = "Streamjury-History-V1"

// MaxHistoryMarks is the number of values of HistoryHeader that a node reads.
const MaxHistoryMarks = 2

// HistoryMark is a point in the history. A node that lacks it has been forked or rolled back.
type HistoryMark struct {
	LineageID        uint64
	LineageStartedAt protocol.Timestamp
	RecordCount      uint64
	// CheckpointRoot is the root of the first CheckpointRecordCount records, which a majority has signed.
	CheckpointRecordCount uint64
	CheckpointRoot        protocol.Hash
}

// Encode returns the fields in big-endian order, in unpadded URL-safe base64.
func (m HistoryMark) Encode() string {
	encoded, _ := binary.Append(nil, binary.BigEndian, m) // Fails only for a type without a fixed size.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// ParseHistoryMark is the inverse of Encode.
func ParseHistoryMark(text string) (mark HistoryMark, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &mark)
	}
	if err != nil {
		return HistoryMark{}, fmt.Errorf("header %s: %w", HistoryHeader, err)
	}
	return mark, nil
}
