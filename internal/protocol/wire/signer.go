package wire

import (
	"crypto/sha256"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

// SignerConfig describes one run of one stream.
type SignerConfig struct {
	Key     identity.PrivateKey
	Network protocol.NetworkID
	Scope   protocol.StreamScope
	Stream  protocol.StreamID
	Run     Run
	// Previous and UncertainBefore are the Header fields of the frames up to the run's first batch.
	Previous        protocol.Sequence
	UncertainBefore Generation
	// KeyID and RetainedAfter are those of the frame whose head is Previous.
	KeyID         payloadkey.ID
	RetainedAfter protocol.Sequence
}

// Signer numbers, encrypts and signs the frames of one run. It is not safe for concurrent use.
type Signer struct {
	config    SignerConfig
	next      Header
	cipher    runCipher
	lastBatch chainDigest
}

// NewSigner starts a run. Two signers of a stream must never share a Run, because they would reuse nonces.
func NewSigner(config SignerConfig) *Signer {
	return &Signer{config: config, next: Header{
		Stream: config.Stream, RunID: config.Run.ID, BatchNumber: 1, FirstSequence: config.Run.Generation.GetFirstSequence(),
		Previous: config.Previous, UncertainBefore: config.UncertainBefore, KeyID: config.KeyID, RetainedAfter: config.RetainedAfter,
	}}
}

// GetNextHeader returns the numbering of the next frame, without its type, message count and time.
func (s *Signer) GetNextHeader() Header { return s.next }

// SignBatch returns the Batch frame of builder's messages, of which there is at least one, and resets builder.
// The caller keeps the run within MaxRunLength.
func (s *Signer) SignBatch(builder *BatchBuilder, publishTime time.Time, keyID payloadkey.ID, key payloadkey.Key) Frame {
	s.next.KeyID, s.next.RetainedAfter = keyID, builder.RetainedAfter
	header := s.next
	header.Type, header.MessageCount = TypeBatch, builder.messageCount
	frame := newFrame(TypeBatch, ciphertextOffset+len(builder.plaintext)+tagSize)
	aead, nonce := s.cipher.prepareBatch(key, header)
	aead.Seal(frame.Body()[:ciphertextOffset], nonce, builder.plaintext, nil)
	builder.Reset()
	s.next.BatchNumber++
	s.next.FirstSequence, s.next.Previous, s.next.UncertainBefore = header.GetNextSequence(), header.GetHead(), 0
	return s.signFrame(frame, header, publishTime)
}

// SetFlags sets those fields of the later frames' Header.
func (s *Signer) SetFlags(isOverlapping, isProvisional bool) {
	s.next.IsOverlapping, s.next.IsProvisional = isOverlapping, isProvisional
}

// SetLastValues sets those fields of the Header of the frames before the next batch.
func (s *Signer) SetLastValues(keyID payloadkey.ID, retainedAfter protocol.Sequence) {
	s.next.KeyID, s.next.RetainedAfter = keyID, retainedAfter
}

// SignHeartbeat states the stream's head at publishTime.
func (s *Signer) SignHeartbeat(publishTime time.Time) Frame {
	return s.signFrame(newFrame(TypeHeartbeat, ciphertextOffset), s.next, publishTime)
}

// SignRunEnd states that the run has no further message. The caller signs nothing after it.
func (s *Signer) SignRunEnd(publishTime time.Time) Frame {
	return s.signFrame(newFrame(TypeRunEnd, ciphertextOffset), s.next, publishTime)
}

func (s *Signer) signFrame(frame Frame, header Header, publishTime time.Time) Frame {
	header.PublishedAtMicros = publishTime.UnixMicro()
	if header.encodeFields(frame.Body()); header.BatchNumber > 1 {
		copy(frame.Body()[previousOffset:], s.lastBatch[:])
	}
	proof := encodeProof(frame)
	signed := encodeSignedBytes(s.config.Scope, frame, [sha256.Size]byte(proof[ProofSize-sha256.Size:]))
	copy(frame.Body(), s.config.Key.Sign(frameDomain, s.config.Network, signed[:]))
	if header.Type == TypeBatch {
		copy(proof[HeaderSize:], frame.Body()[:streamOffset])
		s.lastBatch = hashProof(&proof)
	}
	return frame
}
