package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestRemovedRelayAndStreamStayQueryable(t *testing.T) {
	t.Parallel()
	var clockOffset atomic.Int64
	getTime := func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	cluster := ledgertest.Start(t, ledgertest.Config{EpochLength: time.Second, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Now, config.TrustsClock = getTime, true
	}})
	ledger := cluster.NewClientWith(client.Config{Now: getTime})
	sponsor, relay := cluster.AddSponsor("acme", "127.0.0.1:1"), cluster.AddRelay("127.0.0.2:1", 1000)
	cluster.AddRelay("127.0.0.3:1", 1000) // The court keeps its last jury pool until it has another.
	cluster.AddStream(sponsor, &apiv1.StreamSettings{Name: "quotes", PublisherKey: sponsor.Key.Public().Bytes(), RelayCount: 5, PayPerEpoch: 100, DeadlineMs: 5000})
	cluster.Launch()
	relayClient := cluster.NewClient(relay.NodeKey)
	cluster.WaitUntil("the stream has been charged", func() bool {
		_ = relayClient.KeepAlive(cluster.NewContext())
		lines, err := ledger.ListStatementLines(cluster.NewContext(), &apiv1.ListStatementLinesRequest{StreamId: 1})
		return err == nil && len(lines.Lines) > 0
	})
	cluster.Submit(sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: 1}))
	cluster.Submit(relay.OwnerKey, transaction.NewBody(&apiv1.LeaveRelay{RelayId: 1}))
	cluster.WaitUntil("the stake is withdrawn", func() bool {
		_, err := ledger.Submit(cluster.NewContext(), relay.OwnerKey, transaction.NewBody(&apiv1.WithdrawStake{RelayId: 1}))
		return err == nil
	})
	cluster.WaitUntil("the stream is refunded", func() bool {
		closed, err := ledger.ListStreams(cluster.NewContext(), &apiv1.ListStreamsRequest{Status: apiv1.StreamStatus_STREAM_STATUS_CLOSED})
		return err == nil && closed.TotalCount == 1
	})
	cluster.StopNode(1)
	clockOffset.Store(int64(30 * time.Minute)) // A closed stream stays that long.
	cluster.StartNode(1)
	// The node seals over 200 rounds to reach that time, so the timeout bounds each step and not their sum.
	for epoch := protocol.Epoch(100); epoch <= 1800; epoch += 100 {
		cluster.WaitForEpoch(epoch)
	}
	cluster.WaitUntil("the live state has neither record", func() bool {
		relays, relaysErr := ledger.ListRelays(cluster.NewContext(), &apiv1.ListRelaysRequest{})
		streams, streamsErr := ledger.ListStreams(cluster.NewContext(), &apiv1.ListStreamsRequest{})
		return relaysErr == nil && streamsErr == nil && relays.TotalCount == 1 && streams.TotalCount == 0
	})

	service, ctx := newRawClient(cluster, 1), cluster.NewContext()
	for _, request := range []*apiv1.GetRelayRequest{
		{Selector: &apiv1.GetRelayRequest_Id{Id: 1}}, {Selector: &apiv1.GetRelayRequest_NodeKey{NodeKey: relay.NodeKey.Public().Bytes()}},
	} {
		found, err := service.GetRelay(ctx, request)
		require.NoError(t, err)
		require.Equal(t, apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN, found.Status)
	}
	for _, request := range []*apiv1.GetStreamRequest{{Id: 1}, {Name: "quotes"}} {
		found, err := service.GetStream(ctx, request)
		require.NoError(t, err)
		require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, found.Status)
	}
	_, err := service.GetStream(ctx, &apiv1.GetStreamRequest{Name: "quotes", SponsorId: 2})
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	relays, err := service.ListRelays(ctx, &apiv1.ListRelaysRequest{Status: apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN, OwnerKey: relay.OwnerKey.Public().Bytes()})
	require.NoError(t, err)
	require.Len(t, relays.Relays, 1)
	streams, err := service.ListStreams(ctx, &apiv1.ListStreamsRequest{Status: apiv1.StreamStatus_STREAM_STATUS_CLOSED, SponsorId: 1})
	require.NoError(t, err)
	require.Len(t, streams.Streams, 1)
	lines, err := service.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{StreamId: 1})
	require.NoError(t, err)
	require.NotEmpty(t, lines.Lines)
	require.Equal(t, "quotes", lines.Lines[0].StreamName)
	_, err = service.ListEarnings(ctx, &apiv1.ListEarningsRequest{RelayId: 1})
	require.NoError(t, err)
}
