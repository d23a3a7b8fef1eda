package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestTransferToAnUpgradedPeerWaitsWhileItsRollbackIsAllowed(t *testing.T) {
	for name, next := range map[string]Requirements{
		"a later state": {MachineVersion: 2},
		"an activation": {MachineVersion: 3, SnapshotVersion: 3},
	} {
		c := newHarness(t, 3).replicas[1].Core
		c.config.MachineVersion, c.ensurePeer(3).machineVersion = 3, 3
		c.membership.requirements = Requirements{MachineVersion: 2, SnapshotVersion: 3}
		c.offerSnapshot(&raftpb.Message{To: new(uint64(3)), Term: new(uint64(1))})
		c.tickTransfers()
		require.Empty(t, c.output.SnapshotOffers, name)
		c.membership.requirements = next
		c.tickTransfers()
		require.Len(t, c.output.SnapshotOffers, 1, name)
	}
}
