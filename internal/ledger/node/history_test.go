package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/verifier"
)

// administeredLedger is a ledger with the actions of its administrator, and one account that shows what it remembers.
type administeredLedger struct {
	*ledgertest.Cluster
	t       *testing.T
	account identity.PublicKey
}

func startAdministeredLedger(t *testing.T, config ledgertest.Config) *administeredLedger {
	t.Parallel()
	return &administeredLedger{Cluster: ledgertest.Start(t, config), t: t, account: identity.GenerateKey().Public()}
}

func forEachNode(action func(protocol.ReplicaID), ids ...protocol.ReplicaID) {
	for _, id := range ids {
		action(id)
	}
}

// copyDirectories stops the nodes, and returns the function that stops one of them and puts its copy back.
func (l *administeredLedger) copyDirectories(ids ...protocol.ReplicaID) (rollBack func(protocol.ReplicaID)) {
	copies := map[protocol.ReplicaID]string{}
	for _, id := range ids {
		l.StopNode(id)
		copies[id] = l.t.TempDir()
		require.NoError(l.t, os.CopyFS(copies[id], os.DirFS(l.GetDirectory(id))))
	}
	return func(id protocol.ReplicaID) {
		l.WipeNode(id)
		require.NoError(l.t, os.CopyFS(l.GetDirectory(id), os.DirFS(copies[id])))
	}
}

func (l *administeredLedger) requireBalance(expected protocol.Amount, ids ...protocol.ReplicaID) {
	l.t.Helper()
	for _, id := range ids {
		balance, err := newDirectClient(l.Cluster, id).GetBalance(l.NewContext(), l.account)
		require.NoError(l.t, err)
		require.Equal(l.t, expected, balance, "balance on node %d", id)
	}
}

func (l *administeredLedger) waitForObstacle(id protocol.ReplicaID, expected string) {
	l.t.Helper()
	l.WaitUntil("the node reports: "+expected, func() bool {
		status := l.GetNodeStatus(id)
		require.False(l.t, status.GetServing())
		return strings.Contains(status.GetRecoveryObstacle(), expected)
	})
}

func (l *administeredLedger) takeBackup() []byte {
	var backup bytes.Buffer
	require.NoError(l.t, l.Client.Backup(l.NewContext(), &backup))
	return backup.Bytes()
}

func (l *administeredLedger) salvageNode(id protocol.ReplicaID) []byte {
	l.StopNode(id)
	var backup bytes.Buffer
	_, err := node.SalvageDirectory(l.Genesis, l.GetDirectory(id), "", l.t.TempDir(), slog.New(slog.DiscardHandler), &backup)
	require.NoError(l.t, err)
	return backup.Bytes()
}

// restoreBackup empties the directories of ids, restores on the first and starts them.
func (l *administeredLedger) restoreBackup(backup []byte, lostIDs []protocol.ReplicaID, ids ...protocol.ReplicaID) {
	forEachNode(l.WipeNode, ids...)
	_, err := node.RestoreBackup(l.Genesis, l.GetDirectory(ids[0]), machinestore.LineageOptions{Name: "second", Backup: bytes.NewReader(backup), LostMemberIDs: lostIDs})
	require.NoError(l.t, err)
	forEachNode(l.StartNode, ids...)
}

func (l *administeredLedger) verifyExport(known *verifier.Checkpoint) (*verifier.Report, error) {
	var export bytes.Buffer
	require.NoError(l.t, l.NewClient(l.AdminKey).Export(l.NewContext(), &export))
	return verifier.Verify(l.NewContext(), &export, verifier.Options{KnownCheckpoint: known})
}

// waitForSnapshots returns once each node has a local snapshot of at least 20 records, and so no longer rewrites them.
func (l *administeredLedger) waitForSnapshots() {
	for _, id := range l.GetRunningIDs() {
		l.WaitUntil("the node has saved a snapshot", func() bool {
			paths, err := filepath.Glob(filepath.Join(l.GetDirectory(id), "replica", "snapshot-*"))
			require.NoError(l.t, err)
			return len(paths) == 1 && filepath.Base(paths[0]) > "snapshot-00000000000000000040"
		})
	}
}

