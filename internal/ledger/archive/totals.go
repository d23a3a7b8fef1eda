package archive

import (
	"cmp"
	"math/bits"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// totals sums a book's movements since its start.
type totals struct {
	movementCount, withheldPay uint64
	kinds                      []kindTotal
}

type kindTotal struct {
	holding       apiv1.HoldingKind
	movement      apiv1.MovementKind
	credit, debit uint128
}

// uint128 holds a turnover, which the supply does not bound.
type uint128 struct{ high, low uint64 }

func (u uint128) add(other uint128) uint128 {
	low, carry := bits.Add64(u.low, other.low, 0)
	return uint128{u.high + other.high + carry, low}
}

func (u uint128) subtract(other uint128) uint128 {
	low, borrow := bits.Sub64(u.low, other.low, 0)
	return uint128{u.high - other.high - borrow, low}
}

func (t *totals) ensureKind(holding apiv1.HoldingKind, movement apiv1.MovementKind) *kindTotal {
	for index := range t.kinds {
		if found := &t.kinds[index]; found.holding == holding && found.movement == movement {
			return found
		}
	}
	t.kinds = append(t.kinds, kindTotal{holding: holding, movement: movement})
	return &t.kinds[len(t.kinds)-1]
}

// addMovement counts movement for sign 1, and reverses that for sign -1 through two's complement arithmetic.
func (t *totals) addMovement(book *Book, movement *apiv1.Movement, sign int) {
	amount := uint64(sign) * movement.Amount
	if t.movementCount += uint64(sign); book.SponsorID != 0 {
		t.withheldPay += amount
	}
	change := uint128{low: movement.Amount}
	if sign < 0 {
		change = uint128{}.subtract(change)
	}
	if book.hasHolding(movement.Source) {
		total := t.ensureKind(movement.Source.Kind, movement.Kind)
		total.debit = total.debit.add(change)
	}
	if book.hasHolding(movement.Destination) {
		total := t.ensureKind(movement.Destination.Kind, movement.Kind)
		total.credit = total.credit.add(change)
	}
}

func (t *totals) sumChanges(holding apiv1.HoldingKind) (change uint64) {
	for _, total := range t.kinds {
		if total.holding == holding {
			change += total.credit.low - total.debit.low
		}
	}
	return change
}

// listChanges returns the totals of holding that have changed since earlier, by ascending kind.
func (t *totals) listChanges(earlier totals, holding apiv1.HoldingKind) (changes []*apiv1.MovementTotal) {
	for _, total := range t.kinds {
		if first := *earlier.ensureKind(total.holding, total.movement); total.holding == holding && total != first {
			credit, debit := total.credit.subtract(first.credit), total.debit.subtract(first.debit)
			changes = append(changes, &apiv1.MovementTotal{Kind: total.movement, Credit: credit.low, CreditHigh: credit.high, Debit: debit.low, DebitHigh: debit.high})
		}
	}
	slices.SortFunc(changes, func(a, b *apiv1.MovementTotal) int { return cmp.Compare(a.Kind, b.Kind) })
	return changes
}

func (t kindTotal) hasHighWords() bool { return t.credit.high != 0 || t.debit.high != 0 }

// appendEncoded writes an entry with the low words of each kind. A second entry of that kind follows if it has high words.
func (t *totals) appendEncoded(buffer []byte) []byte {
	entryCount := uint64(len(t.kinds))
	for _, total := range t.kinds {
		if total.hasHighWords() {
			entryCount++
		}
	}
	buffer = appendVarints(buffer, t.movementCount, t.withheldPay, entryCount)
	for _, total := range t.kinds {
		buffer = appendVarints(buffer, uint64(total.holding), uint64(total.movement), total.credit.low, total.debit.low)
		if total.hasHighWords() {
			buffer = appendVarints(buffer, uint64(total.holding), uint64(total.movement), total.credit.high, total.debit.high)
		}
	}
	return buffer
}

func readTotals(reader *varintReader) totals {
	read := totals{movementCount: reader.readNumber(), withheldPay: reader.readNumber()}
	for count := reader.readNumber(); count > 0 && reader.err == nil; count-- {
		holding, movement := apiv1.HoldingKind(reader.readNumber()), apiv1.MovementKind(reader.readNumber())
		credit, debit := reader.readNumber(), reader.readNumber()
		if last := len(read.kinds) - 1; last >= 0 && read.kinds[last].holding == holding && read.kinds[last].movement == movement {
			read.kinds[last].credit.high, read.kinds[last].debit.high = credit, debit
		} else {
			read.kinds = append(read.kinds, kindTotal{holding, movement, uint128{low: credit}, uint128{low: debit}})
		}
	}
	return read
}
