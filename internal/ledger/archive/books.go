package archive

import (
	"cmp"
	"errors"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/figures"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxCachedBooks holds the totals of ten times the full scale's owners, so that a settlement reads none from disk.
const maxCachedBooks = 1 << 16

// Book identifies a sequence of movements: those of a key's holdings, or those that a sponsor's claims caused.
type Book struct {
	Key       identity.PublicKey
	SponsorID protocol.SponsorID
}

func (b Book) encodeKey(prefix table, numbers ...uint64) []byte {
	return slices.Concat(encodeKey(prefix, uint64(b.SponsorID)), b.Key[:], encodeNumbers(numbers...))
}

func (b Book) hasHolding(holding *apiv1.Holding) bool {
	return b.SponsorID == 0 && string(holding.GetAccountKey()) == string(b.Key[:])
}

// Present is the ledger's state at one instant, which the archive must already include.
type Present struct {
	TimeMs      int64
	RecordCount uint64
	Holdings    figures.Holdings
}

// appendBooks appends each book that lists movement.
func appendBooks(books []Book, movement *apiv1.Movement) []Book {
	for _, holding := range [...]*apiv1.Holding{movement.Source, movement.Destination} {
		if key := holding.GetAccountKey(); len(key) == len(identity.PublicKey{}) && !slices.Contains(books, Book{Key: identity.PublicKey(key)}) {
			books = append(books, Book{Key: identity.PublicKey(key)})
		}
	}
	if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_PAY_WITHHOLDING {
		books = append(books, Book{SponsorID: protocol.SponsorID(movement.SponsorId)})
	}
	return books
}

// addMovements dates a settlement's movements within their epoch, so that a range of epochs is also a period.
func (w *recordWriter) addMovements(eventTimeMs int64, movements []*apiv1.Movement) {
	lines := map[Book][]*apiv1.DatedMovement{}
	var books []Book
	for _, movement := range movements {
		line := &apiv1.DatedMovement{TimeMs: eventTimeMs, RecordIndex: w.recordIndex, Movement: movement}
		if endMs, isSettled := w.epochEndsMs[movement.Epoch]; isSettled {
			line.TimeMs = endMs - 1
		}
		line.TimeMs = max(line.TimeMs, w.progress.LastMovementMs)
		w.progress.LastMovementMs, books = line.TimeMs, appendBooks(books[:0], movement)
		for _, book := range books {
			lines[book] = append(lines[book], line)
		}
	}
	for book, added := range lines {
		w.extendBook(book, added)
	}
}

func (w *recordWriter) extendBook(book Book, lines []*apiv1.DatedMovement) {
	totals := w.archive.cachedTotals[book]
	if totals == nil {
		var err error
		totals, err = w.archive.getTotalsBefore(book, math.MaxInt64, 0)
		w.err, w.archive.cachedTotals[book] = errors.Join(w.err, err), totals
	}
	lineCount := totals.MovementCount
	for chunk := range slices.Chunk(lines, movementsPerValue) {
		lineCount += uint64(len(chunk))
		w.setMessage(book.encodeKey(movementTable, lineCount), &apiv1.ListMovementsResponse{Movements: chunk})
	}
	for index, line := range lines {
		movement := line.Movement
		totals.MovementCount++
		if book.SponsorID != 0 {
			totals.WithheldPay += movement.Amount
		}
		if book.hasHolding(movement.Source) {
			ensureTotal(ensureHolding(totals, movement.Source.Kind), movement.Kind).Debit += movement.Amount
		}
		if book.hasHolding(movement.Destination) {
			ensureTotal(ensureHolding(totals, movement.Destination.Kind), movement.Kind).Credit += movement.Amount
		}
		if index+1 == len(lines) || lines[index+1].TimeMs != line.TimeMs {
			w.setMessage(book.encodeKey(totalsTable, uint64(line.TimeMs), w.recordIndex+1), totals)
		}
	}
}

func ensureHolding(statement *apiv1.AccountStatement, kind apiv1.HoldingKind) *apiv1.HoldingStatement {
	index, found := slices.BinarySearchFunc(statement.Holdings, kind,
		func(holding *apiv1.HoldingStatement, kind apiv1.HoldingKind) int {
			return cmp.Compare(holding.Kind, kind)
		})
	if !found {
		statement.Holdings = slices.Insert(statement.Holdings, index, &apiv1.HoldingStatement{Kind: kind})
	}
	return statement.Holdings[index]
}

func ensureTotal(holding *apiv1.HoldingStatement, kind apiv1.MovementKind) *apiv1.MovementTotal {
	index, found := slices.BinarySearchFunc(holding.Totals, kind,
		func(total *apiv1.MovementTotal, kind apiv1.MovementKind) int { return cmp.Compare(total.Kind, kind) })
	if !found {
		holding.Totals = slices.Insert(holding.Totals, index, &apiv1.MovementTotal{Kind: kind})
	}
	return holding.Totals[index]
}

// getTotalsBefore sums the book's movements before timeMs, and those at timeMs in the first recordCount records.
func (a *Archive) getTotalsBefore(book Book, timeMs int64, recordCount uint64) (*apiv1.AccountStatement, error) {
	totals := &apiv1.AccountStatement{}
	err := a.scan(book.encodeKey(totalsTable), book.encodeKey(totalsTable, uint64(timeMs), recordCount), descending,
		func(_, value []byte) (bool, error) { return false, totals.UnmarshalVT(value) })
	return totals, err
}

// GetStatement takes three lookups for a period of any length. It derives the opening and closing amounts from the
// present ones, so a network that began under rules 1, without movements, needs no record of its holdings at the
// upgrade. The period must not be negative or reversed.
func (a *Archive) GetStatement(book Book, period *apiv1.Period, present Present) (_ *apiv1.AccountStatement, err error) {
	current, _ := a.getProgress()
	clampTime := func(timeMs int64) int64 { return min(max(timeMs, current.BooksStartMs), present.TimeMs+1) }
	getTotals := func(timeMs int64) *apiv1.AccountStatement {
		var recordCount uint64
		if timeMs > present.TimeMs {
			timeMs, recordCount = present.TimeMs, present.RecordCount
		}
		totals, readErr := a.getTotalsBefore(book, timeMs, recordCount)
		err = errors.Join(err, readErr)
		return totals
	}
	period = &apiv1.Period{StartMs: clampTime(period.GetStartMs()), EndMs: clampTime(cmp.Or(period.GetEndMs(), math.MaxInt64))}
	atStart, atEnd, atPresent := getTotals(period.StartMs), getTotals(period.EndMs), getTotals(math.MaxInt64)

	statement := &apiv1.AccountStatement{
		Period: period, MovementCount: atEnd.MovementCount - atStart.MovementCount, WithheldPay: atEnd.WithheldPay - atStart.WithheldPay,
	}
	for kind, amount := range present.Holdings {
		// Running totals may wrap around; their differences are still exact.
		holding, first, last := ensureHolding(statement, kind), ensureHolding(atStart, kind), ensureHolding(atEnd, kind)
		initialAmount := amount - sumChanges(ensureHolding(atPresent, kind))
		holding.OpeningAmount, holding.ClosingAmount = initialAmount+sumChanges(first), initialAmount+sumChanges(last)
		for _, total := range last.Totals {
			if earlier := ensureTotal(first, total.Kind); !earlier.EqualVT(total) {
				holding.Totals = append(holding.Totals, &apiv1.MovementTotal{Kind: total.Kind, Credit: total.Credit - earlier.Credit, Debit: total.Debit - earlier.Debit})
			}
		}
	}
	return statement, err
}

func sumChanges(holding *apiv1.HoldingStatement) (change uint64) {
	for _, total := range holding.Totals {
		change += total.Credit - total.Debit
	}
	return change
}

// GetBooksStartMs returns the time at which the network activated rules 2, or 0 if it has not or began with them.
func (a *Archive) GetBooksStartMs() int64 {
	current, _ := a.getProgress()
	return current.BooksStartMs
}

// ListMovements lists the lines that GetStatement sums, oldest first. The cursor is a line's index in the book.
func (a *Archive) ListMovements(book Book, period *apiv1.Period, page Page) (lines []*apiv1.DatedMovement, nextCursor uint64, err error) {
	atStart, err := a.getTotalsBefore(book, period.GetStartMs(), 0)
	if err != nil {
		return nil, 0, err
	}
	firstIndex, endMs := max(page.Cursor, atStart.MovementCount), cmp.Or(period.GetEndMs(), math.MaxInt64)
	err = a.scan(book.encodeKey(movementTable, firstIndex), book.encodeKey(movementTable, math.MaxUint64), ascending, func(key, value []byte) (bool, error) {
		chunk := &apiv1.ListMovementsResponse{}
		if err := chunk.UnmarshalVT(value); err != nil {
			return false, err
		}
		chunkStart := decodeNumber(key, len(key)/8-1) - uint64(len(chunk.Movements))
		for offset, line := range chunk.Movements {
			switch index := chunkStart + uint64(offset); {
			case index < firstIndex:
			case line.TimeMs >= endMs:
				return false, nil
			case len(lines) == page.Size:
				nextCursor = index
				return false, nil
			default:
				lines = append(lines, line)
			}
		}
		return true, nil
	})
	return lines, nextCursor, err
}
