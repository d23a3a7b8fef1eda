package beacon

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// DealtKey is the result of a session of key generation.
type DealtKey struct {
	PublicKey []byte
	SessionID uint64
	// transcriptHash covers the session's holders.
	transcriptHash []byte
}

// HasHolders reports whether the key was dealt to holders.
func (k DealtKey) HasHolders(holders []*apiv1.LedgerMember) bool {
	return bytes.Equal(k.transcriptHash, hashSession(&apiv1.KeySharing{SessionId: k.SessionID, Holders: holders}, nil))
}

// CombineProvenDeals returns the key of messages, which must be all deals of one proven session. If any of their dealers is
// honest, only a majority of the session's holders can sign with it. It does not check who signed the messages.
func (s Scheme) CombineProvenDeals(messages []*apiv1.KeygenMessage) (key DealtKey, _ error) {
	if len(messages) == 0 {
		return key, errors.New("session has no deal")
	}
	sum, dealerIDs := s.curve.KeyGroup().Point().Null(), []uint64{}
	for index, message := range messages {
		step := new(apiv1.KeygenStep)
		if err := step.UnmarshalVT(message.GetStep()); err != nil {
			return key, fmt.Errorf("decode deal %d: %w", index, err)
		}
		if index == 0 {
			key.SessionID, key.transcriptHash = step.SessionId, step.TranscriptHash
		}
		deal := step.GetDeal()
		if len(deal.GetCommitments()) != len(messages) || step.SessionId != key.SessionID || !bytes.Equal(step.TranscriptHash, key.transcriptHash) ||
			slices.Contains(dealerIDs, message.MemberId) {
			return key, fmt.Errorf("step %d is not one of the %d deals of session %d", index, len(messages), key.SessionID)
		}
		signed := SignedMessage{Message: s.encodeTranscriptProof(step.TranscriptHash, message.MemberId, deal), Signature: deal.Proof}
		if err := s.Verify(deal.Commitments[0], signed); err != nil {
			return key, fmt.Errorf("proof of possession of member %d: %w", message.MemberId, err)
		}
		commitment, _ := decodePoint(s.curve.KeyGroup(), deal.Commitments[0]) // Verify has decoded it.
		sum, dealerIDs = sum.Add(sum, commitment), append(dealerIDs, message.MemberId)
	}
	key.PublicKey = encodePoint(sum)
	return key, nil
}

// IsSignedByMajority reports whether a majority of members, and nobody else, has signed messages, whose senders differ.
func (s Scheme) IsSignedByMajority(messages []*apiv1.KeygenMessage, members []*apiv1.LedgerMember) bool {
	return len(messages) >= GetThreshold(len(members)) && !slices.ContainsFunc(messages, func(message *apiv1.KeygenMessage) bool {
		index := findHolder(members, message.GetMemberId())
		return index < 0 || !s.isSignedBy(members[index], message)
	})
}
