package archive

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// maxCachedBooks holds the totals of ten times the full scale's owners, so that a settlement reads none from disk.
const maxCachedBooks = 1 << 16

// Book identifies a sequence of movements: those of a key's holdings, or those that a sponsor's claims caused.
type Book struct {
	Key       identity.PublicKey
	SponsorID protocol.SponsorID
}

func (b *Book) encodeKey(timeMs, lineCount uint64) []byte {
	return slices.Concat(encodeKey(bookTable, uint64(b.SponsorID)), b.Key[:], encodeNumbers(timeMs, lineCount))
}

func (b *Book) hasHolding(holding *apiv1.Holding) bool {
	return b.SponsorID == 0 && string(holding.GetAccountKey()) == string(b.Key[:])
}

// Present is the ledger's state at one instant, which the archive must already include.
type Present struct {
	TimeMs      int64
	RecordCount uint64
	Holdings    figures.Holdings
	// GenesisHoldings are the key's holdings in the genesis.
	GenesisHoldings figures.Holdings
	RulesVersion    uint32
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

// getTotalsBefore sums the book's movements before timeMs, and those at timeMs in the first recordCount records.
func (a *Archive) getTotalsBefore(book Book, timeMs int64, recordCount uint64) (sums totals, err error) {
	lastKey := book.encodeKey(uint64(timeMs), min(recordCount, 1)*math.MaxUint64)
	err = a.scanChunks(book.encodeKey(0, 0), lastKey, descending, func(found chunk) (bool, error) {
		laterIndex := slices.IndexFunc(found.lines, func(line chunkLine) bool { return found.timeMs == timeMs && line.recordIndex >= recordCount })
		if laterIndex == 0 {
			return true, nil
		} else if sums = found.totals; laterIndex < 0 {
			return false, nil
		}
		for _, line := range found.lines[laterIndex:] {
			movement, err := a.readMovement(line)
			if err != nil {
				return false, err
			}
			sums.addMovement(&book, movement, -1)
		}
		return false, nil
	})
	return sums, err
}

// GetStatement takes four lookups for a period of any length. The opening and closing amounts are the genesis plus the
// movements, and any difference to the present holdings is reported. A network that began under rules 1 has no record of its
// holdings at the upgrade, so its amounts are derived from the present ones. The period must not be negative or reversed.
// It lists the holdings that the key has had by the period's end, or by the activation of rules 5 if that is later: earlier
// rules list the present ones, and the activation must not change that.
//
// A period that is still open ends at present.TimeMs, or one millisecond later if it has a movement of that time.
func (a *Archive) GetStatement(book Book, period *apiv1.Period, present Present) (_ *apiv1.AccountStatement, err error) {
	current := a.getProgress()
	clampTime := func(timeMs int64) int64 { return min(max(timeMs, current.BooksStartMs), present.TimeMs+1) }
	getTotals := func(timeMs int64) totals {
		var recordCount uint64
		if timeMs > present.TimeMs {
			timeMs, recordCount = present.TimeMs, present.RecordCount
		}
		sums, readErr := a.getTotalsBefore(book, timeMs, recordCount)
		err = errors.Join(err, readErr)
		return sums
	}
	period = &apiv1.Period{StartMs: clampTime(period.GetStartMs()), EndMs: clampTime(cmp.Or(period.GetEndMs(), math.MaxInt64))}
	// The totals before the first movement are zero, so such a statement needs no retained start.
	if err = a.checkRetainedTime(period.EndMs); period.StartMs > current.FirstMovementMs {
		err = a.checkRetainedTime(period.StartMs)
	}
	atStart, atEnd, atPresent := getTotals(period.StartMs), getTotals(period.EndMs), getTotals(math.MaxInt64)
	if period.EndMs > present.TimeMs && getTotals(present.TimeMs).movementCount == atPresent.movementCount {
		period = &apiv1.Period{StartMs: min(period.StartMs, present.TimeMs), EndMs: present.TimeMs}
	}

	_, activationMs, activationErr := a.GetHistoryOnlyActivation()
	atListing := atEnd
	if err = errors.Join(err, activationErr); activationMs > period.EndMs {
		atListing = getTotals(activationMs)
	}

	statement := &apiv1.AccountStatement{
		Period: period, MovementCount: atEnd.movementCount - atStart.movementCount, WithheldPay: atEnd.withheldPay - atStart.withheldPay,
	}
	for _, number := range slices.Sorted(maps.Keys(apiv1.HoldingKind_name)) {
		kind := apiv1.HoldingKind(number)
		initialAmount, derivedAmount := present.GenesisHoldings[kind], present.Holdings[kind]-atPresent.sumChanges(kind)
		if current.BooksStartMs != 0 {
			initialAmount = derivedAmount
		}
		_, isListed := present.Holdings[kind]
		if present.RulesVersion >= figures.HistoryOnlyRulesVersion {
			isListed = derivedAmount != 0 || atListing.hasHolding(kind)
		}
		if !isListed {
			continue
		}
		statement.Holdings = append(statement.Holdings, &apiv1.HoldingStatement{
			Kind: kind, OpeningAmount: initialAmount + atStart.sumChanges(kind), ClosingAmount: initialAmount + atEnd.sumChanges(kind),
			Totals: atEnd.listChanges(atStart, kind), UnexplainedAmount: int64(derivedAmount - initialAmount),
		})
	}
	return statement, err
}

// hasHolding counts a relay's stake, bond and held pay from the first movement of any of them, as figures.GetHoldings does.
func (t *totals) hasHolding(kind apiv1.HoldingKind) bool {
	kinds := []apiv1.HoldingKind{apiv1.HoldingKind_HOLDING_KIND_STAKE, apiv1.HoldingKind_HOLDING_KIND_BOND, apiv1.HoldingKind_HOLDING_KIND_HELD_PAY}
	if !slices.Contains(kinds, kind) {
		kinds = []apiv1.HoldingKind{kind}
	}
	return kind == apiv1.HoldingKind_HOLDING_KIND_BALANCE ||
		slices.ContainsFunc(kinds, func(related apiv1.HoldingKind) bool { return len(t.listChanges(totals{}, related)) > 0 })
}

// GetHistoryOnlyActivation returns the first epoch under figures.HistoryOnlyRulesVersion, and the time of that activation.
// Both are 0 if the history has no such activation.
func (a *Archive) GetHistoryOnlyActivation() (epoch uint64, timeMs int64, err error) {
	value, err := a.getValue(encodeKey(activationTable, figures.HistoryOnlyRulesVersion))
	return decodeNumber(value, 0), int64(decodeNumber(value, 1)), err
}

// GetBooksStartMs returns the time at which the network activated rules 2, or 0 if it has not or began with them.
func (a *Archive) GetBooksStartMs() int64 {
	current := a.getProgress()
	return current.BooksStartMs
}

// ListMovements lists the lines that GetStatement sums, oldest first. The cursor is a line's index in the book.
func (a *Archive) ListMovements(book Book, period *apiv1.Period, page Page) (lines []*apiv1.DatedMovement, nextCursor uint64, err error) {
	if err := a.checkRetainedTime(period.GetStartMs()); err != nil {
		return nil, 0, err
	}
	atStart, err := a.getTotalsBefore(book, period.GetStartMs(), 0)
	if err != nil {
		return nil, 0, err
	}
	firstIndex, startMs, endMs := atStart.movementCount, period.GetStartMs(), cmp.Or(period.GetEndMs(), math.MaxInt64)
	if page.Cursor > firstIndex {
		firstIndex = page.Cursor
		if startMs, err = a.findLineTime(book, firstIndex); err != nil {
			return nil, 0, err
		}
	}
	err = a.scanChunks(book.encodeKey(uint64(startMs), firstIndex), book.encodeKey(uint64(endMs), 0), ascending, func(found chunk) (bool, error) {
		for offset, line := range found.lines {
			if index := found.totals.movementCount - uint64(len(found.lines)-offset); index < firstIndex {
				continue
			} else if len(lines) == page.Size {
				nextCursor = index
				return false, nil
			}
			movement, err := a.readMovement(line)
			if err != nil {
				return false, err
			}
			lines = append(lines, &apiv1.DatedMovement{TimeMs: found.timeMs, RecordIndex: line.recordIndex, Movement: movement})
		}
		return true, nil
	})
	return lines, nextCursor, err
}

// findLineTime returns, by binary search, the time of the book's line at index, or the latest time if there is none.
func (a *Archive) findLineTime(book Book, index uint64) (int64, error) {
	current := a.getProgress()
	low, high := int64(0), current.LastMovementMs
	for low < high {
		middle := low + (high-low)/2
		if sums, err := a.getTotalsBefore(book, middle+1, 0); err != nil {
			return 0, err
		} else if sums.movementCount > index {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low, nil
}
