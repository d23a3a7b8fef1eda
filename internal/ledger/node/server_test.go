package node_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func newTLSConfig(cluster *ledgertest.Cluster, id protocol.ReplicaID) *tls.Config {
	return transport.NewClientConfig(identity.PublicKey(cluster.GetMember(id).NodeKey))
}

// newRawClient returns a generated client, which neither retries nor fails over.
func newRawClient(cluster *ledgertest.Cluster, id protocol.ReplicaID) apiv1connect.LedgerServiceClient {
	return apiv1connect.NewLedgerServiceClient(transport.NewHTTPClient(nil, newTLSConfig(cluster, id)), "https://"+cluster.GetMember(id).ApiAddress)
}

func startWithLimits(t *testing.T, limits node.Limits) *ledgertest.Cluster {
	return ledgertest.Start(t, ledgertest.Config{AdjustNode: func(_ protocol.ReplicaID, config *node.Config) { config.Limits = limits }})
}

func TestJSONOverHTTP1AndMetrics(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	cluster := ledgertest.Start(t, ledgertest.Config{AdjustNode: func(_ protocol.ReplicaID, config *node.Config) { config.Metrics = registry }})
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: newTLSConfig(cluster, 1)}}
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Post("https://"+cluster.GetMember(1).ApiAddress+apiv1connect.LedgerServiceGetNetworkProcedure, "application/json", strings.NewReader("{}"))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, 1, response.ProtoMajor)
	require.Contains(t, string(body), "epochMs")

	cluster.Fund(identity.GenerateKey().Public(), 1)
	count, err := testutil.GatherAndCount(registry, "streamjury_ledger_transactions_total", "streamjury_ledger_serving")
	require.NoError(t, err)
	require.Equal(t, 2, count)
	problems, err := testutil.GatherAndLint(registry)
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	submit := func(transactions []*apiv1.Transaction) connect.Code {
		return connect.CodeOf(getError(newRawClient(cluster, 1).Submit(cluster.NewContext(), &apiv1.SubmitRequest{Transactions: transactions})))
	}
	require.Equal(t, connect.CodeInvalidArgument, submit(nil))
	require.Equal(t, connect.CodeInvalidArgument, submit(make([]*apiv1.Transaction, rpc.MaxBatchTransactions+1)))
	require.Equal(t, connect.CodeResourceExhausted, submit([]*apiv1.Transaction{{Body: make([]byte, rpc.MaxRequestBytes)}}))
}

func TestWatcherAndRequestLimits(t *testing.T) {
	t.Parallel()
	cluster := startWithLimits(t, node.Limits{MaxWatchers: 1, RequestsPerSecond: 2})
	openWatch := func(ctx context.Context) error {
		stream, err := newRawClient(cluster, 1).Watch(ctx, &apiv1.WatchRequest{})
		require.NoError(t, err)
		stream.Receive()
		return stream.Err()
	}
	ctx, closeWatch := context.WithCancel(cluster.NewContext())
	require.NoError(t, openWatch(ctx))
	require.ErrorContains(t, openWatch(ctx), "limit of 1 watchers")
	errReceived := errors.New("received an update")
	require.ErrorIs(t, cluster.Client.Watch(ctx, &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error { return errReceived }),
		errReceived, "a funded key has slots of its own")
	closeWatch()
	cluster.WaitUntil("the closed watch frees its slot", func() bool { return openWatch(cluster.NewContext()) == nil })

	raw := newRawClient(cluster, 1)
	cluster.WaitUntil("the connection exceeds its request rate", func() bool {
		return connect.CodeOf(getError(raw.GetGenesis(cluster.NewContext(), &apiv1.GetGenesisRequest{}))) == connect.CodeResourceExhausted
	})
}