// damageRecord alters the last byte of the record's frame, and returns its offset.
func (l *administeredLedger) damageRecord(id protocol.ReplicaID, recordIndex uint64) int {
	file, err := os.OpenFile(filepath.Join(l.GetDirectory(id), "history", "records"), os.O_RDWR, 0)
	require.NoError(l.t, err)
	var frames []byte
	for index := range recordIndex + 1 {
		record, err := history.ReadFrame(file, index)
		require.NoError(l.t, err)
		frames = history.AppendFrame(frames, index, record)
	}
	_, err = file.WriteAt([]byte{^frames[len(frames)-1]}, int64(len(frames)-1))
	require.NoError(l.t, errors.Join(err, file.Close()))
	return len(frames) - 1
}

// startGrownLedger grows 3 nodes to 7 and then funds the account with 5000. rollBack returns a founder to before both.
func startGrownLedger(t *testing.T, adjustNode func(protocol.ReplicaID, *node.Config)) (l *administeredLedger, rollBack func(protocol.ReplicaID)) {
	l = startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Minute, AdjustNode: adjustNode})
	rollBack = l.copyDirectories(1, 2, 3)
	forEachNode(l.StartNode, 1, 2, 3)
	for range 4 {
		added := l.ReplaceMember(0)
		l.WaitUntil("the added node votes", func() bool { return l.GetNodeStatus(added).GetVoter() })
	}
	l.WaitUntil("a newer member has stored introductions", func() bool {
		content, _ := os.ReadFile(filepath.Join(l.GetDirectory(7), "replica", "introductions"))
		return bytes.Count(content, l.GetMember(7).NodeKey) == 6
	})
	l.Fund(l.account, 5000)
	return l, rollBack
}

func TestIsolatedFoundersOnOldDirectoriesWaitForTheNewerMembers(t *testing.T) {
	l, rollBack := startGrownLedger(t, func(_ protocol.ReplicaID, config *node.Config) {
		config.MembershipPath = config.DataDirectory + ".membership"
	})
	l.Isolate(1, 2, 3)
	forEachNode(rollBack, 1, 2, 3)
	forEachNode(l.StartNode, 1, 2, 3)
	forEachNode(func(id protocol.ReplicaID) { l.waitForObstacle(id, "the membership file of member") }, 1, 2, 3)
	l.Isolate()
	l.requireBalance(5000, 1, 2, 3)
}

// Without a membership file the founders are as after a rollback of their whole hosts.
func TestForkOfIsolatedFoundersIsRefusedByInformedClientsAndStopsOnContact(t *testing.T) {
	l, rollBack := startGrownLedger(t, nil)
	l.requireBalance(5000, 4, 5, 6, 7)
	l.Isolate(1, 2, 3)
	forEachNode(rollBack, 1, 2, 3)
	forEachNode(l.StartNode, 1, 2, 3)
	l.WaitUntilServing(1, 2, 3)
	balance, err := l.NewClientWith(client.Config{Members: l.Client.Members(), PreferredNode: 1}).GetBalance(l.NewContext(), l.account)
	require.NoError(t, err)
	require.EqualValues(t, 5000, balance)

	// The newer members reach only one follower, whose word the other founders do not take.
	l.IsolateWithBridge(protocol.ReplicaID(l.GetNodeStatus(1).GetLeaderId()%3+1), 1, 2, 3)
	for id := protocol.ReplicaID(1); id <= 3; id++ {
		l.WaitUntil("the founder reports the fork", func() bool {
			return strings.Contains(l.GetNodeStatus(id).GetRecoveryObstacle(), "the ledger is forked")
		})
		_, err := newRawClient(l.Cluster, id).GetAccount(l.NewContext(), &apiv1.GetAccountRequest{Key: l.account.Bytes()})
		require.Error(t, err)
	}
	l.Isolate()
	l.requireBalance(5000, 4, 5, 6, 7)
	l.StopNode(1)
	l.StartNode(1)
	require.ErrorContains(t, l.TryStopNode(1), "holds a fork of the ledger")

	forEachNode(l.WipeNode, 1, 2, 3)
	forEachNode(l.StartNode, 1, 2, 3)
	l.requireBalance(5000, 1, 2, 3)
}

