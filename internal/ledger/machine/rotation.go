package machine

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
)

// advanceRotation runs after each recorded entry. It starts the session that scheduled rules need, and activates a key
// that is ready.
func (m *Machine) advanceRotation() {
	if m.state.GetRequiredRulesVersion() >= ProvenRulesVersion {
		m.beaconState = beacon.RequireProofs(m.beaconState)
	}
	if !beacon.IsKeyReady(m.beaconState) || m.beaconState.Active != nil && len(m.unsignedCheckpoints) > 0 {
		return
	}
	m.beaconState = beacon.ActivateKey(m.beaconState)
	// Rounds are unsigned here only if a restore discarded their key.
	m.unsignedCheckpoints = slices.Clone(m.unsignedCheckpoints)
	for index, checkpoint := range m.unsignedCheckpoints {
		m.unsignedCheckpoints[index] = checkpoint.CloneVT()
		m.unsignedCheckpoints[index].PublicKey = beacon.GetPublicKey(m.beaconState)
	}
}

// candidateRulesVersion is the first version of the rules in which an added member gets no share before it has joined.
const candidateRulesVersion = 4

// applyMemberChange follows an accepted change. One that removes a member waits for no join, because the remaining holders
// alone might be fewer than the approvers meant.
func (m *Machine) applyMemberChange(change *apiv1.ChangeLedgerMembers) {
	if m.state.GetRulesVersion() >= candidateRulesVersion && m.beaconState.Active != nil && change.GetAdd() != nil && change.RemoveId == 0 {
		m.beaconState = beacon.AddCandidate(m.beaconState, change.Add)
	} else {
		m.beaconState = beacon.SetMembers(m.beaconState, m.state.GetLedgerMembers())
	}
}
