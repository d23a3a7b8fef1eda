package relaynode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit/auditnode"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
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
	cachePath, runFilePath := config.migrateDataDirectory()
	if err := node.connectLedger(ctx, config, cachePath); err != nil {
		return err
	}
	defer node.Client.Close()
	auditor, err := auditnode.NewRelay(auditnode.Config{
		Key: config.Key, Client: node.Client, View: node.View, Dial: config.Dial, AuditDial: config.AuditDial, Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return err
	}
	if config.RunAuditor == nil {
		config.RunAuditor = func(ctx context.Context, node *Node) error { auditor.Run(ctx, node.Server.SendProbe); return nil }
	}
	node.Server, err = relay.Start(relay.Config{
		Network: node.Client.NetworkID(), Key: config.Key, EpochLength: config.getEpochLength(), Listener: node.address, Limits: config.Limits,
		RunFile: runFilePath, RunDigestPath: config.getRunDigestPath(), GetRoute: node.getOpenRoute, GetStream: node.findStream,
		OnLossReport: func(report relay.LossReport) { auditor.AddReport(report.Route, report.Receipt) },
		Dial:         config.Dial, Now: node.View.Now, Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return err
	}
	defer node.Server.Close()
	registerStandingMetrics(config.Metrics, node.View, node.CheckAddress)

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return node.View.Run(ctx) })
	tasks.Go(func() error { node.followLedger(ctx, config); return nil })
	tasks.Go(func() error { return node.address.waitForSharedAddress(ctx) })
	tasks.Go(func() error { return config.RunAuditor(ctx, node) })
	return tasks.Wait()
}

func (n *Node) connectLedger(ctx context.Context, config Config, cachePath string) error {
	if config.DataDirectory != "" {
		if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
			return fmt.Errorf("create DataDirectory: %w", err)
		}
	}
	var err error
	n.Client, err = client.New(client.Config{
		Genesis: config.Genesis, Members: config.LedgerMembers, Key: config.Key, PreferredNode: config.PreferredLedgerNode,
		Dial: config.Dial, Now: config.Now, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	n.View = view.New(view.Config{
		Client: n.Client, Filter: view.NewRelayFilter(config.Key.Public()), CachePath: cachePath,
		IsAvailable: func() bool { return n.address.confirmAddress(ctx) }, Now: config.Now, Logger: config.Logger,
	})
	n.address.view = n.View
	return nil
}

// getOpenRoute returns nil for a stream that is closed or unknown.
func (n *Node) getOpenRoute(ctx context.Context, id protocol.StreamID) (route *apiv1.StreamRoute, err error) {
	if route, err = n.Client.GetStreamRoute(ctx, id); errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return route, err
}

func (n *Node) findStream(ctx context.Context, id protocol.StreamID) (record *apiv1.Stream, err error) {
	if record, err = n.Client.GetStream(ctx, id); errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return record, err
}

// followLedger passes route changes to the forwarder and logs changes of the relay's standing.
func (n *Node) followLedger(ctx context.Context, config Config) {
	var previous *view.Snapshot
	standing := standingLog{logger: config.Logger, getStatistics: n.Server.GetStatistics, getCase: n.Client.GetCase}
	defer standing.queries.Wait()
	for snapshot := range n.View.Follow(ctx) {
		if changed, removed := snapshot.DiffRoutes(previous); snapshot.IsCached() {
			n.Server.SetCachedRoutes(slices.Collect(maps.Values(snapshot.Routes)))
		} else if previous == nil || previous.IsCached() || len(changed)+len(removed) > 0 {
			n.Server.SetRoutes(slices.Collect(maps.Values(snapshot.Routes)))
		}
		n.Server.SetLedgerTime(protocol.Timestamp(snapshot.Status.GetTimeMs()))
		standing.logChanges(ctx, snapshot)
		if previous == nil && config.OnReady != nil {
			config.OnReady(n)
		}
		previous = snapshot
	}
}
