package role

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
	"github.com/streamjury/streamjury/internal/sim/timeline"
)

// environment is what every role needs: its part of the plan, its simulated network and clock, and its records.
type environment struct {
	plan          *plan.Plan
	process       plan.Process
	dataDirectory string
	timeline      *timeline.Timeline
	recorder      *record.Recorder
	network       *netfault.Network
	now           func() time.Time
	logger        *slog.Logger

	// launch is set before the timeline is announced.
	launch      atomic.Pointer[Launch]
	isReady     atomic.Bool
	ledgerBytes atomic.Int64

	statusMutex       sync.Mutex
	statusEncoder     *json.Encoder
	reportedCPUTime   time.Duration
	peakResidentBytes int64
}

func newEnvironment(assignment Assignment, output io.Writer) (*environment, error) {
	runPlan, err := plan.New(assignment.Input)
	if err != nil {
		return nil, err
	}
	processes := runPlan.Processes[assignment.Role]
	if assignment.Index < 0 || assignment.Index >= len(processes) {
		return nil, fmt.Errorf("the plan has %d processes of role %q, and no index %d", len(processes), assignment.Role, assignment.Index)
	}
	env := &environment{
		plan: runPlan, process: processes[assignment.Index], dataDirectory: assignment.DataDirectory, timeline: timeline.New(),
		logger:        slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: assignment.LogLevel})),
		statusEncoder: json.NewEncoder(output),
	}
	env.recorder = record.NewRecorder(runPlan.Buckets, env.timeline)
	env.network = runPlan.NewNetwork(env.timeline)
	env.now = timeline.NewSkewedClock(runPlan.GetClockOffset(env.process))
	if assignment.Launch != nil {
		env.setLaunch(assignment.Launch)
	}
	return env, nil
}

func (e *environment) setLaunch(launch *Launch) {
	e.launch.CompareAndSwap(nil, launch)
	e.timeline.SetStart(launch.Time.Time())
}

func (e *environment) signalReady() {
	e.isReady.Store(true)
	e.writeStatus()
}

func (e *environment) writeStatusPeriodically(ctx context.Context) {
	interval := min(max(e.plan.GetEpochLength()/60, time.Second), 5*time.Second)
	for startedAt := time.Now(); retry.Sleep(ctx, interval) == nil; startedAt = time.Now() {
		if bucketIndex, isMeasured := e.plan.Buckets.FindIndex(e.timeline.GetElapsed()); isMeasured && e.process.Role == plan.RoleSubscriber &&
			!e.plan.Buckets.Phases[e.plan.Buckets.List[bucketIndex].PhaseIndex].BestEffort {
			e.recorder.Update(func(measurements *record.Measurements) {
				measurements.EnsureHistogram(record.HistogramTimerDelay).RecordDuration(time.Since(startedAt) - interval)
			})
		}
		e.writeStatus()
	}
}

func (e *environment) writeStatus() {
	e.statusMutex.Lock()
	defer e.statusMutex.Unlock()
	cpuTime, residentBytes := supervisor.GetOwnUsage()
	e.peakResidentBytes = max(e.peakResidentBytes, residentBytes)
	e.recorder.AddToSeries(record.GetCPUSeries(e.process.Role), (cpuTime - e.reportedCPUTime).Microseconds())
	e.reportedCPUTime = cpuTime
	ledgerSeries := record.SeriesLedgerBytes
	if e.process.Role == plan.RoleLedger {
		ledgerSeries = record.SeriesReplicationBytes
	}
	e.recorder.AddToSeries(ledgerSeries, e.ledgerBytes.Swap(0))
	// A write fails only when the runner has died, which the end of the input also shows.
	_ = e.statusEncoder.Encode(Status{IsReady: e.isReady.Load(), Measurements: e.recorder.TakeMeasurements(), PeakResidentBytes: e.peakResidentBytes})
}

// newDialer returns a dialer in the process's site that also counts the bytes exchanged with ledger nodes.
func (e *environment) newDialer(origin netfault.Origin) transport.DialFunc {
	local := netfault.Endpoint{
		Site: e.process.Site, Party: plan.GetParty(e.process.Role), Address: e.process.Address, ClosesAtOnce: origin != netfault.OriginOther,
	}
	dial := e.network.NewEndpointDialer(local, netfault.NewOriginDialer(origin))
	return e.countBytesWith(plan.RoleLedger, dial, func(byteCount int) { e.ledgerBytes.Add(int64(byteCount)) })
}

// countBytesWith returns a dialer that passes the traffic with processRole's listeners to addBytes.
func (e *environment) countBytesWith(processRole plan.Role, dial transport.DialFunc, addBytes func(byteCount int)) transport.DialFunc {
	countingDial := transport.NewCountingDial(dial, addBytes)
	isCounted := map[string]bool{}
	for _, process := range e.plan.Processes[processRole] {
		isCounted[process.Address], isCounted[process.SecondAddress] = true, true
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if isCounted[address] {
			return countingDial(ctx, network, address)
		}
		return dial(ctx, network, address)
	}
}
