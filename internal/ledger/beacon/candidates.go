package beacon

import (
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// AddCandidate returns the state in which member takes part in the ledger, and gets a share only once it has joined. Each
// holder raises the key's threshold, so one that never starts would use up the others' fault tolerance. A key must be active.
func AddCandidate(state *apiv1.BeaconState, member *apiv1.LedgerMember) *apiv1.BeaconState {
	return &apiv1.BeaconState{Active: state.Active, Pending: state.Pending, Candidates: append(slices.Clip(state.Candidates), member.CloneVT())}
}

// IsCandidate reports whether member id has yet to join.
func IsCandidate(state *apiv1.BeaconState, id uint64) bool {
	return findHolder(state.GetCandidates(), id) >= 0
}

// applyJoin starts a session that includes the sender. A join names no session, because a member is a candidate only once.
func (s Scheme) applyJoin(state *apiv1.BeaconState, message *apiv1.KeygenMessage) (*apiv1.BeaconState, error) {
	index := findHolder(state.Candidates, message.MemberId)
	if index < 0 {
		return nil, fmt.Errorf("%w: member %d is no candidate", ErrObsoleteStep, message.MemberId)
	}
	if !s.isSignedBy(state.Candidates[index], message) {
		return nil, fmt.Errorf("join of member %d %w", message.MemberId, ErrForgedStep)
	}
	next := startSession(state, sortMembers(append(slices.Clip(getNewestSharing(state).Holders), state.Candidates[index])))
	next.Candidates = slices.Delete(slices.Clone(state.Candidates), index, index+1)
	return next, nil
}