func TestRestoreKeepsTheIntactHistoryOrRefusesTheSalvagesOfAFork(t *testing.T) {
	l, rollBack := startGrownLedger(t, nil)
	founderIDs, newerIDs := []protocol.ReplicaID{1, 2, 3}, []protocol.ReplicaID{4, 5, 6, 7}
	l.requireBalance(5000, newerIDs...)
	forEachNode(l.StopNode, newerIDs...)
	forEachNode(rollBack, founderIDs...)
	// Each restart raises the term of the fork, which must not outrank the intact history.
	for range 3 {
		forEachNode(l.StopNode, founderIDs...)
		forEachNode(l.StartNode, founderIDs...)
		l.WaitUntilServing(founderIDs...)
	}
	_, err := newDirectClient(l.Cluster, 1).Submit(l.NewContext(), l.AdminKey, ledgertest.NewTransfer(l.account, 1))
	require.NoError(t, err)
	l.requireBalance(1, founderIDs...)
	forEachNode(l.StartNode, newerIDs...)
	getMarkerPath := func(id protocol.ReplicaID) string { return filepath.Join(l.GetDirectory(id), "replica", "forked") }
	for _, id := range founderIDs {
		l.WaitUntil("the founder is marked as forked", func() bool {
			_, err := os.Stat(getMarkerPath(id))
			return err == nil
		})
	}
	forEachNode(l.StopNode, l.GetRunningIDs()...)

	backups := map[protocol.ReplicaID][]byte{}
	for _, id := range newerIDs {
		backups[id] = l.salvageNode(id)
	}
	for _, id := range founderIDs {
		_, err := node.SalvageDirectory(l.Genesis, l.GetDirectory(id), "", t.TempDir(), slog.New(slog.DiscardHandler), new(bytes.Buffer))
		require.ErrorContains(t, err, "holds a fork")
		require.NoError(t, os.Remove(getMarkerPath(id)))
		backups[id] = l.salvageNode(id)
	}
	selectBackup := func(ids ...protocol.ReplicaID) (machinestore.BackupSelection, error) {
		var files []machinestore.BackupFile
		for _, id := range ids {
			files = append(files, machinestore.BackupFile{Name: fmt.Sprint(id), Content: bytes.NewReader(backups[id])})
		}
		return machinestore.SelectBackup(l.Genesis, nil, files)
	}
	for _, ids := range [][]protocol.ReplicaID{{1, 2, 3, 4, 5, 6, 7}, {7, 6, 5, 4, 3, 2, 1}, {1, 4, 5, 6, 7}, {1, 2, 3, 4}} {
		_, err := selectBackup(ids...)
		require.ErrorContains(t, err, "the files hold different histories", "salvages of nodes %v", ids)
	}
	selection, err := selectBackup(newerIDs...)
	require.NoError(t, err)
	selected, err := io.ReadAll(selection.Selected.Content)
	require.NoError(t, err)
	l.restoreBackup(selected, nil, slices.Concat(founderIDs, newerIDs)...)
	l.requireBalance(5000, slices.Concat(founderIDs, newerIDs)...)
}

func TestFoundersOfAGrownLedgerRejoinFromEmptyAndOldDirectories(t *testing.T) {
	l, rollBack := startGrownLedger(t, nil)
	l.Isolate(1, 2, 3)
	forEachNode(l.WipeNode, 1, 2, 3)
	forEachNode(l.StartNode, 1, 2, 3)
	l.waitForObstacle(1, "no voter holds a history")
	l.Isolate()
	l.requireBalance(5000, 1, 2, 3)

	forEachNode(l.StopNode, 4, 5, 6, 7)
	forEachNode(rollBack, 1, 2, 3)
	forEachNode(l.StartNode, 5, 6, 7, 1, 2)
	// Node 1's disk does not list node 4, so it has learned of it through an introduction.
	l.waitForObstacle(1, "no answer from voters [3 4]")
	forEachNode(l.StartNode, 3, 4)
	l.requireBalance(5000, 1, 2, 3)
}

