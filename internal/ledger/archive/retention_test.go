package archive_test

import (
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestRetentionChangesNoAnswerThatItDoesNotRefuse(t *testing.T) {
	const retainedCount = 5
	ledger := recordRandomHistory(t, 13, 3)
	full, closeFull := openArchive(t, vfs.NewMem(), ledger)
	defer closeFull()
	pruned, closePruned := runArchive(t, archive.Config{
		FS: vfs.NewMem(), Directory: "archive", History: ledger, Logger: slog.New(slog.DiscardHandler), RetainedEpochCount: retainedCount,
	})
	defer closePruned()
	recordCount := uint64(len(ledger.outcomes))
	for _, index := range []*archive.Archive{full, pruned} {
		for step := range uint64(20) {
			index.Enqueue(recordCount*step/20, recordCount*(step+1)/20)
			require.NoError(t, index.WaitUntilCurrent(t.Context()))
		}
	}
	settledEpoch := ledger.GetStatus().SettledEpoch
	firstEpoch := pruned.GetFirstRetainedEpoch()
	require.Equal(t, settledEpoch-retainedCount+1, firstEpoch)
	require.Less(t, pruned.CountKeys(), full.CountKeys()/2)

	compareAnswers := func(isRefused bool, query func(*archive.Archive) (proto.Message, error)) {
		t.Helper()
		expected, err := query(full)
		require.NoError(t, err)
		if actual, err := query(pruned); isRefused {
			require.ErrorIs(t, err, archive.ErrNotRetained)
		} else {
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, actual))
		}
	}
	page, calendar := archive.Page{Size: math.MaxInt32}, figures.Calendar{LaunchTimeMs: ledger.GetStatus().LaunchTimeMs, EpochMs: ledger.GetParameters().EpochMs}
	compareAnswers(false, func(index *archive.Archive) (proto.Message, error) {
		cases, _, err := index.ListClosedCases(0, 0, page)
		require.NotEmpty(t, cases)
		return &apiv1.ListCasesResponse{Cases: cases}, err
	})
	eventCount, _ := full.GetEventCount()
	for sequence, isRefused := range map[uint64]bool{1: true, eventCount - 10: false} {
		compareAnswers(isRefused, func(index *archive.Archive) (proto.Message, error) {
			events, err := index.ReadEvents(sequence, false)
			return &apiv1.WatchEventsResponse{Events: events}, err
		})
	}
	for epoch := uint64(2); epoch <= settledEpoch; epoch++ {
		epochs, startMs := &apiv1.EpochRange{FirstEpoch: epoch}, calendar.GetEndMs(epoch-1)
		compareAnswers(false, func(index *archive.Archive) (proto.Message, error) {
			return index.GetSettlement(protocol.Epoch(epoch), false)
		})
		compareAnswers(false, func(index *archive.Archive) (proto.Message, error) { return index.GetMembership(protocol.Epoch(epoch)) })
		compareAnswers(epoch < firstEpoch, func(index *archive.Archive) (proto.Message, error) {
			lines, _, err := listStatementLines(index, 1, 0, epochs, page)
			return &apiv1.ListStatementLinesResponse{Lines: lines}, err
		})
		for id := range protocol.RelayID(5) {
			compareAnswers(epoch < firstEpoch, func(index *archive.Archive) (proto.Message, error) {
				earnings, _, err := index.ListEarnings(epochs, page, ledger.GetRelay(1+id))
				return &apiv1.ListEarningsResponse{Earnings: earnings}, err
			})
			if epoch >= firstEpoch {
				compareAnswers(false, func(index *archive.Archive) (proto.Message, error) {
					earnings, err := index.ListReductionContext(epoch, ledger.GetRelay(1+id))
					inputs := new(apiv1.ListEarningsResponse)
					for _, earning := range earnings {
						inputs.Earnings = append(inputs.Earnings, &apiv1.Earning{
							Payment: earning.Payment, UnobservedMs: earning.UnobservedMs,
							StreamIds: earning.StreamIds, StreamAmounts: earning.StreamAmounts, StreamChanges: earning.StreamChanges,
						})
					}
					return inputs, err
				})
			}
		}
		for _, key := range accountKeys {
			present := archive.Present{TimeMs: int64(ledger.GetTime()), RecordCount: recordCount, Holdings: figures.GetHoldings(ledger.State, key)}
			for _, period := range []*apiv1.Period{{StartMs: startMs}, {EndMs: startMs}} {
				compareAnswers(epoch < firstEpoch, func(index *archive.Archive) (proto.Message, error) {
					return index.GetStatement(archive.Book{Key: key}, period, present)
				})
			}
			compareAnswers(epoch < firstEpoch, func(index *archive.Archive) (proto.Message, error) {
				movements, _, err := index.ListMovements(archive.Book{Key: key}, &apiv1.Period{StartMs: startMs}, page)
				return &apiv1.ListMovementsResponse{Movements: movements}, err
			})
		}
	}
}
