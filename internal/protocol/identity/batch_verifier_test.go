package identity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestCachedVerificationAgreesWithVerify(t *testing.T) {
	const domain, payload = "test", "payload"
	var network protocol.NetworkID
	signers := []identity.PrivateKey{identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey()}
	// The identity point has small order, and accepts the signature (identity, 0) under a lax verifier.
	smallOrderKey, smallOrderSignature := identity.PublicKey{1}, append([]byte{1}, make([]byte, identity.SignatureSize-1)...)
	caches := []identity.TableCache{identity.NewTableCache(3, 2), identity.NewTableCache(3, 0)}
	for run, batchSize := range []int{1, 20, 3000, 200, 1, 20, 3000, 200} { // The largest earns tables, and evicts one.
		verifier := identity.NewBatchVerifier(caches[run/4])
		var expected []bool
		for index := range batchSize {
			key, signature := signers[index%3].Public(), signers[index%3].Sign(domain, network, []byte(payload))
			switch index % 7 {
			case 4:
				key = signers[(index+1)%3].Public()
			case 5:
				key, signature = smallOrderKey, smallOrderSignature
			case 6:
				key = identity.PublicKey{2} // No point has this encoding.
			}
			verifier.Add(key, domain, network, []byte(payload), signature)
			expected = append(expected, index%7 < 4)
			require.Equal(t, expected[index], key.Verify(domain, network, []byte(payload), signature))
		}
		require.Equal(t, expected, verifier.Verify())
	}
}
