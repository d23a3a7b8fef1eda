package beacon

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// hashTranscript returns the transcript_hash that step must have. Session IDs repeat in a fork of the history, so
// without it a member's public steps would count there for holders and deals that the member never saw.
func hashTranscript(sharing *apiv1.KeySharing, step *apiv1.KeygenStep) []byte {
	if step.GetDeal() != nil {
		return hashSession(sharing, nil)
	}
	return hashSession(sharing, sharing.Deals)
}

func hashSession(sharing *apiv1.KeySharing, deals []*apiv1.QualifiedDeal) []byte {
	// The generated encoder has no failure path.
	encoded, _ := (&apiv1.KeySharing{SessionId: sharing.SessionId, Holders: sharing.Holders, Deals: deals}).MarshalVT()
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// encodeProofMessage returns what Deal.proof signs. A dealer that derives its first commitment from those of the earlier
// deals, to cancel them, does not know that commitment's secret and cannot sign.
func (s Scheme) encodeProofMessage(sharing *apiv1.KeySharing, dealerID uint64, deal *apiv1.Deal) []byte {
	return s.encodeTranscriptProof(hashSession(sharing, nil), dealerID, deal)
}

func (s Scheme) encodeTranscriptProof(transcriptHash []byte, dealerID uint64, deal *apiv1.Deal) []byte {
	return slices.Concat([]byte("streamjury/v2/deal-proof\x00"), s.network[:], transcriptHash, binary.BigEndian.AppendUint64(nil, dealerID), deal.Commitments[0])
}
