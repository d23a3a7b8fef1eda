// Package network runs a launched streamjury network of production daemons, each in its own process: a ledger, a
// sponsor with its issuer and sentinel, and relays that all carry every stream.
package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	epochLength     = 600 * time.Second
	ledgerNodeCount = 3
	relayStake      = 100_000
	startTimeout    = 2 * time.Minute
	pollInterval    = 50 * time.Millisecond
	// issuerHost has no other listeners, so that bench/cmd/bench-join/limit-link can select the issuers' packets.
	issuerHost = "127.0.78.1"
)

// Config configures a Network.
type Config struct {
	Directory   string
	StreamCount int
	// RelayCores has one element for each relay.
	RelayCores [][]int
	// SupportCores run the ledger and the sponsor.
	SupportCores []int
	// IssuerCores, when set, has one element for each sponsor daemon. The first is also the sentinel.
	IssuerCores [][]int
	// TokenSecret, when set, makes the issuer require tokens.
	TokenSecret []byte
	// HasDropper makes the first relay handle DropSignal.
	HasDropper bool
}

// Network is running until Stop. Stream i has ID i+1, and Relays[i] has ID i+1.
type Network struct {
	Ledger                   *client.Client
	PublisherKey, ServiceKey identity.PrivateKey
	Relays                   []Relay
	Issuers                  []*supervisor.Process

	config          Config
	cluster         *ledgercluster.Cluster
	issuerAddresses []string
}

// Relay is one relay daemon.
type Relay struct {
	Key     identity.PublicKey
	Address string
	Process *supervisor.Process
}

// Start returns once epoch 1 has begun and every daemon serves.
func Start(ctx context.Context, config Config) (_ *Network, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	n := &Network{config: config, PublisherKey: identity.GenerateKey(), ServiceKey: identity.GenerateKey()}
	owner := identity.GenerateKey()
	n.cluster, err = ledgercluster.Start(ctx, ledgercluster.Config{
		Directory: config.Directory, NodeCores: slices.Repeat([][]int{config.SupportCores}, ledgerNodeCount), EpochLength: epochLength,
		Accounts: []*apiv1.Account{{Key: owner.Public().Bytes(), Balance: 1 << 50}},
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			n.Stop()
		}
	}()
	if n.Ledger, err = client.New(client.Config{Genesis: n.cluster.Genesis}); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context, identity.PrivateKey) error{n.startSponsor, n.startRelays, n.createStreams} {
		if err := step(ctx, owner); err != nil {
			return nil, err
		}
	}
	return n, n.launch(ctx)
}

// Stop ends every process.
func (n *Network) Stop() {
	for _, relay := range n.Relays {
		relay.Process.Terminate()
	}
	for _, daemon := range n.Issuers {
		daemon.Terminate()
	}
	if n.Ledger != nil {
		n.Ledger.Close()
	}
	n.cluster.Stop()
}

// GetSource locates a stream for the subscriber library.
func (n *Network) GetSource(streamIndex int) subscriber.Source {
	home := (streamIndex + 1) % len(n.issuerAddresses)
	return subscriber.Source{
		IssuerAddress: n.issuerAddresses[home], FallbackAddresses: strings.Join(slices.Concat(n.issuerAddresses[home+1:], n.issuerAddresses[:home]), ","),
		ServiceKey: n.ServiceKey.Public(), StreamName: getStreamName(streamIndex),
	}
}

// GetScope returns what a stream's signatures are bound to.
func (n *Network) GetScope(streamIndex int) protocol.StreamScope {
	return protocol.NewStreamScope(n.Ledger.NetworkID(), 1, protocol.StreamID(streamIndex+1), getStreamName(streamIndex))
}

func getStreamName(streamIndex int) string { return fmt.Sprintf("stream-%d", streamIndex) }

func (n *Network) submit(ctx context.Context, signer identity.PrivateKey, action transaction.Action) error {
	_, err := n.Ledger.Submit(ctx, signer, transaction.NewBody(action))
	return err
}

