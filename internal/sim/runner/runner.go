// Package runner runs one machine's share of a plan: it starts the processes, injects the faults and collects the
// measurements. Machines never connect to one another; they learn how far the run has come from the ledger under test.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/role"
	"github.com/streamjury/streamjury/internal/sim/timeline"
	"github.com/streamjury/streamjury/internal/sim/timing"
)

// Options configures a run on one machine.
type Options struct {
	Input plan.Input
	// Machine is this machine's index in Input.Hosts.
	Machine int
	// OutputDirectory receives the partial result, and on the coordinator the genesis and the export.
	OutputDirectory string
	// DataDirectory receives the processes' state and logs, in a subdirectory for Machine.
	DataDirectory string
	// ToleratesFaults expects processes and machines to fail for reasons outside the scenario.
	ToleratesFaults bool
	// Resumes continues this machine's share of a run that is in progress.
	Resumes bool
	// Narrates reports each flag and jury, not only ejections and settlements.
	Narrates bool
	LogLevel slog.Level
	// Profiles writes profiles of this machine's first process of each role to the output directory.
	Profiles bool
	// RelayThreadCount is each relay's GOMAXPROCS, which is at least 1.
	RelayThreadCount int
	// RoleCommand is the executable and the arguments that call role.Run.
	RoleCommand []string
	Progress    io.Writer
	// OnDrained, when set, gets the coordinator's result if the checks of the ledger outlast the subscribers.
	OnDrained func(*record.Partial)
}

type runner struct {
	Options
	plan     *plan.Plan
	paths    paths
	timeline *timeline.Timeline
	network  *netfault.Network
	recorder *record.Recorder
	timing   *timing.Recorder
	// ledger has no simulated delay or partition. siteLedgers[s] is subject to those of site s.
	ledger      *client.Client
	siteLedgers []*client.Client
	children    map[plan.Role][]*child
	// coordinator is nil on the other machines.
	coordinator *coordinator
	startedAt   time.Time
	// abort ends the run with an error.
	abort context.CancelCauseFunc

	// partialFileMutex keeps an older result from replacing a newer one.
	progressMutex, partialFileMutex sync.Mutex

	// mutex guards the fields below it.
	mutex   sync.Mutex
	launch  *role.Launch
	partial *record.Partial
}

// Run returns this machine's partial result, which it also writes to the output directory, now and then and at the end.
// No child process remains when it returns.
func Run(ctx context.Context, options Options) (*record.Partial, error) {
	r, err := newRunner(options)
	if err != nil {
		return nil, err
	}
	defer r.closeClients()
	if err := r.checkResources(); err != nil {
		return nil, err
	}
	unlock, err := r.prepareDirectories()
	if err != nil {
		return nil, err
	}
	defer unlock()

	ctx, r.abort = context.WithCancelCause(ctx)
	var background sync.WaitGroup
	background.Go(func() { r.reportProgress(ctx) })
	background.Go(func() { r.sampleUsage(ctx) })
	if r.coordinator != nil {
		background.Go(func() { r.coordinator.observeLedger(ctx) })
	}
	if err = r.runPhases(ctx); ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	r.abort(nil)
	background.Wait()
	r.stopChildren(plan.ListRoles()...)
	partial, writeError := r.writePartial()
	if err == nil {
		r.removeState()
	}
	return partial, errors.Join(err, writeError)
}

