package wire

import (
	"bytes"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// sharedWindow covers the spread in arrival time of one frame over a client's links. The widest is the backlog after
	// a frozen relay.
	sharedWindow = 3 * time.Second
	// maxSharedCount ends a window early.
	maxSharedCount = 4096
)

// SharedVerifier checks the signature of a frame once for all links that receive it. It is safe for concurrent use.
type SharedVerifier struct {
	verifier  *Verifier
	linkCount atomic.Int32

	// mutex is held during a check, so that the other links wait for its result. It releases them all at once.
	mutex sync.RWMutex
	// current and previous hold the hashes of the valid proofs of two windows of publish time.
	current, previous map[protocol.Hash]bool
	windowEnd         time.Time
}

// NewSharedVerifier returns a SharedVerifier with the results of verifier.
func NewSharedVerifier(verifier *Verifier) *SharedVerifier {
	return &SharedVerifier{verifier: verifier}
}

// AddLinks counts the links that use v. A single one has no frame twice, so v then remembers none.
func (v *SharedVerifier) AddLinks(count int32) { v.linkCount.Add(count) }

// VerifyFrame is Verifier.VerifyFrame.
func (v *SharedVerifier) VerifyFrame(frame Frame) (Header, error) {
	if v.linkCount.Load() == 1 {
		return v.verifier.VerifyFrame(frame)
	}
	if _, err := frame.DecodeHeader(); err != nil {
		return Header{}, err
	}
	return v.VerifyProof(NewHeadProof(frame))
}

// VerifyProof is Verifier.VerifyProof.
func (v *SharedVerifier) VerifyProof(proof HeadProof) (Header, error) {
	hash := protocol.Hash(sha256.Sum256(proof))
	v.mutex.RLock()
	isKnown := v.isKnownLocked(hash)
	if v.mutex.RUnlock(); !isKnown {
		v.mutex.Lock()
		defer v.mutex.Unlock()
	}
	if isKnown || v.isKnownLocked(hash) {
		return proof.DecodeHeader()
	}
	header, err := v.verifier.VerifyProof(bytes.Clone(proof))     // The copy keeps the proof of a known frame off the heap.
	if err != nil || header.RunID == 0 || header.HasReplacedKey { // DecodeHeader would not set HasReplacedKey.
		return header, err
	}
	if v.current == nil || len(v.current) >= maxSharedCount || header.GetPublishTime().After(v.windowEnd) {
		v.previous, v.current, v.windowEnd = v.current, map[protocol.Hash]bool{}, header.GetPublishTime().Add(sharedWindow)
	}
	v.current[hash] = true
	return header, nil
}

func (v *SharedVerifier) isKnownLocked(hash protocol.Hash) bool {
	return v.current[hash] || v.previous[hash]
}
