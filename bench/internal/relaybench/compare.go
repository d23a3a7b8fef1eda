package relaybench

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	// maxP99Milliseconds is the latency at which throughput is stated.
	maxP99Milliseconds = 10
	// The search multiplies the rate by searchFactor until a step fails, and then bisects searchBisectionCount times.
	searchFactor         = 1.6
	searchBisectionCount = 4
	// lightLoadRate is in deliveries per second.
	lightLoadRate = 5000
	// warmUpTime and then idleTime pass before memory is read.
	warmUpTime = 2 * time.Second
	idleTime   = 3 * time.Second
	// generatorCoresPerServerCore keeps the load generator of a one-core server within one CPU die on large machines.
	generatorCoresPerServerCore = 8
)

// Options configure Compare. The tags define its command-line flags.
type Options struct {
	NATSServer    string        `name:"nats-server" default:"bin/nats-server" help:"Path of the nats-server executable."`
	Systems       []string      `default:"nats,streamjury" enum:"nats,streamjury" help:"Servers to measure."`
	Cases         []string      `default:"many,few" enum:"many,few,hot" help:"many: 5,000 connections on 100 streams; few: 10 on 1 stream; hot: 300 on 1 stream."`
	Rates         []float64     `help:"Fixed deliveries per second to run, in place of the search for the highest rate."`
	StepTime      time.Duration `default:"3s" help:"Duration of one rate."`
	PayloadSize   int           `default:"200" help:"Payload bytes."`
	BatchInterval time.Duration `default:"1.5ms" help:"The streamjury publisher's batch interval; 0 signs each message alone."`
	ServerCores   int           `default:"1" help:"Number of cores for the server."`
}

// Measurement is one server's result on one case in one run.
type Measurement struct {
	IdleBytesPerConnection float64    `json:"idle_bytes_per_connection"`
	LightLoad              StepResult `json:"light_load"`
	// Peak is the highest rate with p99 of at most 10 ms.
	Peak StepResult `json:"peak"`
}

// Results holds the measurements of each run by case and system.
type Results map[string]map[string][]Measurement

// Compare measures the systems alternately, runCount times each, with a new server process every time.
// The server gets the last available cores, and the load generator the ones before them.
func Compare(ctx context.Context, options Options, runCount int, progress io.Writer) (Results, error) {
	cores, err := supervisor.ListCores()
	if err != nil {
		return nil, err
	}
	if options.ServerCores < 1 || options.ServerCores >= len(cores) {
		return nil, fmt.Errorf("the server would get %d of %d cores, expected at least 1 for it and 1 for the load", options.ServerCores, len(cores))
	}
	serverIndex := len(cores) - options.ServerCores
	if err := supervisor.PinSelf(cores[max(0, serverIndex-generatorCoresPerServerCore*options.ServerCores):serverIndex]); err != nil {
		return nil, err
	}
	defer func() { _ = supervisor.PinSelf(cores) }() // These cores were available a moment ago.

	workloads := map[string]Workload{
		"many": {100, 5000, options.PayloadSize}, "few": {1, 10, options.PayloadSize}, "hot": {1, 300, options.PayloadSize},
	}
	results := Results{}
	for _, caseName := range options.Cases {
		results[caseName] = map[string][]Measurement{}
		for runIndex := range runCount {
			for _, system := range options.Systems {
				fmt.Fprintf(progress, "%s connections, run %d of %d, %s\n", caseName, runIndex+1, runCount, system)
				current := run{options: options, system: system, workload: workloads[caseName], seed: uint64(runIndex), startRate: 4 * lightLoadRate, progress: progress}
				if earlier := results[caseName][system]; len(earlier) > 0 {
					current.startRate = max(current.startRate, earlier[len(earlier)-1].Peak.DeliveriesPerSecond/searchFactor/1.25)
				}
				measurement, err := current.measureSystem(ctx, cores[serverIndex:])
				if err != nil {
					return nil, fmt.Errorf("%s with %s connections: %w", system, caseName, err)
				}
				results[caseName][system] = append(results[caseName][system], measurement)
			}
		}
	}
	return results, nil
}

// run is one server process under one workload.
type run struct {
	options   Options
	system    string
	workload  Workload
	seed      uint64
	startRate float64
	progress  io.Writer
	generator *generator
}

func (r *run) measureSystem(ctx context.Context, cores []int) (measurement Measurement, err error) {
	env := environment{cores: cores, batchInterval: r.options.BatchInterval, streamCount: r.workload.StreamCount}
	if env.directory, err = os.MkdirTemp("", "relaybench"); err != nil {
		return measurement, err
	}
	defer os.RemoveAll(env.directory)
	var b broker
	if r.system == "nats" {
		b, err = startNATS(ctx, r.options.NATSServer, env)
	} else {
		b, err = startStreamjury(ctx, env)
	}
	if err != nil {
		return measurement, err
	}
	defer b.stop()

	before, err := b.getProcess().GetUsage()
	if err != nil {
		return measurement, err
	}
	if r.generator, err = connectGenerator(ctx, b, r.workload, r.seed); err != nil {
		return measurement, err
	}
	defer r.generator.close()
	// Connections carry traffic before they count as idle, so buffers that are allocated late count too.
	if _, err = r.generator.runStep(4*lightLoadRate, warmUpTime); err != nil {
		return measurement, err
	}
	time.Sleep(idleTime)
	after, err := b.getProcess().GetUsage()
	if err != nil {
		return measurement, err
	}
	measurement.IdleBytesPerConnection = float64(after.ResidentBytes-before.ResidentBytes) / float64(r.workload.ConnectionCount)
	fmt.Fprintf(r.progress, "  %.1f KiB resident per idle connection\n", measurement.IdleBytesPerConnection/1024)
	if measurement.LightLoad, err = r.runStep(lightLoadRate); err != nil {
		return measurement, err
	}

	if len(r.options.Rates) == 0 {
		measurement.Peak, err = r.findPeak()
		fmt.Fprintf(r.progress, "  %s  (peak)\n", measurement.Peak)
	}
	for _, rate := range r.options.Rates {
		if _, err := r.runStep(rate); err != nil {
			return measurement, err
		}
	}
	return measurement, err
}

func (r *run) runStep(deliveriesPerSecond float64) (StepResult, error) {
	result, err := r.generator.runStep(deliveriesPerSecond, r.options.StepTime)
	if err == nil {
		fmt.Fprintf(r.progress, "  %s\n", result)
	}
	return result, err
}

// findPeak returns the highest step within the latency limit. A rate fails when it misses the limit twice, so that
// one pause of the machine does not end the search.
func (r *run) findPeak() (peak StepResult, err error) {
	passedRate, failedRate := 0.0, math.Inf(1)
	for rate, bisectionCount := r.startRate, 0; bisectionCount <= searchBisectionCount; {
		result, err := r.runStep(rate)
		if err == nil && result.P99Milliseconds > maxP99Milliseconds {
			result, err = r.runStep(rate)
		}
		if err != nil {
			return peak, err
		}
		if result.P99Milliseconds <= maxP99Milliseconds {
			peak, passedRate = result, rate
		} else {
			failedRate = rate
		}
		switch {
		case math.IsInf(failedRate, 1):
			rate *= searchFactor
		case passedRate == 0 && rate < lightLoadRate:
			return peak, fmt.Errorf("p99 is %.1f ms at only %.0f deliveries/s; the machine is too busy", result.P99Milliseconds, rate)
		case passedRate == 0:
			rate /= searchFactor
		default:
			rate = math.Sqrt(passedRate * failedRate)
			bisectionCount++
		}
	}
	return peak, nil
}
