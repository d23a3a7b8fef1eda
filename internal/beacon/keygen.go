package beacon

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"golang.org/x/crypto/nacl/box"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
)

// The functions in this file never modify a BeaconState; they return a new one. Other goroutines may therefore
// keep reading an earlier state.

const keygenDomain identity.Domain = "keygen"

// ErrObsoleteStep reports a key generation step that is a duplicate, or that arrived after its phase ended.
var ErrObsoleteStep = errors.New("key generation step is obsolete")

// SetMembers returns the state in which members are to become the share holders. It starts a session unless they
// already are the holders of the newest one. A nil state starts the first key generation.
func SetMembers(state *apiv1.BeaconState, members []*apiv1.LedgerMember) *apiv1.BeaconState {
	holders := make([]*apiv1.LedgerMember, len(members))
	for index, member := range members {
		holders[index] = member.CloneVT()
	}
	slices.SortFunc(holders, func(a, b *apiv1.LedgerMember) int { return cmp.Compare(a.Id, b.Id) })
	if slices.EqualFunc(holders, getNewestSharing(state).GetHolders(), (*apiv1.LedgerMember).EqualVT) {
		return state
	}
	return startSession(state, holders)
}

// DiscardKey returns the state in which no key is active, and members generate one in a new session.
func DiscardKey(state *apiv1.BeaconState, members []*apiv1.LedgerMember) *apiv1.BeaconState {
	discarded := SetMembers(nil, members)
	discarded.Pending.SessionId = getNewestSharing(state).GetSessionId() + 1
	return discarded
}

// ListParticipants returns the holders of the newest sharing, then the holders of the active one that are leaving.
// A leaving holder must stay connected until the new key is active, because its share of a round may be needed.
func ListParticipants(state *apiv1.BeaconState) []*apiv1.LedgerMember {
	participants := slices.Clip(getNewestSharing(state).GetHolders())
	for _, holder := range state.GetActive().GetHolders() {
		if findHolder(participants, holder.Id) < 0 {
			participants = append(participants, holder)
		}
	}
	return participants
}

// IsApproved reports whether a majority of the pending session's holders has approved their shares.
func IsApproved(state *apiv1.BeaconState) bool {
	pending := state.GetPending()
	return len(pending.GetApproverIds()) >= GetThreshold(len(pending.GetHolders()))
}

// ActivateKey returns the state in which an approved session signs, or state when there is none. Call it only while
// no round awaits its signature: such a round could otherwise have two, one under each key.
func ActivateKey(state *apiv1.BeaconState) *apiv1.BeaconState {
	if !IsApproved(state) {
		return state
	}
	return &apiv1.BeaconState{Active: state.Pending}
}

// ApplyKeygen returns the state after message, or an error when message changes nothing.
func (s Scheme) ApplyKeygen(state *apiv1.BeaconState, message *apiv1.KeygenMessage) (*apiv1.BeaconState, error) {
	step := &apiv1.KeygenStep{}
	if err := step.UnmarshalVT(message.GetStep()); err != nil {
		return nil, fmt.Errorf("decode key generation step: %w", err)
	}
	sharing := getNewestSharing(state)
	if step.SessionId != sharing.SessionId {
		return nil, fmt.Errorf("%w: session_id is %d, expected %d", ErrObsoleteStep, step.SessionId, sharing.SessionId)
	}
	senderIndex := findHolder(sharing.Holders, message.GetMemberId())
	if senderIndex < 0 {
		return nil, fmt.Errorf("member %d is not in session %d", message.GetMemberId(), sharing.SessionId)
	}
	nodeKey, err := identity.NewPublicKey(sharing.Holders[senderIndex].NodeKey)
	if err != nil || !nodeKey.Verify(keygenDomain, s.network, message.Step, message.Signature) {
		return nil, fmt.Errorf("key generation step of member %d has an invalid signature", message.MemberId)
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

func (s Scheme) applyDeal(state *apiv1.BeaconState, dealerID uint64, deal *apiv1.Deal) (*apiv1.BeaconState, error) {
	if !isDealExpected(state, dealerID) {
		return nil, fmt.Errorf("%w: no deal is expected from member %d", ErrObsoleteStep, dealerID)
	}
	if err := s.validateDeal(deal, len(state.Pending.Holders)); err != nil {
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
	return &apiv1.BeaconState{Active: state.Active, Pending: pending}, nil
}

func (s Scheme) validateDeal(deal *apiv1.Deal, holderCount int) error {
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
	_, err := s.decodePolynomial(deal.Commitments)
	return err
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
	pending := state.Pending.CloneVT()
	pending.ApproverIds = append(pending.ApproverIds, memberID)
	return &apiv1.BeaconState{Active: state.Active, Pending: pending}, nil
}

// applyComplaint starts a new session. The dealer may deal again: members do not lie, so the fault was transient,
// and its deal may be needed. A holder that was offline may complain about a sharing that is already active; the
// session that follows gives it a valid share.
func applyComplaint(state *apiv1.BeaconState, dealerID uint64) (*apiv1.BeaconState, error) {
	sharing := getNewestSharing(state)
	if !hasDealt(sharing, dealerID) {
		return nil, fmt.Errorf("complaint names member %d, which has no deal in session %d", dealerID, sharing.SessionId)
	}
	return startSession(state, sharing.Holders), nil
}

func startSession(state *apiv1.BeaconState, holders []*apiv1.LedgerMember) *apiv1.BeaconState {
	return &apiv1.BeaconState{Active: state.GetActive(), Pending: &apiv1.KeySharing{
		SessionId: getNewestSharing(state).GetSessionId() + 1,
		Holders:   holders,
	}}
}

func isDealExpected(state *apiv1.BeaconState, memberID uint64) bool {
	pending := state.GetPending()
	if pending == nil || len(pending.Commitments) > 0 || hasDealt(pending, memberID) {
		return false
	}
	return findHolder(pending.Holders, memberID) >= 0
}

func isApprovalExpected(state *apiv1.BeaconState, memberID uint64) bool {
	return len(state.GetPending().GetCommitments()) > 0 && !slices.Contains(state.Pending.ApproverIds, memberID)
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
