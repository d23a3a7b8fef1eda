package beacon

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"golang.org/x/crypto/nacl/box"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const keygenDomain identity.Domain = "keygen"

// ErrObsoleteStep reports a key generation step that is a duplicate, or that arrived after its phase ended.
var ErrObsoleteStep = errors.New("key generation step is obsolete")

// ErrForgedStep reports a key generation step that its member did not sign.
var ErrForgedStep = errors.New("has an invalid signature")

// ApplyKeygen returns the state after message, or an error when message changes nothing.
func (s Scheme) ApplyKeygen(state *apiv1.BeaconState, message *apiv1.KeygenMessage) (*apiv1.BeaconState, error) {
	step := &apiv1.KeygenStep{}
	if err := step.UnmarshalVT(message.GetStep()); err != nil {
		return nil, fmt.Errorf("decode key generation step: %w", err)
	}
	if step.GetJoin() && len(state.GetCandidates()) > 0 {
		return s.applyJoin(state, message)
	}
	sharing := getNewestSharing(state)
	if step.SessionId != sharing.SessionId {
		return nil, fmt.Errorf("%w: session_id is %d, expected %d", ErrObsoleteStep, step.SessionId, sharing.SessionId)
	}
	senderIndex := findHolder(sharing.Holders, message.GetMemberId())
	if senderIndex < 0 {
		return nil, fmt.Errorf("member %d is not in session %d", message.GetMemberId(), sharing.SessionId)
	}
	if !s.isSignedBy(sharing.Holders[senderIndex], message) {
		return nil, fmt.Errorf("key generation step of member %d %w", message.MemberId, ErrForgedStep)
	}
	if sharing.IsProven && !bytes.Equal(step.TranscriptHash, hashTranscript(sharing, step)) {
		return nil, fmt.Errorf("key generation step of member %d was made for other holders or deals than those of session %d",
			message.MemberId, sharing.SessionId)
	}
	switch {
	case step.GetDeal() != nil:
		return s.applyDeal(state, message.MemberId, step.GetDeal())
	case step.GetResponse() == nil:
		return nil, fmt.Errorf("key generation step of member %d has no known kind", message.MemberId)
	case step.GetResponse().InvalidDealerId != 0:
		return applyComplaint(state, step.GetResponse().InvalidDealerId)
	default:
		return applyApproval(state, message.MemberId)
	}
}

func (s Scheme) isSignedBy(member *apiv1.LedgerMember, message *apiv1.KeygenMessage) bool {
	nodeKey, err := identity.NewPublicKey(member.NodeKey)
	return err == nil && nodeKey.Verify(keygenDomain, s.network, message.Step, message.Signature)
}

func (s Scheme) applyDeal(state *apiv1.BeaconState, dealerID uint64, deal *apiv1.Deal) (*apiv1.BeaconState, error) {
	if !isDealExpected(state, dealerID) {
		return nil, fmt.Errorf("%w: no deal is expected from member %d", ErrObsoleteStep, dealerID)
	}
	if err := s.validateDeal(state.Pending, dealerID, deal); err != nil {
		return nil, fmt.Errorf("deal of member %d: %w", dealerID, err)
	}
	pending := state.Pending.CloneVT()
	pending.Deals = append(pending.Deals, &apiv1.QualifiedDeal{DealerId: dealerID, Deal: deal})
	// The first majority of deals in log order qualifies. It includes a dealer outside any given minority, and it
	// needs no timeout.
	if len(pending.Deals) == GetThreshold(len(pending.Holders)) {
		var err error
		if pending.Commitments, err = s.combineCommitments(pending); err != nil {
			return nil, err
		}
	}
	return &apiv1.BeaconState{Active: state.Active, Pending: pending, Candidates: state.Candidates}, nil
}

