package machinestore

import (
	"context"
	"io"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
)

// SegmentRulesVersion is the first version of the rules that no release without segments can run. Until it is active, such
// a release may have to open the history again.
const SegmentRulesVersion = 4

// compactReceived keeps a long catch-up or restore within the retention, so it needs no more disk than a running node. It
// ignores a failure, which loses nothing, and which the node's own compaction reports. finalRulesVersion is that of the
// history's end if ledger is not there yet, or 0.
func (c Config) compactReceived(store *historystore.Store, ledger *machine.Machine, finalRulesVersion uint32) {
	if max(finalRulesVersion, ledger.GetState().GetRulesVersion()) >= SegmentRulesVersion {
		_ = store.Compact(context.Background(), c.Retention, ledger.GetState().GetTime())
	}
}

// compactingReader calls compact after each intervalBytes.
type compactingReader struct {
	source                   io.Reader
	compact                  func()
	intervalBytes, readBytes int64
}

func (r *compactingReader) Read(buffer []byte) (int, error) {
	if r.readBytes >= r.intervalBytes {
		r.readBytes = 0
		r.compact()
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.intervalBytes)])
	r.readBytes += int64(count)
	return count, err
}
