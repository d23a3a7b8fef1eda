package wire

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ErrInvalidProof reports a stated head that no signature of the stream's publisher covers.
var ErrInvalidProof = errors.New("invalid head proof")

// HeadProof is a Message or Checkpoint frame with the SHA-256 of the payload in place of the payload. It shows that
// the publisher had reached the frame's sequence number before the proof was sent, whatever any clock says.
type HeadProof []byte

// proofSize is the length of every HeadProof that is not empty.
const proofSize = HeaderSize + messageOverhead + sha256.Size

// ProvenHead is the content of a HeadProof. The zero value stands for an absent proof.
type ProvenHead struct {
	// Sequence is lower than that of every message published later.
	Sequence protocol.Sequence
	// IsMessage is false for a Checkpoint, whose Sequence may be no message's.
	IsMessage bool
}

// NewHeadProof requires a frame that DecodeMessage accepts.
func NewHeadProof(frame Frame) HeadProof {
	proof := newFrame(frame.Type(), proofSize-HeaderSize)
	copy(proof.Body(), frame.Body()[:streamOffset])
	signed := frame.getSignedBytes()
	copy(proof.Body()[streamOffset:], signed[:])
	return HeadProof(proof)
}

// Verify returns the zero ProvenHead for an empty proof.
func (p HeadProof) Verify(publisher identity.PublicKey, network protocol.NetworkID, stream protocol.StreamID) (ProvenHead, error) {
	if len(p) == 0 {
		return ProvenHead{}, nil
	}
	frame := Frame(p)
	if len(p) != proofSize || (frame.Type() != TypeMessage && frame.Type() != TypeCheckpoint) {
		return ProvenHead{}, fmt.Errorf("%w: type %d with %d bytes, expected a message or checkpoint of %d", ErrInvalidProof, frame.Type(), len(p), proofSize)
	}
	body := frame.Body()
	fields := decodeFields(body)
	if fields.Stream != stream || !publisher.Verify(frame.getDomain(), network, body[streamOffset:], body[:streamOffset]) {
		return ProvenHead{}, fmt.Errorf("%w: sequence %d is not signed by the publisher of stream %d", ErrInvalidProof, fields.Sequence, stream)
	}
	return ProvenHead{Sequence: fields.Sequence, IsMessage: frame.Type() == TypeMessage}, nil
}

// VerifyHead also requires that the proof covers statedHead.
func (p HeadProof) VerifyHead(publisher identity.PublicKey, network protocol.NetworkID, stream protocol.StreamID, statedHead protocol.Sequence) (ProvenHead, error) {
	proven, err := p.Verify(publisher, network, stream)
	if err == nil && statedHead > proven.Sequence {
		return ProvenHead{}, fmt.Errorf("%w: stated head %d is above proven sequence %d", ErrInvalidProof, statedHead, proven.Sequence)
	}
	return proven, err
}
