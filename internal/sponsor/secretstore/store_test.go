package secretstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

var publisherKey = newKey(100)

func newKey(seed byte) identity.PrivateKey { return identity.NewKeyFromSeed([32]byte{seed}) }

// startStore opens path under service key serial, which has replaced the key serial-1.
func startStore(t *testing.T, path string, serial byte, deletesUnused bool) *Store {
	store, err := Open(path, newKey(serial))
	require.NoError(t, err)
	store.updateSecrets(&view.Snapshot{
		Sponsors: map[protocol.SponsorID]*apiv1.Sponsor{1: {PreviousServiceKey: newKey(serial - 1).Public().Bytes()}},
		Routes:   map[protocol.StreamID]*apiv1.StreamRoute{1: {PublisherKey: publisherKey.Public().Bytes()}},
	}, deletesUnused)
	require.NoError(t, store.saveChanges())
	return store
}

func requireReplacedSecrets(t *testing.T, store *Store, serials ...byte) {
	var expected []payloadkey.Secret
	for _, serial := range serials {
		secret, err := payloadkey.NewPublisherSecret(publisherKey, newKey(serial).Public())
		require.NoError(t, err)
		expected = append(expected, secret)
	}
	require.Equal(t, expected, store.ListReplacedSecrets(publisherKey.Public()))
}

func TestOnlyThePreviousSecretOutlastsTheRetentionTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secrets.json")
	requireReplacedSecrets(t, startStore(t, path, 1, false))
	requireReplacedSecrets(t, startStore(t, path, 2, true), 1)
	requireReplacedSecrets(t, startStore(t, path, 3, false), 1, 2)
	requireReplacedSecrets(t, startStore(t, path, 3, true), 2)
	requireReplacedSecrets(t, startStore(t, path, 3, false), 2)
}

func TestVersion1SecretFileOpens(t *testing.T) {
	store, err := Open("testdata/payload-secrets-v1.json", newKey(2))
	require.NoError(t, err)
	requireReplacedSecrets(t, store, 1)
}

func TestInvalidFileIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		`{`:                    "delete it",
		`{"format_version":2}`: "format_version 2",
		`{"format_version":1,"secrets":[{"shared_key":"AA=="}]}`: "1 bytes",
	} {
		path := filepath.Join(t.TempDir(), "secrets.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Open(path, newKey(1))
		require.ErrorContains(t, err, expected)
	}
}

func TestReplacedAgreementKeyIsDeletedAfterTheRetentionTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secrets.json")
	startStore(t, path, 1, false)
	startStore(t, path, 2, false)
	require.Len(t, startStore(t, path, 2, false).agreementKeys, 2)
	startStore(t, path, 2, true)
	require.Len(t, startStore(t, path, 2, false).agreementKeys, 1)
}
