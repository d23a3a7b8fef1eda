// Command bench-settlement runs five ledger nodes at full scale with every relay watching, and measures the time from
// each epoch's end to its acknowledged settlement, also when the leader dies at that moment. It then times every API
// call, and checks every payout by replaying an export.
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/verifier"
)

const nodeCount = 5

type options struct {
	Relays       int           `default:"6000" help:"Relays, each with its own TLS connection, watch and keepalives."`
	Watchers     int           `help:"Relays that connect. The default is all."`
	Streams      int           `default:"40000" help:"Streams; one in 20 has 10 to 30 relays, the others 5 to 9."`
	Epoch        time.Duration `default:"20s" help:"Epoch length. Up to 60s, keepalives and heartbeats come every second."`
	Faults       []string      `default:"none,none,kill,none,freeze,kill" enum:"none,kill,freeze" help:"What happens to the leader at each epoch's end."`
	CoresPerNode int           `default:"2" help:"Cores of each node. The relays get the others."`
	Snapshot     int           `help:"Log bytes between snapshots. A small value makes snapshots coincide with settlements."`
	Profiles     string        `type:"existingdir" help:"Keep the data directories here, with profiles of the nodes."`
}

// benchmark is a running ledger and its population.
type benchmark struct {
	options
	cluster    *ledgercluster.Cluster
	ledger     *client.Client
	sponsor    client.PrivateKey
	relays     []*relay
	publishers []client.PrivateKey
}

func main() {
	ledgercluster.ServeNodeRole()
	var b benchmark
	parser := kong.Parse(&b.options)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser.FatalIfErrorf(b.run(ctx))
}

func (b *benchmark) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var limit syscall.Rlimit
	if needed := (nodeCount+1)*uint64(cmp.Or(b.Watchers, b.Relays)) + 1000; syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && limit.Cur < needed {
		return fmt.Errorf("the limit of open files is %d, and the relays need %d; raise it, or lower --watchers", limit.Cur, needed)
	}
	cores, err := ledgercluster.AssignCores(nodeCount, b.CoresPerNode)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(b.Profiles, "settlement-")
	if err != nil {
		return err
	}
	if b.Profiles == "" {
		defer os.RemoveAll(directory)
	}
	b.cluster, err = ledgercluster.Start(ctx, ledgercluster.Config{
		Directory: directory, NodeCores: cores.Nodes, EpochLength: b.Epoch, Accounts: b.createKeys(), SnapshotIntervalBytes: b.Snapshot,
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	if b.ledger, err = client.New(client.Config{Genesis: b.cluster.Genesis, Key: b.cluster.AdminKey}); err != nil {
		return err
	}
	fmt.Printf("%d relays, %d streams, %v epochs; nodes on cores %v, relays on %v\n", b.Relays, b.Streams, b.Epoch, cores.Nodes, cores.Load)
	for _, step := range []func(context.Context) error{b.populate, b.measureSettlements, b.measureCalls, b.verifyExport} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) verifyExport(ctx context.Context) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { _ = writer.CloseWithError(b.ledger.Export(ctx, writer)) }()
	return b.printDuration(ctx, "export, and recompute every payout", func(ctx context.Context) error {
		_, err := verifier.Verify(ctx, reader, verifier.Options{})
		return err
	})
}

func (b *benchmark) submit(ctx context.Context, signer client.PrivateKey, body *apiv1.TransactionBody) error {
	_, err := b.ledger.Submit(ctx, signer, body)
	return err
}

func (b *benchmark) printDuration(ctx context.Context, description string, run func(context.Context) error) error {
	start, stopProbe := time.Now(), b.startProbe(ctx)
	err := run(ctx)
	fmt.Printf("%-44s %8.1f ms; %s\n", description, time.Since(start).Seconds()*1e3, stopProbe())
	if err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}
