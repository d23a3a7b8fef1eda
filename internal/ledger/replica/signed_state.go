package replica

import (
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// maxAttestationBytes bounds what a peer makes this replica hold.
const maxAttestationBytes = 1 << 10

// SignedState is a state that needs no replay, because a majority has attested it. Its encoding is the StateMachine's.
type SignedState struct {
	RecordCount uint64
	// Load may fail, for example if the state has since been deleted.
	Load func() ([]byte, error)
}

// SetSignedState replaces the state that a transfer offers to a peer which lacks most of the records before it.
func (r *Replica) SetSignedState(signed *SignedState) { r.signedState.Store(signed) }

// loadFor returns nil if s is nil, or of no use to a peer with head.
func (s *SignedState) loadFor(head *Head) []byte {
	if s == nil || head.RecordCount > s.RecordCount/2 {
		return nil
	}
	encoded, err := s.Load()
	if err != nil {
		return nil // The peer replays the records instead.
	}
	return encoded
}

// BroadcastAttestation sends this member's word on its newest saved state to the others, without blocking. It may be lost. A
// release without record transfers logs it as malformed.
func (r *Replica) BroadcastAttestation(attestation []byte) {
	for _, id := range r.transport.ListPeers() {
		r.sendOutsideLog(id, &replicapb.Envelope{Body: &replicapb.Envelope_StateAttestation{StateAttestation: attestation}})
	}
}

// ListAttestations returns the last BroadcastAttestation of each peer, unchecked.
func (r *Replica) ListAttestations() (attestations [][]byte) {
	for _, id := range r.transport.ListPeers() {
		if attestation, isKnown := r.attestations.Load(uint64(id)); isKnown {
			attestations = append(attestations, attestation.([]byte))
		}
	}
	return attestations
}
