package wire

import (
	"crypto/sha256"
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const frameDomain identity.Domain = "stream-frame.3"

// ProofSize is the length of every HeadProof that is not empty.
const ProofSize = HeaderSize + ciphertextOffset + sha256.Size

// publisherKeys is shared by all Verifiers, because one key signs many streams.
var publisherKeys = identity.NewTableCache(1024, 32)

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
	network protocol.NetworkID
	scope   protocol.StreamScope
	stream  protocol.StreamID
	key     identity.PublicKey
	// formerKeys is ordered by generation.
	formerKeys []formerKey
}

type formerKey struct {
	key            identity.PublicKey
	lastGeneration Generation
}

// NewVerifier accepts each former key for its own generations, and key for all later ones. An absent or malformed key
// verifies nothing.
func NewVerifier(network protocol.NetworkID, scope protocol.StreamScope, stream protocol.StreamID, key identity.PublicKey, formerPublishers ...*apiv1.FormerPublisher) *Verifier {
	verifier := &Verifier{network: network, scope: scope, stream: stream, key: key}
	for _, former := range formerPublishers {
		key, _ := identity.NewPublicKey(former.GetKey())
		verifier.formerKeys = append(verifier.formerKeys, formerKey{key, Generation(former.GetLastGeneration())})
	}
	return verifier
}

// NewRouteVerifier is NewVerifier for the stream and the publisher keys of route.
func NewRouteVerifier(network protocol.NetworkID, route *apiv1.StreamRoute) *Verifier {
	key, _ := identity.NewPublicKey(route.GetPublisherKey())
	return NewVerifier(network, protocol.GetStreamScope(network, route), protocol.StreamID(route.GetStreamId()), key, route.GetFormerPublishers()...)
}

// WithoutFormerKeys returns a Verifier that accepts only the current key, in any generation.
func (v *Verifier) WithoutFormerKeys() *Verifier {
	return NewVerifier(v.network, v.scope, v.stream, v.key)
}

// GetFirstGeneration returns the lowest generation of the current key.
func (v *Verifier) GetFirstGeneration() Generation {
	if len(v.formerKeys) == 0 {
		return MinGeneration
	}
	return v.formerKeys[len(v.formerKeys)-1].lastGeneration + 1
}

// GetUnverifiableEnd returns the last sequence number of the former keys that the route omits, or 0.
func (v *Verifier) GetUnverifiableEnd() protocol.Sequence {
	if len(v.formerKeys) == 0 || v.formerKeys[0].key != (identity.PublicKey{}) {
		return 0
	}
	return v.formerKeys[0].lastGeneration.GetLastSequence()
}

func (v *Verifier) selectKey(generation Generation) (key identity.PublicKey, isReplaced bool) {
	for _, former := range v.formerKeys {
		if generation <= former.lastGeneration {
			return former.key, true
		}
	}
	return v.key, false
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

func (v *Verifier) verifySignature(header Header, frame Frame, digest [sha256.Size]byte) (Header, error) {
	signed, signature := encodeSignedBytes(v.scope, frame, digest), frame.Body()[:streamOffset]
	key, isReplaced := v.selectKey(header.GetRun().Generation)
	switch {
	case header.Stream != v.stream:
		return Header{}, fmt.Errorf("%w: frame belongs to stream %d, expected %d", ErrInvalidSignature, header.Stream, v.stream)
	case !publisherKeys.Verify(key, frameDomain, v.network, signed[:], signature):
		return Header{}, fmt.Errorf("%w: stream %d, first sequence %d", ErrInvalidSignature, v.stream, header.FirstSequence)
	}
	header.HasReplacedKey = isReplaced
	return header, nil
}
