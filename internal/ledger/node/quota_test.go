package node_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/publisher"
)

func TestSponsorDaemonsAndPublishersStartWhileSharedWatchSlotsAreFull(t *testing.T) {
	t.Parallel()
	const processCount = 6
	cluster := startWithLimits(t, node.Limits{MaxWatchers: 1})
	sponsor, publisherKey := cluster.AddSponsor("sponsor", "127.0.0.1:1"), identity.GenerateKey()
	cluster.AddStream(sponsor, &apiv1.StreamSettings{
		Name: "quotes", PublisherKey: publisherKey.Public().Bytes(), RelayCount: 1, PayPerEpoch: 1, DeadlineMs: 1000,
	})
	// A node ends every watch when it briefly loses its majority, so this one reconnects, as the daemons' do.
	anonymous := cluster.NewClientWith(client.Config{})
	go func() {
		_ = anonymous.Watch(t.Context(), &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error { return nil })
	}()
	cluster.WaitUntil("the shared slot is taken", func() bool { return cluster.GetNodeStatus(1).GetWatcherCount() == 1 })

	for range processCount {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		config := sponsornode.Config{Genesis: cluster.Genesis, ServiceKey: sponsor.ServiceKey, DataDirectory: t.TempDir(), IssuerListener: listener}
		config.Access.IsPublic = true
		stopped := make(chan error)
		go func() { stopped <- sponsornode.Run(t.Context(), config) }()
		t.Cleanup(func() { require.NoError(t, <-stopped) })

		opened, err := publisher.Open(cluster.NewContext(), publisher.Config{
			Ledger: cluster.NewClientWith(client.Config{}), Key: publisherKey, StateDirectory: t.TempDir(),
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
	}
	cluster.WaitUntil("every process has a watch", func() bool { return cluster.GetNodeStatus(1).GetWatcherCount() == 1+2*processCount })
}

func TestFundedKeysDownloadWhileSharedExportSlotsAreFull(t *testing.T) {
	t.Parallel()
	// Rounds of 1 s leave the CPU to the downloads: under the race detector, the default rounds take half a core.
	cluster := ledgertest.Start(t, ledgertest.Config{EpochLength: 80 * time.Second})
	relay := cluster.AddRelay("127.0.0.1:1", 1000)
	// The history must exceed the flow control window, so that an export without a reader stays open.
	for range 24 {
		_, err := cluster.Client.Submit(cluster.NewContext(), cluster.AdminKey,
			client.NewBody(&apiv1.Transfer{RecipientKey: make([]byte, transaction.MaxBodySize-1024)}))
		require.Equal(t, transaction.Malformed, client.GetRejectionCode(err))
	}
	ctx, cancel := context.WithCancel(cluster.NewContext())
	defer cancel()
	// Each export waits for a checkpoint. Concurrent ones share it, so that none stalls past its timeout before the last starts.
	const sharedSlotCount = 4
	cluster.WaitUntil("anonymous exports hold every shared slot", func() bool {
		var isRefused atomic.Bool
		var exports sync.WaitGroup
		for range sharedSlotCount + 1 {
			anonymous := newRawClient(cluster, 1)
			exports.Go(func() {
				stream, err := anonymous.Export(ctx, &apiv1.ExportRequest{})
				if assert.NoError(t, err) && !stream.Receive() && connect.CodeOf(stream.Err()) == connect.CodeResourceExhausted {
					isRefused.Store(true)
				}
			})
		}
		exports.Wait()
		return isRefused.Load()
	})
	// A generated client does not retry until a stalled export has timed out.
	newKeyedClient := func(key identity.PrivateKey) apiv1connect.LedgerServiceClient {
		certificate, err := transport.NewCertificate(key)
		require.NoError(t, err)
		member := cluster.GetMember(1)
		httpClient := transport.NewHTTPClient(nil, transport.NewClientConfig(identity.PublicKey(member.NodeKey), certificate))
		return apiv1connect.NewLedgerServiceClient(httpClient, "https://"+member.ApiAddress)
	}
	// A node that is short of CPU is unavailable at times. Any other refusal fails the test.
	hasStarted := func(download *connect.ServerStreamForClient[apiv1.FileChunk], err error) bool {
		require.NoError(t, err)
		isReceived := download.Receive()
		require.True(t, isReceived || connect.CodeOf(download.Err()) == connect.CodeUnavailable, download.Err())
		return isReceived
	}
	cluster.WaitUntil("the export starts", func() bool { return hasStarted(newKeyedClient(relay.NodeKey).Export(ctx, &apiv1.ExportRequest{})) })
	cluster.WaitUntil("the backup starts", func() bool { return hasStarted(newKeyedClient(cluster.AdminKey).Backup(ctx, &apiv1.BackupRequest{})) })
}

func TestAnonymousWatchesShareARateOfUpdatesThatFundedKeysDoNot(t *testing.T) {
	t.Parallel()
	const watchCount, updateCount = 50, 4
	cluster := startWithLimits(t, node.Limits{AnonymousUpdatesPerSecond: 1})
	var anonymousCount atomic.Int64
	startedAt := time.Now()
	for range watchCount {
		anonymous, err := newRawClient(cluster, 1).Watch(cluster.NewContext(), &apiv1.WatchRequest{})
		require.NoError(t, err)
		require.True(t, anonymous.Receive(), "the first update is not limited")
		go func() {
			for anonymous.Receive() {
				anonymousCount.Add(1)
			}
		}()
	}
	errEnough, fundedCount := errors.New("received enough updates"), 0
	require.ErrorIs(t, cluster.Client.Watch(cluster.NewContext(), &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error {
		if fundedCount++; fundedCount == updateCount {
			return errEnough
		}
		return nil
	}), errEnough)
	require.LessOrEqual(t, float64(anonymousCount.Load()), 1+time.Since(startedAt).Seconds())
}
