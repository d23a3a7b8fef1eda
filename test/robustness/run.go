package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/subscriber"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

const (
	ledgerNodeCount = 5
	relayCount      = 14
	// recoveryTimeout bounds each wait for progress once no fault is active.
	recoveryTimeout = 60 * time.Second
	pollInterval    = 100 * time.Millisecond
)

type options struct {
	binary, directory string
	// clockBinary is binary with the overlay of command clockoverlay.
	releaseDirectory, clockBinary string
	scenario                      scenario
	seed                          uint64
	faultCount                    int
	epoch                         time.Duration
	episodeNames                  string
	fillerMiB                     int
	rateFactor                    float64
	progress                      io.Writer
	// hasIsolatedFaults adds ten epochs with one fault at a time, and a check that needs claims to arrive in time.
	hasIsolatedFaults bool
	// probeName, unless empty, selects one of allProbes.
	probeName     string
	probeDuration time.Duration
}

// run is one network, its clients and their history.
type run struct {
	options
	*cluster.Cluster
	startTime time.Time

	// nodes holds the current members, and a clone while it runs.
	nodes      atomic.Pointer[[]*ledgerNode]
	lastNodeID uint64
	relays     []*relayNode
	sponsor    *sponsorDaemon
	streams    []*stream
	// ledger fails over among the nodes. It serves the set-up and the final reads, and is not recorded.
	ledger      *client.Client
	subscribers *subscriber.Client

	adminKey, sponsorKey client.PrivateKey
	// accountKeys holds the signers of each group of counters.
	accountKeys map[int][]client.PrivateKey

	// settledEpoch and lastCaseID are the highest values that any node has reported.
	settledEpoch, lastCaseID atomic.Uint64
	// activationStart is when the upgrade requested rules 4.
	activationStart time.Duration
	hasRules2       atomic.Bool
	// pendingSubscriberCount counts the calls of Subscribe that have not returned.
	pendingSubscriberCount atomic.Int64
	// filledCount counts the recorded filler transactions.
	filledCount int
	// stopClients ends the ledger's load, and waits for the answer to every transaction.
	stopClients func() error
	// restoreMutex keeps the sponsor's changes out of the period that a restore loses.
	restoreMutex sync.Mutex
	// background holds the goroutines that run until checkNetwork cancels its context.
	background sync.WaitGroup

	mutex   sync.Mutex
	history history.History
}

// checkNetwork runs one seed. The error reports a failure of the harness; the summary reports violations.
func checkNetwork(ctx context.Context, config options) (summary, error) {
	network, err := cluster.New(config.binary, config.directory)
	if err != nil {
		return summary{seed: config.seed}, err
	}
	r := &run{options: config, Cluster: network, startTime: time.Now()}
	ctx, cancel := context.WithCancel(ctx)
	err = r.executePhases(ctx)
	cancel()
	r.Close()
	r.background.Wait()
	r.closeClients()
	err = errors.Join(err, r.checkLogsForUnpaidFees())
	if errors.Is(err, errNoProgress) {
		r.reportFailure("liveness", "%v", err)
		err = nil
	}
	encoded, encodeErr := json.Marshal(&r.history)
	err = errors.Join(err, encodeErr, os.WriteFile(filepath.Join(r.Directory, historyFileName), encoded, 0o644))
	result := summarizeHistory(r.seed, &r.history)
	if err != nil {
		return result, fmt.Errorf("seed %d: %w", r.seed, err)
	}
	if len(result.violations) == 0 {
		err = os.RemoveAll(filepath.Join(r.Directory, "data"))
	}
	return result, err
}

func (r *run) executePhases(ctx context.Context) error {
	episodes, err := selectEpisodes(r.episodeNames)
	if err != nil {
		return err
	}
	if err := r.startNetwork(ctx); err != nil {
		return err
	}
	if err := r.launchNetwork(ctx); err != nil {
		return err
	}
	r.logProgress("%s network started at %s", r.scenario, r.startTime.Format(time.RFC3339Nano))
	if r.probeName != "" {
		return errors.Join(allProbes[r.probeName](r, ctx), r.finishTraffic(ctx))
	}
	r.startLedgerClients(ctx)
	r.background.Go(func() { r.recordRoutes(ctx) })
	if err := r.injectFaults(ctx, episodes); err != nil {
		return err
	}
	r.logProgress("faults ended")
	if r.hasIsolatedFaults {
		if err := r.probeWithholding(ctx); err != nil {
			return err
		}
		if err := r.probeCleanRestarts(ctx); err != nil {
			return err
		}
		if err := r.probeEmptyPublisher(ctx); err != nil {
			return err
		}
	}
	if err := r.stopClients(); err != nil {
		return err
	}
	if err := r.collectFinalState(ctx); err != nil {
		return err
	}
	return r.probeWatchReserve(ctx)
}

func (r *run) closeClients() {
	if r.ledger != nil {
		r.ledger.Close()
	}
	if r.subscribers != nil {
		r.subscribers.Close()
	}
}

func (r *run) getElapsed() time.Duration { return time.Since(r.startTime) }

// newRandom returns the seed's independent generator for one actor.
func (r *run) newRandom(actor string, index int) *rand.Rand {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(r.seed, actor, index))
	return rand.New(rand.NewChaCha8(seed))
}

func (r *run) logProgress(format string, arguments ...any) {
	fmt.Fprintf(r.progress, "seed %d %6.1fs  %s\n", r.seed, r.getElapsed().Seconds(), fmt.Sprintf(format, arguments...))
}

// appendRecord adds value to a list within r.history.
func appendRecord[T any](r *run, list *[]T, value T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*list = append(*list, value)
}

func (r *run) reportFailure(check, format string, arguments ...any) {
	r.logProgress("VIOLATION "+format, arguments...)
	appendRecord(r, &r.history.Failures, history.Violation{Check: check, Detail: fmt.Sprintf(format, arguments...)})
}

var errNoProgress = errors.New("no progress")

// waitUntil polls condition, and returns errNoProgress when it is still false after timeout.
func (r *run) waitUntil(ctx context.Context, description string, timeout time.Duration, condition func() bool) error {
	for start := r.getElapsed(); !condition(); {
		if r.getElapsed()-start > timeout {
			return fmt.Errorf("%w: waited from %v for %v until %s", errNoProgress, start, timeout, description)
		}
		if !sleepFor(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (r *run) waitForGroup(ctx context.Context, description string, group *sync.WaitGroup) error {
	var done atomic.Bool
	go func() {
		group.Wait()
		done.Store(true)
	}()
	return r.waitUntil(ctx, description, recoveryTimeout, done.Load)
}

// sleepFor returns false when ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func drawDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(random.Int64N(int64(longest-shortest)))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
