package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// startWithClockOffsets launches three nodes and a stream. offsets is indexed by node ID.
func startWithClockOffsets(t *testing.T, offsets *[4]atomic.Int64) (_ *ledgertest.Cluster, closeStream func(context.Context) error) {
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, EpochLength: 20 * time.Second, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(offsets[id].Load())) }
	}})
	sponsor := cluster.AddSponsor("sponsor", "127.0.0.1:7300")
	streamID := cluster.AddStream(sponsor, &apiv1.StreamSettings{
		Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 5, PayPerEpoch: 1000, DeadlineMs: 2000,
	})
	cluster.Launch()
	return cluster, func(ctx context.Context) error {
		closure := transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(streamID)})
		closure.ExpiresAtMs = time.Now().Add(10 * time.Minute).UnixMilli()
		_, err := cluster.Client.Submit(ctx, sponsor.Key, closure)
		return err
	}
}

func TestOneSlowClockOfTwoRunningNodesDoesNotStopTheLedgerTime(t *testing.T) {
	t.Parallel()
	var offsets [4]atomic.Int64
	cluster, closeStream := startWithClockOffsets(t, &offsets)
	offsets[2].Store(int64(-time.Hour))
	cluster.StopNode(3)
	expectedMs := time.Now().Add(genesis.GetPresenceGrace(cluster.Genesis.Parameters)).UnixMilli()
	cluster.WaitUntil("the ledger's time advances", func() bool { return cluster.GetStatus().TimeMs > expectedMs })
	require.NoError(t, closeStream(cluster.NewContext()))
}

func TestClosureWaitsWhileASlowClockDelaysTheFirstSeal(t *testing.T) {
	t.Parallel()
	var offsets [4]atomic.Int64
	cluster, closeStream := startWithClockOffsets(t, &offsets)
	isOutvoted := func(id protocol.ReplicaID) func() bool {
		return func() bool {
			return (time.Duration(cluster.GetNodeStatus(id).GetClockOffsetMs()) * time.Millisecond).Abs() > time.Hour/2
		}
	}
	offsets[1].Store(int64(-time.Hour))
	offsets[2].Store(int64(-time.Hour))
	cluster.WaitUntil("node 3 knows the slow clocks", isOutvoted(3))
	cluster.StopNode(3)
	time.Sleep(2 * genesis.GetPresenceGrace(cluster.Genesis.Parameters))
	offsets[1].Store(0)
	cluster.WaitUntil("node 2 knows the corrected clock", isOutvoted(2))
	expectedMs := time.Now().UnixMilli()
	result := make(chan error, 1)
	go func() { result <- closeStream(cluster.NewContext()) }()
	time.Sleep(time.Second)
	require.Empty(t, result)
	cluster.StartNode(3)
	require.NoError(t, <-result)
	require.Greater(t, cluster.GetStatus().TimeMs, expectedMs)
}
