package machine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	testEpochLength = 20 * time.Second // Rounds last 250 ms.
	tickLength      = 10 * time.Millisecond
)

// cluster runs drivers in virtual time against one machine, which stands for a log without delay.
type cluster struct {
	t        testing.TB
	genesis  *apiv1.Genesis
	curve    beacon.Curve
	machine  *machine.Machine
	now      protocol.Timestamp
	leaderID int
	// drivers has member id at index id, or nil while that member is down.
	drivers      [8]*machine.Driver
	clockOffsets [8]time.Duration
	entries      [][]byte
	settlements  []*apiv1.Settlement
	// windows holds the newest seal window that each member has broadcast.
	windows [8]*apiv1.Attestation
}

func newCluster(t testing.TB, memberCount int, curve beacon.Curve) *cluster {
	return newClusterWithRules(t, memberCount, curve, genesis.FormatVersion)
}

func newClusterWithRules(t testing.TB, memberCount int, curve beacon.Curve, version uint32) *cluster {
	c := &cluster{t: t, genesis: machinetest.NewGenesis(memberCount, testEpochLength), curve: curve, now: machinetest.StartTime, leaderID: 1}
	c.genesis.FormatVersion = version
	var err error
	c.machine, err = machine.New(c.genesis, curve)
	require.NoError(t, err)
	for id := 1; id <= memberCount; id++ {
		c.startDriver(id)
	}
	return c
}

func (c *cluster) startDriver(id int) {
	c.drivers[id] = machine.NewDriver(machine.DriverConfig{
		Genesis: c.genesis, ID: protocol.ReplicaID(id), NodeKey: machinetest.DeriveKey("member", id),
		Curve: c.curve, Random: rand.NewChaCha8([32]byte{byte(id), byte(len(c.entries))}),
	})
}

func (c *cluster) applyEntry(entry []byte) machine.Applied {
	c.entries = append(c.entries, entry)
	applied := c.machine.Apply(entry)
	for _, event := range applied.Events {
		if settlement := event.GetEpochSettled(); settlement != nil {
			c.settlements = append(c.settlements, settlement)
		}
	}
	return applied
}

func (c *cluster) advanceTime(duration time.Duration) {
	for range duration / tickLength {
		c.now = c.now.Add(tickLength)
		for id, driver := range c.drivers {
			if driver == nil {
				continue
			}
			actions, err := driver.Step(c.now.Add(c.clockOffsets[id]), c.machine.GetView(), id == c.leaderID)
			require.NoError(c.t, err)
			require.Positive(c.t, actions.Timeout)
			if report := new(apiv1.MemberReport); actions.Broadcast != nil && report.UnmarshalVT(actions.Broadcast) == nil {
				c.windows[id] = report.SealWindow
			}
			for _, peer := range c.drivers {
				if peer != nil && actions.Broadcast != nil {
					require.NoError(c.t, peer.ReceiveReport(protocol.ReplicaID(id), actions.Broadcast))
				}
			}
			for _, proposal := range actions.Proposals {
				c.applyEntry(proposal)
			}
		}
	}
}

func (c *cluster) submitAsAdmin(body *apiv1.TransactionBody) {
	if change := body.GetChangeLedgerMembers(); change != nil {
		for _, holder := range beacon.ListKeyHolders(c.machine.GetBeaconState()) {
			transaction.ApproveMemberChange(change, c.machine.GetState().GetNetworkID(), machinetest.DeriveKey("member", int(holder.Id)))
		}
	}
	body.RequestId, body.ExpiresAtMs = transaction.DeriveRequestID(body.String()), int64(c.now.Add(time.Minute))
	signed := transaction.Sign(machinetest.DeriveKey("admin", 0), c.machine.GetState().GetNetworkID(), body)
	require.NoError(c.t, transaction.GetResultError(c.applyEntry(machine.EncodeTransaction(signed)).Result))
}

func (c *cluster) launchNetwork(delay time.Duration) {
	c.submitAsAdmin(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_LaunchNetwork{
		LaunchNetwork: &apiv1.LaunchNetwork{LaunchTimeMs: int64(c.now.Add(delay))}}})
}

// countRevealsDuring returns the number of rounds that are revealed in duration.
func (c *cluster) countRevealsDuring(duration time.Duration) int {
	firstRound := c.machine.GetState().GetRevealedRound()
	c.advanceTime(duration)
	return int(c.machine.GetState().GetRevealedRound() - firstRound)
}

func TestDriversGenerateKeyAndSignCheckpoints(t *testing.T) {
	c := newCluster(t, 5, nil)
	require.Equal(t, 4, c.countRevealsDuring(time.Second))
	scheme, checkpoint := c.machine.GetScheme(), c.machine.GetCheckpoint()
	signed := beacon.SignedMessage{Message: scheme.EncodeCheckpointMessage(checkpoint), Signature: checkpoint.Signature}
	require.NoError(t, scheme.Verify(beacon.GetPublicKey(c.machine.GetBeaconState()), signed))
	require.Equal(t, c.machine.GetRecordCount()-1, checkpoint.RecordCount)
}

func TestShareIsReleasedOnlyForAnAppliedSeal(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	listSharedRounds := func(view machine.View) (rounds []uint64) {
		c.now = c.now.Add(time.Second)
		actions, err := c.drivers[1].Step(c.now, view, true)
		require.NoError(t, err)
		report := &apiv1.MemberReport{}
		require.NoError(t, report.UnmarshalVT(actions.Broadcast))
		for _, share := range report.Shares {
			rounds = append(rounds, share.Round)
		}
		for _, proposal := range actions.Proposals {
			c.applyEntry(proposal)
		}
		return rounds
	}
	viewBeforeSeal := c.machine.GetView()
	require.Empty(t, listSharedRounds(viewBeforeSeal), "the seal is only proposed")
	require.Empty(t, listSharedRounds(viewBeforeSeal), "this member has not applied the seal")
	require.Equal(t, []uint64{uint64(viewBeforeSeal.SealedRound) + 1}, listSharedRounds(c.machine.GetView()))
}

