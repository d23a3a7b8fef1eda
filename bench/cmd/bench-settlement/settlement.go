package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// faultLead puts the fault just before the leader would seal the epoch's last round.
const faultLead = 5 * time.Millisecond

func (b *benchmark) measureSettlements(ctx context.Context) error {
	launchAt := time.UnixMilli(time.Now().Add(2 * time.Second).UnixMilli())
	if err := b.submit(ctx, b.cluster.AdminKey, transaction.NewBody(&apiv1.LaunchNetwork{LaunchTimeMs: launchAt.UnixMilli()})); err != nil {
		return err
	}
	if b.Profiles != "" {
		b.cluster.ToggleProfiles()
	}
	fmt.Println("epoch  fault   acknowledged   relay views: p50      p99      max   absent  node cores  largest node")
	for index, fault := range b.Faults {
		epoch := uint64(index + 1)
		if err := b.measureSettlement(ctx, epoch, launchAt.Add(time.Duration(epoch)*b.Epoch), fault); err != nil {
			return fmt.Errorf("epoch %d: %w", epoch, err)
		}
		if b.Profiles != "" && index == 0 {
			b.cluster.ToggleProfiles()
		}
	}
	if _, err := b.cluster.WaitForLeader(ctx); err != nil {
		return err
	}
	return b.printDuration(ctx, "check every relay's routes", b.checkViews)
}

func (b *benchmark) measureSettlement(ctx context.Context, epoch uint64, endAt time.Time, fault string) error {
	leader, err := b.cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	observer, err := client.New(client.Config{Genesis: b.cluster.Genesis, PreferredNode: client.ReplicaID((leader+1)%nodeCount + 1)})
	if err != nil {
		return err
	}
	defer observer.Close()
	var waits errgroup.Group
	viewDelays := make([]time.Duration, len(b.getWatchingRelays()))
	for index, watching := range b.getWatchingRelays() {
		waits.Go(func() error {
			_, err := watching.view.WaitUntil(ctx, func(snapshot *view.Snapshot) bool { return snapshot.Status.SettledEpoch >= epoch })
			viewDelays[index] = time.Since(endAt)
			return err
		})
	}

	usageBefore, idleStart := ledgercluster.SumUsage(b.cluster.Processes), time.Now()
	_ = retry.Sleep(ctx, time.Until(endAt)-probeMargin) // The next call reports the end of ctx.
	stopProbe := sync.OnceValue(b.startProbe(ctx))
	defer stopProbe()
	if err := retry.Sleep(ctx, time.Until(endAt)-faultLead); err != nil {
		return err
	}
	leaderProcess := b.cluster.Processes[leader]
	if signal, isFault := map[string]syscall.Signal{"kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP}[fault]; isFault && !leaderProcess.SendSignal(signal) {
		err = errors.New("the leader exited before its fault")
	}
	usage, idleTime := ledgercluster.SumUsage(b.cluster.Processes), time.Since(idleStart)
	err = errors.Join(err, waitForSettlement(ctx, observer, epoch))
	acknowledgedDelay := time.Since(endAt)
	if err := errors.Join(err, waits.Wait()); err != nil {
		return err
	}
	network, err := observer.GetNetwork(ctx)
	if err != nil {
		return err
	}

	time.Sleep(time.Until(endAt) + probeMargin)
	slices.Sort(viewDelays)
	getViewMs := func(quantile float64) int64 {
		return viewDelays[int(quantile*float64(len(viewDelays)-1))].Milliseconds()
	}
	fmt.Printf("%5d  %-6s %10d ms %15d ms %5d ms %5d ms %8d %11.2f %9d MiB; %s\n", epoch, fault, acknowledgedDelay.Milliseconds(),
		getViewMs(0.5), getViewMs(0.99), getViewMs(1), network.Status.AbsentRelayCount,
		max(0, (usage.CPUTime-usageBefore.CPUTime).Seconds()/idleTime.Seconds()/nodeCount), usage.ResidentBytes>>20, stopProbe())
	if fault == "none" {
		return nil
	}
	leaderProcess.Terminate()
	return b.cluster.StartNode(leader)
}

// waitForSettlement returns once a linearizable query answers with the epoch's payments.
func waitForSettlement(ctx context.Context, ledger *client.Client, epoch uint64) error {
	for {
		_, err := ledger.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: epoch})
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		time.Sleep(2 * time.Millisecond)
	}
}
