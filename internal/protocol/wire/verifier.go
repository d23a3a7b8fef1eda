package wire

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const frameDomain identity.Domain = "stream-frame"

// ProofSize is the length of every HeadProof that is not empty.
const ProofSize = HeaderSize + ciphertextOffset + sha256.Size

// publisherKeys is shared by all Verifiers, because one key signs many streams.
var publisherKeys = identity.NewKeyCache(1024)

// ErrInvalidSignature reports a frame or proof that the stream's publisher did not sign.
var ErrInvalidSignature = errors.New("invalid publisher signature")

// HeadProof is a signed frame with the SHA-256 of the ciphertext in place of the ciphertext. It shows that the
// publisher had reached the frame's head before the proof was sent, whatever any clock says.
type HeadProof []byte

// NewHeadProof requires a frame that DecodeHeader accepts.
func NewHeadProof(frame Frame) HeadProof {
	proof := encodeProof(frame)
	return proof[:]
}

func encodeProof(frame Frame) (proof [ProofSize]byte) {
	digest := hashCiphertext(frame)
	encodeFrameHeader(proof[:], frame.Type())
	copy(proof[HeaderSize:], frame.Body()[:ciphertextOffset])
	copy(proof[ProofSize-sha256.Size:], digest[:])
	return proof
}

// DecodeHeader decodes the proof without verifying its signature. An empty proof has the zero Header.
func (p HeadProof) DecodeHeader() (Header, error) {
	switch len(p) {
	case 0:
		return Header{}, nil
	case ProofSize:
		return decodeFields(Frame(p))
	default:
		return Header{}, fmt.Errorf("%w: head proof has %d bytes, expected %d", ErrMalformedFrame, len(p), ProofSize)
	}
}

// RestoreFrame returns the Heartbeat or RunEnd of which p is a valid proof.
func (p HeadProof) RestoreFrame() Frame {
	frame := newFrame(Frame(p).Type(), ciphertextOffset)
	copy(frame.Body(), p[HeaderSize:])
	return frame
}

func hashCiphertext(frame Frame) [sha256.Size]byte {
	return sha256.Sum256(frame.Body()[ciphertextOffset:])
}

// signedBytes is: stream scope | frame type | header fields | SHA-256 of the ciphertext.
type signedBytes [len(protocol.StreamScope{}) + 1 + ciphertextOffset - streamOffset + sha256.Size]byte

func encodeSignedBytes(scope protocol.StreamScope, frame Frame, digest [sha256.Size]byte) (signed signedBytes) {
	copy(signed[:], scope[:])
	signed[len(scope)] = byte(frame.Type())
	copy(signed[len(scope)+1:], frame.Body()[streamOffset:ciphertextOffset])
	copy(signed[len(signed)-sha256.Size:], digest[:])
	return signed
}

// Verifier checks the signed frames of one stream. It is safe for concurrent use.
type Verifier struct {
	network          protocol.NetworkID
	scope            protocol.StreamScope
	stream           protocol.StreamID
	key, previousKey identity.PublicKey
	// firstGeneration is the lowest generation that key is known to have signed.
	firstGeneration atomic.Uint64
}

// NewVerifier accepts frames that key signed. When previousKey, the key that it replaced, is not zero, it also
// accepts that key's frames, but only in generations below every one that it has verified under key.
func NewVerifier(network protocol.NetworkID, scope protocol.StreamScope, stream protocol.StreamID, key, previousKey identity.PublicKey) *Verifier {
	verifier := &Verifier{network: network, scope: scope, stream: stream, key: key, previousKey: previousKey}
	verifier.firstGeneration.Store(uint64(generationLimit))
	return verifier
}

// NewRouteVerifier is NewVerifier for the stream and the publisher key of route. An absent or malformed key is the zero
// key, which verifies nothing.
func NewRouteVerifier(network protocol.NetworkID, route *apiv1.StreamRoute, encodedPreviousKey []byte) *Verifier {
	key, _ := identity.NewPublicKey(route.GetPublisherKey())
	previousKey, _ := identity.NewPublicKey(encodedPreviousKey)
	return NewVerifier(network, protocol.GetStreamScope(network, route), protocol.StreamID(route.GetStreamId()), key, previousKey)
}

// VerifyFrame decodes and verifies a Batch, Heartbeat or RunEnd frame.
func (v *Verifier) VerifyFrame(frame Frame) (Header, error) {
	header, err := frame.DecodeHeader()
	if err != nil {
		return Header{}, err
	}
	return v.verifySignature(header, frame, hashCiphertext(frame))
}

// VerifyProof returns the zero Header for an empty proof.
func (v *Verifier) VerifyProof(proof HeadProof) (Header, error) {
	header, err := proof.DecodeHeader()
	if err != nil || len(proof) == 0 {
		return Header{}, err
	}
	return v.verifySignature(header, Frame(proof), [sha256.Size]byte(proof[ProofSize-sha256.Size:]))
}

// AddToBatch queues the check of a frame that DecodeHeader accepts, against the current key only.
func (v *Verifier) AddToBatch(batch identity.BatchVerifier, frame Frame) {
	signed := encodeSignedBytes(v.scope, frame, hashCiphertext(frame))
	batch.Add(v.key, frameDomain, v.network, signed[:], frame.Body()[:streamOffset])
}

func (v *Verifier) verifySignature(header Header, frame Frame, digest [sha256.Size]byte) (Header, error) {
	signed, signature := encodeSignedBytes(v.scope, frame, digest), frame.Body()[:streamOffset]
	generation := uint64(header.GetRun().Generation)
	switch {
	case header.Stream != v.stream:
		return Header{}, fmt.Errorf("%w: frame belongs to stream %d, expected %d", ErrInvalidSignature, header.Stream, v.stream)
	case publisherKeys.Verify(v.key, frameDomain, v.network, signed[:], signature):
		for first := v.firstGeneration.Load(); generation < first && !v.firstGeneration.CompareAndSwap(first, generation); {
			first = v.firstGeneration.Load()
		}
		return header, nil
	case v.previousKey != identity.PublicKey{} && generation < v.firstGeneration.Load() && v.previousKey.Verify(frameDomain, v.network, signed[:], signature):
		header.HasReplacedKey = true
		return header, nil
	default:
		return Header{}, fmt.Errorf("%w: stream %d, first sequence %d", ErrInvalidSignature, v.stream, header.FirstSequence)
	}
}
