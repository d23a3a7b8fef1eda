package payloadkey_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

func TestPublisherAndIssuerAgreeAndEveryInputChangesTheKey(t *testing.T) {
	first, second, third := identity.NewKeyFromSeed([32]byte{1}), identity.NewKeyFromSeed([32]byte{2}), identity.NewKeyFromSeed([32]byte{3})
	keys, ids := map[payloadkey.Key]bool{}, map[payloadkey.ID]bool{}
	for _, pair := range [][2]identity.PrivateKey{{first, second}, {second, first}, {first, third}, {third, second}, {first, first}} {
		secret, err := payloadkey.NewPublisherSecret(pair[0], pair[1].Public())
		require.NoError(t, err)
		issuerSecret, err := payloadkey.NewIssuerSecret(pair[1], pair[0].Public())
		require.NoError(t, err)
		require.Equal(t, secret, issuerSecret)
		for _, scope := range []protocol.StreamScope{{1}, {2}} {
			for hour := range payloadkey.Hour(2) {
				id, key := secret.DeriveKey(scope, hour)
				require.Equal(t, hour, id.GetHour())
				require.Equal(t, "payload key", fmt.Sprint(key))
				keys[key], ids[id] = true, true
			}
		}
	}
	require.Len(t, keys, 5*2*2)
	require.Len(t, ids, 5*2)
}

func TestKeyThatWouldGiveAKnownSecretIsRefused(t *testing.T) {
	for name, serviceKey := range map[string]identity.PublicKey{"order 4": {}, "identity": {1}, "not on the curve": {2}} {
		_, err := payloadkey.NewPublisherSecret(identity.NewKeyFromSeed([32]byte{1}), serviceKey)
		require.Error(t, err, name)
	}
}
