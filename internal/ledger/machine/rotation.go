package machine

import (
	"slices"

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
