package relaynode_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/publisher"
)

func startSingleRelay(t *testing.T) (*network, *testRelay) {
	t.Parallel()
	n := &network{Cluster: ledgertest.Start(t, ledgertest.Config{EpochLength: 2 * time.Second}), t: t, ctx: t.Context()}
	n.addRelay()
	n.waitForCheck(n.relays[0], "")
	return n, n.relays[0]
}

// waitForCheck waits for an error of CheckReadiness or CheckAddress that contains expected, or for none if that is empty.
func (n *network) waitForCheck(daemon *testRelay, expected string) {
	n.WaitUntil("the checks return "+expected, func() bool {
		err := errors.Join(daemon.node.Load().CheckReadiness(), daemon.node.Load().CheckAddress())
		return err == nil && expected == "" || err != nil && expected != "" && strings.Contains(err.Error(), expected)
	})
}

func (n *network) queryRelay(daemon *testRelay) *apiv1.Relay {
	record, err := n.Client.GetRelay(n.NewContext(), daemon.ID)
	require.NoError(n.t, err)
	return record
}

func TestRelayWithAWrongAddressIsUnpaidUntilItIsCorrected(t *testing.T) {
	n, daemon := startSingleRelay(t)
	require.Zero(t, daemon.config.Listener.(droppingListener).Listener.(*relay.Endpoints).GetFailedHandshakeCount())
	n.addRelay()
	n.Launch()
	n.Submit(daemon.OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: uint32(daemon.ID), Address: n.relays[1].address}))
	n.waitForCheck(daemon, "TLS handshake with "+n.relays[1].address)
	n.WaitUntil("the relay is absent", func() bool { return n.queryRelay(daemon).Absent })

	n.Submit(daemon.OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: uint32(daemon.ID), Address: daemon.address}))
	n.waitForCheck(daemon, "")
	n.WaitUntil("the relay is present", func() bool { return !n.queryRelay(daemon).Absent })
}

func TestPublisherConfirmsAnAddressThatTheRelayCannotDial(t *testing.T) {
	n, daemon := startSingleRelay(t)
	key := identity.GenerateKey()
	n.AddStream(n.AddSponsor("sponsor", "127.0.0.1:1"), &apiv1.StreamSettings{
		Name: streamName, PublisherKey: key.Public().Bytes(), RelayCount: 1, PayPerEpoch: 1, DeadlineMs: 2000,
	})
	daemon.stop()
	daemon.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == daemon.address {
			return nil, os.ErrPermission
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	n.startRelay(daemon)
	n.waitForCheck(daemon, os.ErrPermission.Error())
	opened, err := publisher.Open(n.NewContext(), publisher.Config{Ledger: n.Client, Key: key, Logger: daemon.config.Logger})
	require.NoError(t, err)
	defer opened.Close()
	n.waitForCheck(daemon, "")

	// A relay in maintenance has no stream, and so no publisher.
	n.Submit(daemon.OwnerKey, transaction.NewBody(&apiv1.SetMaintenance{RelayId: uint32(daemon.ID), Enabled: true}))
	opened.Close()
	daemon.stop()
	n.startRelay(daemon)
	n.waitForCheck(daemon, "")
}

func TestPublisherConfirmsTheNewAddressOfARunningRelayThatCannotDialIt(t *testing.T) {
	const publicAddress = "public.invalid:7200"
	n, daemon := startSingleRelay(t)
	key := identity.GenerateKey()
	n.AddStream(n.AddSponsor("sponsor", "127.0.0.1:1"), &apiv1.StreamSettings{
		Name: streamName, PublisherKey: key.Public().Bytes(), RelayCount: 1, PayPerEpoch: 1, DeadlineMs: 2000,
	})
	daemon.stop()
	daemon.config.Dial = newRedirectingDial(publicAddress, "127.0.0.1:1")
	n.startRelay(daemon)
	n.waitForCheck(daemon, "")
	opened, err := publisher.Open(n.NewContext(), publisher.Config{
		Ledger: n.Client, Key: key, Dial: newRedirectingDial(publicAddress, daemon.address), Logger: daemon.config.Logger,
	})
	require.NoError(t, err)
	defer opened.Close()

	n.Submit(daemon.OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: uint32(daemon.ID), Address: publicAddress}))
	n.WaitUntil("the view has the new address", func() bool { return daemon.node.Load().View.GetSnapshot().Relay.GetAddress() == publicAddress })
	n.waitForCheck(daemon, "")
}

func newRedirectingDial(dialedAddress, targetAddress string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == dialedAddress {
			address = targetAddress
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestRelayBehindALoadBalancerThatChecksReadinessConfirmsItsAddress(t *testing.T) {
	n, daemon := startSingleRelay(t)
	daemon.stop()
	daemon.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if node := daemon.node.Load(); address == daemon.address && (node == nil || node.CheckReadiness() != nil) {
			return nil, errors.New("the load balancer has no ready server")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	n.startRelay(daemon)
	n.waitForCheck(daemon, "")
}

// newReplicaConfig returns a second daemon with the key of original, and its address.
func newReplicaConfig(t *testing.T, original *testRelay) (relaynode.Config, string) {
	listener, err := relay.Listen(relay.ListenerConfig{Key: original.NodeKey, Address: "127.0.0.1:0", Logger: original.config.Logger})
	require.NoError(t, err)
	return relaynode.Config{Genesis: original.config.Genesis, Key: original.NodeKey, Listener: listener, Logger: original.config.Logger}, listener.Addr().String()
}

func TestSecondReplicaBehindTheRelaysAddressExits(t *testing.T) {
	n, daemon := startSingleRelay(t)
	config, replicaAddress := newReplicaConfig(t, daemon)
	var dialCount atomic.Int32
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == daemon.address && dialCount.Add(1)%2 == 1 {
			address = replicaAddress
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	require.ErrorIs(t, relaynode.Run(n.NewContext(), config), relaynode.ErrSharedAddress)
	n.waitForCheck(daemon, "")
}

// Its keepalives would turn the original's outage into a relay that is present and unreachable, which is ejected.
func TestSecondReplicaAtAnotherAddressIsUnconfirmedUntilTheRelayMoves(t *testing.T) {
	n, daemon := startSingleRelay(t)
	config, replicaAddress := newReplicaConfig(t, daemon)
	replica := new(testRelay)
	config.OnReady = replica.node.Store
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, relaynode.Run(n.ctx, config)) })
	n.WaitUntil("the replica is ready", func() bool { return replica.node.Load() != nil })
	n.waitForCheck(replica, "another daemon with this node key")

	n.Submit(daemon.OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: uint32(daemon.ID), Address: replicaAddress}))
	n.waitForCheck(replica, "")
	n.waitForCheck(daemon, "another daemon with this node key")
}

func TestWithdrawnRelayIsNotReady(t *testing.T) {
	n, daemon := startSingleRelay(t)
	n.Launch()
	n.Submit(daemon.OwnerKey, transaction.NewBody(&apiv1.LeaveRelay{RelayId: uint32(daemon.ID)}))
	n.WaitUntil("the stake is withdrawable", func() bool {
		epoch := n.GetStatus().Epoch // An outage can postpone the withdrawal until its epoch has begun, so this read comes first.
		record := n.queryRelay(daemon)
		return record.NoticeEndsAtMs == 0 && epoch >= record.WithdrawableEpoch
	})
	n.Submit(daemon.OwnerKey, transaction.NewBody(&apiv1.WithdrawStake{RelayId: uint32(daemon.ID)}))
	n.waitForCheck(daemon, "withdrawn")
}
