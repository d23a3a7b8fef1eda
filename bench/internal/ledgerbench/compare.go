// Package ledgerbench compares durable signed transactions on five ledger nodes with puts on five etcd members. Both
// run on the same cores and disk, with TLS on every connection, under one closed-loop load generator, and every result
// is checked.
package ledgerbench

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
)

const nodeCount = 5

// Options configures Compare.
type Options struct {
	Writers      int           `default:"1000" help:"Goroutines that each wait for one write at a time."`
	Clients      int           `default:"5" help:"Client connections, spread over the nodes and shared by the writers."`
	Keys         int           `default:"10000" help:"Accounts or keys, chosen with Zipf exponent 1.1."`
	SharedSigner bool          `help:"The writers of a client pay from one account, and the Zipf keys receive."`
	CoresPerNode int           `default:"2" help:"Cores of each server process. The load generator gets the others."`
	Warmup       time.Duration `default:"2s" help:"Load before the measurement."`
	Duration     time.Duration `default:"10s" help:"Length of each measurement."`
	Systems      []string      `default:"etcd,streamjury" enum:"etcd,streamjury" help:"Systems to run."`
	EtcdBatch    int           `default:"1" help:"Largest number of concurrent puts that share one etcd transaction (etcd allows 128)."`
	Profiles     string        `type:"existingdir" help:"Keep the data directories here, with profiles of the ledger nodes."`
}

// Results holds each system's runs.
type Results map[string][]Measurement

// ServeRoles runs a server and exits if Compare started this process. Call it first in main.
func ServeRoles() {
	ledgercluster.ServeNodeRole()
	ledgercluster.ServeRole(etcdRole, serveEtcd)
}

// Compare measures the systems alternately, runCount times each, on new processes and directories every time.
func Compare(ctx context.Context, settings Options, runCount int, progress io.Writer) (Results, error) {
	cores, err := ledgercluster.AssignCores(nodeCount, settings.CoresPerNode)
	if err != nil {
		return nil, err
	}
	defer cores.Release()
	fmt.Fprintf(progress, "ledger: %d writers on %d clients; servers on cores %v, load on %v\n", settings.Writers, settings.Clients, cores.Nodes, cores.Load)
	results := Results{}
	for range runCount {
		for _, name := range settings.Systems {
			measured, err := runSystem(ctx, name, settings, cores.Nodes)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			fmt.Fprintf(progress, "%-10s %s\n", name, measured)
			results[name] = append(results[name], measured)
		}
	}
	return results, nil
}

func runSystem(ctx context.Context, name string, settings Options, nodeCores [][]int) (Measurement, error) {
	ctx, cancel := context.WithTimeout(ctx, settings.Warmup+settings.Duration+2*time.Minute)
	defer cancel()
	directory, err := os.MkdirTemp(settings.Profiles, name+"-")
	if err != nil {
		return Measurement{}, err
	}
	if settings.Profiles == "" {
		defer os.RemoveAll(directory)
	}
	start := startStreamjury
	if name == "etcd" {
		start = startEtcd
	}
	target, err := start(ctx, settings, directory, nodeCores)
	if err != nil {
		return Measurement{}, err
	}
	defer target.stop()
	measured, err := generateLoad(ctx, target, settings)
	if err != nil {
		return Measurement{}, err
	}
	return measured, target.checkState(ctx)
}
