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
	uncertaintyOffset   = previousOffset + 8
	flagsOffset         = uncertaintyOffset + 8
	timeOffset          = flagsOffset + 1
	keyIDOffset         = timeOffset + 8
	retainedOffset      = keyIDOffset + 8
	ciphertextOffset    = retainedOffset + 8
)

const (
	overlappingFlag = 1 << iota
	provisionalFlag
	flagLimit
)

// Header is the clear, signed part of a Batch, Heartbeat or RunEnd frame. A Heartbeat or RunEnd is a batch without
// messages: its BatchNumber and FirstSequence are those that the run's next batch would have.
type Header struct {
	Type FrameType
	// IsOverlapping means that an earlier run may still get new messages confirmed.
	IsOverlapping bool
	// IsProvisional means that the ledger has not registered the generation, which another run may therefore use too.
	IsProvisional bool
	// HasReplacedKey is not encoded. A Verifier sets it when a former publisher key signed the frame.
	HasReplacedKey bool
	Stream         protocol.StreamID
	RunID          RunID
	// BatchNumber is consecutive within a run, from 1.
	BatchNumber   uint32
	FirstSequence protocol.Sequence
	MessageCount  int
	// Previous is the last message before this frame that the publisher knows of, in this run or an earlier one.
	Previous protocol.Sequence
	// UncertainBefore, unless 0, means that runs below this generation may have messages above Previous. Only frames with
	// BatchNumber 1 can have it.
	UncertainBefore Generation
	// PublishedAtMicros is network time in Unix microseconds.
	PublishedAtMicros int64
	// KeyID names the payload key of the stream's last batch, or is 0 if the publisher does not know that batch.
	KeyID payloadkey.ID
	// RetainedAfter, unless 0, precedes the value of every retained subject. The batches above it are of the hour of KeyID,
	// or of the one before.
	RetainedAfter protocol.Sequence
}

// GetRun returns the run that signed the frame.
func (h Header) GetRun() Run { return Run{Generation: GetGeneration(h.FirstSequence), ID: h.RunID} }

// GetHead returns the stream's last message as of this frame.
func (h Header) GetHead() protocol.Sequence {
	if h.MessageCount == 0 {
		return h.Previous
	}
	return h.GetNextSequence() - 1
}

// GetLastValuesCursor returns the position above which the stream's last values lie: its last message, and those of its retained subjects.
func (h Header) GetLastValuesCursor() protocol.Sequence {
	return cmp.Or(h.RetainedAfter, max(h.GetHead(), 1)-1)
}

// GetLastValuesHour returns the first of the two hours whose payload keys decrypt the last values.
func (h Header) GetLastValuesHour() payloadkey.Hour { return max(h.KeyID.GetHour(), 1) - 1 }

// GetNextSequence returns the sequence number of the run's next message after this frame.
func (h Header) GetNextSequence() protocol.Sequence {
	return h.FirstSequence + protocol.Sequence(h.MessageCount)
}

// GetPublishTime converts PublishedAtMicros.
func (h Header) GetPublishTime() time.Time { return time.UnixMicro(h.PublishedAtMicros) }

// ProvesEarlierThan reports whether no message before the frame can be confirmed with a later publish time than unixMicros. While
// the frame is overlapping or provisional, another run may still confirm one.
func (h Header) ProvesEarlierThan(unixMicros int64) bool {
	return h.PublishedAtMicros < unixMicros && !h.IsOverlapping && !h.IsProvisional
}

