// Command bench-join measures how separate devices join streams. Each has its own token, key and TLS connections, and
// has joined once it has decrypted a message of each stream of its watchlist. All stay connected, and fail the run if
// they miss a message.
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
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/publisher"
)

const (
	// subscriptionsPerProcess suits the default capacity of a relay, and a limit of 20,000 open files.
	subscriptionsPerProcess = 8000
	// publishInterval keeps the deliveries to 100,000 subscriptions within a few cores.
	publishInterval = 5 * time.Second
)

type options struct {
	Devices     int           `default:"100000" help:"Devices that join."`
	Concurrency int           `default:"4000" help:"Devices that are joining at one time."`
	Arrival     time.Duration `help:"Time within which the devices arrive, whatever the issuers answer. It replaces --concurrency."`
	Watchlist   int           `default:"1" help:"Streams to which each device subscribes."`
	Until       string        `default:"message" enum:"message,relay,grant" help:"What ends a join: the latest message, the acceptance by a relay, or the grant. The last two spare the machine most of a device's work."`
	OnlyTLS     bool          `name:"only-tls" help:"Devices send no datagrams, as behind a proxy."`
	Issuers     int           `default:"1" help:"Sponsor daemons."`
	IssuerCores int           `default:"4" help:"Cores of each sponsor daemon. Devices, relays and the ledger share the others."`
	Overload    float64       `help:"After those devices, as many again arrive at this multiple of their rate, whatever the issuers answer."`
	KillIssuers int           `help:"Issuers that are killed once a quarter of the overload has joined."`
	Runs        int           `default:"3" help:"Runs, each on a new network."`
	Timeout     time.Duration `default:"5m" help:"Limit of each run."`
}

func (o *options) Run(ctx context.Context) error {
	if min(o.Devices, o.Concurrency, o.Watchlist, o.Issuers, o.IssuerCores) < 1 || o.KillIssuers >= o.Issuers {
		return errors.New("--devices, --concurrency, --watchlist, --issuers and --issuer-cores must be at least 1, and --kill-issuers below --issuers")
	}
	cores, err := ledgercluster.AssignCores(o.Issuers, o.IssuerCores)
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

func (o *options) countProcesses() int { return (o.Devices*o.Watchlist-1)/subscriptionsPerProcess + 1 }

func (o *options) runNetwork(ctx context.Context, cores ledgercluster.Cores) error {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "bench-join")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	relayCount := o.countProcesses()
	if o.Overload > 0 {
		relayCount *= 2
	}
	config := network.Config{
		Directory: directory, StreamCount: o.Watchlist, RelayCores: slices.Repeat([][]int{cores.Load}, max(3, relayCount)),
		SupportCores: cores.Load, IssuerCores: cores.Nodes, TokenSecret: []byte(rand.Text() + rand.Text()),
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
	defer cancel() // The messages end before the publisher.
	go o.publishMessages(ctx, source)

	paced := &wave{options: o, network: running, config: config, name: "paced"}
	if o.Arrival > 0 {
		paced.arrivalRate = float64(o.Devices) / o.Arrival.Seconds()
	}
	defer paced.stopProcesses()
	peakRate, err := paced.measureJoins(ctx)
	if err != nil {
		return err
	} else if o.Overload == 0 {
		return errors.Join(retry.Sleep(ctx, 2*publishInterval), paced.checkProcesses())
	}
	storm := &wave{options: o, network: running, config: config, name: "storm", firstIndex: o.Devices, arrivalRate: o.Overload * peakRate}
	defer storm.stopProcesses()
	stormRate, err := storm.measureJoins(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("the storm joined at %.1f%% of the paced rate\n", 100*stormRate/peakRate)
	return errors.Join(retry.Sleep(ctx, 2*publishInterval), paced.checkProcesses(), storm.checkProcesses())
}

// publishMessages publishes ascending numbers until ctx ends. The devices notice a failure.
func (o *options) publishMessages(ctx context.Context, source *publisher.Publisher) {
	for number := 0; ctx.Err() == nil; number++ {
		for index := range o.Watchlist {
			if _, err := source.Publish(ctx, client.StreamID(index+1), []byte(strconv.Itoa(number))); err != nil && ctx.Err() == nil {
				fmt.Fprintf(os.Stderr, "message %d is not published: %v\n", number, err)
			}
		}
		_ = retry.Sleep(ctx, publishInterval)
	}
}

func main() {
	network.ServeRoles()
	ledgercluster.ServeRole(devicesRole, deviceGroup.runDevices)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(new(options), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
