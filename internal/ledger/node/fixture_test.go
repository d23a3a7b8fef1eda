package node_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/verifier"
)

const (
	relayCount  = 6
	streamCount = 3
	relayStake  = 100_000
	payPerEpoch = 600
)

// network is a launched ledger with one sponsor, a few streams, and relays that send keepalives.
type network struct {
	*ledgertest.Cluster
	t            *testing.T
	sponsor      ledgertest.Sponsor
	publisherKey identity.PrivateKey
	relays       []ledgertest.Relay
	relayViews   []*view.View
}

func startNetwork(t *testing.T, config ledgertest.Config) *network {
	n := &network{Cluster: ledgertest.Start(t, config), t: t, publisherKey: identity.GenerateKey()}
	n.sponsor = n.AddSponsor("Acme Feeds", "127.0.0.1:9")
	for index := range relayCount {
		relay := n.AddRelay(fmt.Sprintf("relay-%d.invalid:7000", index+1), relayStake)
		n.relays = append(n.relays, relay)
		n.relayViews = append(n.relayViews, runView(t, view.Config{Client: n.NewClient(relay.NodeKey), Filter: view.NewRelayFilter(relay.NodeKey.Public())}))
	}
	for index := range streamCount {
		n.addStream(fmt.Sprintf("Quotes-%d", index+1))
	}
	n.WaitUntil("every position is filled", func() bool {
		stream, err := n.Client.GetStream(n.NewContext(), streamCount)
		require.NoError(t, err)
		return !slices.Contains(stream.RelayIds, 0)
	})
	n.Launch()
	return n
}

func (n *network) addStream(name string) protocol.StreamID {
	return n.AddStream(n.sponsor, &apiv1.StreamSettings{
		Name: name, PublisherKey: n.publisherKey.Public().Bytes(), RelayCount: 5, PayPerEpoch: payPerEpoch, DeadlineMs: 1000,
	})
}

// runView follows the ledger until the test ends.
func runView(t *testing.T, config view.Config) *view.View {
	started := view.New(config)
	runInBackground(t, func(ctx context.Context) {
		if err := started.Run(ctx); err != nil {
			t.Errorf("view failed: %v", err)
		}
	})
	return started
}

func runInBackground(t *testing.T, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// newDirectClient returns a client that starts at one node.
func newDirectClient(cluster *ledgertest.Cluster, id protocol.ReplicaID) *client.Client {
	return cluster.NewClientWith(client.Config{Members: []*apiv1.LedgerMember{cluster.GetMember(id)}})
}

func getBalance(t *testing.T, cluster *ledgertest.Cluster, key identity.PublicKey) protocol.Amount {
	t.Helper()
	balance, err := cluster.Client.GetBalance(cluster.NewContext(), key)
	require.NoError(t, err)
	return balance
}

// requireValidExport replays the whole history that one node exports.
func requireValidExport(t *testing.T, cluster *ledgertest.Cluster, id protocol.ReplicaID) {
	t.Helper()
	var export bytes.Buffer
	require.NoError(t, newDirectClient(cluster, id).Export(cluster.NewContext(), &export))
	_, err := verifier.Verify(cluster.NewContext(), &export, verifier.Options{})
	require.NoError(t, err)
}

// requireSettledOnce checks, on one node, that epochs 1 to lastEpoch each have one settlement, in order.
func (n *network) requireSettledOnce(id protocol.ReplicaID, lastEpoch uint64) {
	n.t.Helper()
	var settledEpochs []uint64
	ctx, cancel := context.WithCancel(n.NewContext())
	defer cancel()
	_ = newDirectClient(n.Cluster, id).WatchEvents(ctx, &apiv1.WatchEventsRequest{FirstSequence: 1}, func(_ uint64, event *apiv1.Event) error {
		if settlement := event.GetEpochSettled(); settlement != nil && settlement.Epoch <= lastEpoch {
			if settledEpochs = append(settledEpochs, settlement.Epoch); settlement.Epoch == lastEpoch {
				cancel()
			}
		}
		return nil
	})
	require.Len(n.t, settledEpochs, int(lastEpoch))
	for index, epoch := range settledEpochs {
		require.EqualValues(n.t, index+1, epoch)
	}
}
