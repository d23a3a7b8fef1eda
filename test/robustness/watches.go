package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// probeWatchReserve takes every shared watch slot of one node, and then watches with a funded and an unfunded key. It
// runs last, and stops all other processes but the ledger's so that none of them holds or releases a slot.
func (r *run) probeWatchReserve(ctx context.Context) error {
	for _, relay := range r.relays {
		relay.Stop()
	}
	r.sponsor.Stop()
	node := r.listNodes()[0]
	if err := r.waitUntil(ctx, node.Name+" has no watcher", recoveryTimeout, func() bool {
		status, _, err := callNode(ctx, r, node, node.api.GetNodeStatus, &apiv1.GetNodeStatusRequest{})
		return err == nil && status.GetServing() && status.GetWatcherCount() == 0
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	relayKey := r.relays[0].key.Public()
	request := &apiv1.WatchRequest{Filter: &apiv1.WatchFilter{Role: &apiv1.WatchFilter_RelayNodeKey{RelayNodeKey: relayKey[:]}}}
	count, err := openWatchesUntilRefused(ctx, node, request)
	if err != nil {
		return fmt.Errorf("%w: open watch %d on %s: %w", errNoProgress, count+1, node.Name, err)
	}
	probe := history.WatchProbe{AnonymousCount: count}
	var fundedErr, unfundedErr error
	probe.IsFundedKeyServed, fundedErr = r.tryWatch(ctx, node, r.relays[0].key, request, recoveryTimeout)
	probe.IsUnfundedKeyServed, unfundedErr = r.tryWatch(ctx, node, client.GenerateKey(), request, time.Second)
	appendRecord(r, &r.history.WatchProbes, probe)
	return errors.Join(fundedErr, unfundedErr)
}

// openWatchesUntilRefused returns the number of anonymous watches that node served. They stay open until ctx ends.
func openWatchesUntilRefused(ctx context.Context, node *ledgerNode, request *apiv1.WatchRequest) (int, error) {
	// Each call waits behind the heartbeats of the open watches, so sequential calls would take quadratic time.
	const concurrentCallCount = 128
	var count atomic.Int64
	var group errgroup.Group
	for range concurrentCallCount {
		group.Go(func() error {
			for count.Load() <= history.SharedWatchCount {
				updates, err := node.api.Watch(ctx, request)
				if err == nil {
					isServed := updates.Receive()
					err = updates.Err()
					context.AfterFunc(ctx, func() { updates.Close() })
					if isServed {
						count.Add(1)
						continue
					}
				}
				if connect.CodeOf(err) == connect.CodeResourceExhausted {
					return nil
				}
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	return int(count.Load()), err
}

// tryWatch reports whether node sends an update within timeout to a caller that presents key.
func (r *run) tryWatch(ctx context.Context, node *ledgerNode, key client.PrivateKey, request *apiv1.WatchRequest, timeout time.Duration) (isServed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ledger, err := client.New(client.Config{Genesis: r.ledger.Genesis(), Members: []*apiv1.LedgerMember{node.member}, Key: key})
	if err != nil {
		return false, err
	}
	defer ledger.Close()
	// Watch retries a refusal, so its error only says that ctx ended.
	_ = ledger.Watch(ctx, request, func(*apiv1.WatchUpdate) error {
		isServed = true
		cancel()
		return nil
	})
	return isServed, nil
}
