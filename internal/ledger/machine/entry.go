package machine

import (
	"fmt"
	"math/bits"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Entry is a decoded log entry.
type Entry struct {
	Encoded []byte
	Message *apiv1.Entry
	// Transaction is set for a transaction entry. Its signature is not checked here.
	Transaction transaction.Checked
}

// DecodeEntry parses encoded and retains it. It needs no state, so it can run ahead of Machine.ApplyDecoded.
func DecodeEntry(encoded []byte) (Entry, error) {
	entry := Entry{Encoded: encoded, Message: new(apiv1.Entry)}
	err := entry.Message.UnmarshalVT(encoded)
	if err != nil {
		return Entry{}, fmt.Errorf("decode entry: %w", err)
	}
	if signed := entry.Message.GetTransaction(); signed != nil {
		entry.Transaction, err = transaction.Decode(signed)
	}
	return entry, err
}

// EncodeTransaction returns the entry for a transaction.
func EncodeTransaction(signed *apiv1.Transaction) []byte {
	return encodeMessage(&apiv1.Entry{Kind: &apiv1.Entry_Transaction{Transaction: signed}})
}

// EncodePresence returns the entry in which member reports that it heard from relayIDs.
func EncodePresence(member protocol.ReplicaID, relayIDs []protocol.RelayID) []byte {
	return EncodeDatedPresence(member, relayIDs, nil)
}

// EncodeDatedPresence is EncodePresence with the report's date, which may be nil.
func EncodeDatedPresence(member protocol.ReplicaID, relayIDs []protocol.RelayID, date *apiv1.ReportDate, downtimes ...*apiv1.ReportedDowntime) []byte {
	var bitmap []byte
	for _, id := range relayIDs {
		if missingCount := int(id/8) + 1 - len(bitmap); missingCount > 0 {
			bitmap = append(bitmap, make([]byte, missingCount)...)
		}
		bitmap[id/8] |= 1 << (id % 8)
	}
	presence := &apiv1.Presence{MemberId: uint64(member), RelayBitmap: bitmap, Date: date, Downtimes: downtimes}
	return encodeMessage(&apiv1.Entry{Kind: &apiv1.Entry_Presence{Presence: presence}})
}

// decodeRelayBitmap returns the set IDs from 1 to maxID in ascending order.
func decodeRelayBitmap(bitmap []byte, maxID int) []protocol.RelayID {
	bitmap = bitmap[:min(len(bitmap), maxID/8+1)]
	relayIDs := make([]protocol.RelayID, 0, 8*len(bitmap))
	for index, octet := range bitmap {
		for ; octet != 0; octet &= octet - 1 {
			if id := 8*index + bits.TrailingZeros8(octet); id >= 1 && id <= maxID {
				relayIDs = append(relayIDs, protocol.RelayID(id))
			}
		}
	}
	return relayIDs
}

// encodeMessage returns the canonical encoding of a message without map fields.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("machine: encode %T: %v", message, err))
	}
	return encoded
}
