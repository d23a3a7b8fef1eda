package formats_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Ed25519 is deterministic, so equal bytes show that both the encoding and the signed payload are unchanged.
// The fixture's other values belong to the version 1 wire, which was never stored and is not supported.
func TestStoredSignedValuesMatchVersion1(t *testing.T) {
	content, err := os.ReadFile("testdata/signed-v1.json")
	require.NoError(t, err)
	var expected map[string][]byte
	require.NoError(t, json.Unmarshal(content, &expected))

	signerKey, ownerKey, network := identity.NewKeyFromSeed([32]byte{1}), identity.NewKeyFromSeed([32]byte{2}), protocol.NetworkID{3}
	body := transaction.NewBody(&apiv1.TopUpStream{StreamId: 15, Amount: 16})
	body.RequestId, body.ExpiresAtMs = transaction.DeriveRequestID("fixture"), 17
	encodedTransaction, err := transaction.Sign(signerKey, network, body).MarshalVT()
	require.NoError(t, err)
	require.Equal(t, expected["transaction"], encodedTransaction)
	require.Equal(t, expected["join_proof"], transaction.SignJoinProof(signerKey, network, ownerKey.Public()))
}
