package datapath_test

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// restartKind is the state with which a publisher restarts.
type restartKind int

const (
	restartClean restartKind = iota
	// restartAfterCrash has the sequence file from before the run ended, whose heads are stale.
	restartAfterCrash
	restartWithoutState
	restartKindCount
)

func (n *testNetwork) restartPublisher(kind restartKind) {
	path := filepath.Join(n.publisherConfig.StateDirectory, "sequences.json")
	content, readErr := os.ReadFile(path)
	require.NoError(n.t, n.publisher.Close())
	if kind == restartAfterCrash && readErr == nil {
		require.NoError(n.t, os.WriteFile(path, content, 0o600))
	} else if kind != restartClean {
		require.NoError(n.t, os.Remove(path))
	}
	n.openPublisher()
}
