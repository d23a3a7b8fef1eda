//go:build unix

package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
)

// Only root can create a file that differs from its directory in this way, so the test is trivial for another user.
func TestInitLeavesItsFilesToTheOwnerOfTheDirectory(t *testing.T) {
	directory, ownerID := t.TempDir(), os.Geteuid()
	if ownerID == 0 {
		ownerID = 12345
		require.NoError(t, os.Chown(directory, ownerID, ownerID))
	}
	_, err := InitializeHistory(machinetest.NewGenesis(1, time.Minute), directory)
	require.NoError(t, err)
	listForeignPaths := func(userID int) (paths []string) {
		require.NoError(t, changeOwner(os.DirFS(directory), uint32(userID), func(path string) error {
			paths = append(paths, path)
			return nil
		}))
		return paths
	}
	require.Empty(t, listForeignPaths(ownerID))
	require.Subset(t, listForeignPaths(ownerID+1), []string{"lock", "replica", "replica/log", "history/records"})
}

func TestOnlyTheCallersColdFilesChangeOwner(t *testing.T) {
	directory, userID := t.TempDir(), uint32(os.Geteuid())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "records.000000.zst"), nil, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "other"), 0o700))
	for ownerID, expected := range map[uint32][]string{userID: {"records.000000.zst"}, userID + 1: nil} {
		var names []string
		require.NoError(t, changeFilesOfOwner(os.DirFS(directory), ownerID, func(name string) error {
			names = append(names, name)
			return nil
		}))
		require.Equal(t, expected, names)
	}
}
