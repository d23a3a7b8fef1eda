package wire

import (
	"bytes"
	"crypto/sha256"
)

// chainDigestSize bytes name the previous batch in every frame after a generation's first batch. They replace two fields that
// are implied there.
const chainDigestSize = flagsOffset - previousOffset

type chainDigest [chainDigestSize]byte

// hashProof covers every byte of a frame, its signature included.
func hashProof(proof *[ProofSize]byte) chainDigest {
	hash := sha256.Sum256(proof[:])
	return chainDigest(hash[:chainDigestSize])
}

// Chain checks one signature for all the consecutive batches of one read, because each has the hash of its predecessor. It is only
// for subscribers. A publisher could chain a batch whose own signature is invalid, so a relay that passed that on would be blamed.
type Chain struct {
	// remainingCount batches follow the last one in a chain, whose end isValid or not.
	remainingCount int
	isValid        bool
}

// VerifyBatch has the result of Verifier.VerifyFrame, given an honest publisher. It must get every Batch frame of a connection in
// order, each with the bytes that have arrived after it. verify is a Verifier's VerifyFrame.
func (c *Chain) VerifyBatch(frame Frame, following []byte, verify func(Frame) (Header, error)) (Header, error) {
	if c.remainingCount > 0 {
		c.remainingCount--
	} else if last, count := findChainEnd(frame, following); count > 0 {
		header, err := verify(last)
		c.remainingCount, c.isValid = count, err == nil && !header.HasReplacedKey
	} else {
		c.isValid = false
	}
	if c.isValid {
		return frame.DecodeHeader()
	}
	return verify(frame)
}

// findChainEnd returns the last of the count batches at the start of following that continue first. All have the same run, and so
// the same key: a former key must not vouch for a later generation.
func findChainEnd(first Frame, following []byte) (last Frame, count int) {
	for last = first; ; count++ {
		next, _ := SplitFrame(following)
		if next == nil || next.Type() != TypeBatch {
			return last, count
		}
		header, err := last.DecodeHeader()
		nextHeader, nextErr := next.DecodeHeader()
		if err != nil || nextErr != nil || nextHeader.Stream != header.Stream || nextHeader.GetRun() != header.GetRun() || nextHeader.BatchNumber != header.BatchNumber+1 {
			return last, count
		}
		proof := encodeProof(last)
		if digest := hashProof(&proof); !bytes.Equal(next.Body()[previousOffset:flagsOffset], digest[:]) {
			return last, count
		}
		last, following = next, following[len(next):]
	}
}
