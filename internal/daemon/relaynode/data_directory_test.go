package relaynode

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeFiles(t *testing.T, content string, paths ...string) {
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

func TestRunFileSurvivesARestartButNoRollback(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	cachePath, runFilePath := config.migrateDataDirectory()
	writeFiles(t, "current release", cachePath, runFilePath)
	config.migrateDataDirectory()
	require.FileExists(t, runFilePath)

	legacyPath := filepath.Join(config.DataDirectory, "ledger-view")
	require.NoFileExists(t, legacyPath, "an earlier release would serve from this cache without rewriting it")
	writeFiles(t, "earlier release", legacyPath)
	cachePath, runFilePath = config.migrateDataDirectory()
	require.NoFileExists(t, runFilePath)
	require.NoFileExists(t, legacyPath)
	cache, err := os.ReadFile(cachePath)
	require.NoError(t, err)
	require.Equal(t, "earlier release", string(cache))
}

func TestOutdatedRunFileThatCannotBeRemovedIsNotUsed(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	legacyPath := config.getDataPath(legacyViewCacheName)
	writeFiles(t, "earlier release", legacyPath)
	require.NoError(t, os.MkdirAll(filepath.Join(config.getDataPath(runFileName), "entry"), 0o700))
	cachePath, runFilePath := config.migrateDataDirectory()
	require.Equal(t, legacyPath, cachePath)
	require.Empty(t, runFilePath)
	require.FileExists(t, legacyPath)
}
