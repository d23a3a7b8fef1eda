package ledgersim

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
)

// retentionSeedInterval selects the seeds whose nodes have a cold directory, and whose disks have passing read errors.
const retentionSeedInterval = 4

func (w *world) hasRetention() bool { return w.seed%retentionSeedInterval == 0 }

func (w *world) getRetention() historystore.Retention {
	if !w.hasRetention() {
		return historystore.Retention{}
	}
	return historystore.Retention{ColdDirectory: coldDirectory, Period: 2 * time.Second, SegmentBytes: historystore.DiskBlockBytes}
}

// scheduleCompaction does not wait for a snapshot as a node does, so a start may also depend on the cold directory.
func (p *process) scheduleCompaction() {
	p.schedule(p.world.drawDuration(0, 2*time.Second), func() {
		if ledger := p.machine.GetMachine().GetState(); ledger.GetRulesVersion() >= machinestore.SegmentRulesVersion {
			_ = p.machine.GetHistory().Compact(context.Background(), p.world.getRetention(), ledger.GetTime()) // A node only logs a failure.
		}
		p.scheduleCompaction()
	})
}

// readFault fails a share of the reads below a path.
type readFault struct {
	pathPrefix  string
	probability float64
}

func (d *disk) drawReadError(path string) bool {
	isFailing := d.readFault != nil && strings.HasPrefix(path, d.readFault.pathPrefix) && d.world.drawChance(d.readFault.probability)
	if isFailing && strings.HasPrefix(path, coldDirectory+"/") {
		d.world.counts["read error in a cold directory"]++
	}
	d.hasReadFailed = d.hasReadFailed || isFailing
	return isFailing
}

// failReads makes reads fail for a while on any number of nodes, some of which restart. No node counts as having lost data.
func (f *faultInjector) failReads() {
	w := f.world
	fault := &readFault{drawOne(w.scheduler, coldDirectory, historyDirectory, replicaDirectory, "/"), drawOne(w.scheduler, 1, 0.3, 0.03)}
	duration, nodeProbability := w.drawDuration(0, 4*time.Second), drawOne(w.scheduler, 0.3, 1)
	if w.drawChance(0.5) { // That leaves a scrub the time and the peers to fetch old records.
		fault, duration, nodeProbability = &readFault{coldDirectory + "/", 1}, w.drawDuration(0, 12*time.Second), 0.4
	}
	for _, n := range f.listNodes() {
		if !w.drawChance(nodeProbability) {
			continue
		}
		w.record("read errors", "node", n.id, "path", fault.pathPrefix, "probability", fault.probability, "duration", duration)
		faulty, checkCopies := n.disk, n.watchIntactCopies()
		faulty.readFault, faulty.checkCopies = fault, checkCopies
		if w.drawChance(0.5) {
			n.kill()
			w.schedule(w.drawDuration(0, duration), n.start)
		}
		w.schedule(duration, func() {
			if faulty.readFault == fault {
				faulty.readFault = nil
			}
			checkCopies()
		})
	}
}

// intactCopies is what a disk gives when every read succeeds.
type intactCopies struct {
	// recordCount counts the history's records before the first bad one, and commitIndex is the stored one of the log.
	recordCount, commitIndex uint64
}

func (d *disk) measureIntactCopies(image vfs.FS) intactCopies {
	tree, _ := d.readHistory(image, ^uint64(0))
	store, err := storage.Open(image, replicaDirectory, d.world.networkID)
	d.world.requireNoError(err)
	stored, _ := store.Read(slog.New(slog.DiscardHandler))
	return intactCopies{tree.GetRecordCount(), stored.HardState.Commit}
}

// watchIntactCopies returns the check that the node still has everything that it has synced now, unless a fault destroys it.
func (n *node) watchIntactCopies() (check func()) {
	watched, damageCount := n.disk, n.disk.damageCount
	if n.hasLostData {
		return func() {}
	}
	before := watched.measureIntactCopies(watched.files.CrashClone(vfs.CrashCloneCfg{}))
	return func() {
		if n.disk != watched || watched.damageCount != damageCount {
			return
		}
		if after := watched.measureIntactCopies(watched.copyFiles()); after.recordCount < before.recordCount || after.commitIndex < before.commitIndex {
			n.world.fail("intact copy", "node %d had %+v before its read errors, and has %+v", n.id, before, after)
		}
	}
}

func (d *disk) hasSegments() bool {
	return slices.ContainsFunc(d.listFiles(), func(path string) bool { return strings.HasPrefix(path, historyDirectory+"/layout") })
}
