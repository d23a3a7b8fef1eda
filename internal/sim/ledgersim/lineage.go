package ledgersim

import (
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/durable"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
)

// initializeHistory does what `ledger init` does, on one node. Until the others have recovered, that node holds the only
// copy.
func (w *world) initializeHistory() {
	first := drawOne(w.scheduler, w.nodes...)
	store, err := storage.Open(first.disk.files, replicaDirectory, w.networkID)
	w.requireNoError(err)
	ledger, err := durable.Open(durable.Config{Genesis: w.genesis, Directory: historyDirectory, FS: first.disk.files, Curve: w.curve})
	w.requireNoError(err)
	lineage, err := ledger.StartLineage(store, durable.LineageOptions{ID: w.random.Uint64() | 1, Name: "genesis", Now: w.getTrueTime()})
	w.requireNoError(err)
	w.requireNoError(store.Close())
	w.requireNoError(w.model.reference.Apply(machine.EncodeLineage(lineage)).Ignored)
	w.model.appendEntry(1, nil)
	for _, n := range w.nodes {
		n.hasLostData = n != first
	}
}
