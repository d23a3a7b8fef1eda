package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestRollingRestartFollowsAStepOfAllClocksOnlyIfTheyAreTrusted(t *testing.T) {
	t.Parallel()
	const step = 24 * time.Hour
	var offset atomic.Int64
	var trustsClock bool
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		config.TrustsClock = trustsClock
	}})
	waitForRounds := func() {
		expectedRound := cluster.GetStatus().SealedRound + 2
		for _, id := range cluster.GetRunningIDs() {
			cluster.WaitUntil("rounds continue", func() bool {
				status := cluster.GetNodeStatus(id)
				return status.GetServing() && status.NetworkStatus.RevealedRound >= expectedRound
			})
		}
	}
	getLedgerLead := func() time.Duration { return time.Until(time.UnixMilli(cluster.GetStatus().TimeMs)) }
	waitForRounds()
	offset.Store(int64(step))
	for _, id := range cluster.GetRunningIDs() {
		cluster.StopNode(id)
		cluster.StartNode(id)
		waitForRounds()
	}
	require.Less(t, getLedgerLead(), step/2)

	trustsClock = true
	for _, id := range cluster.GetRunningIDs() {
		cluster.StopNode(id)
		cluster.StartNode(id)
		cluster.WaitUntilServing(id)
	}
	cluster.WaitUntil("the ledger's time follows the step", func() bool { return getLedgerLead() > step/2 })
}

func TestRelaysKeepNodesThatAllStartAheadFromSettlingTheFuture(t *testing.T) {
	t.Parallel()
	var offset atomic.Int64
	n := startNetwork(t, ledgertest.Config{NodeCount: 3, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	}})
	ids := n.GetRunningIDs()
	for _, id := range ids {
		n.StopNode(id)
	}
	offset.Store(int64(time.Hour))
	for _, id := range ids {
		n.StartNode(id)
	}
	n.WaitUntilServing(ids...)
	stalled := n.GetStatus()
	require.Never(t, func() bool { return n.GetStatus().TimeMs > time.Now().Add(time.Minute).UnixMilli() },
		4*genesis.GetPresenceInterval(n.Genesis.Parameters), 100*time.Millisecond)

	offset.Store(0)
	n.WaitForEpoch(protocol.Epoch(stalled.Epoch + 2))
	require.Less(t, time.Until(time.UnixMilli(n.GetStatus().TimeMs)), time.Minute)
}
