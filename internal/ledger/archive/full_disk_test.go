package archive_test

import (
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/protocol"
)

// endlessHistory closes one large case in each record, until isEnded is set.
type endlessHistory struct{ isEnded atomic.Bool }

func (*endlessHistory) GetRootHash(uint64) (protocol.Hash, error) { return protocol.Hash{}, nil }

func (h *endlessHistory) ScanRecords(startIndex, endIndex uint64, visit func(uint64, []byte) error) error {
	for index := startIndex; index < endIndex; index++ {
		if h.isEnded.Load() {
			return syscall.ECANCELED
		}
		closed := &apiv1.Case{Id: index + 1, AccusedId: 1, Verdict: acquitted, Panels: []*apiv1.Panel{{Seats: make([]uint32, 1<<14)}}}
		outcome, _ := (&apiv1.Outcome{Events: []*apiv1.Event{{Kind: &apiv1.Event_CaseClosed{CaseClosed: closed}}}}).MarshalVT()
		record, _ := (&apiv1.HistoryRecord{Outcome: outcome}).MarshalVT()
		if err := visit(index, record); err != nil {
			return err
		}
	}
	return nil
}

func TestFullDiskEndsARebuild(t *testing.T) {
	history := new(endlessHistory)
	defer history.isEnded.Store(true)
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && !history.isEnded.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	opened, err := archive.Open(archive.Config{FS: fileSystem, Directory: "archive", History: history, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	opened.Enqueue(0, math.MaxInt32)
	opened.WakeIndexer()
	result := make(chan error, 1)
	go func() { result <- opened.Run(t.Context()) }()
	select {
	case err := <-result:
		require.ErrorIs(t, err, syscall.ENOSPC)
	case <-time.After(2 * time.Minute):
		require.FailNow(t, "Run did not return after a failed flush")
	}
}