func (n *Network) startDaemon(role, name string, key identity.PrivateKey, addresses []string, cores []int) (*supervisor.Process, error) {
	directory := filepath.Join(n.config.Directory, name)
	config := daemonConfig{Seed: key.Seed(), GenesisPath: filepath.Join(n.config.Directory, "genesis.json"), Directory: directory, Addresses: addresses, TokenSecret: n.config.TokenSecret}
	config.IssuerIndex = len(n.Issuers)
	config.IsDropper = n.config.HasDropper && role == relayRole && len(n.Relays) == 0
	return ledgercluster.StartRole(role, config, cores, directory+".log")
}

func (n *Network) startSponsor(ctx context.Context, owner identity.PrivateKey) error {
	issuerCores := n.config.IssuerCores
	if issuerCores == nil {
		issuerCores = [][]int{n.config.SupportCores}
	}
	addresses, err := ledgercluster.FindFreeAddresses(1 + len(issuerCores))
	if err != nil {
		return err
	}
	for _, address := range addresses[1:] {
		_, port, _ := net.SplitHostPort(address)
		n.issuerAddresses = append(n.issuerAddresses, net.JoinHostPort(issuerHost, port))
	}
	for index, cores := range issuerCores {
		started, err := n.startDaemon(sponsorRole, fmt.Sprint("sponsor", index), n.ServiceKey, []string{n.issuerAddresses[index], addresses[0]}, cores)
		if err != nil {
			return err
		}
		n.Issuers = append(n.Issuers, started)
	}
	return errors.Join(
		n.submit(ctx, n.cluster.AdminKey, &apiv1.AdmitSponsor{SponsorKey: owner.Public().Bytes(), Name: "benchmark"}),
		n.submit(ctx, owner, &apiv1.SponsorServices{ServiceKey: n.ServiceKey.Public().Bytes(), IssuerAddresses: n.issuerAddresses, SentinelAddresses: addresses[:1]}))
}

func (n *Network) startRelays(ctx context.Context, owner identity.PrivateKey) error {
	addresses, err := ledgercluster.FindFreeAddresses(len(n.config.RelayCores))
	if err != nil {
		return err
	}
	for index, address := range addresses {
		key := identity.GenerateKey()
		if _, err := n.Ledger.Submit(ctx, owner, n.Ledger.NewJoinRelay(owner.Public(), key, address, relayStake)); err != nil {
			return err
		}
		started, err := n.startDaemon(relayRole, fmt.Sprintf("relay%d", index+1), key, []string{address}, n.config.RelayCores[index])
		if err != nil {
			return err
		}
		n.Relays = append(n.Relays, Relay{Key: key.Public(), Address: address, Process: started})
	}
	return nil
}

func (n *Network) createStreams(ctx context.Context, owner identity.PrivateKey) error {
	var orders []*apiv1.StreamOrder
	for index := range n.config.StreamCount {
		orders = append(orders, &apiv1.StreamOrder{TotalFunding: 100_000, Settings: &apiv1.StreamSettings{
			Name: getStreamName(index), PublisherKey: n.PublisherKey.Public().Bytes(), RelayCount: uint32(len(n.Relays)), PayPerEpoch: 1000, DeadlineMs: 2000,
		}})
	}
	return n.submit(ctx, owner, &apiv1.CreateStreams{Streams: orders})
}

// launch waits for the assignment, and then for two seconds in which it reaches every daemon's view.
func (n *Network) launch(ctx context.Context) error {
	for isAssigned := false; !isAssigned; {
		last, err := n.Ledger.GetStream(ctx, client.StreamID(n.config.StreamCount))
		if err = errors.Join(err, retry.Sleep(ctx, pollInterval)); err != nil {
			return fmt.Errorf("wait for the assignment: %w", err)
		}
		isAssigned = slices.Min(last.GetRelayIds()) > 0
	}
	const launchDelay = 2 * time.Second
	if err := n.submit(ctx, n.cluster.AdminKey, &apiv1.LaunchNetwork{LaunchTimeMs: time.Now().Add(launchDelay).UnixMilli()}); err != nil {
		return err
	}
	if err := retry.Sleep(ctx, launchDelay); err != nil {
		return err
	}
	for _, relay := range n.Relays {
		if err := WaitForListener(ctx, relay.Address); err != nil {
			return err
		}
	}
	return nil
}

// WaitForListener returns once address accepts connections.
func WaitForListener(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return connection.Close()
		}
		if retry.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("nothing listens on %s: %w", address, err)
		}
	}
}
