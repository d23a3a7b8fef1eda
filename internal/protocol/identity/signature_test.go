package identity_test

import (
	"crypto/ed25519"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var (
	key     = identity.NewKeyFromSeed([32]byte{1})
	network = protocol.NetworkID{2}
	payload = []byte("payload")
)

func TestSignatureMatchesStandardLibrary(t *testing.T) {
	signed := slices.Concat([]byte("streamjury/v1/test\x00"), network[:], payload)
	require.True(t, ed25519.Verify(key.Public().Bytes(), signed, key.Sign("test", network, payload)))
}

// addGroupOrder returns the second encoding of a signature's scalar, which a malleable verifier accepts.
func addGroupOrder(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := slices.Clone(signature[32:])
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
	return slices.Concat(signature[:32], scalar)
}

func TestBatchAndSingleVerificationAgree(t *testing.T) {
	genuine := key.Sign("test", network, payload)
	neutralPoint := identity.PublicKey{1}
	cases := []struct {
		name      string
		key       identity.PublicKey
		signature []byte
		expected  bool
	}{
		{"genuine", key.Public(), genuine, true},
		{"other domain", key.Public(), key.Sign("other", network, payload), false},
		{"other network", key.Public(), key.Sign("test", protocol.NetworkID{3}, payload), false},
		{"non-canonical scalar", key.Public(), addGroupOrder(genuine), false},
		{"small-order key", neutralPoint, slices.Concat(neutralPoint[:], make([]byte, 32)), false},
		{"key that is no point", identity.PublicKey{2}, genuine, false},
		{"truncated", key.Public(), genuine[:63], false},
		{"empty", key.Public(), nil, false},
	}
	batch := identity.NewBatchVerifier(identity.NewTableCache(len(cases), 1))
	for _, c := range cases {
		batch.Add(c.key, "test", network, payload, c.signature)
	}
	for index, isValid := range batch.Verify() {
		c := cases[index]
		require.Equal(t, c.expected, isValid, c.name)
		require.Equal(t, c.expected, c.key.Verify("test", network, payload, c.signature), c.name)
		batch.Add(c.key, "test", network, payload, c.signature)
		require.Equal(t, []bool{c.expected}, batch.Verify(), c.name)
	}
	require.Empty(t, batch.Verify())
}

func TestFormattingHidesPrivateKey(t *testing.T) {
	require.Equal(t, "private key of "+key.Public().String(), fmt.Sprintf("%+v", key))
}
