package auditnode

import (
	"context"
	"iter"
	"sync"

	"github.com/streamjury/streamjury/internal/ledger/view"
)

// runForCurrentID calls run with the first ID other than 0 that getID finds in snapshots, and again with each other one
// once the previous call has returned. A relay or sponsor that registers again after a restore of the ledger may get
// another ID, and an audit core keeps its own for life.
func runForCurrentID(ctx context.Context, snapshots iter.Seq[*view.Snapshot], getID func(*view.Snapshot) uint32, run func(ctx context.Context, id uint32)) {
	var currentID uint32
	stopRun := func() {}
	defer func() { stopRun() }()
	for snapshot := range snapshots {
		id := getID(snapshot)
		if id == 0 || id == currentID {
			continue
		}
		stopRun()
		var task sync.WaitGroup
		runContext, cancel := context.WithCancel(ctx)
		currentID, stopRun = id, func() { cancel(); task.Wait() }
		task.Go(func() { run(runContext, id) })
	}
}
