package keyescrow

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

var sponsorKey, replacedKey, nextKey, publisherKey = newKey(1), newKey(2), newKey(3), newKey(4)

func newKey(seed byte) identity.PrivateKey { return identity.NewKeyFromSeed([32]byte{seed}) }

func TestOnlyTheSponsorKeyDecryptsAServiceKey(t *testing.T) {
	ciphertext, err := EncryptServiceKey(replacedKey, sponsorKey.Public())
	require.NoError(t, err)
	actual, err := DecryptServiceKey(ciphertext, sponsorKey, replacedKey.Public())
	require.NoError(t, err)
	require.Equal(t, payloadkey.NewAgreementKey(replacedKey), actual)

	_, err = DecryptServiceKey(ciphertext, nextKey, replacedKey.Public())
	require.Error(t, err)
	_, err = DecryptServiceKey(ciphertext, sponsorKey, nextKey.Public())
	require.ErrorContains(t, err, "holds another key")
}

func TestOnlyTheRecipientDecryptsSecrets(t *testing.T) {
	publisherKeys := append(slices.Repeat([]identity.PublicKey{newKey(5).Public()}, maxEntryCount), identity.PublicKey{}, publisherKey.Public())
	ciphertexts, err := EncryptSecrets(payloadkey.NewAgreementKey(replacedKey), replacedKey.Public(), publisherKeys, nextKey.Public())
	require.NoError(t, err)
	require.Len(t, ciphertexts, 2)
	serviceKey, sharedKeys, err := DecryptSecrets(ciphertexts[1], nextKey)
	require.NoError(t, err)
	expected, err := payloadkey.NewPublisherSecret(publisherKey, replacedKey.Public())
	require.NoError(t, err)
	require.Equal(t, replacedKey.Public(), serviceKey)
	require.Equal(t, map[identity.PublicKey]payloadkey.Key{publisherKey.Public(): expected.GetSharedKey()}, sharedKeys)

	_, _, err = DecryptSecrets(ciphertexts[1], replacedKey)
	require.Error(t, err)
}

func FuzzDecrypt(f *testing.F) {
	for _, size := range []int{0, 31, 32, 64, 96} {
		f.Add(make([]byte, size))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		ciphertexts := [][]byte{input}
		for _, label := range []string{serviceKeyLabel, secretsLabel} {
			ciphertext, err := encryptBytes(sponsorKey.Public(), label, input)
			require.NoError(t, err)
			ciphertexts = append(ciphertexts, ciphertext)
		}
		for _, ciphertext := range ciphertexts {
			_, _, _ = DecryptSecrets(ciphertext, sponsorKey)
			_, err := DecryptServiceKey(ciphertext, sponsorKey, replacedKey.Public())
			require.Error(t, err)
		}
	})
}
