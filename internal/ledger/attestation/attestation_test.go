package attestation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestSignatureCoversEveryField(t *testing.T) {
	key, scope := identity.GenerateKey(), attestation.Scope{Network: protocol.NetworkID{1}, LineageID: 7}
	members := []*apiv1.LedgerMember{{Id: 1, NodeKey: key.Public().Bytes()}, {Id: 2, NodeKey: key.Public().Bytes()}}
	attested := attestation.Sign(key, 1, scope, "kind", []byte("body"))
	require.NoError(t, attestation.Verify(members, scope, "kind", attested))
	for name, err := range map[string]error{
		"kind":    attestation.Verify(members, scope, "other", attested),
		"network": attestation.Verify(members, attestation.Scope{LineageID: 7}, "kind", attested),
		"lineage": attestation.Verify(members, attestation.Scope{Network: scope.Network}, "kind", attested),
		"member":  attestation.Verify(members, scope, "kind", &apiv1.Attestation{MemberId: 2, Body: attested.Body, Signature: attested.Signature}),
		"body":    attestation.Verify(members, scope, "kind", &apiv1.Attestation{MemberId: 1, Signature: attested.Signature}),
	} {
		require.ErrorIs(t, err, attestation.ErrInvalidSignature, name)
	}
	require.ErrorIs(t, attestation.Verify(members[1:], scope, "kind", attested), attestation.ErrUnknownMember)
	require.ErrorIs(t, attestation.Verify(members, scope, "kind", nil), attestation.ErrUnknownMember)
}