// IsAfter reports whether h comes later in the stream than other. Every frame is after the zero Header.
func (h Header) IsAfter(other Header) bool {
	return cmp.Or(
		cmp.Compare(h.GetNextSequence(), other.GetNextSequence()),
		cmp.Compare(h.Type, other.Type),
		cmp.Compare(h.PublishedAtMicros, other.PublishedAtMicros),
	) > 0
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
func (h Header) Classify(head protocol.Sequence) Continuity {
	switch {
	case head >= h.GetNextSequence(), h.MessageCount > 0 && head == h.GetHead():
		return Stale
	case head >= h.FirstSequence:
		return Contiguous
	case head < h.Previous:
		return Missing
	case head > h.Previous, h.UncertainBefore != 0:
		return Uncertain
	default:
		return Contiguous
	}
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
		Type:              frame.Type(),
		Stream:            protocol.StreamID(binary.BigEndian.Uint32(body[streamOffset:])),
		RunID:             RunID(binary.BigEndian.Uint64(body[runIDOffset:])),
		BatchNumber:       binary.BigEndian.Uint32(body[batchNumberOffset:]),
		FirstSequence:     protocol.Sequence(binary.BigEndian.Uint64(body[firstSequenceOffset:])),
		MessageCount:      int(binary.BigEndian.Uint16(body[messageCountOffset:])),
		Previous:          protocol.Sequence(binary.BigEndian.Uint64(body[previousOffset:])),
		UncertainBefore:   Generation(binary.BigEndian.Uint64(body[uncertaintyOffset:])),
		IsOverlapping:     body[flagsOffset]&overlappingFlag != 0,
		IsProvisional:     body[flagsOffset]&provisionalFlag != 0,
		PublishedAtMicros: int64(binary.BigEndian.Uint64(body[timeOffset:])),
		KeyID:             payloadkey.ID(binary.BigEndian.Uint64(body[keyIDOffset:])),
		RetainedAfter:     protocol.Sequence(binary.BigEndian.Uint64(body[retainedOffset:])),
	}
	if header.BatchNumber > 1 { // The bytes of these fields are a chainDigest.
		header.Previous, header.UncertainBefore = header.FirstSequence-1, 0
	}
	if body[flagsOffset] >= flagLimit || !header.isConsistent() {
		return Header{}, fmt.Errorf("%w: inconsistent header %+v with flags %d", ErrMalformedFrame, header, body[flagsOffset])
	}
	return header, nil
}

func (h Header) isConsistent() bool {
	generation := GetGeneration(h.FirstSequence)
	index := int64(h.FirstSequence % (1 << indexBits))
	if generation < MinGeneration || generation >= generationLimit || h.RunID == 0 || (h.Type == TypeBatch) != (h.MessageCount > 0) ||
		h.BatchNumber == 0 || int64(h.BatchNumber) > index || index-1+int64(h.MessageCount) > MaxRunLength || h.RetainedAfter > 0 && h.RetainedAfter >= h.GetHead() {
		return false
	}
	return h.BatchNumber > 1 || index == 1 && GetGeneration(h.Previous) < generation && h.UncertainBefore <= generation
}

func (h Header) encodeFields(body []byte) {
	binary.BigEndian.PutUint32(body[streamOffset:], uint32(h.Stream))
	binary.BigEndian.PutUint64(body[runIDOffset:], uint64(h.RunID))
	binary.BigEndian.PutUint32(body[batchNumberOffset:], h.BatchNumber)
	binary.BigEndian.PutUint64(body[firstSequenceOffset:], uint64(h.FirstSequence))
	binary.BigEndian.PutUint16(body[messageCountOffset:], uint16(h.MessageCount))
	binary.BigEndian.PutUint64(body[previousOffset:], uint64(h.Previous))
	binary.BigEndian.PutUint64(body[uncertaintyOffset:], uint64(h.UncertainBefore))
	if h.IsOverlapping {
		body[flagsOffset] |= overlappingFlag
	}
	if h.IsProvisional {
		body[flagsOffset] |= provisionalFlag
	}
	binary.BigEndian.PutUint64(body[timeOffset:], uint64(h.PublishedAtMicros))
	binary.BigEndian.PutUint64(body[keyIDOffset:], uint64(h.KeyID))
	binary.BigEndian.PutUint64(body[retainedOffset:], uint64(h.RetainedAfter))
}
