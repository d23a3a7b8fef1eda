package relaynode

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestViewCacheOfTheFirstReleaseReplacesTheCurrentOne(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	firstPath := filepath.Join(config.DataDirectory, "ledger-view")
	require.NoError(t, os.WriteFile(config.migrateViewCache(), []byte("current release"), 0o600))
	require.NoError(t, os.WriteFile(firstPath, []byte("first release"), 0o600))
	for range 2 {
		cache, err := os.ReadFile(config.migrateViewCache())
		require.NoError(t, err)
		require.Equal(t, "first release", string(cache))
		require.NoFileExists(t, firstPath, "the first release would serve from this cache without rewriting it")
	}
}