func (s Scheme) validateDeal(sharing *apiv1.KeySharing, dealerID uint64, deal *apiv1.Deal) error {
	holderCount := len(sharing.Holders)
	if len(deal.Commitments) != GetThreshold(holderCount) || len(deal.EncryptedShares) != holderCount {
		return fmt.Errorf("has %d commitments and %d shares, expected %d and %d",
			len(deal.Commitments), len(deal.EncryptedShares), GetThreshold(holderCount), holderCount)
	}
	expectedSize := s.curve.KeyGroup().ScalarLen() + box.AnonymousOverhead
	for index, encryptedShare := range deal.EncryptedShares {
		if len(encryptedShare) != expectedSize {
			return fmt.Errorf("encrypted share %d has %d bytes, expected %d", index, len(encryptedShare), expectedSize)
		}
	}
	if _, err := s.decodePolynomial(deal.Commitments); err != nil || !sharing.IsProven {
		return err
	}
	if err := s.Verify(deal.Commitments[0], SignedMessage{Message: s.encodeProofMessage(sharing, dealerID, deal), Signature: deal.Proof}); err != nil {
		return fmt.Errorf("proof of possession: %w", err)
	}
	return nil
}

// combineCommitments returns the public polynomial of a sharing whose deals are complete.
func (s Scheme) combineCommitments(sharing *apiv1.KeySharing) ([][]byte, error) {
	group := s.curve.KeyGroup()
	sums := make([]kyber.Point, GetThreshold(len(sharing.Holders)))
	for index := range sums {
		sums[index] = group.Point().Null()
	}
	for _, qualified := range sharing.Deals {
		polynomial, err := s.decodePolynomial(qualified.Deal.Commitments)
		if err != nil {
			return nil, err
		}
		_, points := polynomial.Info()
		for index, point := range points {
			sums[index].Add(sums[index], point)
		}
	}
	return encodePolynomial(share.NewPubPoly(group, nil, sums)), nil
}

func applyApproval(state *apiv1.BeaconState, memberID uint64) (*apiv1.BeaconState, error) {
	if !isApprovalExpected(state, memberID) {
		return nil, fmt.Errorf("%w: no approval is expected from member %d", ErrObsoleteStep, memberID)
	}
	next := state.CloneVT()
	sharing := getNewestSharing(next)
	sharing.ApproverIds = append(sharing.ApproverIds, memberID)
	return next, nil
}

// applyComplaint starts a new session. The dealer may deal again: a complaint proves nothing,
// and the deal may be needed. A holder that was offline may complain about a sharing that is already active; the
// session that follows gives it a valid share.
func applyComplaint(state *apiv1.BeaconState, dealerID uint64) (*apiv1.BeaconState, error) {
	sharing := getNewestSharing(state)
	if !hasDealt(sharing, dealerID) {
		return nil, fmt.Errorf("complaint names member %d, which has no deal in session %d", dealerID, sharing.SessionId)
	}
	next := startSession(state, sharing.Holders)
	next.Pending.NextHolders = state.Pending.GetNextHolders()
	return next, nil
}

func isDealExpected(state *apiv1.BeaconState, memberID uint64) bool {
	pending := state.GetPending()
	if pending == nil || len(pending.Commitments) > 0 || hasDealt(pending, memberID) {
		return false
	}
	return findHolder(pending.Holders, memberID) >= 0
}

// isApprovalExpected also admits a late approval of a proven key that is active. A verifier may need it to trace the key
// to the members of the genesis.
func isApprovalExpected(state *apiv1.BeaconState, memberID uint64) bool {
	sharing := getNewestSharing(state)
	return (state.Pending != nil || sharing.IsProven) && len(sharing.Commitments) > 0 && !slices.Contains(sharing.ApproverIds, memberID)
}

func hasDealt(sharing *apiv1.KeySharing, memberID uint64) bool {
	return slices.ContainsFunc(sharing.Deals, func(deal *apiv1.QualifiedDeal) bool { return deal.DealerId == memberID })
}

func getNewestSharing(state *apiv1.BeaconState) *apiv1.KeySharing {
	return cmp.Or(state.GetPending(), state.GetActive())
}

func findHolder(holders []*apiv1.LedgerMember, memberID uint64) int {
	return slices.IndexFunc(holders, func(holder *apiv1.LedgerMember) bool { return holder.Id == memberID })
}
