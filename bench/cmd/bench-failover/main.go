// Command bench-failover kills or freezes one relay under load, or makes it drop, and measures how long its subscribers
// stall. It uses the production daemons and libraries, and fails if any subscriber loses, repeats or reorders a message.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/streamjury/streamjury/bench/internal/network"
)

type options struct {
	Faults       []string      `default:"kill,freeze,drop" enum:"kill,freeze,drop" help:"Faults to measure. drop omits 10% of the batches."`
	LiveBackup   bool          `help:"Subscribe with a live backup."`
	IdleTime     time.Duration `help:"Time without messages before the traffic, for which the libraries' CPU use is reported."`
	Runs         int           `default:"3" help:"Runs of each fault."`
	Relays       int           `default:"5" help:"Relay processes, each on one core."`
	Streams      int           `default:"100" help:"Streams, with Zipf-distributed Poisson rates."`
	Subscribers  int           `default:"5000" help:"Subscriptions, spread evenly over the streams."`
	Rate         float64       `default:"100000" help:"Deliveries per second."`
	PayloadSize  int           `default:"200" help:"Payload bytes."`
	PhaseTime    time.Duration `default:"5s" help:"Traffic before the fault, and again after it."`
	LibraryCores int           `default:"8" help:"Cores for the publisher, the subscribers, the ledger and the sponsor."`
	CPUProfile   string        `name:"cpu-profile" type:"path" help:"Write the libraries' CPU profile before the fault to this file."`
	HeapProfile  string        `type:"path" help:"Write the libraries' heap profile before the fault to this file."`
}

func (o *options) Run(ctx context.Context) error {
	results := map[string][]result{}
	for runIndex := range o.Runs {
		for _, fault := range o.Faults {
			measured, err := measureFailover(ctx, o, fault)
			if err != nil {
				return fmt.Errorf("%s, run %d: %w", fault, runIndex+1, err)
			}
			fmt.Printf("%-6s %s\n", fault, measured)
			results[fault] = append(results[fault], measured)
		}
	}
	return json.NewEncoder(os.Stdout).Encode(results)
}

// startProfile returns the function that ends the profile.
func (o *options) startProfile() (stop func(), err error) {
	if o.CPUProfile == "" {
		return func() {}, nil
	}
	file, err := os.Create(o.CPUProfile)
	if err != nil {
		return nil, err
	}
	return func() { pprof.StopCPUProfile(); _ = file.Close() }, pprof.StartCPUProfile(file)
}

func (o *options) writeHeapProfile() error {
	if o.HeapProfile == "" {
		return nil
	}
	var profile bytes.Buffer
	return errors.Join(pprof.WriteHeapProfile(&profile), os.WriteFile(o.HeapProfile, profile.Bytes(), 0o644))
}

func main() {
	network.ServeRoles()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(new(options), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