func TestDamagedRecordOnEveryNodeIsRepairedFromPeers(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, AdjustNode: shortenSnapshotInterval})
	l.Fund(l.account, 777)
	l.waitForSnapshots()
	for _, isRestarted := range []bool{false, true} {
		forEachNode(func(id protocol.ReplicaID) { l.damageRecord(id, uint64(id)) }, 1, 2, 3)
		if isRestarted {
			forEachNode(l.StopNode, 1, 2, 3)
			forEachNode(l.StartNode, 1, 2, 3)
		}
		forEachNode(func(id protocol.ReplicaID) { requireValidExport(t, l.Cluster, id) }, 1, 2, 3)
		l.requireBalance(777, 1, 2, 3)
	}
}

func TestScrubContinuesAfterARecordThatEveryNodeLacks(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, AdjustNode: shortenSnapshotInterval})
	l.waitForSnapshots()
	l.StopNode(1)
	forEachNode(func(id protocol.ReplicaID) { l.damageRecord(id, 2) }, 2, 3)
	path := filepath.Join(l.GetDirectory(1), "history", "records")
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := l.damageRecord(1, 10)
	l.damageRecord(1, 2)
	l.StartNode(1)
	l.WaitUntil("the later record is repaired", func() bool {
		content, err := os.ReadFile(path)
		return err == nil && content[offset] == intact[offset]
	})
	require.True(t, l.GetNodeStatus(1).GetHistoryDamaged())
}

func TestScrubFindsDamageThatOnlyABackupRepairs(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		shortenSnapshotInterval(id, config)
		config.ScrubInterval = time.Millisecond
	}})
	l.waitForSnapshots()
	var export bytes.Buffer
	require.NoError(t, l.Client.Export(l.NewContext(), &export))
	for index, source := range [][]byte{l.takeBackup(), export.Bytes()} {
		l.damageRecord(1, 2)
		l.WaitUntil("the scrub finds the damage", func() bool { return l.GetNodeStatus(1).GetHistoryDamaged() })
		l.Fund(l.account, 1)
		l.StopNode(1)
		repairCount, err := node.RepairDirectory(l.Genesis, l.GetDirectory(1), "", slog.New(slog.DiscardHandler), bytes.NewReader(source))
		require.NoError(t, err)
		require.EqualValues(t, 1, repairCount)
		l.StartNode(1)
		requireValidExport(t, l.Cluster, 1)
		l.requireBalance(protocol.Amount(index+1), 1)
	}
}

func TestRestoreStartsALineageThatOldDirectoriesClientsAndVerifyNotice(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3})
	backup := l.takeBackup()
	l.Fund(l.account, 5000)
	l.Launch()
	abandoned, err := l.verifyExport(nil)
	require.NoError(t, err)
	watcher, ctx, watchResults := l.NewClient(identity.PrivateKey{}), l.NewContext(), make(chan error, 2)
	go func() {
		watchResults <- watcher.WatchEvents(ctx, &apiv1.WatchEventsRequest{FirstSequence: 1}, func(sequence uint64, _ *apiv1.Event) error {
			if sequence == 1 {
				watchResults <- nil
			}
			return nil
		})
	}()
	require.NoError(t, <-watchResults)
	rollBack := l.copyDirectories(3)
	l.restoreBackup(backup, nil, 1, 2, 3)
	l.Fund(l.account, 17)
	require.ErrorIs(t, <-watchResults, client.ErrHistoryChanged)

	l.WaitUntilServing(1, 2)
	rollBack(3)
	l.StartNode(3)
	l.waitForObstacle(3, "holds lineage second")
	_, err = l.verifyExport(&abandoned.LastCheckpoint)
	require.ErrorIs(t, err, verifier.ErrHistoryChanged)
	require.ErrorContains(t, err, `lineage "second" continues a backup`)
	l.WipeNode(3)
	l.StartNode(3)
	l.requireBalance(17, 3)
}

