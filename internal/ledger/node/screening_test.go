package node_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func getLogSize(t *testing.T, cluster *ledgertest.Cluster) int64 {
	info, err := os.Stat(filepath.Join(cluster.GetDirectory(1), "replica", "log"))
	require.NoError(t, err)
	return info.Size()
}

func selectRules1(initial *apiv1.Genesis) { initial.FormatVersion = 1 }

func newPadding(size int) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, size))
}

func TestLogGrowsOnlyByWhatIsPaidFor(t *testing.T) {
	t.Parallel()
	const transactionCount, paddingBytes = 100, 32 << 10
	// Rules 1 accept padding in a signed body, which makes the entries large enough to count.
	cluster := ledgertest.Start(t, ledgertest.Config{EpochLength: 600 * time.Second, AdjustGenesis: selectRules1})
	unitFee := protocol.Amount(transaction.GetUnitFee(cluster.Genesis.Parameters))
	for name, getRequestID := range map[string]func() []byte{
		"concurrent requests":         transaction.NewRequestID,
		"repeats with a later expiry": sync.OnceValue(transaction.NewRequestID),
	} {
		signer := identity.GenerateKey()
		cluster.Fund(signer.Public(), unitFee*(paddingBytes/transaction.BytesPerFeeUnit+2))
		startSize, ctx := getLogSize(t, cluster), cluster.NewContext()
		var submissions sync.WaitGroup
		for index := range transactionCount {
			body := ledgertest.NewTransfer(cluster.AdminKey.Public(), 1)
			body.RequestId, body.ExpiresAtMs = getRequestID(), time.Now().Add(time.Duration(120+index)*time.Second).UnixMilli()
			body.ProtoReflect().SetUnknown(newPadding(paddingBytes))
			submissions.Go(func() {
				_, _ = cluster.Client.SubmitSigned(ctx, transaction.Sign(signer, cluster.Client.NetworkID(), body))
			})
		}
		submissions.Wait()
		require.NoError(t, ctx.Err(), name)
		require.InDelta(t, paddingBytes*3/2, getLogSize(t, cluster)-startSize, paddingBytes/2, name)
	}
}

func TestUnsignedPaddingIsNeitherReplicatedNorCharged(t *testing.T) {
	t.Parallel()
	cluster, signer := ledgertest.Start(t, ledgertest.Config{EpochLength: 600 * time.Second}), identity.GenerateKey()
	cluster.Fund(signer.Public(), 1_000_000)
	signed, err := cluster.Client.Sign(signer, ledgertest.NewTransfer(cluster.AdminKey.Public(), 1))
	require.NoError(t, err)
	signed.ProtoReflect().SetUnknown(newPadding(1 << 20))
	_, err = cluster.Client.SubmitSigned(cluster.NewContext(), signed)
	require.NoError(t, err)
	require.Less(t, getLogSize(t, cluster), int64(1<<20))
	require.EqualValues(t, 999_999-transaction.GetUnitFee(cluster.Genesis.Parameters), getBalance(t, cluster, signer.Public()))
}

func TestNodeWithAWrongClockAcceptsValidTransactionsAndReportsItsOffset(t *testing.T) {
	t.Parallel()
	var offset atomic.Int64
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		if id == 3 {
			config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		}
	}})
	for _, step := range []time.Duration{-15 * time.Minute, -72 * time.Hour, 72 * time.Hour} {
		offset.Store(int64(step))
		body := ledgertest.NewTransfer(identity.GenerateKey().Public(), 1)
		body.ExpiresAtMs = time.Now().Add(transaction.MaxLifetime - 5*time.Minute).UnixMilli()
		_, err := newDirectClient(cluster, 3).Submit(cluster.NewContext(), cluster.AdminKey, body)
		require.NoError(t, err, "step of %v", step)
		cluster.WaitUntil("the node reports its offset", func() bool {
			return (time.Duration(cluster.GetNodeStatus(3).GetClockOffsetMs())*time.Millisecond - step).Abs() < time.Minute
		})
	}
}

func TestRulesAreNotActivatedWhileAMemberIsSilent(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, AdjustGenesis: selectRules1})
	cluster.Submit(cluster.AdminKey, transaction.NewBody(&apiv1.ChangeLedgerMembers{
		Add: genesis.NewMember(4, identity.GenerateKey(), cluster.GetMember(1).PeerAddress, cluster.GetMember(1).ApiAddress),
	}))
	activateRules := func() error {
		_, err := cluster.Client.Submit(cluster.NewContext(), cluster.AdminKey, transaction.NewBody(&apiv1.ActivateRules{Version: 3}))
		return err
	}
	requireValidExport(t, cluster, 1)
	require.ErrorContains(t, activateRules(), "does not answer")
	cluster.Submit(cluster.AdminKey, transaction.NewBody(&apiv1.ChangeLedgerMembers{RemoveId: 4}))
	cluster.WaitUntil("the activation is accepted", func() bool { return activateRules() == nil })
}

