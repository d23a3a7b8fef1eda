// Package statementtest checks that a running ledger's account statements reconcile, for tests and the simulator.
package statementtest

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
)

// maxConcurrentAccounts hides the round trips, of which a full-scale network needs over 13,000.
const maxConcurrentAccounts = 128

// Ledger is the part of client.Client that the check uses. It must be safe for concurrent use.
type Ledger interface {
	GetAccountStatement(context.Context, *apiv1.GetAccountStatementRequest) (*apiv1.AccountStatement, error)
	ListMovements(context.Context, *apiv1.ListMovementsRequest) (*apiv1.ListMovementsResponse, error)
}

// ReconcileAccounts checks that each holding's present amount is its amount in the genesis plus its statement's lines,
// and that the totals are those lines' sums. It finds every account by following the money. The network must have begun
// with rules 2, and may be in use.
func ReconcileAccounts(ctx context.Context, ledger Ledger, genesis *apiv1.Genesis) (accountCount int, err error) {
	var keys []string
	initialBalances := map[string]uint64{"": 0} // The treasury and burned money have no key.
	addAccount := func(key []byte, balance uint64) {
		if _, isKnown := initialBalances[string(key)]; !isKnown {
			keys, initialBalances[string(key)] = append(keys, string(key)), balance
		}
	}
	for _, account := range genesis.Accounts {
		addAccount(account.Key, account.Balance)
	}
	for accountCount < len(keys) {
		pending := keys[accountCount:]
		recipients := make([][][]byte, len(pending))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentAccounts)
		for index, key := range pending {
			group.Go(func() error {
				addRecipient := func(recipient []byte) {
					if _, isKnown := initialBalances[string(recipient)]; !isKnown {
						recipients[index] = append(recipients[index], recipient)
					}
				}
				if err := reconcileAccount(ctx, ledger, []byte(key), initialBalances[key], addRecipient); err != nil {
					return fmt.Errorf("account %x: %w", key, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return accountCount, err
		}
		accountCount += len(pending)
		for _, recipient := range slices.Concat(recipients...) {
			addAccount(recipient, 0)
		}
	}
	return accountCount, nil
}

func reconcileAccount(ctx context.Context, ledger Ledger, key []byte, initialBalance uint64, addRecipient func([]byte)) error {
	statement, err := ledger.GetAccountStatement(ctx, &apiv1.GetAccountStatementRequest{Key: key})
	if err != nil {
		return err
	}
	amounts := map[apiv1.HoldingKind]uint64{apiv1.HoldingKind_HOLDING_KIND_BALANCE: initialBalance}
	for page, err := range client.IteratePages(ctx, ledger.ListMovements, &apiv1.ListMovementsRequest{Key: key, Period: statement.Period}) {
		if err != nil {
			return err
		}
		for _, line := range page.Movements {
			movement := line.Movement
			if bytes.Equal(movement.Source.AccountKey, key) {
				amounts[movement.Source.Kind] -= movement.Amount
			}
			if addRecipient(movement.Destination.AccountKey); bytes.Equal(movement.Destination.AccountKey, key) {
				amounts[movement.Destination.Kind] += movement.Amount
			}
		}
	}
	for _, holding := range statement.Holdings {
		total := holding.OpeningAmount
		for _, sum := range holding.Totals {
			total += sum.Credit - sum.Debit
		}
		if holding.UnexplainedAmount != 0 {
			return fmt.Errorf("%v differs by %d from its movements", holding.Kind, holding.UnexplainedAmount)
		}
		if amounts[holding.Kind] != holding.ClosingAmount || total != holding.ClosingAmount {
			return fmt.Errorf("%v is %d, but the lines give %d and the totals %d", holding.Kind, holding.ClosingAmount, amounts[holding.Kind], total)
		}
		delete(amounts, holding.Kind)
	}
	if len(amounts) > 0 {
		return fmt.Errorf("the statement lacks the holdings %v", amounts)
	}
	return nil
}
