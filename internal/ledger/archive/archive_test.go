package archive_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	ledgerhistory "github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	epochCount, streamCount, relayCount, caseCount = 5, 700, 70, 30

	acquitted = apiv1.Verdict_VERDICT_ACQUITTED
	slashed   = apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED
)

// memoryHistory has one record for each event, and a record without events after each of those.
type memoryHistory struct{ events []*apiv1.Event }

func (h *memoryHistory) getRecordCount() uint64 { return 2 * uint64(len(h.events)) }

func (h *memoryHistory) GetRootHash(recordCount uint64) (protocol.Hash, error) {
	if recordCount > h.getRecordCount() {
		return protocol.Hash{}, historystore.ErrOutOfRange
	}
	var tree ledgerhistory.Tree
	err := h.ScanRecords(0, recordCount, func(_ uint64, record []byte) error {
		tree.Append(record)
		return nil
	})
	return tree.GetRootHash(), err
}

func (h *memoryHistory) ScanRecords(startIndex, endIndex uint64, visit func(uint64, []byte) error) error {
	for index := startIndex; index < endIndex; index++ {
		outcome := &apiv1.Outcome{}
		if index%2 == 0 {
			outcome.Events = []*apiv1.Event{h.events[index/2]}
		}
		encoded, _ := outcome.MarshalVT()
		record, _ := (&apiv1.HistoryRecord{Outcome: encoded}).MarshalVT()
		if err := visit(index, record); err != nil {
			return err
		}
	}
	return nil
}

// newHistory closes six cases in each epoch. Stream s belongs to sponsor 1 + s%2, and pays relay 1 + s%relayCount.
func newHistory() *memoryHistory {
	history := &memoryHistory{}
	for epoch := uint64(1); epoch <= epochCount; epoch++ {
		for id := 6*epoch - 5; id <= 6*epoch; id++ {
			closed := &apiv1.Case{Id: id, AccusedId: uint32(1 + id%2), Verdict: acquitted}
			if id%3 == 0 {
				closed.Verdict, closed.SlashedAmount = slashed, 10
			}
			history.events = append(history.events, &apiv1.Event{Kind: &apiv1.Event_CaseClosed{CaseClosed: closed}})
		}
		settlement := &apiv1.Settlement{Epoch: epoch}
		for id := range uint32(relayCount) {
			settlement.Payments = append(settlement.Payments, &apiv1.Payment{RelayId: id + 1, Amount: epoch * streamCount / relayCount})
		}
		for id := uint32(1); id <= streamCount; id++ {
			settlement.Charges = append(settlement.Charges, &apiv1.StreamCharge{
				StreamId: id, SponsorId: 1 + id%2, Amount: epoch, Shortfall: 1, RelayIds: []uint32{1 + id%relayCount}, RelayAmounts: []uint64{epoch},
			})
		}
		history.events = append(history.events,
			&apiv1.Event{Kind: &apiv1.Event_EpochSettled{EpochSettled: settlement}},
			&apiv1.Event{Kind: &apiv1.Event_MembershipFrozen{MembershipFrozen: &apiv1.Membership{Epoch: epoch + 1}}})
	}
	return history
}

func openArchive(t *testing.T, fs vfs.FS, history archive.History) (_ *archive.Archive, closeArchive func()) {
	return runArchive(t, archive.Config{FS: fs, Directory: "archive", History: history, Logger: slog.New(slog.DiscardHandler)})
}

func runArchive(t *testing.T, config archive.Config) (_ *archive.Archive, closeArchive func()) {
	opened, err := archive.Open(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- opened.Run(ctx) }()
	return opened, func() {
		cancel()
		assert.NoError(t, <-done)
		assert.NoError(t, opened.Close())
	}
}

func newFilledArchive(t *testing.T) *archive.Archive {
	history := newHistory()
	filled, closeArchive := openArchive(t, vfs.NewMem(), history)
	t.Cleanup(closeArchive)
	for index := uint64(0); index < history.getRecordCount(); index += 2 {
		filled.Enqueue(index, index+1)
	}
	require.NoError(t, filled.WaitUntilCurrent(t.Context()))
	return filled
}

func collectPages[Element any](t *testing.T, size int, list func(archive.Page) ([]Element, uint64, error)) (all []Element) {
	for page := (archive.Page{Size: size}); ; {
		elements, nextCursor, err := list(page)
		require.NoError(t, err)
		require.LessOrEqual(t, len(elements), size)
		if all, page.Cursor = append(all, elements...), nextCursor; nextCursor == 0 {
			return all
		}
	}
}

func listStatementLines(
	source *archive.Archive, sponsorID protocol.SponsorID, streamID protocol.StreamID, epochs *apiv1.EpochRange, page archive.Page,
) (lines []*apiv1.StatementLine, nextCursor uint64, err error) {
	nextCursor, err = source.VisitCharges(sponsorID, streamID, epochs, page, func(epoch uint64, charge *apiv1.StreamCharge) {
		lines = append(lines, &apiv1.StatementLine{Epoch: epoch, Charge: charge.CloneVT()})
	})
	return lines, nextCursor, err
}

func TestEventsAreNumberedAlikeAfterARestartThatReplaysThem(t *testing.T) {
	history, fs := newHistory(), vfs.NewMem()
	first, closeFirst := openArchive(t, fs, history)
	first.Enqueue(0, history.getRecordCount()/2)
	require.NoError(t, first.WaitUntilCurrent(t.Context()))
	closeFirst()

	second, closeSecond := openArchive(t, fs, history)
	defer closeSecond()
	second.Enqueue(0, 10)
	second.Enqueue(4, 5)
	second.Enqueue(0, history.getRecordCount())
	require.NoError(t, second.WaitUntilCurrent(t.Context()))
	var events []*apiv1.Event
	for eventCount, _ := second.GetEventCount(); uint64(len(events)) < eventCount; {
		batch, err := second.ReadEvents(uint64(len(events))+1, true)
		require.NoError(t, err)
		events = append(events, batch...)
	}
	require.True(t, slices.EqualFunc(history.events, events, (*apiv1.Event).EqualVT))
}

