package wire

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

// The body of a signed frame is a signature, these big-endian fields and, in a Batch, the ciphertext.
const (
	streamOffset        = identity.SignatureSize
	runIDOffset         = streamOffset + 4
	batchNumberOffset   = runIDOffset + 8
	firstSequenceOffset = batchNumberOffset + 4
	messageCountOffset  = firstSequenceOffset + 8
	previousOffset      = messageCountOffset + 2
	previousRunIDOffset = previousOffset + 8
	flagsOffset         = previousRunIDOffset + 8
	timeOffset          = flagsOffset + 1
	keyIDOffset         = timeOffset + 8
	ciphertextOffset    = keyIDOffset + 8
)

const (
	previousUncertainFlag = 1
	// claimKeyID marks a Heartbeat as a claim. Receivers of wire version 2 accept any key ID in a frame without messages.
	claimKeyID payloadkey.ID = 1
	// rateScale is the key ID of a RunEnd that states one message per epoch.
	rateScale = 1024
	// The first byte of the key ID of a Heartbeat or RunEnd is a relay count, and statementMask selects the other seven.
	relayCountShift               = 56
	statementMask   payloadkey.ID = 1<<relayCountShift - 1
)

// Header is the clear, signed part of a Batch, Heartbeat or RunEnd frame. A Heartbeat or RunEnd is a batch without
// messages: its BatchNumber and FirstSequence are those that the run's next batch would have.
type Header struct {
	Type FrameType
	// IsPreviousUncertain means that an earlier run did not end cleanly, so messages above Previous may exist.
	// Only frames with BatchNumber 1 can have it.
	IsPreviousUncertain bool
	// HasReplacedKey is not encoded. A Verifier sets it when the stream's previous publisher key signed the frame.
	HasReplacedKey bool
	Stream         protocol.StreamID
	RunID          RunID
	// BatchNumber is consecutive within a run, from 1.
	BatchNumber   uint32
	FirstSequence protocol.Sequence
	MessageCount  int
	// Previous is the last message before this frame that the publisher knows of, in this run or an earlier one.
	Previous Position
	// PublishedAtMicros is network time in Unix microseconds.
	PublishedAtMicros int64
	// KeyID names a payload key only in a Batch.
	KeyID payloadkey.ID
}

// GetRun returns the run that signed the frame.
func (h Header) GetRun() Run { return Run{Generation: GetGeneration(h.FirstSequence), ID: h.RunID} }

// IsClaim reports whether the frame was signed before a majority of the relays had left every earlier run.
func (h Header) IsClaim() bool { return h.Type == TypeHeartbeat && h.KeyID&statementMask == claimKeyID }

// GetRate returns the stream's recent messages per epoch that a RunEnd states, and otherwise 0.
func (h Header) GetRate() float64 {
	if h.Type != TypeRunEnd {
		return 0
	}
	return float64(h.KeyID&statementMask) / rateScale
}

// GetRelayCount returns the size of the publisher's route that a Heartbeat or RunEnd states. It is 0 for the second release.
func (h Header) GetRelayCount() int { return int(h.KeyID >> relayCountShift) }

// GetHead returns the stream's last message as of this frame.
func (h Header) GetHead() Position {
	if h.MessageCount == 0 {
		return h.Previous
	}
	return Position{Sequence: h.GetNextSequence() - 1, RunID: h.RunID}
}

// GetNextSequence returns the sequence number of the run's next message after this frame.
func (h Header) GetNextSequence() protocol.Sequence {
	return h.FirstSequence + protocol.Sequence(h.MessageCount)
}

// GetPublishTime converts PublishedAtMicros.
func (h Header) GetPublishTime() time.Time { return time.UnixMicro(h.PublishedAtMicros) }

// IsAfter reports whether h comes later in the stream than other. Every frame is after the zero Header.
func (h Header) IsAfter(other Header) bool {
	return cmp.Or(
		cmp.Compare(h.GetNextSequence(), other.GetNextSequence()),
		cmp.Compare(h.Type, other.Type),
		cmp.Compare(h.PublishedAtMicros, other.PublishedAtMicros),
	) > 0
}

// Revokes reports whether h shows that other belongs to no run of the stream: a replaced key signed it in a generation
// that is not below one of the current key.
func (h Header) Revokes(other Header) bool {
	return other.HasReplacedKey && !h.HasReplacedKey && h.RunID != 0 && h.GetRun() != other.GetRun() && h.GetRun().Generation <= other.GetRun().Generation
}

// Continuity is the relation of a signed frame to a receiver's head.
type Continuity uint8

const (
	// Stale means that the frame is a duplicate, or belongs to a run that the receiver has left behind.
	Stale Continuity = iota
	// Contiguous means that no message lies between the head and the frame's first message above the head.
	Contiguous
	// Missing means that the receiver lacks messages in (head, Previous].
	Missing
	// Uncertain means that the receiver may lack messages that it cannot name. It reports a possible gap and goes on.
	Uncertain
)

func (c Continuity) String() string {
	return [...]string{"stale", "contiguous", "missing", "uncertain"}[c]
}