// After a restore from backup, the lost history has already published the next round numbers' randomness.
func TestRepeatedRoundNumberHasNewRandomness(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	backup := encodeSnapshot(t, c.machine)
	require.Equal(t, 1, c.countRevealsDuring(250*time.Millisecond))
	lost := c.machine.GetCheckpoint()

	var err error
	c.machine, err = restoreSnapshot(c, backup)
	require.NoError(t, err)
	for id := 1; id <= 3; id++ {
		c.startDriver(id)
	}
	require.Equal(t, 1, c.countRevealsDuring(100*time.Millisecond))
	require.Equal(t, lost.Round, c.machine.GetCheckpoint().Round)
	require.NotEqual(t, lost.Signature, c.machine.GetCheckpoint().Signature)
}

func TestMinorityRevealsNothingAndMajorityResumes(t *testing.T) {
	// Under rules 4 the last windows of the stopped members permit one more seal.
	for version, expectedSealCount := range map[uint32]int{3: 4, 4: 1} {
		c := newClusterWithRules(t, 5, beacontest.InsecureCurve{}, version)
		c.advanceTime(time.Second)
		c.drivers[3], c.drivers[4], c.drivers[5] = nil, nil, nil
		require.Zero(t, c.countRevealsDuring(10*time.Second))
		require.Len(t, c.machine.GetView().UnsignedCheckpoints, expectedSealCount)

		c.startDriver(5)
		c.leaderID = 5
		require.GreaterOrEqual(t, c.countRevealsDuring(time.Second), expectedSealCount+3)
	}
}

func TestEpochIsSealedExactlyAtItsEnd(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	c.launchNetwork(130 * time.Millisecond)
	c.advanceTime(2*testEpochLength + time.Second)
	require.Len(t, c.settlements, 2)
	for _, settlement := range c.settlements {
		require.Equal(t, settlement.EpochEndMs, settlement.SettledAtMs)
	}
}

func TestMissedEpochsAreSettledInOrderAfterAnOutage(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.launchNetwork(time.Second)
	c.advanceTime(2 * time.Second)
	c.now = c.now.Add(20 * testEpochLength)
	c.advanceTime(time.Second)
	require.Len(t, c.settlements, 20)
	for index, settlement := range c.settlements {
		require.EqualValues(t, index+1, settlement.Epoch)
	}
}

func TestOneWrongClockNeitherAdvancesNorStopsLedgerTime(t *testing.T) {
	for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		for _, id := range []int{1, 2} {
			c := newCluster(t, 3, beacontest.InsecureCurve{})
			c.advanceTime(time.Second)
			c.clockOffsets[id] = offset
			require.GreaterOrEqual(t, c.countRevealsDuring(10*time.Second), 38)
			require.InDelta(t, int64(c.now), int64(c.machine.GetState().GetTime()), 2500)
		}
	}
}

func TestEachMemberChangeReplacesTheKeyAndKeepsTheRounds(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	for id := 1; id <= 3; id++ {
		publicKey := c.machine.GetCheckpoint().PublicKey
		c.drivers[id], c.leaderID = nil, id+1
		c.submitAsAdmin(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_ChangeLedgerMembers{
			ChangeLedgerMembers: &apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(id + 3), RemoveId: uint64(id)}}})
		c.startDriver(id + 3)
		require.Equal(t, 4, c.countRevealsDuring(time.Second))
		require.Nil(t, c.machine.GetBeaconState().Pending)
		require.NotEqual(t, publicKey, c.machine.GetCheckpoint().PublicKey)
	}
}

func TestSealedRoundIsSignedByTheKeyOfItsSeal(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	publicKey := beacon.GetPublicKey(c.machine.GetBeaconState())
	c.drivers[2], c.drivers[3] = nil, nil
	c.advanceTime(time.Second)
	lastRound := c.machine.GetView().SealedRound
	require.NotEmpty(t, c.machine.GetView().UnsignedCheckpoints)

	c.submitAsAdmin(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_ChangeLedgerMembers{
		ChangeLedgerMembers: &apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(4), RemoveId: 3}}})
	c.startDriver(4)
	require.Zero(t, c.countRevealsDuring(time.Second))
	require.True(t, beacon.IsApproved(c.machine.GetBeaconState()))
	require.Equal(t, publicKey, beacon.GetPublicKey(c.machine.GetBeaconState()))

	c.startDriver(2)
	c.advanceTime(time.Second)
	require.Greater(t, c.machine.GetState().GetRevealedRound(), lastRound)
	require.NotEqual(t, publicKey, c.machine.GetCheckpoint().PublicKey)
}

func FuzzReceiveReport(f *testing.F) {
	c := newCluster(f, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	c.drivers[2], c.drivers[3] = nil, nil
	c.advanceTime(time.Second)
	view := c.machine.GetView()
	seed, err := (&apiv1.MemberReport{ClockMs: 1 << 62, SessionId: 1, Shares: []*apiv1.RoundShare{{Round: view.UnsignedCheckpoints[0].Round}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = c.drivers[1].ReceiveReport(2, payload)
		actions, _ := c.drivers[1].Step(c.now, view, true)
		require.Empty(t, actions.Proposals)
	})
}
