package runner

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sim/observer"
)

// The API reads no two records at the same instant, and cases keep closing. A state that does not balance is
// therefore refreshed, and read again in full, before that counts as a violation.
const (
	maxStateReadCount    = 5
	maxStateRefreshCount = 10
	stateRefreshDelay    = 100 * time.Millisecond
)

func (c *coordinator) checkFinalState(ctx context.Context) error {
	state, err := c.readBalancedState(ctx)
	if err != nil {
		return err
	}
	for page, err := range client.IteratePages(ctx, c.ledger.ListCases, &apiv1.ListCasesRequest{}) {
		if err != nil {
			return err
		}
		state.OpenCases = append(state.OpenCases, page.Cases...)
	}
	// Reading ahead keeps the observer free to time the events that still arrive.
	settlements := map[protocol.Epoch]*apiv1.Settlement{}
	for _, acknowledged := range c.getRecord().Ledger.Settlements {
		settlement, err := c.ledger.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: uint64(acknowledged.Epoch), IncludeCharges: true})
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		settlements[acknowledged.Epoch] = settlement
	}
	c.updateObserver(func(ledger *observer.Observer) {
		ledger.CheckFinalState(state, settlements)
		ledger.MeasureUnservedPeriods(c.record.Droppers)
	})
	return nil
}

func (c *coordinator) readBalancedState(ctx context.Context) (state *observer.FinalState, err error) {
	for range maxStateReadCount {
		c.updateObserver(func(ledger *observer.Observer) { ledger.TakeChangedRelayIDs() })
		state, err = c.readFinalState(ctx)
		for refreshCount := 0; err == nil && state.GetImbalance() != 0 && refreshCount < maxStateRefreshCount; refreshCount++ {
			err = c.refreshChangedRelays(ctx, state)
		}
		if err != nil || state.GetImbalance() == 0 {
			break
		}
	}
	return state, err
}

// refreshChangedRelays reads the parties to the latest verdicts again, which is quick enough to fit between two rounds.
func (c *coordinator) refreshChangedRelays(ctx context.Context, state *observer.FinalState) error {
	if err := retry.Sleep(ctx, stateRefreshDelay); err != nil {
		return err
	}
	indexByID := map[uint32]int{}
	c.updateObserver(func(ledger *observer.Observer) {
		for _, id := range ledger.TakeChangedRelayIDs() {
			if index, isKnown := ledger.FindRelayIndex(id); isKnown && int(id) <= len(state.Relays) {
				indexByID[id] = index
			}
		}
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	group.Go(func() error {
		network, err := c.ledger.GetNetwork(ctx)
		state.Status = network.GetStatus()
		return err
	})
	for id, index := range indexByID {
		group.Go(func() (err error) {
			if state.Relays[id-1], err = c.ledger.GetRelay(ctx, protocol.RelayID(id)); err == nil {
				state.OwnerBalances[index], err = c.ledger.GetBalance(ctx, c.plan.GetOwnerKey(index).Public())
			}
			return err
		})
	}
	return group.Wait()
}

// readFinalState reads its parts concurrently. The sooner it ends, the fewer verdicts fall within it.
func (c *coordinator) readFinalState(ctx context.Context) (*observer.FinalState, error) {
	state := new(observer.FinalState)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		network, err := c.ledger.GetNetwork(ctx)
		if state.Status = network.GetStatus(); err == nil {
			state.Relays, err = c.listRelays(ctx)
		}
		return err
	})
	group.Go(func() error {
		for page, err := range client.IteratePages(ctx, c.ledger.ListStreams, &apiv1.ListStreamsRequest{}) {
			if err != nil {
				return err
			}
			state.Streams = append(state.Streams, page.Streams...)
		}
		return nil
	})
	group.Go(func() error { return c.readFinalBalances(ctx, state) })
	return state, group.Wait()
}

func (c *coordinator) readFinalBalances(ctx context.Context, state *observer.FinalState) error {
	var keys []identity.PublicKey
	for index := range c.plan.Pool.Relays {
		keys = append(keys, c.plan.GetOwnerKey(index).Public())
	}
	keys = append(keys, c.plan.GetAdminKey().Public(), c.plan.GetSponsorKey().Public())
	for _, counter := range c.plan.ListCounters() {
		keys = append(keys, c.plan.GetCounterKey(counter))
	}
	balances, err := c.readBalances(ctx, keys)
	state.OwnerBalances = balances[:len(c.plan.Pool.Relays)]
	for _, balance := range balances[len(c.plan.Pool.Relays):] {
		state.OtherBalances += balance
	}
	return err
}
