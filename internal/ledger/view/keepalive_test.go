package view

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/transport"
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

// The attempt on the silent node never times out, so the watch must leave it by other means.
func TestReturningRelayIsPresentWhileItsWatchWaitsForASilentNode(t *testing.T) {
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	relay := cluster.AddRelay("127.0.0.1:1", 1_000_000)
	cluster.Launch()
	isAbsent := func() bool {
		record, err := cluster.Client.GetRelay(cluster.NewContext(), relay.ID)
		require.NoError(t, err)
		return record.GetAbsent()
	}
	// The view is that of a relay which was paused for longer than the grace, and whose first query has been answered.
	returning := New(Config{Client: cluster.Client, Filter: NewRelayFilter(relay.NodeKey.Public()), Logger: slog.New(slog.DiscardHandler)})
	require.ErrorIs(t, cluster.Client.Watch(cluster.NewContext(), &apiv1.WatchRequest{Filter: returning.config.Filter}, func(update *apiv1.WatchUpdate) error {
		if returning.publishUpdate(update); returning.GetSnapshot().Relay == nil {
			return nil
		}
		return context.Canceled
	}), context.Canceled)
	cluster.WaitUntil("the relay is absent and lags", func() bool {
		return isAbsent() && returning.proveLag(t.Context(), genesis.GetPresenceGrace(cluster.Genesis.Parameters))
	})

	silentKey := client.GenerateKey()
	certificate, err := transport.NewCertificate(silentKey)
	require.NoError(t, err)
	silent := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	silent.EnableHTTP2, silent.TLS = true, transport.NewServerConfig(certificate)
	silent.StartTLS()
	t.Cleanup(silent.Close)
	members := []*apiv1.LedgerMember{{Id: 1, NodeKey: silentKey.Public().Bytes(), ApiAddress: silent.Listener.Addr().String()}, cluster.GetMember(2), cluster.GetMember(3)}
	returning.config.Client = cluster.NewClientWith(client.Config{Key: relay.NodeKey, Members: members, PreferredNode: 1, AttemptTimeout: time.Hour})
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { _ = returning.Run(t.Context()) })
	cluster.WaitUntil("the relay is present again", func() bool { return !isAbsent() })
}

func TestAvailabilityIsCheckedAgainWhileKeepalivesFail(t *testing.T) {
	cluster := ledgertest.Start(t, ledgertest.Config{})
	relay := cluster.AddRelay("127.0.0.1:1", 1_000_000)
	var checkCount atomic.Int64
	running := New(Config{
		Client: cluster.NewClient(relay.NodeKey), Filter: NewRelayFilter(relay.NodeKey.Public()), Logger: slog.New(slog.DiscardHandler),
		IsAvailable: func() bool { return checkCount.Add(1) > 0 },
	})
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { _ = running.Run(t.Context()) })
	cluster.WaitUntil("the relay sends keepalives", func() bool { return checkCount.Load() > 0 })
	cluster.StopNode(1)
	expectedCount := checkCount.Load() + 2
	cluster.WaitUntil("the view checks again without the ledger", func() bool { return checkCount.Load() >= expectedCount })
}
