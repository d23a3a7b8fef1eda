package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestTotalsKeepTheirCarryThroughEncodingAndReversal(t *testing.T) {
	const movementCount = 10
	book := &Book{Key: identity.PublicKey{1}}
	holding := &apiv1.Holding{Kind: apiv1.HoldingKind_HOLDING_KIND_BALANCE, AccountKey: book.Key[:]}
	movement := &apiv1.Movement{Kind: apiv1.MovementKind_MOVEMENT_KIND_TRANSFER, Amount: 1 << 62, Source: holding, Destination: holding}
	var later totals
	for range movementCount {
		later.addMovement(book, movement, 1)
	}
	earlier := readTotals(&varintReader{unread: later.appendEncoded(nil)})
	for count := uint64(1); count <= movementCount; count++ {
		earlier.addMovement(book, movement, -1)
		expected := &apiv1.MovementTotal{Kind: movement.Kind, Credit: count << 62, CreditHigh: count >> 2, Debit: count << 62, DebitHigh: count >> 2}
		require.Equal(t, []*apiv1.MovementTotal{expected}, later.listChanges(earlier, holding.Kind), "last %d movements", count)
	}
}
