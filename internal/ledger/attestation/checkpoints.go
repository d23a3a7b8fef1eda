package attestation

import (
	"bytes"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// CheckpointKind is the kind of an attestation whose body is a LedgerCheckpoint that the member has computed.
const CheckpointKind identity.Domain = "checkpoint"

// maxCheckpointsPerMember is how many rounds one member may be ahead of another while their checkpoints are still compared.
const maxCheckpointsPerMember = 64

// SignCheckpoint returns member id's attestation of checkpoint. A correct member signs one for each round of a lineage.
func SignCheckpoint(nodeKey identity.PrivateKey, id protocol.ReplicaID, scope Scope, checkpoint *apiv1.LedgerCheckpoint) *apiv1.Attestation {
	return Sign(nodeKey, id, scope, CheckpointKind, encodeCheckpoint(checkpoint))
}

func encodeCheckpoint(checkpoint *apiv1.LedgerCheckpoint) []byte {
	body, _ := (&apiv1.LedgerCheckpoint{ // The generated encoder has no failure path.
		Round: checkpoint.Round, TimeMs: checkpoint.TimeMs, RecordCount: checkpoint.RecordCount, RootHash: checkpoint.RootHash,
	}).MarshalVT()
	return body
}

// decodeCheckpoint returns nil unless body is the only encoding of a checkpoint.
func decodeCheckpoint(body []byte) *apiv1.LedgerCheckpoint {
	checkpoint := new(apiv1.LedgerCheckpoint)
	if checkpoint.UnmarshalVT(body) != nil || len(checkpoint.RootHash) != len(protocol.Hash{}) || !bytes.Equal(body, encodeCheckpoint(checkpoint)) {
		return nil
	}
	return checkpoint
}

// CheckpointLog compares the members' recent attestations of checkpoints. The zero value is empty. It is not safe for
// concurrent use.
type CheckpointLog struct {
	byMember map[uint64][]loggedCheckpoint
}

type loggedCheckpoint struct {
	round    uint64
	attested *apiv1.Attestation
}

// Add takes an attestation that one of members may have signed. If that member or another has signed a different
// checkpoint of the same round, it returns all valid attestations of that round. Only then does it verify signatures, so
// a source that can alter another member's attestation must be checked with Verify first.
func (l *CheckpointLog) Add(members []*apiv1.LedgerMember, scope Scope, attested *apiv1.Attestation) *apiv1.Equivocation {
	checkpoint, id := decodeCheckpoint(attested.GetBody()), attested.GetMemberId()
	isMember := slices.ContainsFunc(members, func(member *apiv1.LedgerMember) bool { return member.Id == id })
	isKnown := slices.ContainsFunc(l.byMember[id], func(logged loggedCheckpoint) bool { return logged.attested.EqualVT(attested) })
	if !isMember || isKnown || checkpoint == nil {
		return nil
	}
	if l.byMember == nil {
		l.byMember = map[uint64][]loggedCheckpoint{}
	}
	held := l.byMember[id]
	l.byMember[id] = append(held[max(0, len(held)+1-maxCheckpointsPerMember):], loggedCheckpoint{checkpoint.Round, attested})

	var ofRound []*apiv1.Attestation
	for _, memberID := range slices.Sorted(maps.Keys(l.byMember)) {
		for _, logged := range l.byMember[memberID] {
			if logged.round == checkpoint.Round {
				ofRound = append(ofRound, logged.attested)
			}
		}
	}
	if !haveDifferentBodies(ofRound) {
		return nil
	}
	ofRound = slices.DeleteFunc(ofRound, func(candidate *apiv1.Attestation) bool {
		return Verify(members, scope, CheckpointKind, candidate) != nil
	})
	if !haveDifferentBodies(ofRound) {
		return nil
	}
	return &apiv1.Equivocation{NetworkId: scope.Network[:], LineageId: scope.LineageID, Round: checkpoint.Round, Members: members, Attestations: ofRound}
}

func haveDifferentBodies(attestations []*apiv1.Attestation) bool {
	return slices.ContainsFunc(attestations, func(other *apiv1.Attestation) bool { return !bytes.Equal(other.Body, attestations[0].Body) })
}
