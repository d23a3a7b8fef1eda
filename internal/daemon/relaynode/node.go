package relaynode

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit/auditnode"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// Node is a running daemon's parts. They are valid until Run returns.
type Node struct {
	Client *client.Client
	View   *view.View
	Server *relay.Server

	address *addressCheck
}

// Run serves until ctx ends, and then returns nil. It can return ErrSharedAddress.
func Run(ctx context.Context, config Config) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	defer config.Listener.Close()
	node := &Node{address: newAddressCheck(config)}
	if err := node.connectLedger(ctx, config); err != nil {
		return err
	}
	defer node.Client.Close()
	auditor, err := auditnode.NewRelay(auditnode.Config{
		Key: config.Key, Client: node.Client, View: node.View, Dial: config.Dial, AuditDial: config.AuditDial, Logger: config.Logger, Metrics: config.Metrics,
		HasOtherDaemon: node.address.hasOtherDaemon,
	})
	if err != nil {
		return err
	}
	if config.RunAuditor == nil {
		config.RunAuditor = func(ctx context.Context, node *Node) error { auditor.Run(ctx, node.Server.SendProbe); return nil }
	}
	node.Server, err = relay.Start(relay.Config{
		Network: node.Client.NetworkID(), Key: config.Key, EpochLength: config.getEpochLength(), Listener: node.address, Limits: config.Limits,
		GetRunLogs:   node.Client.GetRunLogs,
		OnLossReport: func(report relay.LossReport) { auditor.AddReport(report.Route, report.Receipt) },
		Dial:         config.Dial, Now: node.View.Now, Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return err
	}
	defer node.Server.Close()
	registerStandingMetrics(config.Metrics, node.View, node.CheckAddress)

	tasks, ctx := errgroup.WithContext(ctx)
	if check := newSelfCheck(config, node.Client, node.View, node.address.checkRegistration); config.ChecksItself {
		auditor.EnableSelfSamples(check.addSample)
		tasks.Go(func() error { check.run(ctx); return nil })
	}
	tasks.Go(func() error { return node.View.Run(ctx) })
	tasks.Go(func() error { node.followLedger(ctx, config); return nil })
	tasks.Go(func() error { return node.address.waitForSharedAddress(ctx) })
	tasks.Go(func() error { return config.RunAuditor(ctx, node) })
	return tasks.Wait()
}

func (n *Node) connectLedger(ctx context.Context, config Config) error {
	if config.DataDirectory != "" {
		if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
			return fmt.Errorf("create DataDirectory: %w", err)
		}
	}
	var err error
	n.Client, err = client.New(client.Config{
		Genesis: config.Genesis, Members: config.LedgerMembers, Key: config.Key, PreferredNode: config.PreferredLedgerNode,
		Dial: config.Dial, Now: config.Now, GetNetworkTime: func() time.Time { return n.View.Now() }, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	n.View = view.New(view.Config{
		Client: n.Client, Filter: view.NewRelayFilter(config.Key.Public()), CachePath: config.migrateViewCache(),
		IsAvailable: func() bool { return n.address.confirmAddress(ctx) }, Now: config.Now, Logger: config.Logger,
	})
	n.address.view = n.View
	return nil
}

// followLedger passes route changes to the forwarder and logs changes of the relay's standing.
func (n *Node) followLedger(ctx context.Context, config Config) {
	var previous *view.Snapshot
	standing := standingLog{logger: config.Logger, getStatistics: n.Server.GetStatistics, getCase: n.Client.GetCase}
	defer standing.queries.Wait()
	for snapshot := range n.View.Follow(ctx) {
		n.Server.SetRevocations(snapshot.Sponsors)
		if changed, removed := snapshot.DiffRoutes(previous); previous == nil || len(changed)+len(removed) > 0 {
			n.Server.SetRoutes(slices.Collect(maps.Values(snapshot.Routes)))
		}
		standing.logChanges(ctx, snapshot)
		if previous == nil && config.OnReady != nil {
			config.OnReady(n)
		}
		previous = snapshot
	}
}