func TestAnonymousConnectionsStayWithinTheLimitAndExcludeNoFundedCaller(t *testing.T) {
	const limit = 4
	for name, adjustConfig := range map[string]func(*node.Config){
		"connection limit": func(config *node.Config) { config.Limits.MaxConnections = limit },
		"descriptor limit": func(config *node.Config) { config.DescriptorLimit = 512 + limit },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := ledgertest.Start(t, ledgertest.Config{AdjustNode: func(_ protocol.ReplicaID, config *node.Config) { adjustConfig(config) }})
			var dialCount, closedCount atomic.Int32
			funded := cluster.NewClientWith(client.Config{
				Key: cluster.AdminKey, AttemptTimeout: ledgertest.Timeout,
				Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					dialCount.Add(1)
					return new(net.Dialer).DialContext(ctx, network, address)
				},
			})
			for round := range int32(2) {
				for range 2 * limit {
					connection, err := transport.DialTLS(cluster.NewContext(), nil, cluster.GetMember(1).ApiAddress, newTLSConfig(cluster, 1))
					require.NoError(t, err)
					t.Cleanup(func() { _ = connection.Close() })
					_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: ledger\r\n\r\n")
					require.NoError(t, err)
					go func() {
						_, _ = io.Copy(io.Discard, connection)
						closedCount.Add(1)
					}()
				}
				require.NoError(t, funded.Backup(cluster.NewContext(), io.Discard))
				cluster.WaitUntil("the surplus connections are closed", func() bool { return (round+1)*2*limit-closedCount.Load() < limit })
			}
			require.EqualValues(t, 1, dialCount.Load(), "the funded caller keeps its connection")
		})
	}
}

func TestFailedSyncStopsTheNodeAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	cluster := ledgertest.Start(t, ledgertest.Config{AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}})
	signed, err := cluster.Client.Sign(cluster.AdminKey, ledgertest.NewTransfer(identity.GenerateKey().Public(), 1))
	require.NoError(t, err)
	isFailing.Store(true)
	_, err = newRawClient(cluster, 1).Submit(cluster.NewContext(), &apiv1.SubmitRequest{Transactions: []*apiv1.Transaction{signed}})
	require.Error(t, err)
	cluster.WaitUntil("the node stops", func() bool { return cluster.GetNodeStatus(1) == nil })
	require.ErrorIs(t, cluster.TryStopNode(1), errorfs.ErrInjected)
}

func TestRunNamesTheCauseOfABadConfiguration(t *testing.T) {
	t.Parallel()
	var running node.Config
	cluster := ledgertest.Start(t, ledgertest.Config{AdjustNode: func(_ protocol.ReplicaID, config *node.Config) { running = *config }})
	run := func(key identity.PrivateKey, directory string) error {
		return node.Run(cluster.NewContext(), node.Config{
			Genesis: cluster.Genesis, Key: key, DataDirectory: directory, APIAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0",
		})
	}
	require.ErrorContains(t, run(running.Key, ""), "data directory")
	require.ErrorContains(t, run(identity.GenerateKey(), t.TempDir()), "belongs to no ledger member")
	require.ErrorContains(t, run(running.Key, running.DataDirectory), "another node may be using")
}

func TestLargeWatchUpdateArrivesInSmallMessages(t *testing.T) {
	t.Parallel()
	const streamCount, maxMessageBytes = 600, 20 << 10
	cluster := ledgertest.Start(t, ledgertest.Config{})
	sponsor, creation := cluster.AddSponsor("acme", "127.0.0.1:1"), new(apiv1.CreateStreams)
	var expectedIDs, actualIDs []uint32
	for index := range uint32(streamCount) {
		settings := &apiv1.StreamSettings{Name: fmt.Sprint("s", index), PublisherKey: sponsor.Key.Public().Bytes(), RelayCount: 5, PayPerEpoch: 1, DeadlineMs: 5000}
		creation.Streams, expectedIDs = append(creation.Streams, &apiv1.StreamOrder{Settings: settings, TotalFunding: 1}), append(expectedIDs, index+1)
	}
	cluster.Submit(sponsor.Key, transaction.NewBody(creation))
	filter := &apiv1.WatchFilter{Role: &apiv1.WatchFilter_SponsorKey{SponsorKey: sponsor.Key.Public().Bytes()}}
	stream, err := newRawClient(cluster, 1).Watch(cluster.NewContext(), &apiv1.WatchRequest{Filter: filter})
	require.NoError(t, err)
	var sponsorCount int
	for continues := true; continues; continues = stream.Msg().Continues {
		require.True(t, stream.Receive(), stream.Err())
		require.Less(t, stream.Msg().SizeVT(), maxMessageBytes)
		sponsorCount += len(stream.Msg().Sponsors)
		for _, route := range stream.Msg().Routes {
			actualIDs = append(actualIDs, route.StreamId)
		}
	}
	require.Equal(t, expectedIDs, actualIDs)
	require.Equal(t, 1, sponsorCount)
}
