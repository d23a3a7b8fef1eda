package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Restart=on-failure takes SIGHUP and SIGPIPE for clean exits.
func TestSystemdUnitsRestartAfterAnySignal(t *testing.T) {
	paths, err := filepath.Glob("../../deploy/systemd/*.service")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		unit, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(unit), "\nRestart=always\n", path)
	}
}