func newRunner(options Options) (*runner, error) {
	runPlan, err := plan.New(options.Input)
	if err != nil {
		return nil, err
	}
	if options.Machine < 0 || options.Machine >= len(runPlan.Hosts) {
		return nil, fmt.Errorf("machine index is %d, expected 0 to %d", options.Machine, len(runPlan.Hosts)-1)
	}
	options.ToleratesFaults = options.ToleratesFaults || options.Resumes
	r := &runner{
		Options: options, plan: runPlan, paths: newPaths(options), timeline: timeline.New(),
		children: map[plan.Role][]*child{}, startedAt: time.Now(),
		partial: &record.Partial{
			FormatVersion: record.FormatVersion, PlanID: runPlan.ID, Machine: options.Machine,
			ToleratesFaults: options.ToleratesFaults, Measurements: record.NewMeasurements(),
		},
	}
	r.network, r.recorder = runPlan.NewNetwork(r.timeline), record.NewRecorder(runPlan.Buckets, r.timeline)
	preferredNode := plan.GetReplicaID((options.Machine + len(runPlan.Hosts) - runPlan.CoordinatorMachine) % len(runPlan.Hosts) % len(runPlan.Genesis.Members))
	if r.ledger, err = client.New(client.Config{Genesis: runPlan.Genesis, PreferredNode: preferredNode}); err != nil {
		return nil, err
	}
	for site := range runPlan.Scenario.Network.SiteShares {
		ledger, err := client.New(client.Config{Genesis: runPlan.Genesis, Dial: r.network.NewDialer(site, netfault.NewOriginDialer(netfault.OriginOther))})
		if err != nil {
			return nil, err
		}
		r.siteLedgers = append(r.siteLedgers, ledger)
	}
	for _, processRole := range plan.ListRoles() {
		for _, process := range runPlan.ListLocalProcesses(options.Machine, processRole) {
			r.children[processRole] = append(r.children[processRole], newChild(r, process))
		}
	}
	r.timing = r.newTimingRecorder()
	if options.Machine == runPlan.CoordinatorMachine {
		if options.Resumes {
			return nil, errors.New("the coordinator cannot resume, because its record of when the ledger acknowledged what is lost")
		}
		r.coordinator = newCoordinator(r)
	}
	return r, nil
}

func (r *runner) closeClients() {
	for _, ledger := range append(r.siteLedgers, r.ledger) {
		ledger.Close()
	}
}

func (r *runner) isDistributed() bool { return len(r.plan.Hosts) > 1 }

func (r *runner) runPhases(ctx context.Context) error {
	if err := r.setUpNetwork(ctx); err != nil {
		return fmt.Errorf("set-up: %w (logs: %s)", err, r.paths.logs)
	}
	if err := r.runTraffic(ctx); err != nil {
		return err
	}
	// The export does not wait for the drain, so that a run that is cut short after its traffic time still has one.
	stateRead, concluded := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(concluded)
		if r.coordinator != nil {
			r.coordinator.concludeRun(ctx, stateRead)
			r.timing.EndStage(timing.StageCheckLedger)
		}
	}()
	r.drainSubscribers(ctx)
	r.stopChildren(plan.RoleSubscriber, plan.RoleSponsor, plan.RolePublisher, plan.RoleRelay)
	r.mutex.Lock()
	r.partial.IsFinished = ctx.Err() == nil
	r.mutex.Unlock()
	select {
	case <-concluded:
	case <-stateRead:
		r.waitForConclusion(concluded)
	}
	if r.isDistributed() && len(r.children[plan.RoleLedger]) > 0 {
		r.waitForExport(ctx)
	}
	return ctx.Err()
}

// waitForConclusion calls OnDrained unless concluded is closed within progressInterval.
func (r *runner) waitForConclusion(concluded <-chan struct{}) {
	select {
	case <-concluded:
	case <-time.After(progressInterval):
		if partial, err := r.writePartial(); err == nil && r.OnDrained != nil {
			r.OnDrained(partial)
		}
		<-concluded
	}
}

func (r *runner) runTraffic(ctx context.Context) error {
	var events sync.WaitGroup
	defer events.Wait()
	eventContext, cancel := context.WithCancel(ctx)
	defer cancel()
	r.scheduleEvents(eventContext, &events)
	if err := r.timeline.WaitUntil(ctx, 0); err != nil {
		return err
	}
	r.timing.EndStage(timing.StageWarmUp)
	if err := r.timeline.WaitUntil(ctx, r.plan.GetDuration()); err != nil {
		return err
	}
	r.timing.EndStage(timing.StageTraffic)
	return nil
}

func (r *runner) drainSubscribers(ctx context.Context) {
	r.printProgress("traffic has ended")
	ctx, cancel := context.WithTimeout(ctx, r.plan.GetDrainEnd()+stopTimeout-r.timeline.GetElapsed())
	defer cancel()
	for _, subscribers := range r.children[plan.RoleSubscriber] {
		subscribers.waitUntilComplete(ctx)
	}
	r.timing.EndStage(timing.StageDrain)
	if r.isDistributed() {
		_ = r.timeline.WaitUntil(ctx, r.plan.GetDrainEnd()) // Subscribers on other machines may need this one's relays.
	}
}

// stopChildren stops the processes of roles for good.
func (r *runner) stopChildren(roles ...plan.Role) {
	var stops sync.WaitGroup
	for _, processRole := range roles {
		for _, child := range r.children[processRole] {
			stops.Go(child.stop)
		}
	}
	stops.Wait()
}
