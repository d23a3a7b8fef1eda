//go:build unix

package cli_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Only root can create files for another user, so for any other the expected owner is that user.
func TestDirectoriesThatInitAndRestoreCreateBelongToTheNodesUser(t *testing.T) {
	t.Parallel()
	var nodeKey identity.PrivateKey
	f := newFixture(t, ledgertest.Config{AdjustNode: func(_ protocol.ReplicaID, config *node.Config) { nodeKey = config.Key }})
	f.StopNode(1)
	backup, keyPath, parent := f.getPath("backup"), f.getPath("ledger.key"), f.getPath("parent")
	f.mustRun("ledger", "salvage", "--data-directory", f.GetDirectory(1), "--out", backup)
	f.writeFile("ledger.key", fmt.Sprintf(`{"format_version": %d, "public_key": "%s", "seed": "%x"}`, keyfile.FormatVersion, nodeKey.Public(), nodeKey.Seed()))
	require.NoError(t, os.Mkdir(parent, 0o700))
	keyOwnerID, parentOwnerID := os.Geteuid(), os.Geteuid()
	if os.Geteuid() == 0 {
		keyOwnerID, parentOwnerID = 12345, 23456
		require.NoError(t, os.Chown(keyPath, keyOwnerID, keyOwnerID))
		require.NoError(t, os.Chown(parent, parentOwnerID, parentOwnerID))
	}
	for name, test := range map[string]struct {
		arguments       []string
		expectedOwnerID int
	}{
		"init":                  {[]string{"ledger", "init", "--node-key", keyPath}, keyOwnerID},
		"restore":               {[]string{"ledger", "restore", "--node-key", keyPath, backup}, keyOwnerID},
		"restore without a key": {[]string{"ledger", "restore", backup}, parentOwnerID},
	} {
		f.mustRun(append(test.arguments, "--data-directory", filepath.Join(parent, name, "data"))...)
		require.NoError(t, filepath.Walk(filepath.Join(parent, name), func(path string, info fs.FileInfo, err error) error {
			require.NoError(t, err)
			require.EqualValues(t, test.expectedOwnerID, info.Sys().(*syscall.Stat_t).Uid, path)
			return nil
		}))
	}
}
