package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// TestWrongClockOfANodeWithoutAMajorityMovesNoSighting is the control, in which the node does not stop again.
func TestKeepaliveOutlastsARestartWithoutAMajority(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, EpochLength: 20 * time.Second, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.SnapshotIntervalBytes = 1 // Without its peers, a restarted node knows only the relays of its snapshot.
	}})
	waitForLedgerTime := func(duration time.Duration) {
		endMs := time.Now().Add(duration).UnixMilli()
		cluster.WaitUntil("the ledger has sealed further rounds", func() bool { return cluster.GetStatus().TimeMs > endMs })
	}
	relay := cluster.AddRelay("127.0.0.1:1", 1000)
	cluster.Launch()
	waitForLedgerTime(2 * time.Second)
	for id := range protocol.ReplicaID(3) {
		cluster.StopNode(id + 1)
	}
	cluster.StartNode(1)
	_, err := newKeepAliveService(t, relay.NodeKey, cluster.GetMember(1)).KeepAlive(cluster.NewContext(), &apiv1.KeepAliveRequest{})
	require.Error(t, err)
	cluster.StopNode(1)
	for id := range protocol.ReplicaID(3) {
		cluster.StartNode(id + 1)
	}
	waitForLedgerTime(3 * time.Second)
	var violation error
	if len(listSightings(t, cluster)) == 0 {
		violation = errors.New("node 1 has not reported the keepalive")
	}
	expectedfailure.Require(t, "restart-loses-unreported-keepalives", violation, "has not reported the keepalive")
}
