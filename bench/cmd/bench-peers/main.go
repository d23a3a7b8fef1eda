// Command bench-peers measures streamjury beside nats-server, nats.go and etcd. Progress goes to standard output, and the
// last line is a JSON summary.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/streamjury/streamjury/bench/internal/clientbench"
	"github.com/streamjury/streamjury/bench/internal/ledgerbench"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/bench/internal/relaybench"
	"github.com/streamjury/streamjury/bench/internal/runs"
)

type compareCommand struct {
	Runs   int                 `default:"3" help:"Runs of each system."`
	Relay  relaybench.Options  `embed:"" prefix:"relay-"`
	Ledger ledgerbench.Options `embed:"" prefix:"ledger-"`
	Client clientbench.Options `embed:"" prefix:"client-"`
	Only   string              `default:"" enum:",relay,ledger,clients" help:"Run one comparison only: relay, ledger or clients."`
}

// summary holds streamjury's medians divided by the peer's, and the measurements behind them.
type summary struct {
	Relay                    relaybench.Results  `json:"relay,omitempty"`
	Ledger                   ledgerbench.Results `json:"ledger,omitempty"`
	Clients                  clientbench.Results `json:"clients,omitempty"`
	RelayFewConnectionsRatio float64             `json:"relay_few_connections_ratio"`
	RelayThroughputRatio     float64             `json:"relay_throughput_ratio"`
	RelayMemoryRatio         float64             `json:"relay_memory_ratio"`
	LedgerP99Ratio           float64             `json:"ledger_p99_ratio"`
	LedgerThroughputRatio    float64             `json:"ledger_throughput_ratio"`
	// ClientP99ExcessMs is the largest difference from nats.go. The CPU ratios are the worse of the two generators.
	ClientP99ExcessMs  float64 `json:"client_p99_excess_ms"`
	SubscriberCPURatio float64 `json:"subscriber_cpu_ratio"`
	PublisherCPURatio  float64 `json:"publisher_cpu_ratio"`
}

func (c *compareCommand) Run(ctx context.Context) error {
	var result summary
	comparisons := map[string]func(context.Context, *summary) error{"relay": c.compareRelays, "ledger": c.compareLedgers, "clients": c.compareClients}
	for _, name := range strings.Fields(cmp.Or(c.Only, "relay ledger clients")) {
		if err := comparisons[name](ctx, &result); err != nil {
			return err
		}
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func (c *compareCommand) compareLedgers(ctx context.Context, result *summary) (err error) {
	result.Ledger, err = ledgerbench.Compare(ctx, c.Ledger, c.Runs, os.Stdout)
	result.LedgerThroughputRatio = runs.GetRatio(result.Ledger, "etcd", func(m ledgerbench.Measurement) float64 { return m.WritesPerSecond })
	result.LedgerP99Ratio = runs.GetRatio(result.Ledger, "etcd", func(m ledgerbench.Measurement) float64 { return m.P99Ms })
	return err
}

func (c *compareCommand) compareRelays(ctx context.Context, result *summary) (err error) {
	if result.Relay, err = relaybench.Compare(ctx, c.Relay, c.Runs, os.Stdout); err != nil {
		return err
	}
	getPeakRate := func(m relaybench.Measurement) float64 { return m.Peak.DeliveriesPerSecond }
	result.RelayThroughputRatio = runs.GetRatio(result.Relay["many"], "nats", getPeakRate)
	result.RelayFewConnectionsRatio = runs.GetRatio(result.Relay["few"], "nats", getPeakRate)
	result.RelayMemoryRatio = runs.GetRatio(result.Relay["many"], "nats", func(m relaybench.Measurement) float64 { return m.IdleBytesPerConnection })
	return nil
}

func (c *compareCommand) compareClients(ctx context.Context, result *summary) (err error) {
	if result.Clients, err = clientbench.Compare(ctx, c.Client, c.Relay.NATSServer, c.Runs, os.Stdout); err != nil {
		return err
	}
	for _, caseName := range []string{"exact", "clumped", "sparse"} {
		bySystem, getP99 := result.Clients[caseName], func(m clientbench.Measurement) float64 { return m.P99Ms }
		if len(bySystem) < 2 {
			continue
		}
		publisherRatio := runs.GetRatio(bySystem, "nats", func(m clientbench.Measurement) float64 { return m.PublisherCPUMicros })
		subscriberRatio := runs.GetRatio(bySystem, "nats", func(m clientbench.Measurement) float64 { return m.SubscriberCPUMicros })
		excessMs := runs.GetMedian(bySystem["streamjury"], getP99) - runs.GetMedian(bySystem["nats"], getP99)
		fmt.Printf("%-7s against nats.go: publisher %.2fx, subscriber %.2fx, p99 %+.2f ms\n", caseName, publisherRatio, subscriberRatio, excessMs)
		if result.ClientP99ExcessMs = max(result.ClientP99ExcessMs, excessMs); caseName != "sparse" {
			result.PublisherCPURatio, result.SubscriberCPURatio = max(result.PublisherCPURatio, publisherRatio), max(result.SubscriberCPURatio, subscriberRatio)
		}
	}
	return nil
}

func main() {
	clientbench.ServeRoles()
	ledgerbench.ServeRoles()
	network.ServeRoles()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(new(compareCommand), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
