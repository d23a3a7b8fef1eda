package identity

import (
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

func generateKeys(count int) (keys []PrivateKey, publicKeys []PublicKey) {
	for range count {
		key := GenerateKey()
		keys, publicKeys = append(keys, key), append(publicKeys, key.Public())
	}
	return keys, publicKeys
}

func TestAggregateSignatureCoversItsKeysAndItsMessage(t *testing.T) {
	network, payload := protocol.NetworkID{1}, []byte("payload")
	for _, count := range []int{1, 2, 64} {
		keys, publicKeys := generateKeys(count)
		signature := SignAggregate(keys, "test", network, payload)
		require.True(t, VerifyAggregate(publicKeys, "test", network, payload, signature))
		require.False(t, VerifyAggregate(publicKeys, "other", network, payload, signature))
		require.False(t, VerifyAggregate(publicKeys, "test", protocol.NetworkID{2}, payload, signature))
		require.False(t, VerifyAggregate(publicKeys, "test", network, payload[1:], signature))
		require.False(t, VerifyAggregate(publicKeys, "test", network, payload, signature[1:]))
		require.False(t, VerifyAggregate(publicKeys[1:], "test", network, payload, signature))
		require.False(t, VerifyAggregate(append(slices.Clone(publicKeys), GenerateKey().Public()), "test", network, payload, signature))
		slices.Reverse(publicKeys)
		require.Equal(t, count == 1, VerifyAggregate(publicKeys, "test", network, payload, signature))
	}
}

// With a plain sum of keys, the first key's owner could sign for the second.
func TestKeyCannotCancelAnother(t *testing.T) {
	keys, publicKeys := generateKeys(2)
	cancelling := curve.NewEdwardsPoint().Sub(expandKey(publicKeys[0]).Point(), expandKey(publicKeys[1]).Point())
	listed := []PublicKey{PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(cancelling)), publicKeys[1]}
	require.False(t, VerifyAggregate(listed, "test", protocol.NetworkID{}, nil, keys[0].Sign("test", protocol.NetworkID{}, nil)))
}

func TestNobodySignsForAKeyOfSmallOrder(t *testing.T) {
	// The neutral point adds nothing to the sum, and neither does a secret scalar of 0.
	key, neutralKey := GenerateKey(), PublicKey{1}
	listed := []PublicKey{key.Public(), neutralKey}
	secret := computeCoefficients(listed)[0]
	signature := signWithScalar(secret.Mul(secret, key.getSecretScalar()), encodeSignedBytes("test", protocol.NetworkID{}, nil))
	require.False(t, VerifyAggregate(listed, "test", protocol.NetworkID{}, nil, signature))
}
