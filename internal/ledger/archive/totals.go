package archive

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// totals sums a book's movements since its start. The amounts may wrap around; their differences are still exact.
type totals struct {
	movementCount, withheldPay uint64
	kinds                      []kindTotal
}

type kindTotal struct {
	holding       apiv1.HoldingKind
	movement      apiv1.MovementKind
	credit, debit uint64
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
	if book.hasHolding(movement.Source) {
		t.ensureKind(movement.Source.Kind, movement.Kind).debit += amount
	}
	if book.hasHolding(movement.Destination) {
		t.ensureKind(movement.Destination.Kind, movement.Kind).credit += amount
	}
}

func (t *totals) sumChanges(holding apiv1.HoldingKind) (change uint64) {
	for _, total := range t.kinds {
		if total.holding == holding {
			change += total.credit - total.debit
		}
	}
	return change
}

// listChanges returns the totals of holding that have changed since earlier, by ascending kind.
func (t *totals) listChanges(earlier totals, holding apiv1.HoldingKind) (changes []*apiv1.MovementTotal) {
	for _, total := range t.kinds {
		if first := *earlier.ensureKind(total.holding, total.movement); total.holding == holding && total != first {
			changes = append(changes, &apiv1.MovementTotal{Kind: total.movement, Credit: total.credit - first.credit, Debit: total.debit - first.debit})
		}
	}
	slices.SortFunc(changes, func(a, b *apiv1.MovementTotal) int { return cmp.Compare(a.Kind, b.Kind) })
	return changes
}

func (t *totals) appendEncoded(buffer []byte) []byte {
	buffer = appendVarints(buffer, t.movementCount, t.withheldPay, uint64(len(t.kinds)))
	for _, total := range t.kinds {
		buffer = appendVarints(buffer, uint64(total.holding), uint64(total.movement), total.credit, total.debit)
	}
	return buffer
}

func readTotals(reader *varintReader) totals {
	read := totals{movementCount: reader.readNumber(), withheldPay: reader.readNumber()}
	for count := reader.readNumber(); count > 0 && reader.err == nil; count-- {
		read.kinds = append(read.kinds, kindTotal{apiv1.HoldingKind(reader.readNumber()), apiv1.MovementKind(reader.readNumber()), reader.readNumber(), reader.readNumber()})
	}
	return read
}
