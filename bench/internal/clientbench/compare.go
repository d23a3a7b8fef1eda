// Package clientbench measures the publisher and subscriber packages beside nats.go, each client in its own process.
package clientbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/bench/internal/natsserver"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	relayCount = 5
	busyRate   = 20_000
	sparseRate = 10
	// sparseTime gives enough messages for a p99.
	sparseTime = 10 * time.Second
	// stepTimeout is how much longer than its load a step may take.
	stepTimeout = time.Minute
)

// Options configure Compare. The tags define its command-line flags.
type Options struct {
	Systems          []string      `default:"nats,streamjury" enum:"nats,streamjury" help:"Libraries to measure."`
	Cases            []string      `default:"exact,clumped,sparse,streams-exact,streams-clumped" enum:"exact,clumped,sparse,streams-exact,streams-clumped" help:"exact, clumped: 20,000 messages/s on 500 subjects, by either generator; sparse: 10 messages/s; streams: 500 streams in place of the subjects."`
	LoadTime         time.Duration `default:"2s" help:"Measured duration of each case but sparse."`
	ProfileDirectory string        `type:"existingdir" help:"Write each client's CPU profile to this directory."`
}

// Measurement is one library's result on one case in one run. Every delivery arrived intact and in order.
type Measurement struct {
	PublisherCPUMicros  float64 `json:"publisher_cpu_us_per_message"`
	SubscriberCPUMicros float64 `json:"subscriber_cpu_us_per_message"`
	P50Ms               float64 `json:"p50_ms"`
	P99Ms               float64 `json:"p99_ms"`
}

func (m Measurement) String() string {
	return fmt.Sprintf("publisher %6.2f µs, subscriber %6.2f µs of CPU per message  p50 %5.2f ms  p99 %6.2f ms", m.PublisherCPUMicros, m.SubscriberCPUMicros, m.P50Ms, m.P99Ms)
}

// Results holds the measurements of each run by case and system.
type Results map[string]map[string][]Measurement

// Compare measures the libraries alternately, runCount times each. nats-server gets the cores of all five relays.
func Compare(ctx context.Context, options Options, natsExecutable string, runCount int, progress io.Writer) (Results, error) {
	cores, err := supervisor.ListCores()
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "clientbench")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	serverCores := cores[max(0, len(cores)-relayCount):]
	running, err := network.Start(ctx, network.Config{
		Directory: directory, StreamCount: symbolCount, SupportCores: cores, RelayCores: slices.Repeat([][]int{serverCores}, relayCount),
	})
	if err != nil {
		return nil, err
	}
	defer running.Stop()
	server, err := natsserver.Start(ctx, natsExecutable, directory, serverCores)
	if err != nil {
		return nil, err
	}
	defer server.Process.Terminate()

	streamjury := &streamjuryLibrary{Directory: directory, PublisherSeed: running.PublisherKey.Seed()}
	for index := range symbolCount {
		streamjury.Sources = append(streamjury.Sources, running.GetSource(index))
	}
	c := comparison{options: options, progress: progress, results: Results{}, configs: map[string]clientConfig{
		"nats": {NATS: &natsLibrary{Address: server.Address, Key: server.Key}}, "streamjury": {Streamjury: streamjury},
	}}
	for range runCount {
		for _, caseName := range options.Cases {
			if err := c.runCase(ctx, caseName); err != nil {
				return nil, fmt.Errorf("case %s: %w", caseName, err)
			}
		}
	}
	return c.results, nil
}

type comparison struct {
	options Options
	configs map[string]clientConfig

	mutex    sync.Mutex
	progress io.Writer
	results  Results
}

// runCase gives each system the same new messages. It runs them in turn, except on the sparse load.
func (c *comparison) runCase(ctx context.Context, caseName string) error {
	current := load{
		MessagesPerSecond: busyRate, Duration: c.options.LoadTime, Seed: rand.Uint64(),
		IsClumped: strings.HasSuffix(caseName, "clumped"), HasSeparateStreams: strings.HasPrefix(caseName, "streams"),
	}
	var steps errgroup.Group
	if steps.SetLimit(1); caseName == "sparse" {
		current.MessagesPerSecond, current.Duration = sparseRate, sparseTime
		steps.SetLimit(len(c.options.Systems))
	}
	if c.results[caseName] == nil {
		c.results[caseName] = map[string][]Measurement{}
	}
	for _, system := range c.options.Systems {
		if system == "nats" && current.HasSeparateStreams {
			continue
		}
		steps.Go(func() error {
			measured, err := c.runStep(ctx, caseName, system, current)
			if err != nil {
				return fmt.Errorf("%s: %w", system, err)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.results[caseName][system] = append(c.results[caseName][system], measured)
			fmt.Fprintf(c.progress, "%-15s %-10s %s\n", caseName, system, measured)
			return nil
		})
	}
	return steps.Wait()
}

func (c *comparison) runStep(ctx context.Context, caseName, system string, current load) (Measurement, error) {
	ctx, cancel := context.WithTimeout(ctx, current.Duration+stepTimeout)
	defer cancel()
	clients := map[string]*clientProcess{}
	for _, role := range []string{"publisher", "subscriber"} {
		config := c.configs[system]
		if config.Load, config.IsPublisher = current, role == "publisher"; c.options.ProfileDirectory != "" {
			config.ProfilePath = filepath.Join(c.options.ProfileDirectory, fmt.Sprintf("%s-%s-%s.pprof", caseName, system, role))
		}
		started, err := startClient(ctx, config)
		if err != nil {
			return Measurement{}, err
		}
		defer started.Kill()
		clients[role] = started
	}
	var published, received Measurement
	if err := errors.Join(clients["publisher"].WriteLine([]byte("{}")), clients["publisher"].decoder.Decode(&published)); err != nil {
		return Measurement{}, fmt.Errorf("the publisher did not finish: %w", err)
	}
	if err := clients["subscriber"].decoder.Decode(&received); err != nil {
		return Measurement{}, fmt.Errorf("the subscriber did not receive every message: %w", err)
	}
	received.PublisherCPUMicros = published.PublisherCPUMicros
	return received, nil
}
