package view

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestRelayWhoseWatchDeliversNothingIsAbsentUntilItResumes(t *testing.T) {
	cluster := ledgertest.Start(t, ledgertest.Config{})
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	startView := func(ctx context.Context, relay ledgertest.Relay) *View {
		started := New(Config{Client: cluster.NewClient(relay.NodeKey), Filter: NewRelayFilter(relay.NodeKey.Public()), Logger: slog.New(slog.DiscardHandler)})
		tasks.Go(func() { _ = started.Run(ctx) })
		return started
	}
	lagging := cluster.AddRelay("127.0.0.1:1", 1_000_000)
	watchContext, stopWatch := context.WithCancel(t.Context())
	defer stopWatch()
	laggingView := startView(watchContext, lagging)
	startView(t.Context(), cluster.AddRelay("127.0.0.1:2", 10_000_000))
	cluster.Launch()
	isAbsent := func() bool {
		record, err := cluster.Client.GetRelay(cluster.NewContext(), lagging.ID)
		require.NoError(t, err)
		return record.GetAbsent()
	}
	cluster.WaitUntil("the relay is present", func() bool { return laggingView.GetSnapshot().Relay != nil && !isAbsent() })

	tasks.Go(func() { laggingView.sendKeepAlives(t.Context()) })
	stopWatch()
	cluster.WaitUntil("the relay is absent", isAbsent)
	tasks.Go(func() { _ = laggingView.Run(t.Context()) })
	cluster.WaitUntil("the relay is present again", func() bool { return !isAbsent() })
}

func TestLedgerOutageProvesNoLag(t *testing.T) {
	cluster := ledgertest.Start(t, ledgertest.Config{})
	cluster.Launch()
	status := cluster.GetStatus()
	// The view's round is the last one before an outage of an hour.
	stale := New(Config{Client: cluster.Client, Logger: slog.New(slog.DiscardHandler)})
	stale.publishUpdate(&apiv1.WatchUpdate{Version: 1, Status: &apiv1.NetworkStatus{SealedRound: status.SealedRound, TimeMs: status.TimeMs - time.Hour.Milliseconds()}})
	cluster.WaitUntil("the rounds after the outage prove a lag", func() bool { return stale.proveLag(t.Context(), 2*stale.clock.roundLength) })
	require.False(t, stale.proveLag(t.Context(), time.Hour/2))
}
