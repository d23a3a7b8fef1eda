package ledgersim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

// openOffline opens a stopped node's files as the administrator's commands do.
func (w *world) openOffline(files vfs.FS) (*machinestore.Machine, *storage.Store) {
	store, err := storage.Open(files, replicaDirectory, w.networkID)
	w.requireNoError(err)
	ledger, err := machinestore.Open(machinestore.Config{Genesis: w.genesis, Directory: historyDirectory, FS: files, Curve: w.curve})
	w.requireNoError(err)
	return ledger, store
}

// startLineage does what `ledger restore` does, or `ledger init` for a nil backup, while every node is stopped. It
// returns the node that holds the only copy until the others have recovered.
func (w *world) startLineage(backup io.Reader) *node {
	firstDisk := newDisk(w)
	ledger, store := w.openOffline(firstDisk.files)
	lineageID := w.random.Uint64() | 1
	voterIDs, err := ledger.StartLineage(store, machinestore.LineageOptions{ID: lineageID, Name: "simulated", Now: w.getTrueTime(), Backup: backup})
	w.requireNoError(errors.Join(err, store.Close()))

	w.model = newModel(w, lineageID)
	w.requireNoError(ledger.GetHistory().ScanRecords(0, ledger.GetMachine().GetRecordCount(), func(_ uint64, encoded []byte) error {
		record := new(apiv1.HistoryRecord)
		w.requireNoError(record.UnmarshalVT(encoded))
		entry, err := machine.DecodeEntry(record.Entry)
		w.model.checkApplied(entry, w.model.reference.ApplyDecoded(entry))
		return err
	}))
	w.model.appendEntry(1, nil)

	members := w.listMembers()
	first := drawOne(w.scheduler, slices.DeleteFunc(slices.Clone(members), func(n *node) bool { return !slices.Contains(voterIDs, n.id) })...)
	for _, n := range w.nodes {
		n.disk, n.hasLostData, n.isRetired, n.introductions = newDisk(w), n != first, !slices.Contains(members, n), nil
	}
	first.disk = firstDisk
	return first
}

// restoreLedger stops every node and continues from salvaged directories, of a majority or of fewer, or from an old copy
// of one.
func (f *faultInjector) restoreLedger() {
	w := f.world
	if f.isChangingMembers || f.countNodesWithLostData() > f.getMinoritySize() || !w.drawChance(0.3) {
		return
	}
	isLossless := f.isLedgerSettled() && w.drawChance(0.5)
	survivors := w.listMembers()
	w.random.Shuffle(len(survivors), func(i, j int) { survivors[i], survivors[j] = survivors[j], survivors[i] })
	images := []*vfs.MemFS{drawOne(w.scheduler, append(slices.Clip(survivors[0].oldDisks), survivors[0].disk.files)...)}
	if isLossless {
		images = nil
		for _, n := range survivors[:len(survivors)/2+1] {
			images = append(images, n.disk.files)
		}
	}
	backup := w.salvageNewest(images)
	if backup == nil {
		return
	}
	for _, n := range w.nodes {
		n.endClone()
		n.cutPower()
		n.oldDisks = append(n.oldDisks, n.disk.files)
	}
	abandoned := w.model.reference
	first := w.startLineage(backup)
	w.record("restore", "node", first.id, "lossless", isLossless)
	if isLossless {
		w.checkRestoreContains(first, abandoned)
	}
	f.smallestVoterSet, f.foundersNeedMemberList = min(f.smallestVoterSet, len(w.listMembers())), true
	if stale := drawOne(w.scheduler, f.listNodes()...); stale != first {
		stale.disk.rollBack(stale.oldDisks[len(stale.oldDisks)-1])
	}
	for _, n := range f.listNodes() {
		n.maxRulesVersion = state.MaxRulesVersion
		f.scheduleStart(n)
	}
}

// salvageNewest returns the most up-to-date backup of the synced part of images, or nil if one of them gives none.
func (w *world) salvageNewest(images []*vfs.MemFS) io.Reader {
	var files []machinestore.BackupFile
	for index, image := range images {
		ledger, store := w.openOffline(image.CrashClone(vfs.CrashCloneCfg{}))
		backup := new(bytes.Buffer)
		if err := ledger.Salvage(store, w.logger, backup); errors.Is(err, historystore.ErrAwaitsRepair) || ledger.GetMachine().GetRecordCount() == 0 {
			return nil
		} else {
			w.requireNoError(err)
		}
		files = append(files, machinestore.BackupFile{Name: fmt.Sprint("image ", index), Content: bytes.NewReader(backup.Bytes())})
	}
	selection, err := machinestore.SelectBackup(w.genesis, w.curve, files)
	w.requireNoError(err)
	return selection.Selected.Content
}

// checkRestoreContains checks that the restored history begins with everything that any node had applied.
func (w *world) checkRestoreContains(restored *node, abandoned *machine.Machine) {
	w.counts["lossless restore"]++
	if root, err := restored.disk.computeHistoryRoot(abandoned.GetRecordCount()); err != nil || root != abandoned.GetRootHash() {
		w.fail("restore", "the directories of a majority gave a history without the %d applied records: %v", abandoned.GetRecordCount(), err)
	}
}

// replaceAbandonedDirectory is the administrator's response to a node on a directory from before a restore.
func (p *process) replaceAbandonedDirectory() {
	p.world.record("start on an abandoned lineage", "node", p.node.id)
	p.schedule(p.world.drawDuration(time.Second, 4*time.Second), func() {
		p.node.endClone()
		p.node.kill()
		p.node.disk = newDisk(p.world)
		p.node.start()
	})
}
