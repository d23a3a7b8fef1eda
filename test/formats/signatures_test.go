package formats_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/wire"
)

// Ed25519 is deterministic, so equal bytes show that both the encoding and the signed payload are unchanged.
func TestSignedValuesMatchVersion1(t *testing.T) {
	const path = "testdata/signed-v1.json"
	signerKey, subscriberKey, network := identity.NewKeyFromSeed([32]byte{1}), identity.NewKeyFromSeed([32]byte{2}), protocol.NetworkID{3}

	issued := ticket.Issue(signerKey, network, 4, 5, subscriberKey.Public(), 6)
	receipt := &apiv1.Receipt{
		Ticket: issued, RelayId: 7, ReceivedCount: 8, MissedCount: 9, Head: 10, SignedAtMs: 11, SubscriptionAgeMs: 12, Unavailable: true, Nonce: []byte{13},
	}
	ticket.SignReceipt(subscriberKey, network, receipt)
	proof := ticket.SignProof(subscriberKey, network, signerKey.Public(), []byte{14})

	body := transaction.NewBody(&apiv1.TopUpStream{StreamId: 15, Amount: 16})
	body.RequestId, body.ExpiresAtMs = transaction.DeriveRequestID("fixture"), 17
	encodedTransaction, err := transaction.Sign(signerKey, network, body).MarshalVT()
	require.NoError(t, err)

	message := wire.Message{Stream: 22, Sequence: 24, Previous: 23, PublishedAtMicros: 25, Payload: []byte{26}}
	actual, err := json.MarshalIndent(map[string][]byte{
		"checkpoint_frame": wire.SignCheckpoint(signerKey, network, 18, 19, 21, time.UnixMicro(20)),
		"head_proof":       wire.NewHeadProof(wire.SignMessage(signerKey, network, message)),
		"join_proof":       transaction.SignJoinProof(signerKey, network, subscriberKey.Public()),
		"receipt_frame":    wire.EncodeControl(wire.TypeReceipt, receipt),
		"subscribe_frame":  wire.EncodeControl(wire.TypeSubscribe, &apiv1.Subscribe{Ticket: issued, AfterSequence: 21}),
		"ticket_proof":     proof,
		"ticket_release":   ticket.SignRelease(subscriberKey, network, issued),
		"transaction":      encodedTransaction,
	}, "", "  ")
	require.NoError(t, err)
	if *updateFixtures {
		require.NoError(t, os.WriteFile(path, append(actual, '\n'), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}
