package ledgerbench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const zipfExponent = 1.1

// system is a running cluster under test.
type system interface {
	// write returns once one write of key is durable on a majority. Each writer calls it from one goroutine.
	write(ctx context.Context, writer, key int) error
	// checkState compares every key on every node with what the acknowledged writes imply.
	checkState(ctx context.Context) error
	getProcesses() []*supervisor.Process
	// markMeasurement is called when the measurement starts and when it ends.
	markMeasurement()
	stop()
}

// Measurement is the result of one run.
type Measurement struct {
	WritesPerSecond float64 `json:"writes_per_s"`
	P50Ms           float64 `json:"p50_ms"`
	P99Ms           float64 `json:"p99_ms"`
	MaxMs           float64 `json:"max_ms"`
	// ServerCPUMicros is the sum over the five servers.
	ServerCPUMicros float64 `json:"server_cpu_us_per_write"`
	ClientCPUMicros float64 `json:"client_cpu_us_per_write"`
	ServerMiB       int     `json:"largest_server_mib"`
}

func (m Measurement) String() string {
	return fmt.Sprintf("%7.0f writes/s  p50 %6.2f ms  p99 %6.2f ms  max %6.1f ms  CPU per write: servers %5.1f µs, client %5.1f µs  %d MiB",
		m.WritesPerSecond, m.P50Ms, m.P99Ms, m.MaxMs, m.ServerCPUMicros, m.ClientCPUMicros, m.ServerMiB)
}

// generateLoad fails on the first write that fails.
func generateLoad(ctx context.Context, target system, settings Options) (Measurement, error) {
	start := time.Now().Add(settings.Warmup)
	end := start.Add(settings.Duration)
	latencies := make([][]time.Duration, settings.Writers)
	writers, ctx := errgroup.WithContext(ctx)
	for writer := range settings.Writers {
		writers.Go(func() error {
			keys := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), zipfExponent, 1, uint64(settings.Keys-1))
			for sentAt := time.Now(); sentAt.Before(end); {
				if err := target.write(ctx, writer, int(keys.Uint64())); err != nil {
					return err
				}
				now := time.Now()
				if !sentAt.Before(start) {
					latencies[writer] = append(latencies[writer], now.Sub(sentAt))
				}
				sentAt = now
			}
			return nil
		})
	}
	_ = retry.Sleep(ctx, time.Until(start)) // A failed writer ends ctx, and Wait reports it.
	target.markMeasurement()
	serversBefore, clientBefore := ledgercluster.SumUsage(target.getProcesses()), getOwnCPUTime()
	err := writers.Wait()
	elapsed := time.Since(start)
	servers, client := ledgercluster.SumUsage(target.getProcesses()), getOwnCPUTime()
	target.markMeasurement()
	sorted := slices.Concat(latencies...)
	if err != nil || len(sorted) == 0 {
		return Measurement{}, fmt.Errorf("after %d writes: %w", len(sorted), err)
	}
	slices.Sort(sorted)
	count := float64(len(sorted))
	getQuantileMs := func(quantile float64) float64 { return sorted[int(quantile*(count-1))].Seconds() * 1e3 }
	return Measurement{
		WritesPerSecond: count / elapsed.Seconds(),
		P50Ms:           getQuantileMs(0.5),
		P99Ms:           getQuantileMs(0.99),
		MaxMs:           getQuantileMs(1),
		ServerCPUMicros: (servers.CPUTime - serversBefore.CPUTime).Seconds() * 1e6 / count,
		ClientCPUMicros: (client - clientBefore).Seconds() * 1e6 / count,
		ServerMiB:       servers.ResidentBytes >> 20,
	}, nil
}

func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
