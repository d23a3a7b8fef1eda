package machine_test

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
)

// runShortHistory returns a cluster whose entries are of every kind.
func runShortHistory(t testing.TB) *cluster {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.launchNetwork(time.Second)
	c.advanceTime(time.Second)
	c.applyEntry(machine.EncodePresence(1, nil))
	c.submitAsAdmin(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_ChangeLedgerMembers{
		ChangeLedgerMembers: &apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(4)}}})
	c.advanceTime(time.Second)
	return c
}

func encodeSnapshot(t testing.TB, source *machine.Machine) []byte {
	var encoded bytes.Buffer
	require.NoError(t, source.CaptureSnapshot().Write(&encoded))
	return encoded.Bytes()
}

func restoreSnapshot(c *cluster, encoded []byte) (*machine.Machine, error) {
	return machine.ReadSnapshot(c.genesis, c.curve, bufio.NewReader(bytes.NewReader(encoded)))
}

func TestReplayThroughSnapshotsGivesTheSameState(t *testing.T) {
	c := runShortHistory(t)
	replica, err := machine.New(c.genesis, c.curve)
	require.NoError(t, err)
	for _, entry := range c.entries {
		replica, err = restoreSnapshot(c, encodeSnapshot(t, replica))
		require.NoError(t, err)
		replica.Apply(entry)
	}
	require.Equal(t, encodeSnapshot(t, c.machine), encodeSnapshot(t, replica))
}

func TestRepeatedAndInvalidEntriesChangeNothing(t *testing.T) {
	c := runShortHistory(t)
	expected := encodeSnapshot(t, c.machine)
	for _, entry := range append(c.entries, nil, []byte{0xff}, machine.EncodeTransaction(&apiv1.Transaction{})) {
		if decoded, _ := machine.DecodeEntry(entry); decoded.Message.GetPresence() != nil {
			continue // A repeated presence report is a new observation.
		}
		applied := c.machine.Apply(entry)
		require.Error(t, applied.Ignored)
		require.Nil(t, applied.Record)
	}
	require.Equal(t, expected, encodeSnapshot(t, c.machine))
}

func TestSnapshotOfAnotherVersionOrNetworkIsRejected(t *testing.T) {
	c := runShortHistory(t)
	_, err := machine.ReadSnapshot(machinetest.NewGenesis(5, testEpochLength), c.curve, bufio.NewReader(bytes.NewReader(encodeSnapshot(t, c.machine))))
	require.Error(t, err)
	snapshot := c.machine.CaptureSnapshot()
	snapshot.Header.FormatVersion = 2
	var encoded bytes.Buffer
	require.NoError(t, snapshot.Write(&encoded))
	_, err = restoreSnapshot(c, encoded.Bytes())
	require.ErrorContains(t, err, "format_version is 2, expected 1")
}

func FuzzApply(f *testing.F) {
	c := runShortHistory(f)
	snapshot := encodeSnapshot(f, c.machine)
	for _, entry := range c.entries {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		replica, err := restoreSnapshot(c, snapshot)
		require.NoError(t, err)
		if replica.Apply(entry).Ignored != nil {
			require.Equal(t, snapshot, encodeSnapshot(t, replica))
		}
		require.NoError(t, replica.GetState().CheckInvariants())
	})
}

func FuzzRestoreSnapshot(f *testing.F) {
	c := runShortHistory(f)
	f.Add(encodeSnapshot(f, c.machine))
	f.Fuzz(func(_ *testing.T, encoded []byte) { _, _ = restoreSnapshot(c, encoded) })
}
