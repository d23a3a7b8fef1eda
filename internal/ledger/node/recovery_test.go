package node_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func shortenSnapshotInterval(_ protocol.ReplicaID, config *node.Config) {
	config.SnapshotIntervalBytes = 16 << 10
}

// startTransfers pays recipient one unit at a time from several goroutines. stop returns the acknowledged count.
func startTransfers(t *testing.T, cluster *ledgertest.Cluster, recipient identity.PublicKey) (getCount func() int64, stop func() int64) {
	var acknowledgedCount atomic.Int64
	var isStopping atomic.Bool
	var senders sync.WaitGroup
	for range 4 {
		sender := cluster.NewClient(identity.PrivateKey{})
		senders.Go(func() {
			for !isStopping.Load() {
				ctx, cancel := context.WithTimeout(context.Background(), ledgertest.Timeout)
				_, err := sender.Submit(ctx, cluster.AdminKey, ledgertest.NewTransfer(recipient, 1))
				if cancel(); !assert.NoError(t, err) {
					return
				}
				acknowledgedCount.Add(1)
				time.Sleep(5 * time.Millisecond) // Leaves CPU time on a slow machine for the other tests.
			}
		})
	}
	stop = func() int64 {
		isStopping.Store(true)
		senders.Wait()
		return acknowledgedCount.Load()
	}
	t.Cleanup(func() { stop() })
	return acknowledgedCount.Load, stop
}

func TestTransfersApplyExactlyOnceWhileLeadersStopAndLoseTheirDisks(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, AdjustNode: shortenSnapshotInterval})
	recipient := identity.GenerateKey().Public()
	getCount, stopTransfers := startTransfers(t, cluster, recipient)
	for _, stopNode := range []func(protocol.ReplicaID){cluster.StopNode, cluster.WipeNode, cluster.WipeNode} {
		leader := cluster.WaitForLeader()
		stopNode(leader)
		targetCount := getCount() + 100
		cluster.WaitUntil("transfers continue", func() bool { return getCount() > targetCount })
		cluster.StartNode(leader)
		cluster.WaitUntilServing(leader)
	}
	require.EqualValues(t, stopTransfers(), getBalance(t, cluster, recipient))
	for _, id := range cluster.GetRunningIDs() {
		requireValidExport(t, cluster, id)
	}
}

func TestEveryEpochIsSettledOnceAfterTheWholeLedgerWasDownForThreeEpochs(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Second})
	relay := n.relays[0]
	viewConfig := view.Config{Client: n.NewClient(relay.NodeKey), Filter: view.NewRelayFilter(relay.NodeKey.Public()), CachePath: filepath.Join(t.TempDir(), "view")}
	firstView := view.New(viewConfig)
	stopView := runInBackground(t, func(ctx context.Context) { assert.NoError(t, firstView.Run(ctx)) })
	before, err := firstView.WaitUntilReady(n.NewContext())
	require.NoError(t, err)
	stopView()

	ids := n.GetRunningIDs()
	for _, id := range ids {
		n.StopNode(id)
	}
	restartAt := time.Now().Add(3500 * time.Millisecond)
	restarted := runView(t, viewConfig)
	require.NotEmpty(t, before.Routes)
	require.Len(t, restarted.GetSnapshot().Routes, len(before.Routes), "a restarted relay knows its routes without the ledger")
	require.False(t, restarted.IsConnected())
	time.Sleep(time.Until(restartAt))
	for _, id := range ids {
		n.StartNode(id)
	}

	lastEpoch := before.Status.Epoch + 4
	_, err = restarted.WaitUntil(n.NewContext(), func(snapshot *view.Snapshot) bool { return snapshot.Status.SettledEpoch >= lastEpoch })
	require.NoError(t, err)
	for _, id := range ids {
		n.requireSettledOnce(id, lastEpoch)
	}
	requireValidExport(t, n.Cluster, ids[0])
}

func TestIsolatedNodeAnswersNothingAndItsWatchersMove(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{NodeCount: 3})
	isolated := n.WaitForLeader()
	publisherView := runView(t, view.Config{
		Client: n.NewClientWith(client.Config{PreferredNode: isolated}), Filter: view.NewPublisherFilter(n.publisherKey.Public()),
	})
	_, err := publisherView.WaitUntilReady(n.NewContext())
	require.NoError(t, err)

	n.Isolate(isolated)
	streamID := n.addStream("during the partition")
	ctx, cancel := context.WithTimeout(n.NewContext(), time.Second)
	defer cancel()
	_, err = newDirectClient(n.Cluster, isolated).GetStream(ctx, streamID)
	require.ErrorIs(t, err, client.ErrUnavailable, "a stale node must not answer NOT_FOUND")
	_, err = publisherView.WaitUntil(n.NewContext(), func(snapshot *view.Snapshot) bool { return snapshot.Routes[streamID] != nil })
	require.NoError(t, err)
	n.WaitUntil("the isolated node stops serving", func() bool { return !n.GetNodeStatus(isolated).GetServing() })

	n.Isolate()
	_, err = newDirectClient(n.Cluster, isolated).GetStream(n.NewContext(), streamID)
	require.NoError(t, err)
}

