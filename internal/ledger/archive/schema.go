package archive

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/streamjury/streamjury/internal/protocol"
)

// formatVersion changes with the schema. An archive of another version is rebuilt, not migrated.
const formatVersion = 5

// A key is a table byte followed by 8-byte big-endian numbers.
type table byte

const (
	progressTable       table = iota + 1 // () -> progress
	eventTable                           // (sequence) -> Event, a settlement without its charges; (last sequence, span) -> nothing, for small records
	settlementTable                      // (epoch) -> sequence, record index
	summaryTable                         // (epoch) -> EpochSummary
	membershipTable                      // (epoch) -> sequence, record index
	caseTable                            // (case ID) -> sequence, record index, verdict
	caseByAccusedTable                   // (relay ID, case ID) -> sequence, record index, verdict
	caseByVerdictTable                   // (verdict, case ID) -> sequence, record index, verdict
	earningTable                         // (relay ID / relaysPerValue, epoch) -> ListEarningsResponse
	chargeTable                          // (sponsor ID, epoch, stream ID / streamsPerValue) -> Settlement with charges only
	bookTable                            // (book, time, line count after the value) -> chunk
	courtEventTable                      // (relay ID / relaysPerValue, epoch, sequence) -> CourtEvent with those relays only
	courtIncomeTable                     // (relay ID, epoch, sequence, index) -> movement kind, amount
	forfeitTable                         // (relay ID, epoch of a forfeit) -> nothing
	caseDeductionTable                   // (case ID, sequence, index) -> amount
	omittedChargesTable                  // (epoch of a settlement that was abridged to no charges) -> nothing
	removedRelayTable                    // (relay ID) -> Relay
	removedStreamTable                   // (stream ID) -> Stream with its last route
	removedIndexTable                    // (Selector, ID) -> nothing
	dealTable                            // (session of a key generation, record index) -> nothing
	epochGroupTable                      // (epoch, relay ID / relaysPerValue) -> nothing, for each group of earningTable or courtEventTable
	activationTable                      // (rules version from 5 on) -> first epoch, time
)

// Grouping makes a full-scale settlement about 400 writes instead of 46,000, at a few tens of microseconds to
// decode one group.
const (
	relaysPerValue     = 32
	streamsPerValue    = 256
	movementsPerValue  = 128
	smallRecordsPerKey = 1024
)

func encodeKey(prefix table, numbers ...uint64) []byte {
	return append([]byte{byte(prefix)}, encodeNumbers(numbers...)...)
}

func encodeNumbers(numbers ...uint64) []byte {
	encoded := make([]byte, 0, 8*len(numbers))
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}

// decodeNumber returns the number at index, or 0 when encoded is too short.
func decodeNumber(encoded []byte, index int) uint64 {
	if len(encoded) < 8*(index+1) {
		return 0
	}
	return binary.BigEndian.Uint64(encoded[8*index:])
}

// progress is written in the same batch as the events that it counts.
type progress struct {
	FormatVersion uint64
	Network       protocol.NetworkID
	// RecordCount is the length of the history's indexed prefix, and RootHash its root.
	RecordCount  uint64
	RootHash     protocol.Hash
	EventCount   uint64
	SettledEpoch uint64
	// BooksStartMs is the time of the activation of rules 2, and LastMovementMs the date of the last movement.
	BooksStartMs, LastMovementMs int64
	FirstMovementMs              int64
	Start                        retainedStart
	// Totals since the last settlement.
	ClosedCaseCount uint32
	EjectionCount   uint32
	SlashedAmount   uint64
}

func (p progress) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, p) // Fails only for a type without a fixed size.
	return encoded
}

func (a *Archive) readProgress() (progress, error) {
	expected := progress{FormatVersion: formatVersion, Network: a.config.Network}
	encoded, closer, err := a.database.Get(encodeKey(progressTable))
	if errors.Is(err, pebble.ErrNotFound) {
		return expected, nil
	} else if err != nil {
		return progress{}, err
	}
	defer closer.Close()
	var stored progress
	if _, err := binary.Decode(encoded, binary.BigEndian, &stored); err != nil {
		return progress{}, fmt.Errorf("decode progress: %w", err)
	}
	if stored.FormatVersion != expected.FormatVersion || stored.Network != expected.Network {
		return progress{}, fmt.Errorf("archive has format %d and network %s, expected format %d and network %s",
			stored.FormatVersion, stored.Network, expected.FormatVersion, expected.Network)
	}
	return stored, nil
}
