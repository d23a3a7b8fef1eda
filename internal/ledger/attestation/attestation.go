// Package attestation signs and checks what a ledger member states. Anyone can repeat an attestation, so its body must
// say all that limits its meaning, such as a round.
package attestation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var (
	// ErrUnknownMember reports a signer that is not among the given members. It may have been one.
	ErrUnknownMember = errors.New("attestation is not by a member")
	// ErrInvalidSignature reports an attestation that its member did not make for this kind and scope.
	ErrInvalidSignature = errors.New("attestation has an invalid signature")
)

// Scope is the history that an attestation is about. A restore from a backup voids all earlier ones.
type Scope struct {
	Network   protocol.NetworkID
	LineageID uint64
}

// The signed payload is the lineage ID and the member ID, each 8 bytes and big-endian, and the body.
func (s Scope) encodePayload(attested *apiv1.Attestation) []byte {
	payload := binary.BigEndian.AppendUint64(make([]byte, 0, 16+len(attested.Body)), s.LineageID)
	return append(binary.BigEndian.AppendUint64(payload, attested.MemberId), attested.Body...)
}

// Sign returns the attestation of body by member id, whose node key is nodeKey.
func Sign(nodeKey identity.PrivateKey, id protocol.ReplicaID, scope Scope, kind identity.Domain, body []byte) *apiv1.Attestation {
	attested := &apiv1.Attestation{MemberId: uint64(id), Body: body}
	attested.Signature = nodeKey.Sign(kind, scope.Network, scope.encodePayload(attested))
	return attested
}

// Verify returns an error unless one of members signed attested, which may be nil.
func Verify(members []*apiv1.LedgerMember, scope Scope, kind identity.Domain, attested *apiv1.Attestation) error {
	index := slices.IndexFunc(members, func(member *apiv1.LedgerMember) bool { return member.GetId() == attested.GetMemberId() })
	if index < 0 || attested == nil {
		return fmt.Errorf("%w: %s has member_id %d", ErrUnknownMember, kind, attested.GetMemberId())
	}
	nodeKey, err := identity.NewPublicKey(members[index].GetNodeKey())
	if err != nil || !nodeKey.Verify(kind, scope.Network, scope.encodePayload(attested), attested.Signature) {
		return fmt.Errorf("%w: %s of member %d", ErrInvalidSignature, kind, attested.MemberId)
	}
	return nil
}