// Classify compares the frame with head, the last message that a receiver has.
func (h Header) Classify(head Position) Continuity {
	switch {
	case head.Sequence >= h.GetNextSequence(), h.MessageCount > 0 && head.Sequence == h.GetHead().Sequence:
		return Stale
	case head.Sequence >= h.FirstSequence:
		return classifyRun(head, h.RunID)
	case head.Sequence < h.Previous.Sequence:
		return Missing
	case head.Sequence == 0:
		return Contiguous
	case head.Sequence > h.Previous.Sequence, h.IsPreviousUncertain:
		return Uncertain
	default:
		return classifyRun(head, h.Previous.RunID)
	}
}

func classifyRun(head Position, expected RunID) Continuity {
	if head.RunID == 0 || head.RunID == expected {
		return Contiguous
	}
	return Uncertain
}

// DecodeHeader decodes a Batch, Heartbeat or RunEnd frame without verifying its signature.
func (f Frame) DecodeHeader() (Header, error) {
	header, err := decodeFields(f)
	if err != nil {
		return Header{}, err
	}
	ciphertextSize := len(f.Body()) - ciphertextOffset
	isValid := ciphertextSize == 0
	if header.Type == TypeBatch {
		isValid = ciphertextSize >= header.MessageCount*messageOverhead+tagSize && len(f) <= MaxBatchSize
	}
	if !isValid {
		return Header{}, fmt.Errorf("%w: type %d has %d messages in %d bytes of ciphertext", ErrMalformedFrame, header.Type, header.MessageCount, ciphertextSize)
	}
	return header, nil
}

func decodeFields(frame Frame) (Header, error) {
	if len(frame) < HeaderSize+ciphertextOffset || !frame.Type().IsSigned() {
		return Header{}, fmt.Errorf("%w: %d bytes are not a batch, heartbeat or run end", ErrMalformedFrame, len(frame))
	}
	body := frame.Body()
	header := Header{
		Type:          frame.Type(),
		Stream:        protocol.StreamID(binary.BigEndian.Uint32(body[streamOffset:])),
		RunID:         RunID(binary.BigEndian.Uint64(body[runIDOffset:])),
		BatchNumber:   binary.BigEndian.Uint32(body[batchNumberOffset:]),
		FirstSequence: protocol.Sequence(binary.BigEndian.Uint64(body[firstSequenceOffset:])),
		MessageCount:  int(binary.BigEndian.Uint16(body[messageCountOffset:])),
		Previous: Position{
			Sequence: protocol.Sequence(binary.BigEndian.Uint64(body[previousOffset:])),
			RunID:    RunID(binary.BigEndian.Uint64(body[previousRunIDOffset:])),
		},
		IsPreviousUncertain: body[flagsOffset] == previousUncertainFlag,
		PublishedAtMicros:   int64(binary.BigEndian.Uint64(body[timeOffset:])),
		KeyID:               payloadkey.ID(binary.BigEndian.Uint64(body[keyIDOffset:])),
	}
	if body[flagsOffset] > previousUncertainFlag || !header.isConsistent() {
		return Header{}, fmt.Errorf("%w: inconsistent header %+v with flags %d", ErrMalformedFrame, header, body[flagsOffset])
	}
	return header, nil
}

func (h Header) isConsistent() bool {
	generation := GetGeneration(h.FirstSequence)
	index := int64(h.FirstSequence % (1 << indexBits))
	if generation < MinGeneration || generation >= generationLimit || h.RunID == 0 || (h.Type == TypeBatch) != (h.MessageCount > 0) ||
		h.BatchNumber == 0 || int64(h.BatchNumber) > index || index-1+int64(h.MessageCount) > MaxRunLength {
		return false
	}
	if h.BatchNumber == 1 {
		return index == 1 && GetGeneration(h.Previous.Sequence) < generation
	}
	return h.Previous == Position{Sequence: h.FirstSequence - 1, RunID: h.RunID} && !h.IsPreviousUncertain
}

func (h Header) encodeFields(body []byte) {
	binary.BigEndian.PutUint32(body[streamOffset:], uint32(h.Stream))
	binary.BigEndian.PutUint64(body[runIDOffset:], uint64(h.RunID))
	binary.BigEndian.PutUint32(body[batchNumberOffset:], h.BatchNumber)
	binary.BigEndian.PutUint64(body[firstSequenceOffset:], uint64(h.FirstSequence))
	binary.BigEndian.PutUint16(body[messageCountOffset:], uint16(h.MessageCount))
	binary.BigEndian.PutUint64(body[previousOffset:], uint64(h.Previous.Sequence))
	binary.BigEndian.PutUint64(body[previousRunIDOffset:], uint64(h.Previous.RunID))
	if h.IsPreviousUncertain {
		body[flagsOffset] = previousUncertainFlag
	}
	binary.BigEndian.PutUint64(body[timeOffset:], uint64(h.PublishedAtMicros))
	binary.BigEndian.PutUint64(body[keyIDOffset:], uint64(h.KeyID))
}