func TestReplacingEveryMemberReplacesTheBeaconKeyAndKeepsTheClients(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{NodeCount: 3, AdjustNode: shortenSnapshotInterval})
	before, err := n.Client.GetNetwork(n.NewContext())
	require.NoError(t, err)
	require.NotEmpty(t, before.BeaconPublicKey)

	var added protocol.ReplicaID
	for _, removed := range n.GetRunningIDs() {
		added = n.ReplaceMember(removed)
		n.WaitUntilServing(added)
		n.WaitUntil("key generation ends and the removed node leaves consensus", func() bool { return !n.GetNodeStatus(removed).GetServing() })
		n.WipeNode(removed)
	}

	epoch := n.GetStatus().Epoch + 1
	for _, relayView := range n.relayViews {
		_, err := relayView.WaitUntil(n.NewContext(), func(snapshot *view.Snapshot) bool { return snapshot.Status.SettledEpoch >= epoch })
		require.NoError(t, err, "a relay that knew only the genesis members follows the new ones")
	}
	after, err := n.Client.GetNetwork(n.NewContext())
	require.NoError(t, err)
	require.NotEqual(t, before.BeaconPublicKey, after.BeaconPublicKey)
	n.requireSettledOnce(added, epoch)
	requireValidExport(t, n.Cluster, added)
}

func TestBackupRestoresALedgerThatLostEveryDisk(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{NodeCount: 3})
	n.WaitForEpoch(2)
	recipient := identity.GenerateKey().Public()
	n.Fund(recipient, 70)
	var backup bytes.Buffer
	require.ErrorIs(t, n.NewClient(identity.GenerateKey()).Backup(n.NewContext(), &backup), client.ErrInvalidRequest)
	require.NoError(t, n.Client.Backup(n.NewContext(), &backup))
	n.Fund(recipient, 5)
	lostStreamID := n.addStream("after the backup")
	publisherView := runView(t, view.Config{Client: n.NewClient(identity.PrivateKey{}), Filter: view.NewPublisherFilter(n.publisherKey.Public())})
	_, err := publisherView.WaitUntil(n.NewContext(), func(snapshot *view.Snapshot) bool { return snapshot.Routes[lostStreamID] != nil })
	require.NoError(t, err)

	ids := n.GetRunningIDs()
	for _, id := range ids {
		n.StopNode(id)
	}
	restore := func(content []byte) error {
		_, err := node.RestoreBackup(n.Genesis, n.GetDirectory(1), machinestore.LineageOptions{Name: "restored", Backup: bytes.NewReader(content)})
		return err
	}
	require.ErrorContains(t, restore(backup.Bytes()), "expected it to be empty")
	for _, id := range ids {
		n.WipeNode(id)
	}
	require.Error(t, restore(backup.Bytes()[:backup.Len()-1]))
	require.NoError(t, restore(backup.Bytes()))
	for _, id := range ids {
		n.StartNode(id)
	}

	require.EqualValues(t, 70, getBalance(t, n.Cluster, recipient))
	_, err = publisherView.WaitUntil(n.NewContext(), func(snapshot *view.Snapshot) bool { return len(snapshot.Routes) == streamCount })
	require.NoError(t, err, "a view drops what the restored ledger lacks")
	epoch := n.GetStatus().Epoch
	n.WaitForEpoch(protocol.Epoch(epoch + 1))
	n.requireSettledOnce(ids[0], epoch)
	requireValidExport(t, n.Cluster, ids[1])
}

func TestDamagedArchiveIsRebuiltFromTheHistory(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{EpochLength: time.Second, AdjustNode: shortenSnapshotInterval})
	n.WaitForEpoch(3)
	request := &apiv1.ListStatementLinesRequest{SponsorId: uint32(n.sponsor.ID), Epochs: &apiv1.EpochRange{LastEpoch: 2}}
	expected, err := n.Client.ListStatementLines(n.NewContext(), request)
	require.NoError(t, err)

	n.StopNode(1)
	paths, err := filepath.Glob(filepath.Join(n.GetDirectory(1), "archive", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, []byte("damaged content"), 0o600))
	}
	n.StartNode(1)

	actual, err := n.Client.ListStatementLines(n.NewContext(), request)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(actual.Lines), streamCount, "the second settlement pays the first epoch if its reports were late")
	require.True(t, expected.EqualVT(actual))
}

func TestKeepAliveOfAnOverdueRelayIsAcknowledgedOnlyOnceRecorded(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{EpochLength: time.Minute})
	cluster.Launch()
	relay := cluster.AddRelay("127.0.0.1:1", 1000)
	require.NoError(t, cluster.NewClient(relay.NodeKey).KeepAlive(cluster.NewContext()))
	record, err := cluster.Client.GetRelay(cluster.NewContext(), relay.ID)
	require.NoError(t, err)
	require.False(t, record.Absent)
}
