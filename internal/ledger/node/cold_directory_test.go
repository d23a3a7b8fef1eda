package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
)

// coldLedger is three nodes whose first records have moved to their cold directories.
type coldLedger struct {
	*administeredLedger
	t      *testing.T
	volume string
}

func startColdLedger(t *testing.T) *coldLedger {
	l := &coldLedger{t: t, volume: t.TempDir()}
	created := map[protocol.ReplicaID]bool{}
	l.administeredLedger = startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Second, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		config.Retention = node.Retention{ColdDirectory: l.volume, Period: 3 * time.Second, SegmentBytes: 4096}
		if !created[id] {
			created[id] = true
			require.NoError(t, os.Mkdir(filepath.Join(l.volume, config.Key.Public().FormatWithChecksum()), 0o700))
		}
	}})
	l.Fund(l.account, 70)
	l.Launch()
	forEachNode(func(id protocol.ReplicaID) {
		l.WaitUntil("the first records have left the data directory", func() bool {
			paths, err := filepath.Glob(filepath.Join(l.GetDirectory(id), "history", "records.00000[01].*.cold"))
			return err == nil && len(paths) == 2
		})
	}, 1, 2, 3)
	return l
}

// restartWithoutColdDirectory also empties the node's cache of blocks.
func (l *coldLedger) restartWithoutColdDirectory(id protocol.ReplicaID) {
	l.StopNode(id)
	path := filepath.Join(l.volume, l.GetNodeKey(id).Public().FormatWithChecksum())
	require.NoError(l.t, os.Rename(path, path+".unmounted"))
	l.StartNode(id)
	l.WaitUntilServing(id)
}

func TestNodesStartWithoutTheirColdDirectories(t *testing.T) {
	l := startColdLedger(t)
	forEachNode(l.restartWithoutColdDirectory, 1, 2, 3)
	l.Fund(l.account, 7)
	l.requireBalance(77, 1, 2, 3)
	forEachNode(func(id protocol.ReplicaID) {
		require.NoDirExists(t, filepath.Join(l.GetDirectory(id), "replica", "quarantine"))
		require.FileExists(t, filepath.Join(l.GetDirectory(id), "key-chain"))
	}, 1, 2, 3)
}
