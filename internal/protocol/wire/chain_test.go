package wire

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

var currentKey, replacedKey = identity.NewKeyFromSeed([32]byte{1}), identity.NewKeyFromSeed([32]byte{2})

func signBatches(signer *Signer, count int) (frames []Frame) {
	for range count {
		var builder BatchBuilder
		builder.AddMessage(Message{Payload: []byte("payload")})
		frames = append(frames, signer.SignBatch(&builder, time.Unix(1, 0), 1, payloadkey.Key{}))
	}
	return frames
}

// checkChain passes frames as one read, and requires each result to be that of the frame's own signature.
func checkChain(t *testing.T, frames ...Frame) (verificationCount int) {
	t.Helper()
	verifier := NewVerifier(protocol.NetworkID{}, protocol.StreamScope{}, 0, currentKey.Public(),
		&apiv1.FormerPublisher{Key: replacedKey.Public().Bytes(), LastGeneration: uint64(MinGeneration)})
	var chain Chain
	for index, frame := range frames {
		header, err := chain.VerifyBatch(frame, slices.Concat(frames[index+1:]...), func(frame Frame) (Header, error) {
			verificationCount++
			return verifier.VerifyFrame(frame)
		})
		expected, expectedErr := verifier.VerifyFrame(frame)
		require.Equal(t, expectedErr, err, "frame %d", index)
		require.Equal(t, expected, header, "frame %d", index)
	}
	return verificationCount
}

func newTestSigner(key identity.PrivateKey, generation Generation) *Signer {
	return NewSigner(SignerConfig{Key: key, Run: Run{Generation: generation, ID: 1}})
}

func TestChainChecksOneSignatureForConsecutiveBatches(t *testing.T) {
	frames := signBatches(newTestSigner(currentKey, MinGeneration+1), 6)
	require.Equal(t, 1, checkChain(t, frames...))
	require.Equal(t, 2, checkChain(t, slices.Delete(slices.Clone(frames), 2, 3)...), "a dropped batch")
	require.Equal(t, 4, checkChain(t, signBatches(newTestSigner(replacedKey, MinGeneration), 3)...), "a former key")
}

func TestChainRefusesEveryAlteredByte(t *testing.T) {
	frames := signBatches(newTestSigner(currentKey, MinGeneration+1), 3)
	for index, frame := range frames {
		for offset := HeaderSize; offset < len(frame); offset++ {
			altered := slices.Clone(frames)
			altered[index] = bytes.Clone(frame)
			altered[index][offset] ^= 1
			require.LessOrEqual(t, checkChain(t, altered...), len(frames)+1)
		}
	}
}

func TestChainDoesNotCrossGenerations(t *testing.T) {
	for _, voucher := range []*Signer{newTestSigner(replacedKey, MinGeneration), newTestSigner(currentKey, MinGeneration+2)} {
		forger := newTestSigner(replacedKey, MinGeneration+1)
		forged := signBatches(forger, 1)[0]
		signBatches(voucher, 1)
		voucher.lastBatch = forger.lastBatch
		checkChain(t, forged, signBatches(voucher, 1)[0])
	}
}
