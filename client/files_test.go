package client_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
)

func TestLoadGenesisNamesAnInvalidFile(t *testing.T) {
	genesis, err := client.LoadGenesis("../internal/ledger/state/testdata/genesis-v1.json")
	require.NoError(t, err)
	require.NotEmpty(t, genesis.Members)

	path := filepath.Join(t.TempDir(), "genesis.json")
	_, err = client.LoadGenesis(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.WriteFile(path, []byte("{}"), 0o600))
	_, err = client.LoadGenesis(path)
	require.ErrorContains(t, err, path+": genesis format_version is 0")
}

func TestLoadKeyReadsAGeneratedKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "test.key")
	expected, err := keyfile.Generate(path)
	require.NoError(t, err)
	actual, err := client.LoadKey(path)
	require.NoError(t, err)
	require.Equal(t, expected.Public(), actual.Public())

	parsed, err := client.ParsePublicKey(expected.Public().String())
	require.NoError(t, err)
	require.Equal(t, client.NewKeyFromSeed(actual.Seed()).Public(), parsed)
}
