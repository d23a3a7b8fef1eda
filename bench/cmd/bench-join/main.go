// Command bench-join measures how long separate devices take to join one stream through one issuer. Each has its own
// token, key and TLS connections, and has joined once it has decrypted the stream's latest message. All stay connected.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
	"github.com/streamjury/streamjury/publisher"
)

const (
	// devicesPerProcess suits the default capacity of a relay, and a limit of 20,000 open files.
	devicesPerProcess = 10_000
	// startDelay lets the device processes start and sign their tokens.
	startDelay = 3 * time.Second
)

type options struct {
	Devices     int           `default:"100000" help:"Devices that join."`
	Concurrency int           `default:"4000" help:"Devices that are joining at one time."`
	IssuerCores int           `default:"4" help:"Cores of the sponsor daemon. Devices, relays and the ledger share the others."`
	Runs        int           `default:"3" help:"Runs, each on a new network."`
	Timeout     time.Duration `default:"5m" help:"Limit of each run."`
}

func (o *options) Run(ctx context.Context) error {
	if min(o.Devices, o.Concurrency, o.IssuerCores) < 1 {
		return errors.New("--devices, --concurrency and --issuer-cores must be at least 1")
	}
	cores, err := ledgercluster.AssignCores(1, o.IssuerCores)
	if err != nil {
		return err
	}
	defer cores.Release()
	for runIndex := range o.Runs {
		if err := o.runNetwork(ctx, cores); err != nil {
			return fmt.Errorf("run %d: %w", runIndex+1, err)
		}
	}
	return nil
}

func (o *options) countProcesses() int { return (o.Devices-1)/devicesPerProcess + 1 }

func (o *options) runNetwork(ctx context.Context, cores ledgercluster.Cores) error {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "bench-join")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	config := network.Config{
		Directory: directory, StreamCount: 1, RelayCores: slices.Repeat([][]int{cores.Load}, max(3, o.countProcesses())),
		SupportCores: cores.Load, SponsorCores: cores.Nodes[0], TokenSecret: []byte(rand.Text() + rand.Text()),
	}
	running, err := network.Start(ctx, config)
	if err != nil {
		return err
	}
	defer running.Stop()
	source, err := publisher.Open(ctx, publisher.Config{Ledger: running.Ledger, Key: running.PublisherKey, StateDirectory: filepath.Join(directory, "publisher")})
	if err != nil {
		return err
	}
	defer source.Close()
	if _, err := source.Publish(ctx, 1, []byte(expectedPayload)); err != nil {
		return err
	}
	if err := source.Flush(ctx); err != nil {
		return err
	}
	return o.measureJoins(ctx, running, config)
}

func (o *options) measureJoins(ctx context.Context, running *network.Network, config network.Config) error {
	startAt, processCount := time.Now().Add(startDelay), o.countProcesses()
	var groups []deviceGroup
	var processes []*supervisor.Process
	for index := range processCount {
		group := deviceGroup{
			Source: running.GetSource(0), TokenSecret: config.TokenSecret, StartAt: startAt, Concurrency: max(1, o.Concurrency/processCount),
			FirstIndex: index * o.Devices / processCount, EndIndex: (index + 1) * o.Devices / processCount,
			PathPrefix: filepath.Join(config.Directory, fmt.Sprint("devices", index)),
		}
		started, err := ledgercluster.StartRole(devicesRole, group, config.SupportCores, group.getLogPath())
		if err != nil {
			return err
		}
		defer started.Terminate()
		groups, processes = append(groups, group), append(processes, started)
	}
	issuer := []*supervisor.Process{running.Sponsor}
	issuerBefore := ledgercluster.SumUsage(issuer)
	for index, group := range groups {
		if err := group.waitForJoins(ctx, processes[index]); err != nil {
			return err
		}
	}
	elapsed, issuerAfter := time.Since(startAt), ledgercluster.SumUsage(issuer)
	fmt.Printf("%d devices joined in %.1f s; CPU per device: issuer %d µs, device %d µs; issuer %d MiB\n", o.Devices, elapsed.Seconds(),
		(issuerAfter.CPUTime-issuerBefore.CPUTime).Microseconds()/int64(o.Devices),
		ledgercluster.SumUsage(processes).CPUTime.Microseconds()/int64(o.Devices), issuerAfter.ResidentBytes>>20)
	return nil
}

func main() {
	network.ServeRoles()
	ledgercluster.ServeRole(devicesRole, deviceGroup.runDevices)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(new(options), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
