package member_test

import (
	"crypto/rand"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// coreCluster runs cores in virtual time against one machine. Member 2 is the leader.
type coreCluster struct {
	t        *testing.T
	genesis  *apiv1.Genesis
	ledger   *machine.Machine
	uptime   time.Duration
	cores    map[protocol.ReplicaID]*member.Core
	voterIDs []protocol.ReplicaID
}

func newCoreCluster(t *testing.T, memberCount int) *coreCluster {
	c := &coreCluster{t: t, genesis: machinetest.NewGenesis(memberCount, 20*time.Second), cores: map[protocol.ReplicaID]*member.Core{}}
	var err error
	c.ledger, err = machine.New(c.genesis, beacontest.InsecureCurve{})
	require.NoError(t, err)
	for id := 1; id <= memberCount; id++ {
		c.startCore(id)
	}
	c.advanceTime(5 * time.Second)
	return c
}

func (c *coreCluster) startCore(id int) {
	c.voterIDs = append(c.voterIDs, protocol.ReplicaID(id))
	c.cores[protocol.ReplicaID(id)] = member.New(member.Config{
		DriverConfig: machine.DriverConfig{
			Genesis: c.genesis, ID: protocol.ReplicaID(id), NodeKey: machinetest.DeriveKey("member", id), Curve: beacontest.InsecureCurve{}, Random: rand.Reader,
		},
		GetRootHash: func(recordCount uint64) (protocol.Hash, error) {
			return protocol.Hash(newHead(ownHistory, recordCount).RootHash), nil
		},
	})
}

func (c *coreCluster) advanceTime(duration time.Duration) {
	for end := c.uptime + duration; c.uptime < end; c.uptime += 50 * time.Millisecond {
		for _, id := range slices.Sorted(maps.Keys(c.cores)) {
			actions, err := c.cores[id].Step(member.Input{
				WallClock: machinetest.StartTime.Add(c.uptime), Uptime: c.uptime, View: c.ledger.GetView(),
				Head: newHead(ownHistory, 10), AppliedIndex: 10, IsLeader: id == 2, VoterIDs: c.voterIDs,
			})
			require.NoError(c.t, err)
			for peerID, peer := range c.cores {
				if peerID != id && actions.Broadcast != nil {
					_, err := peer.Receive(c.uptime, id, actions.Broadcast)
					require.NoError(c.t, err)
				}
			}
			for _, proposal := range actions.Proposals {
				c.ledger.Apply(proposal)
			}
		}
	}
}

func (c *coreCluster) changeMembers(addedID int, removedID uint64) {
	change, networkID := &apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(addedID), RemoveId: removedID}, c.ledger.GetState().GetNetworkID()
	for _, holder := range beacon.ListKeyHolders(c.ledger.GetBeaconState()) {
		transaction.ApproveMemberChange(change, networkID, machinetest.DeriveKey("member", int(holder.Id)))
	}
	body := transaction.NewBody(change)
	body.RequestId, body.ExpiresAtMs = transaction.DeriveRequestID(body.String()), int64(machinetest.StartTime.Add(c.uptime+time.Minute))
	signed := transaction.Sign(machinetest.DeriveKey("admin", 0), networkID, body)
	require.NoError(c.t, transaction.GetResultError(c.ledger.Apply(machine.EncodeTransaction(signed)).Result))
	c.advanceTime(5 * time.Second)
}

// countRevealsAfterCrashes crashes the members one by one, and returns the number of rounds revealed after the last crash.
func (c *coreCluster) countRevealsAfterCrashes(ids ...protocol.ReplicaID) int {
	for _, id := range ids {
		delete(c.cores, id)
		c.advanceTime(10 * time.Second)
	}
	firstRound := c.ledger.GetState().GetRevealedRound()
	c.advanceTime(5 * time.Second)
	return int(c.ledger.GetState().GetRevealedRound() - firstRound)
}

func TestDeadHolderKeepsNoLaterMemberOutOfTheBeacon(t *testing.T) {
	c := newCoreCluster(t, 3)
	c.changeMembers(4, 3)
	for id := 5; id <= 6; id++ {
		c.startCore(id)
		c.changeMembers(id, 0)
	}
	require.Positive(t, c.countRevealsAfterCrashes(3, 1))
}

func TestRunningHoldersKeepTheirKeyWhileAReplacementIsAbsent(t *testing.T) {
	c := newCoreCluster(t, 5)
	c.changeMembers(6, 5)
	c.startCore(7)
	c.changeMembers(7, 4)
	require.Positive(t, c.countRevealsAfterCrashes(1, 3))
}