func TestRollbackOfEveryDiskIsRefusedByClientsAndByANewerDirectory(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3})
	rollBack := l.copyDirectories(1, 2, 3)
	forEachNode(l.StartNode, 1, 2, 3)
	l.Fund(l.account, 5000)
	require.NoError(t, l.Client.Export(l.NewContext(), new(bytes.Buffer)))
	abandoned, err := l.verifyExport(nil)
	require.NoError(t, err)
	l.GetStatus() // The client has now seen a signed checkpoint after the transfer.
	l.requireBalance(5000, 3)
	rollForward := l.copyDirectories(3)

	forEachNode(rollBack, 1, 2, 3)
	forEachNode(l.StartNode, 1, 2, 3)
	l.WaitUntilServing(1, 2, 3)
	l.WaitUntil("the fork is longer than the abandoned history", func() bool {
		return l.GetNodeStatus(1).GetHead().GetRecordCount() > abandoned.LastCheckpoint.RecordCount+20
	})
	l.WaitUntil("the client reports the fork", func() bool {
		ctx, cancel := context.WithTimeout(l.NewContext(), time.Second)
		defer cancel()
		_, err := l.Client.GetBalance(ctx, l.account)
		require.ErrorIs(t, err, client.ErrUnavailable)
		return errors.Is(err, client.ErrHistoryChanged)
	})
	_, err = l.verifyExport(&abandoned.LastCheckpoint)
	require.ErrorContains(t, err, "it records no restore")

	rollForward(3)
	l.StartNode(3)
	l.WaitUntil("the node stops", func() bool {
		require.False(t, l.GetNodeStatus(3).GetServing())
		return l.HasFailed(3)
	})
	require.Regexp(t, "history differs from the majority|contradicts this replica|conflict with committed entry", l.TryStopNode(3).Error())

	l.restoreBackup(l.salvageNode(1), nil, 1, 2, 3)
	require.Zero(t, getBalance(t, l.Cluster, l.account), "the client follows an explicit restore")
}

func TestLostHostAndTwoRestartsLoseNothing(t *testing.T) {
	var lostIDs []protocol.ReplicaID
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 5, EpochLength: time.Minute, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.LostMemberIDs = lostIDs
	}})
	l.Fund(l.account, 70)
	l.WipeNode(5)
	forEachNode(l.StopNode, 1, 2)
	forEachNode(l.StartNode, 1, 2)
	l.waitForObstacle(1, "no answer from voters [5]")

	lostIDs = []protocol.ReplicaID{5}
	forEachNode(l.StopNode, 1, 2)
	forEachNode(l.StartNode, 1, 2)
	l.requireBalance(70, 1, 2, l.ReplaceMember(5))
	report, err := l.verifyExport(nil)
	require.NoError(t, err)
	require.Len(t, report.Lineages, 1)
}

func TestOneDirectoryRestoresALedgerThatLostMostHostsAndKeys(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3})
	l.Fund(l.account, 70)
	before, err := l.verifyExport(nil)
	require.NoError(t, err)
	l.requireBalance(70, 1)
	forEachNode(l.WipeNode, 2, 3)
	l.restoreBackup(l.salvageNode(1), []protocol.ReplicaID{2, 3}, 1)
	l.Client = newDirectClient(l.Cluster, 1) // No second member can confirm an answer.
	for _, lostID := range []protocol.ReplicaID{2, 3} {
		l.requireBalance(70, l.ReplaceMember(lostID))
	}

	_, err = l.verifyExport(&before.LastCheckpoint)
	require.ErrorIs(t, err, verifier.ErrUnvouchedLineage)
	published, err := l.Client.GetCheckpoint(l.NewContext())
	require.NoError(t, err)
	report, err := l.verifyExport(&verifier.Checkpoint{RecordCount: published.RecordCount, RootHash: verifier.Hash(published.RootHash)})
	require.NoError(t, err)
	require.True(t, slices.EqualFunc([]string{"genesis", "second"}, report.Lineages, func(name string, lineage verifier.Lineage) bool { return lineage.Name == name }))
}

func TestSalvageReplaysTheHistoryWhenTheSnapshotAndLogAreGone(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{AdjustNode: shortenSnapshotInterval})
	l.Fund(l.account, 70)
	requireValidExport(t, l.Cluster, 1)
	l.StopNode(1)
	require.NoError(t, os.RemoveAll(filepath.Join(l.GetDirectory(1), "replica")))
	l.StartNode(1)
	l.waitForObstacle(1, "no voter holds a history")
	l.restoreBackup(l.salvageNode(1), nil, 1)
	l.requireBalance(70, 1)
	requireValidExport(t, l.Cluster, 1)
}