func TestListClosedCasesFiltersAndPagesNewestFirst(t *testing.T) {
	filled := newFilledArchive(t)
	listIDs := func(accusedID protocol.RelayID, verdict apiv1.Verdict) (ids []uint64) {
		for _, closed := range collectPages(t, 4, func(page archive.Page) ([]*apiv1.Case, uint64, error) {
			return filled.ListClosedCases(accusedID, verdict, page)
		}) {
			ids = append(ids, closed.Id)
		}
		return ids
	}
	require.Len(t, listIDs(0, 0), caseCount)
	require.Len(t, listIDs(2, 0), caseCount/2)
	require.Equal(t, []uint64{30, 27, 24, 21, 18, 15, 12, 9, 6, 3}, listIDs(0, slashed))
	require.Equal(t, []uint64{27, 21, 15, 9, 3}, listIDs(2, slashed))
	require.Equal(t, listIDs(0, slashed), listIDs(0, apiv1.Verdict_VERDICT_EJECTED))
	require.Equal(t, listIDs(2, slashed), listIDs(2, apiv1.Verdict_VERDICT_EJECTED))
	require.Empty(t, listIDs(3, 0))

	closed, err := filled.GetClosedCase(9)
	require.NoError(t, err)
	require.Equal(t, slashed, closed.Verdict)
	closed, err = filled.GetClosedCase(caseCount + 1)
	require.NoError(t, err)
	require.Nil(t, closed)
}

func TestStatementsAndEarningsCoverEachChargeOnce(t *testing.T) {
	filled, epochs := newFilledArchive(t), &apiv1.EpochRange{FirstEpoch: 2, LastEpoch: 4}
	listLines := func(sponsorID protocol.SponsorID, streamID protocol.StreamID, size int) []*apiv1.StatementLine {
		return collectPages(t, size, func(page archive.Page) ([]*apiv1.StatementLine, uint64, error) {
			return listStatementLines(filled, sponsorID, streamID, epochs, page)
		})
	}
	lines := listLines(1, 0, 127)
	require.Len(t, lines, 3*streamCount/2)
	for index, line := range lines {
		require.EqualValues(t, 2+index/(streamCount/2), line.Epoch)
		require.EqualValues(t, 2+index%(streamCount/2)*2, line.Charge.StreamId)
	}
	require.Len(t, listLines(1, 512, 1), 3)
	require.Empty(t, listLines(2, 512, 1))

	earnings := collectPages(t, 2, func(page archive.Page) ([]*apiv1.Earning, uint64, error) {
		return filled.ListEarnings(epochs, page, &apiv1.Relay{Id: 33})
	})
	require.Len(t, earnings, 3)
	for index, earning := range earnings {
		require.EqualValues(t, 2+index, earning.Epoch)
		require.EqualValues(t, 33, earning.Payment.RelayId)
		require.Equal(t, slices.Repeat([]uint64{earning.Epoch}, streamCount/relayCount), earning.StreamAmounts)
	}
}

func TestSummariesCountEachEpochsOwnCases(t *testing.T) {
	filled := newFilledArchive(t)
	summaries := collectPages(t, 2, func(page archive.Page) ([]*apiv1.EpochSummary, uint64, error) {
		return filled.ListEpochSummaries(nil, page)
	})
	require.Len(t, summaries, epochCount)
	for index, summary := range summaries {
		expected := &apiv1.EpochSummary{
			Epoch: uint64(index + 1), TotalShortfall: streamCount, PaidRelayCount: relayCount, ChargedStreamCount: streamCount,
			ClosedCaseCount: 6, EjectionCount: 2, SlashedAmount: 20,
		}
		require.True(t, expected.EqualVT(summary), "summary is %v", summary)
	}
	reversed, _, err := filled.ListEpochSummaries(&apiv1.EpochRange{FirstEpoch: 4, LastEpoch: 2}, archive.Page{Size: 10})
	require.NoError(t, err)
	require.Empty(t, reversed)
}

func TestAbridgedSettlementGivesNoIncompleteStatement(t *testing.T) {
	history := newHistory()
	for _, event := range history.events {
		if settlement := event.GetEpochSettled(); settlement.GetEpoch() == 3 {
			settlement.Abridged, settlement.Charges = true, nil
		}
	}
	books, closeBooks := openArchive(t, vfs.NewMem(), history)
	defer closeBooks()
	books.Enqueue(0, history.getRecordCount())
	require.NoError(t, books.WaitUntilCurrent(t.Context()))
	visitEpochs := func(first, last uint64) error {
		_, err := books.VisitCharges(1, 0, &apiv1.EpochRange{FirstEpoch: first, LastEpoch: last}, archive.Page{Size: 10}, func(uint64, *apiv1.StreamCharge) {})
		return err
	}
	require.ErrorIs(t, visitEpochs(0, 0), archive.ErrChargesOmitted)
	require.ErrorContains(t, visitEpochs(2, 3), "epoch 3")
	require.NoError(t, visitEpochs(1, 2))
	require.NoError(t, visitEpochs(4, 0))

	earnings, _, err := books.ListEarnings(&apiv1.EpochRange{FirstEpoch: 2, LastEpoch: 3}, archive.Page{Size: 10}, &apiv1.Relay{Id: 1})
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{earnings[0].Abridged, earnings[1].Abridged})
}
