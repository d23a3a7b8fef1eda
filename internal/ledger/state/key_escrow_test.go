package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func registerServiceKey(network *statetest.Network, key identity.PrivateKey) {
	network.MustSubmit(sponsor, &apiv1.SponsorServices{ServiceKey: key.Public().Bytes(), IssuerAddresses: []string{"issuer:1"}})
}

func newReplacedSecrets(key identity.PrivateKey, index uint32, size int) *apiv1.StoreReplacedSecrets {
	return &apiv1.StoreReplacedSecrets{ServiceKey: key.Public().Bytes(), Index: index, Ciphertext: make([]byte, size)}
}

func TestEarlierRulesRecordNoKeyEscrow(t *testing.T) {
	for _, version := range []uint32{1, 2} {
		network := statetest.NewNetworkWithRules(t, epochLength, version)
		for _, action := range []transaction.Action{&apiv1.EscrowServiceKey{Ciphertext: []byte("key")}, newReplacedSecrets(service, 0, 1)} {
			require.True(t, network.ApplyTransaction(service.Public(), network.NewBody(action)).Unchanged, "rules %d, %T", version, action)
		}
	}
}

func TestKeyEscrowKeepsTheFirstCiphertextOfTheLastKeys(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	for _, label := range []string{"a", "b", "c", "d", "e", "d"} {
		key := statetest.DeriveKey(label)
		registerServiceKey(network, key)
		network.MustSubmit(key, &apiv1.EscrowServiceKey{Ciphertext: []byte(label)})
		network.MustSubmit(key, &apiv1.EscrowServiceKey{Ciphertext: []byte("other")})
	}
	var ciphertexts string
	for _, escrowed := range forkNetwork(t, network).GetKeyEscrow(1).Keys {
		ciphertexts += string(escrowed.Ciphertext)
		require.EqualValues(t, network.GetTime(), escrowed.ReplacedAtMs)
	}
	require.Equal(t, "bcde", ciphertexts)
}

func TestReplacedSecretsBelongToTheCurrentServiceKey(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	require.Equal(t, transaction.WrongState, network.Submit(sponsor, newReplacedSecrets(service, 0, 1)).RejectionCode)
	network.MustSubmit(service, &apiv1.EscrowServiceKey{Ciphertext: []byte("key")})
	for size, index := range []uint32{0, 1, 2, 0, 1} {
		network.MustSubmit(sponsor, newReplacedSecrets(service, index, size))
	}
	for _, rejected := range []struct {
		signer identity.PrivateKey
		action transaction.Action
		code   apiv1.RejectionCode
	}{
		{sponsor, &apiv1.EscrowServiceKey{Ciphertext: []byte("key")}, transaction.Unauthorized},
		{service, &apiv1.EscrowServiceKey{Ciphertext: make([]byte, 257)}, transaction.Malformed},
		{service, newReplacedSecrets(service, 0, 1), transaction.Unauthorized},
		{sponsor, newReplacedSecrets(unknownSigner, 0, 1), transaction.WrongState},
		{sponsor, newReplacedSecrets(service, 3, 1), transaction.Malformed},
		{sponsor, newReplacedSecrets(service, 0, 513), transaction.LimitExceeded},
	} {
		require.Equal(t, rejected.code, network.Submit(rejected.signer, rejected.action).RejectionCode, "%v", rejected.action)
	}
	require.Equal(t, [][]byte{make([]byte, 3), make([]byte, 4)}, forkNetwork(t, network).GetKeyEscrow(1).ReplacedSecrets)

	registerServiceKey(network, unknownSigner)
	require.Empty(t, network.GetKeyEscrow(1).ReplacedSecrets)
	require.False(t, network.GetSponsor(1).ServiceKeyEscrowed)
}
