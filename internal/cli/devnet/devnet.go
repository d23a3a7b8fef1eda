// Package devnet runs a small persistent network in one process: the production ledger, relay and sponsor daemons,
// on real sockets and disks, with generated keys and money.
package devnet

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/dashboard"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// LedgerNodeCount is the size of a devnet's ledger.
const LedgerNodeCount = 3

// Config configures a devnet. Every field but OnCatchUp and OnActivation is required.
type Config struct {
	Directory string
	// Layout applies only when Directory holds no devnet yet.
	Layout Layout
	// OnCatchUp is called once if the start is delayed by the epochs for which the devnet was stopped.
	OnCatchUp func(remainingEpochCount int64)
	// OnActivation is called if the start waits for the activation of newer ledger rules.
	OnActivation func(rulesVersion uint32)
	// OnReady is called once the network is launched and every daemon serves.
	OnReady func(Summary)
}

// Summary tells the user how to reach a running devnet.
type Summary struct {
	RelayCount                     int
	ConfigPath, LogPath            string
	DashboardURL, BrowserIssuerURL string
}

// runner starts the daemons. Each sends to ready once.
type runner struct {
	*files
	group  *errgroup.Group
	logger *slog.Logger
	ready  chan struct{}
}

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("another devnet is running in %s", directory)
	}
	defer lock.Close()
	opened, err := openFiles(directory, config.Layout)
	if err != nil {
		return err
	}
	logFile, err := os.Create(opened.getPath("devnet.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()

	group, groupContext := errgroup.WithContext(ctx)
	r := &runner{
		files: opened, group: group, logger: slog.New(slog.NewTextHandler(logFile, nil)), ready: make(chan struct{}, opened.RelayCount+1),
	}
	group.Go(func() error {
		err := r.startNetwork(groupContext, config)
		if err == nil {
			config.OnReady(Summary{
				RelayCount: opened.RelayCount, ConfigPath: opened.getPath(configName), LogPath: logFile.Name(),
				DashboardURL: "http://" + opened.getAddress(dashboardPort), BrowserIssuerURL: "http://" + opened.getAddress(browserIssuerPort),
			})
		} else if ctx.Err() != nil {
			err = nil // An interrupted start is a regular stop.
		}
		return err
	})
	return group.Wait()
}

func (r *runner) startNetwork(ctx context.Context, config Config) error {
	for index, key := range r.ledgerKeys {
		name := getLedgerName(index)
		r.group.Go(func() error {
			return node.Run(ctx, node.Config{
				Genesis: r.genesis, Key: key, DataDirectory: r.getPath(name),
				Logger: r.logger.With("daemon", name), Metrics: prometheus.NewRegistry(),
			})
		})
	}
	r.group.Go(func() error { return r.runDashboard(ctx) })
	if err := r.populateLedger(ctx, time.Now); err != nil {
		return err
	}
	if err := r.waitForCatchUp(ctx, config.OnCatchUp); err != nil {
		return err
	}
	if err := r.activateNewestRules(ctx, config.OnActivation); err != nil {
		return err
	}
	r.group.Go(func() error { return r.runSponsor(ctx) })
	for index, key := range r.relayKeys {
		name, port := getRelayName(index), firstRelayPort+2*index
		r.group.Go(func() error {
			logger := r.logger.With("daemon", name)
			listener, err := relay.Listen(relay.ListenerConfig{Key: key, Address: r.getAddress(port), WebSocketAddress: r.getAddress(port + 1), Logger: logger})
			if err != nil {
				return err
			}
			return relaynode.Run(ctx, relaynode.Config{
				Genesis: r.genesis, Key: key, DataDirectory: r.getPath(name), Listener: listener,
				Logger: logger, Metrics: prometheus.NewRegistry(),
				OnReady: func(*relaynode.Node) { r.ready <- struct{}{} },
			})
		})
	}
	for range cap(r.ready) {
		select {
		case <-r.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (r *runner) runDashboard(ctx context.Context) error {
	ledger, err := client.New(client.Config{Genesis: r.genesis})
	if err != nil {
		return err
	}
	defer ledger.Close()
	listener, err := net.Listen("tcp", r.getAddress(dashboardPort))
	if err != nil {
		return err
	}
	return dashboard.Run(ctx, dashboard.Config{Client: ledger, Listener: listener, Logger: r.logger.With("daemon", "dashboard")})
}

func (r *runner) runSponsor(ctx context.Context) (err error) {
	config := sponsornode.Config{
		Genesis: r.genesis, ServiceKey: r.service, DataDirectory: r.getPath("sponsor"), Access: issuer.Access{TokenSecrets: [][]byte{r.tokenSecret}},
		Logger: r.logger.With("daemon", "sponsor"), Metrics: prometheus.NewRegistry(), OnReady: func() { r.ready <- struct{}{} },
	}
	for port, listener := range map[int]*net.Listener{
		issuerPort: &config.IssuerListener, browserIssuerPort: &config.BrowserListener, sentinelPort: &config.SentinelListener,
	} {
		if *listener, err = net.Listen("tcp", r.getAddress(port)); err != nil {
			return err
		}
		defer (*listener).Close()
	}
	return sponsornode.Run(ctx, config)
}
