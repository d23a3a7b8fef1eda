package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
)

// maxConcurrentRequests bounds the ledger requests that the runner has in flight for one list.
const maxConcurrentRequests = 64

// maxConcurrentBalanceReads leaves a few of a connection's 256 calls to the other reads of the final state.
const maxConcurrentBalanceReads = 240

// submitBody sends duplicate_request_fraction of the transactions twice, and checks that both results are the same.
func (r *runner) submitBody(ctx context.Context, ledger *client.Client, signer identity.PrivateKey, body *apiv1.TransactionBody) (*apiv1.TransactionResult, error) {
	signed, err := ledger.Sign(signer, body)
	if err != nil {
		return nil, err
	}
	first, err := ledger.SubmitSigned(ctx, signed)
	if err != nil || rand.Float64() >= r.plan.Scenario.Sponsors.DuplicateRequestFraction {
		return first.GetResult(), err
	}
	r.recorder.AddToCounter(record.CounterDuplicates, 1)
	second, err := ledger.SubmitSigned(ctx, signed)
	code := client.GetRejectionCode(err)
	if err == nil && !second.Result.EqualVT(first.Result) || code != transaction.Expired && code != apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED {
		r.recorder.AddProblem("P6: a repeated %T returned %v and error %v, but the first returned %v", body.Action, second.GetResult(), err, first.Result)
	}
	return first.Result, nil
}

func (r *runner) submitAction(ctx context.Context, ledger *client.Client, signer identity.PrivateKey, action transaction.Action) (*apiv1.TransactionResult, error) {
	return r.submitBody(ctx, ledger, signer, transaction.NewBody(action))
}

// joinRelay funds a relay's owner and bonds the stake. It repeats only the steps that the ledger lacks.
func (r *runner) joinRelay(ctx context.Context, ledger *client.Client, process plan.Process) error {
	nodeKey, owner := r.plan.GetProcessKey(plan.RoleRelay, process.Index), r.plan.GetOwnerKey(process.Index)
	for {
		if _, err := ledger.GetRelayByNodeKey(ctx, nodeKey.Public()); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		balance, err := ledger.GetBalance(ctx, owner.Public())
		if err == nil && balance == 0 {
			funding := &apiv1.Transfer{RecipientKey: owner.Public().Bytes(), Amount: uint64(r.plan.GetOwnerFunds(process.Index)), RecipientChecked: true}
			_, err = r.submitAction(ctx, ledger, r.plan.GetAdminKey(), funding)
		}
		if err == nil {
			body := ledger.NewJoinRelay(owner.Public(), nodeKey, process.Address, r.plan.Pool.Relays[process.Index].Stake)
			if body.GetJoinRelay().Capacity = uint32(r.plan.Scenario.Relays.Capacity); process.SecondAddress != "" {
				body.GetJoinRelay().WebsocketUrl = "ws://" + process.SecondAddress
			}
			_, err = r.submitBody(ctx, ledger, owner, body)
		}
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			return err
		}
	}
}

func (r *runner) addToCounter(ctx context.Context, counter plan.Counter, amount int) error {
	transfer := &apiv1.Transfer{RecipientKey: r.plan.GetCounterKey(counter).Bytes(), Amount: uint64(amount), RecipientChecked: true}
	if _, err := r.submitAction(ctx, r.ledger, r.plan.GetAdminKey(), transfer); err != nil {
		return fmt.Errorf("add to counter %s: %w", counter, err)
	}
	return nil
}

func (r *runner) readCounter(ctx context.Context, counter plan.Counter) (int, error) {
	balance, err := r.ledger.GetBalance(ctx, r.plan.GetCounterKey(counter))
	return int(balance), err
}

func (r *runner) readBalances(ctx context.Context, keys []identity.PublicKey) ([]protocol.Amount, error) {
	balances := make([]protocol.Amount, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBalanceReads)
	for index, key := range keys {
		group.Go(func() (err error) {
			balances[index], err = r.ledger.GetBalance(ctx, key)
			return err
		})
	}
	return balances, group.Wait()
}

// getPollInterval holds all machines together to about 500 queries a second.
func (r *runner) getPollInterval() time.Duration {
	return max(100*time.Millisecond, time.Duration(len(r.plan.Hosts))*2*time.Millisecond)
}

// pollUntil calls isDone until it returns true or an error.
func (r *runner) pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if err := retry.Sleep(ctx, retry.AddJitter(r.getPollInterval())); err != nil {
			return err
		}
	}
}

func (r *runner) waitForCounter(ctx context.Context, counter plan.Counter) error {
	return r.pollUntil(ctx, func() (bool, error) {
		value, err := r.readCounter(ctx, counter)
		return value > 0, err
	})
}

func (r *runner) listRelays(ctx context.Context) (relays []*apiv1.Relay, err error) {
	for page, err := range client.IteratePages(ctx, r.ledger.ListRelays, &apiv1.ListRelaysRequest{Page: &apiv1.Page{Size: rpc.MaxPageSize}}) {
		if err != nil {
			return nil, err
		}
		relays = append(relays, page.Relays...)
	}
	return relays, nil
}
