package archive_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/figures"
)

const (
	feeRecordCount, recordsPerRound = 3000, 700

	balanceKind = apiv1.HoldingKind_HOLDING_KIND_BALANCE
)

// newFeeHistory burns fees of one account in most records. One has no event, and one is too large to refer to.
func newFeeHistory() *recordedLedger {
	ledger := new(recordedLedger)
	for index := range feeRecordCount {
		moved := new(apiv1.Movements)
		for offset := range 1 + index%3 {
			moved.Movements = append(moved.Movements, &apiv1.Movement{
				Kind: apiv1.MovementKind_MOVEMENT_KIND_TRANSACTION_FEE, Amount: uint64(1 + index + offset),
				Source: &apiv1.Holding{Kind: balanceKind, AccountKey: accountKeys[0].Bytes()}, Destination: &apiv1.Holding{Kind: apiv1.HoldingKind_HOLDING_KIND_BURNED},
			})
		}
		events := []*apiv1.Event{{TimeMs: getRoundTimeMs(index), Kind: &apiv1.Event_MoneyMoved{MoneyMoved: moved}}}
		switch index {
		case 100:
			events = nil
		case 200:
			moved.Movements = slices.Repeat(moved.Movements, 100)
		}
		ledger.outcomes = append(ledger.outcomes, &apiv1.Outcome{Events: events})
	}
	return ledger
}

func getRoundTimeMs(recordIndex int) int64 { return int64(1000 + recordIndex/recordsPerRound) }

func openFeeArchive(t *testing.T, recordCount uint64) (*archive.Archive, *recordedLedger) {
	ledger := newFeeHistory()
	opened, closeArchive := openArchive(t, vfs.NewMem(), ledger)
	t.Cleanup(closeArchive)
	opened.Enqueue(0, recordCount)
	require.NoError(t, opened.WaitUntilCurrent(t.Context()))
	return opened, ledger
}

func TestStatementExcludesRecordsAfterThePresent(t *testing.T) {
	opened, ledger := openFeeArchive(t, feeRecordCount)
	for recordCount := 1; recordCount <= feeRecordCount; recordCount += 25 {
		movements, spent := (&recordedLedger{outcomes: ledger.outcomes[:recordCount]}).listMovements(), uint64(0)
		for _, movement := range movements {
			spent += movement.Amount
		}
		present := archive.Present{TimeMs: getRoundTimeMs(recordCount - 1), RecordCount: uint64(recordCount), Holdings: figures.Holdings{balanceKind: 0}}
		present.GenesisHoldings = figures.Holdings{balanceKind: spent}
		statement, err := opened.GetStatement(archive.Book{Key: accountKeys[0]}, nil, present)
		require.NoError(t, err)
		require.Len(t, movements, int(statement.MovementCount))
		require.Equal(t, spent, statement.Holdings[0].OpeningAmount, "recordCount %d", recordCount)
		require.Zero(t, statement.Holdings[0].ClosingAmount, "recordCount %d", recordCount)
		require.Zero(t, statement.Holdings[0].UnexplainedAmount, "recordCount %d", recordCount)
	}
}

func TestStatementShowsAMissingMovement(t *testing.T) {
	opened, ledger := openFeeArchive(t, feeRecordCount)
	const genesisBalance, unrecordedFee = 1 << 30, 3
	balance := uint64(genesisBalance - unrecordedFee)
	for _, movement := range ledger.listMovements() {
		balance -= movement.Amount
	}
	statement, err := opened.GetStatement(archive.Book{Key: accountKeys[0]}, nil, archive.Present{
		TimeMs: getRoundTimeMs(feeRecordCount), RecordCount: feeRecordCount,
		Holdings: figures.Holdings{balanceKind: balance}, GenesisHoldings: figures.Holdings{balanceKind: genesisBalance},
	})
	require.NoError(t, err)
	require.EqualValues(t, genesisBalance, statement.Holdings[0].OpeningAmount)
	require.EqualValues(t, -unrecordedFee, statement.Holdings[0].UnexplainedAmount)
}

func TestSmallRecordsAreReadBackFromAnyIndex(t *testing.T) {
	opened, ledger := openFeeArchive(t, feeRecordCount)
	var expected []*apiv1.Event
	for _, outcome := range ledger.outcomes {
		expected = append(expected, outcome.Events...)
	}
	for _, firstIndex := range []int{0, 1, 99, 100, 198, 199, 200, 1223, 1224, len(expected) - 1} {
		for rest := expected[firstIndex:]; len(rest) > 0; {
			batch, err := opened.ReadEvents(uint64(1+len(expected)-len(rest)), false)
			require.NoError(t, err)
			require.NotEmpty(t, batch)
			require.True(t, slices.EqualFunc(rest[:len(batch)], batch, (*apiv1.Event).EqualVT), "firstIndex %d", firstIndex)
			rest = rest[len(batch):]
		}
	}
	lines := collectPages(t, 128, func(page archive.Page) ([]*apiv1.DatedMovement, uint64, error) {
		return opened.ListMovements(archive.Book{Key: accountKeys[0]}, nil, page)
	})
	require.True(t, slices.EqualFunc(lines, ledger.listMovements(), func(line *apiv1.DatedMovement, movement *apiv1.Movement) bool {
		return line.Movement.EqualVT(movement) && line.TimeMs == getRoundTimeMs(int(line.RecordIndex))
	}))
}

func TestWatchDoesNotWaitForTheEndOfTheRound(t *testing.T) {
	opened, _ := openFeeArchive(t, 1)
	_, advanced := opened.GetEventCount()
	opened.Enqueue(1, 2)
	<-advanced
	eventCount, _ := opened.GetEventCount()
	require.EqualValues(t, 2, eventCount)
}
