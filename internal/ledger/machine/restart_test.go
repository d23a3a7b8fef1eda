package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// launchWithRelays returns a cluster of three members in epoch 1, with relays 1 to 3 present.
func launchWithRelays(t *testing.T, version uint32) *cluster {
	c := newClusterWithRules(t, 3, beacontest.InsecureCurve{}, version)
	for id := 1; id <= 3; id++ {
		nodeKey := machinetest.DeriveKey("relay", id)
		c.submitAsAdmin(transaction.NewBody(&apiv1.JoinRelay{
			NodeKey: nodeKey.Public().Bytes(), Address: "relay.invalid:1", Stake: 1000,
			NodeSignature: transaction.SignJoinProof(nodeKey, c.machine.GetState().GetNetworkID(), machinetest.DeriveKey("admin", 0).Public()),
		}))
	}
	c.launchNetwork(time.Second)
	c.advanceTime(2 * time.Second)
	c.reportPresence(1, 2, 3)
	return c
}

func (c *cluster) restartAllMembers(downtime time.Duration) {
	c.now = c.now.Add(downtime)
	for id := 1; id <= 3; id++ {
		c.startDriver(id)
	}
}

// Every run of the ledger seals rounds, and ends before it records a keepalive. Under rules 4 that is a shared outage.
func TestRepeatedRestartsMakeNoRelayAbsent(t *testing.T) {
	for _, downtime := range []time.Duration{0, time.Second, 3 * time.Second, 2 * testEpochLength} {
		for _, uptime := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprintf("down %v, up %v", downtime, uptime), func(t *testing.T) {
				c := launchWithRelays(t, 3)
				for range 100 {
					c.restartAllMembers(downtime)
					c.advanceTime(uptime)
					require.Zero(t, c.machine.GetState().GetStatus().AbsentRelayCount)
				}
				require.NotEmpty(t, c.settlements)
				for _, settlement := range c.settlements {
					require.Empty(t, settlement.Payments, "a payment without a stream records unpaid time")
				}
				c.advanceTime(7 * time.Second)
				require.EqualValues(t, 3, c.machine.GetState().GetStatus().AbsentRelayCount, "a stable ledger finds silent relays")
			})
		}
	}
}

func TestRepeatedRestartsHideNoRelayThatIsSilentAlone(t *testing.T) {
	c := launchWithRelays(t, 4)
	for range 2 * testEpochLength / time.Second {
		c.restartAllMembers(0)
		c.advanceTime(time.Second)
		c.reportPresence(2, 3)
	}
	require.True(t, c.machine.GetState().GetRelay(1).Absent)
	require.EqualValues(t, 1, c.machine.GetState().GetStatus().AbsentRelayCount)
}
