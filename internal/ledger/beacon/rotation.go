package beacon

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// SetMembers returns the state in which members, candidates too, are to become the share holders. It starts a session unless they
// already are the holders of the newest one. A nil state starts the first key generation.
func SetMembers(state *apiv1.BeaconState, members []*apiv1.LedgerMember) *apiv1.BeaconState {
	holders := sortMembers(members)
	// Without a key to sign a handover, a forger could replay later removals here until only its own member is left.
	if state.GetActive() == nil && state.GetPending().GetIsProven() {
		next := state.CloneVT()
		next.Pending.NextHolders = holders
		return next
	}
	if len(state.GetCandidates()) > 0 {
		state = &apiv1.BeaconState{Active: state.Active, Pending: state.Pending}
	}
	if slices.EqualFunc(holders, getNewestSharing(state).GetHolders(), (*apiv1.LedgerMember).EqualVT) {
		return state
	}
	return startSession(state, holders)
}

// DiscardKey returns the state in which no key is active, and members generate one in a new session.
func DiscardKey(state *apiv1.BeaconState, members []*apiv1.LedgerMember) *apiv1.BeaconState {
	return &apiv1.BeaconState{Pending: startSession(state, sortMembers(members)).Pending}
}

// RequireProofs returns the state in which the newest session, and every later one, is proven. It starts a session among
// the same holders unless that is already so.
func RequireProofs(state *apiv1.BeaconState) *apiv1.BeaconState {
	newest := getNewestSharing(state)
	if newest.IsProven {
		return state
	}
	next := startSession(state, newest.Holders)
	next.Pending.IsProven = true
	return next
}

// IsUpgradeComplete reports whether a proven key is active, and no session is about to replace it.
func IsUpgradeComplete(state *apiv1.BeaconState) bool {
	return state.GetActive().GetIsProven() && state.Pending == nil
}

// ListKeyHolders returns the holders of the active key, or the members that generate one while none is active.
func ListKeyHolders(state *apiv1.BeaconState) []*apiv1.LedgerMember {
	return cmp.Or(state.GetActive(), state.GetPending()).GetHolders()
}

// ListParticipants returns the holders of the newest sharing, the holders of the active one that are leaving, and the candidates.
// A leaving holder must stay connected until the new key is active, because its share of a round may be needed.
func ListParticipants(state *apiv1.BeaconState) []*apiv1.LedgerMember {
	participants := slices.Clip(getNewestSharing(state).GetHolders())
	for _, holder := range state.GetActive().GetHolders() {
		if findHolder(participants, holder.Id) < 0 {
			participants = append(participants, holder)
		}
	}
	return append(participants, state.GetCandidates()...)
}

// IsApproved reports whether a majority of the pending session's holders has approved their shares.
func IsApproved(state *apiv1.BeaconState) bool {
	pending := state.GetPending()
	return len(pending.GetApproverIds()) >= GetThreshold(len(pending.GetHolders()))
}

// RecordSeal returns the state after round is sealed under the active key.
func RecordSeal(state *apiv1.BeaconState, round uint64) *apiv1.BeaconState {
	if !IsApproved(state) || IsKeyReady(state) {
		return state
	}
	pending := state.Pending.CloneVT()
	pending.HandoverRound = round
	return &apiv1.BeaconState{Active: state.Active, Pending: pending, Candidates: state.Candidates}
}

// IsKeyReady reports whether the pending key waits only for the sealed rounds to be revealed. For a proven key, one of
// those rounds covers its approval: a history cannot continue under a new key without the old key's signature.
func IsKeyReady(state *apiv1.BeaconState) bool {
	return IsApproved(state) && (state.Active == nil || !state.Pending.IsProven || state.Pending.HandoverRound != 0)
}

// ActivateKey returns the state in which a ready key signs, or state when there is none. Call it only while no round
// awaits the active key's signature: such a round could otherwise have two, one under each key.
func ActivateKey(state *apiv1.BeaconState) *apiv1.BeaconState {
	if !IsKeyReady(state) {
		return state
	}
	next := &apiv1.BeaconState{Active: state.Pending, Candidates: state.Candidates}
	if nextHolders := state.Pending.NextHolders; len(nextHolders) > 0 {
		return SetMembers(next, nextHolders)
	}
	return next
}

func startSession(state *apiv1.BeaconState, holders []*apiv1.LedgerMember) *apiv1.BeaconState {
	newest := getNewestSharing(state)
	return &apiv1.BeaconState{
		Active:     state.GetActive(),
		Pending:    &apiv1.KeySharing{SessionId: newest.GetSessionId() + 1, Holders: holders, IsProven: newest.GetIsProven()},
		Candidates: state.GetCandidates(),
	}
}

// sortMembers returns copies of members in ascending ID order.
func sortMembers(members []*apiv1.LedgerMember) []*apiv1.LedgerMember {
	sorted := make([]*apiv1.LedgerMember, len(members))
	for index, member := range members {
		sorted[index] = member.CloneVT()
	}
	slices.SortFunc(sorted, func(a, b *apiv1.LedgerMember) int { return cmp.Compare(a.Id, b.Id) })
	return sorted
}
