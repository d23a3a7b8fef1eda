package machine_test

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestMemberThatNeverStartsCostsNoFaultTolerance(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	c.launchNetwork(time.Second)
	c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(4)}))
	c.advanceTime(2 * time.Second)
	c.drivers[3] = nil
	require.Positive(t, c.countRevealsDuring(2*testEpochLength))
	require.Len(t, c.settlements, 2)

	c.startDriver(4)
	require.Positive(t, c.countRevealsDuring(testEpochLength))
	require.Len(t, c.machine.GetBeaconState().Active.Holders, 4)
}

func TestMemberThatNeverStartsKeepsNoLaterOneOutOfTheBeacon(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	for id := 4; id <= 7; id++ {
		c.advanceTime(2 * time.Second)
		c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(id)}))
		if id != 4 {
			c.startDriver(id)
		}
	}
	c.advanceTime(5 * time.Second)
	c.drivers[2], c.drivers[3] = nil, nil
	c.advanceTime(2 * time.Second)
	require.Positive(t, c.countRevealsDuring(testEpochLength))
}

// Five members that all run tolerate two crashes.
func TestMemberThatNeverStartsCostsNoFaultToleranceAfterLaterAdditions(t *testing.T) {
	for name, firstStartedID := range map[string]int{"one of six": 5, "two of seven": 6} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, beacontest.InsecureCurve{})
			for id := 4; id <= firstStartedID+1; id++ {
				c.advanceTime(2 * time.Second)
				c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(id)}))
				if id >= firstStartedID {
					c.startDriver(id)
				}
			}
			c.advanceTime(5 * time.Second)
			c.drivers[3] = nil
			c.advanceTime(2 * time.Second)
			require.Positive(t, c.countRevealsDuring(5*time.Second), "a majority of all members runs")

			c.drivers[2] = nil
			c.advanceTime(2 * time.Second)
			require.Positive(t, c.countRevealsDuring(testEpochLength), "three of the five started members run")
		})
	}
}

func TestLostMemberKeepsNoReplacementOutOfTheBeaconAfterARestore(t *testing.T) {
	c := newCluster(t, 5, beacontest.InsecureCurve{})
	c.advanceTime(2 * time.Second)
	c.drivers[3], c.drivers[4], c.drivers[5] = nil, nil, nil
	restore, err := machine.DecodeEntry(machine.EncodeLineage(&apiv1.Lineage{
		Id: 1, Name: "restored", FirstRecordIndex: c.machine.GetRecordCount(), StartedAtMs: 1, NewKeyHolderIds: []uint64{1, 2},
	}))
	require.NoError(t, err)
	require.NoError(t, c.machine.ApplyDecoded(restore).Ignored)
	for id := 6; id <= 7; id++ {
		c.advanceTime(2 * time.Second)
		c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(id), RemoveId: uint64(id - 3)}))
		c.startDriver(id)
	}
	c.advanceTime(5 * time.Second)
	c.drivers[2] = nil
	c.advanceTime(2 * time.Second)
	require.Positive(t, c.countRevealsDuring(testEpochLength))
}

func TestRemovalDoesNotBringBackAMemberThatHasLeftTheBeacon(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(4), RemoveId: 3}))
	// Member 4 stops after its first report, so members 1 and 2 alone approve the new key.
	for _, id := range []protocol.ReplicaID{1, 2} {
		require.NoError(t, c.drivers[id].ReceiveReport(4, nil))
	}
	c.advanceTime(5 * time.Second)
	require.Equal(t, []uint64{1, 2, 4}, listParticipantIDs(c))
	require.NotContains(t, c.machine.GetBeaconState().Active.ApproverIds, uint64(4))

	c.drivers[3] = nil
	c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{RemoveId: 4}))
	require.Positive(t, c.countRevealsDuring(5*time.Second))
	require.Equal(t, []uint64{1, 2}, listParticipantIDs(c))
}

func listParticipantIDs(c *cluster) (ids []uint64) {
	for _, member := range beacon.ListParticipants(c.machine.GetBeaconState()) {
		ids = append(ids, member.Id)
	}
	return ids
}

func TestRemovalUndoesAReplacementOnlyIfTheNewMemberNeverStarted(t *testing.T) {
	for name, test := range map[string]struct {
		// addedIDs each replace the member before them. The last one is then removed.
		addedIDs    []int
		isStarted   bool
		expectedIDs []uint64
	}{
		"never started":      {[]int{4}, false, []uint64{1, 2, 3}},
		"two never started":  {[]int{4, 5}, false, []uint64{1, 2, 3}},
		"started, then lost": {[]int{4}, true, []uint64{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, beacontest.InsecureCurve{})
			c.advanceTime(time.Second)
			var lastID int
			for _, lastID = range test.addedIDs {
				c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(lastID), RemoveId: uint64(lastID - 1)}))
				c.advanceTime(2 * time.Second)
			}
			if test.isStarted {
				c.startDriver(lastID)
				c.advanceTime(2 * time.Second)
				c.drivers[lastID] = nil
				// A restore that discards the key also discards its approvals.
				c.applyEntry(machine.EncodeLineage(&apiv1.Lineage{
					Id: 1, Name: "restored", FirstRecordIndex: c.machine.GetRecordCount(), StartedAtMs: 1, NewKeyHolderIds: []uint64{1, 2},
				}))
				c.advanceTime(2 * time.Second)
			}
			var snapshot bytes.Buffer
			require.NoError(t, c.machine.CaptureSnapshot().Write(&snapshot))
			var err error
			c.machine, err = machine.ReadSnapshot(c.genesis, c.curve, bufio.NewReader(&snapshot))
			require.NoError(t, err)

			c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{RemoveId: uint64(lastID)}))
			require.Positive(t, c.countRevealsDuring(2*time.Second))
			require.Equal(t, test.expectedIDs, listParticipantIDs(c))
		})
	}
}
