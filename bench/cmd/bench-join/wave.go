package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	// startDelay lets the device processes start and sign their tokens.
	startDelay   = 3 * time.Second
	pollInterval = 20 * time.Millisecond
)

// wave is options.Devices devices that join together.
type wave struct {
	*options
	network    *network.Network
	config     network.Config
	name       string
	firstIndex int
	// arrivalRate is per second. With 0, options.Concurrency paces the devices.
	arrivalRate float64

	groups    []deviceGroup
	processes []*supervisor.Process
}

// measureJoins returns the devices that joined in a second.
func (w *wave) measureJoins(ctx context.Context) (float64, error) {
	startAt := time.Now().Add(startDelay)
	if err := w.startProcesses(startAt); err != nil {
		return 0, err
	}
	survivors, killed := w.network.Issuers, []*supervisor.Process(nil)
	if w.firstIndex > 0 {
		killed, survivors = survivors[:w.KillIssuers], survivors[w.KillIssuers:]
	}
	before := ledgercluster.SumUsage(survivors)
	var peakBytes int
	var halfTime, mostTime time.Duration
	for joinedCount := 0; joinedCount < w.Devices; joinedCount = w.countJoins() {
		if err := retry.Sleep(ctx, pollInterval); err != nil {
			return 0, fmt.Errorf("%d of %d devices joined: %w", joinedCount, w.Devices, err)
		}
		if err := w.checkProcesses(); err != nil {
			return 0, err
		}
		for ; len(killed) > 0 && joinedCount >= w.Devices/4; killed = killed[1:] {
			killed[0].Kill()
		}
		if joinedCount < w.Devices/2 {
			halfTime = time.Since(startAt)
		}
		if joinedCount < w.Devices*99/100 {
			mostTime = time.Since(startAt)
		}
		peakBytes = max(peakBytes, ledgercluster.SumUsage(survivors).ResidentBytes)
	}
	elapsed, deviceCount := time.Since(startAt), time.Duration(w.Devices)
	fmt.Printf("%s: %d devices joined in %.1f s, half in %.1f s, 99%% in %.1f s, %.0f a second; CPU per device: issuers %d µs, device %d µs; largest issuer %d MiB\n",
		w.name, w.Devices, elapsed.Seconds(), halfTime.Seconds(), mostTime.Seconds(), float64(w.Devices)/elapsed.Seconds(),
		((ledgercluster.SumUsage(survivors).CPUTime - before.CPUTime) / deviceCount).Microseconds(),
		(ledgercluster.SumUsage(w.processes).CPUTime / deviceCount).Microseconds(), peakBytes>>20)
	return float64(w.Devices) / elapsed.Seconds(), nil
}

func (w *wave) startProcesses(startAt time.Time) error {
	processCount := w.countProcesses()
	for index := range processCount {
		group := deviceGroup{
			TokenSecret: w.config.TokenSecret, Until: w.Until, UsesOnlyTLS: w.OnlyTLS, StartAt: startAt, Concurrency: max(1, w.Concurrency/processCount), ArrivalRate: w.arrivalRate / float64(processCount),
			FirstIndex: w.firstIndex + index*w.Devices/processCount, EndIndex: w.firstIndex + (index+1)*w.Devices/processCount,
			PathPrefix: filepath.Join(w.config.Directory, fmt.Sprint(w.name, index)),
		}
		for streamIndex := range w.Watchlist {
			group.Sources = append(group.Sources, w.network.GetSource(streamIndex))
		}
		// With all cores each process would keep waking idle threads, and on loopback the issuer pays for that in its writes.
		cores := w.config.SupportCores
		first, end := index*len(cores)/processCount, (index+1)*len(cores)/processCount
		started, err := ledgercluster.StartRole(devicesRole, group, cores[first:max(first+1, end)], group.getLogPath())
		if err != nil {
			return err
		}
		w.groups, w.processes = append(w.groups, group), append(w.processes, started)
	}
	return nil
}

func (w *wave) countJoins() (count int) {
	for _, group := range w.groups {
		if info, err := os.Stat(group.getProgressPath()); err == nil {
			count += int(info.Size())
		}
	}
	return count
}

func (w *wave) checkProcesses() error {
	for index, process := range w.processes {
		if _, hasExited := process.GetExitCode(); hasExited {
			log, _ := os.ReadFile(w.groups[index].getLogPath()) // The log only adds detail.
			return fmt.Errorf("%s devices: %s", w.name, log)
		}
	}
	return nil
}

func (w *wave) stopProcesses() {
	for _, process := range w.processes {
		process.Terminate()
	}
}
