package network

import (
	"context"
	"errors"
	"math"
	"net"
	"os/signal"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/platform/idle"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const (
	relayRole   = "relay"
	sponsorRole = "sponsor"
)

type daemonConfig struct {
	Seed                   [identity.SeedSize]byte
	GenesisPath, Directory string
	// Addresses holds a relay's address, or a sponsor's issuer and sentinel addresses.
	Addresses   []string
	TokenSecret []byte
	IssuerIndex int
	IsDropper   bool
}

// ServeRoles runs a daemon and exits if Start started this process. Call it first in main.
func ServeRoles() {
	ledgercluster.ServeNodeRole()
	ledgercluster.ServeRole(relayRole, serveRelay)
	ledgercluster.ServeRole(sponsorRole, serveSponsor)
}

func serveRelay(config daemonConfig) error {
	initial, err := client.LoadGenesis(config.GenesisPath)
	if err != nil {
		return err
	}
	key := identity.NewKeyFromSeed(config.Seed)
	var listener relay.Listener
	listener, err = relay.Listen(relay.ListenerConfig{Key: key, Address: config.Addresses[0]})
	if err != nil {
		return err
	}
	if config.IsDropper {
		honesty, stop := signal.NotifyContext(context.Background(), DropSignal)
		defer stop()
		listener = droppingListener{Listener: listener, honesty: honesty}
	}
	return relaynode.Run(context.Background(), relaynode.Config{
		Genesis: initial, Key: key, DataDirectory: config.Directory, Listener: listener, ChecksItself: true,
		Limits:  relay.Limits{LiveBytesPerSecond: math.MaxUint64}, // Loopback has no link speed.
		OnReady: func(node *relaynode.Node) { go idle.LimitThreads(context.Background(), node.Server.GetQueueDelay) },
	})
}

func serveSponsor(config daemonConfig) error {
	initial, genesisErr := client.LoadGenesis(config.GenesisPath)
	issuerListener, issuerErr := net.Listen("tcp", config.Addresses[0])
	var sentinelListener net.Listener
	var sentinelErr error
	if config.IssuerIndex == 0 {
		sentinelListener, sentinelErr = net.Listen("tcp", config.Addresses[1])
	}
	if err := errors.Join(genesisErr, issuerErr, sentinelErr); err != nil {
		return err
	}
	access := issuer.Access{IsPublic: true}
	if config.TokenSecret != nil {
		access = issuer.Access{TokenSecrets: [][]byte{config.TokenSecret}}
	}
	return sponsornode.Run(context.Background(), sponsornode.Config{
		Genesis: initial, ServiceKey: identity.NewKeyFromSeed(config.Seed), DataDirectory: config.Directory,
		IssuerListener: issuerListener, IssuerIndex: config.IssuerIndex, SentinelListener: sentinelListener, Access: access,
	})
}