func TestFullDiskAtAnyPointOfTheFirstStartIsAnError(t *testing.T) {
	t.Parallel()
	for allowedWriteCount, isStarted := int64(0), false; !isStarted; allowedWriteCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // The node stops as soon as it has started.
		var writeCount atomic.Int64
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose && writeCount.Add(1) > allowedWriteCount {
				return syscall.ENOSPC
			}
			return nil
		}))
		err := node.Run(ctx, node.Config{
			Genesis: machinetest.NewGenesis(1, time.Minute), Key: machinetest.DeriveKey("member", 1), DataDirectory: "/data", FS: fileSystem,
			APIAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		})
		if isStarted = writeCount.Load() <= allowedWriteCount; isStarted {
			require.NoError(t, err)
			require.Greater(t, allowedWriteCount, int64(20))
		} else {
			require.ErrorContains(t, err, syscall.ENOSPC.Error(), "after %d writes", allowedWriteCount)
		}
	}
}

func TestClocksThatStepBackRejectNoTransaction(t *testing.T) {
	var offset atomic.Int64
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 1, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	}})
	signer := identity.GenerateKey()
	cluster.Fund(signer.Public(), 100)
	cluster.Launch()
	offset.Store(int64(-24 * time.Hour))
	require.Eventually(t, func() bool {
		return time.Since(time.UnixMilli(cluster.GetStatus().TimeMs)) > 2*time.Second
	}, time.Minute, 50*time.Millisecond)
	_, err := cluster.Client.Submit(cluster.NewContext(), signer, ledgertest.NewTransfer(signer.Public(), 1))
	require.NoError(t, err)

	body := ledgertest.NewTransfer(signer.Public(), 1)
	body.ExpiresAtMs = time.Now().Add(transaction.MaxLifetime).UnixMilli()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = cluster.Client.Submit(ctx, signer, body)
	require.ErrorIs(t, err, client.ErrUnavailable)
	offset.Store(0)
	_, err = cluster.Client.Submit(cluster.NewContext(), signer, body)
	require.NoError(t, err)
}

func TestOldStateDatesNoTransactionAndRenewsNoLease(t *testing.T) {
	t.Parallel()
	const outage = 3 * time.Minute
	var offset atomic.Int64
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, EpochLength: 20 * time.Second, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		if id != 3 { // The clock of node 3 contradicts the outage, which delays the first seal.
			config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		}
	}})
	sponsor := cluster.AddSponsor("sponsor", "127.0.0.1:7300")
	streamID := cluster.AddStream(sponsor, &apiv1.StreamSettings{
		Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 5, PayPerEpoch: 1000, DeadlineMs: 2000,
	})
	cluster.Launch()
	cluster.StopNode(1)
	cluster.StopNode(2)
	offset.Store(int64(outage))
	cluster.StartNode(1)
	cluster.StartNode(2)
	submit := func(ctx context.Context, body *apiv1.TransactionBody) error {
		body.ExpiresAtMs = time.Now().Add(10 * outage).UnixMilli()
		_, err := cluster.Client.Submit(ctx, sponsor.Key, body)
		return err
	}
	require.NoError(t, submit(cluster.NewContext(), ledgertest.NewTransfer(sponsor.Key.Public(), 1)))
	cluster.WaitUntil("node 3 knows the other clocks", func() bool {
		return cluster.GetNodeStatus(3).GetClockOffsetMs() < -outage.Milliseconds()/2 &&
			cluster.GetNodeStatus(1).GetServing() && cluster.GetNodeStatus(2).GetServing()
	})
	// Read indexes still arrive, as from a leader that withholds later entries.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if logs, err := cluster.Client.GetRunLogs(ctx, &apiv1.GetRunLogsRequest{StreamIds: []uint32{uint32(streamID)}}); err == nil {
		require.Greater(t, logs.TimeMs, time.Now().Add(outage/2).UnixMilli(), "an old state renews a lease")
	}
	closure := transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(streamID)})
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if submit(ctx, closure) != nil {
		cluster.StopNode(3)
		require.NoError(t, submit(cluster.NewContext(), closure))
	}
	require.Greater(t, cluster.GetStatus().TimeMs, time.Now().Add(outage/2).UnixMilli())
}

func TestOneWrongClockOfTwoRunningNodesBlocksNoTransaction(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		if id == 2 {
			config.Now = func() time.Time { return time.Now().Add(100 * time.Second) }
		}
	}})
	cluster.Launch()
	cluster.StopNode(3)
	cluster.WaitUntil("the median is the wrong clock", func() bool { return cluster.GetNodeStatus(1).GetClockOffsetMs() < -time.Minute.Milliseconds() })
	cluster.AddSponsor("sponsor", "127.0.0.1:7300")
}

func TestAcknowledgementSaysWhetherARejectionIsRecorded(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	submitClosure := func(signer identity.PrivateKey) *apiv1.Acknowledgement {
		signed, err := cluster.Client.Sign(signer, transaction.NewBody(&apiv1.CloseStream{StreamId: 1}))
		require.NoError(t, err)
		var response *apiv1.SubmitResponse
		cluster.WaitUntil("the node answers", func() bool {
			response, err = newRawClient(cluster, 1).Submit(cluster.NewContext(), &apiv1.SubmitRequest{Transactions: []*apiv1.Transaction{signed}})
			return err == nil
		})
		require.NotZero(t, response.Acknowledgements[0].Result.RejectionCode)
		return response.Acknowledgements[0]
	}
	require.True(t, submitClosure(identity.GenerateKey()).IsUnrecorded)
	require.False(t, submitClosure(cluster.AddSponsor("sponsor", "127.0.0.1:7300").Key).IsUnrecorded)
}
