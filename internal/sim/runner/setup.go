package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/role"
	"github.com/streamjury/streamjury/internal/sim/timing"
)

const (
	// coordinatorStepCount is the number of set-up timeouts that the coordinator may spend while a machine waits for it.
	coordinatorStepCount = 4
	// maxStallMachineCount bounds the machines that list all relays in order to measure stalls.
	maxStallMachineCount = 50
	// exportTimeout is how long a machine with ledger nodes waits for the coordinator after the run.
	exportTimeout = 10 * time.Minute
)

// runStep runs step with timeoutCount times the set-up timeout.
func (r *runner) runStep(ctx context.Context, description string, timeoutCount int, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(timeoutCount)*r.plan.Scenario.Run.SetupTimeoutS.Duration())
	defer cancel()
	r.printProgress("%s", description)
	if err := step(ctx); err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}

// setUpNetwork returns once the launch is announced to every local process.
func (r *runner) setUpNetwork(ctx context.Context) error {
	if launch := r.getLaunch(); launch != nil {
		r.timeline.SetStart(launch.Time.Time())
		r.startChildren(plan.ListRoles()...)
		return nil
	}
	r.startChildren(plan.RoleLedger, plan.RoleRelay)
	if err := r.runStep(ctx, "starting the ledger and joining the relays", 1, r.joinInitialRelays); err != nil {
		return err
	}
	r.timing.EndStage(timing.StageJoinRelays)
	if r.coordinator != nil {
		if err := r.coordinator.setUpStreams(ctx); err != nil {
			return err
		}
	}
	launch := new(role.Launch)
	err := r.runStep(ctx, "starting the sponsor and the publishers", coordinatorStepCount, func(ctx context.Context) error {
		return r.startPublishers(ctx, launch)
	})
	if err != nil {
		return err
	}
	r.timing.EndStage(timing.StageStartPublishers)
	group, ctx := errgroup.WithContext(ctx)
	connectContext, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	group.Go(func() error { return r.connectSubscribers(connectContext) })
	group.Go(func() error {
		defer stopWaiting()
		ctx, cancel := context.WithTimeout(ctx, coordinatorStepCount*r.plan.Scenario.Run.SetupTimeoutS.Duration())
		defer cancel()
		if r.coordinator != nil {
			if err := r.coordinator.launchNetwork(ctx); err != nil {
				return err
			}
		}
		return r.announceLaunch(ctx, launch)
	})
	return group.Wait()
}

// startChildren starts the processes of roles, except for relays that join later or have left.
func (r *runner) startChildren(roles ...plan.Role) {
	for _, processRole := range roles {
		for _, child := range r.children[processRole] {
			if processRole != plan.RoleRelay || r.plan.Pool.Relays[child.process.Index].IsInitial() {
				child.start()
			}
		}
	}
}

// waitUntilReady waits for the started processes of roles.
func (r *runner) waitUntilReady(ctx context.Context, roles ...plan.Role) error {
	for _, processRole := range roles {
		for _, child := range r.children[processRole] {
			if !child.wasStarted() {
				continue
			}
			select {
			case <-child.ready.Done():
			case <-ctx.Done():
				return fmt.Errorf("%s is not ready: %w", child.process.GetName(), ctx.Err())
			}
		}
	}
	return nil
}

// joinInitialRelays stakes only relays that are running, so that a failed machine's relays get no streams.
func (r *runner) joinInitialRelays(ctx context.Context) error {
	if _, err := r.ledger.GetNetwork(ctx); err != nil {
		return err
	}
	if err := r.waitUntilReady(ctx, plan.RoleRelay); err != nil {
		return err
	}
	r.timing.EndStage(timing.StageStartRelays)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, child := range r.children[plan.RoleRelay] {
		if child.wasStarted() {
			group.Go(func() error { return r.joinRelay(ctx, r.ledger, child.process) })
		}
	}
	return group.Wait()
}

func (r *runner) startPublishers(ctx context.Context, launch *role.Launch) (err error) {
	if err := r.waitForCounter(ctx, plan.CounterStreamsAssigned); err != nil {
		return err
	}
	r.timing.EndStage(timing.StageAssignStreams)
	r.startChildren(plan.RoleSponsor, plan.RolePublisher)
	if launch.RelayIndexes, err = r.indexFaultyRelays(ctx); err != nil {
		return err
	}
	return r.waitUntilReady(ctx, plan.RoleSponsor, plan.RolePublisher)
}

// indexFaultyRelays returns role.Launch.RelayIndexes.
func (r *runner) indexFaultyRelays(ctx context.Context) (map[protocol.RelayID]int, error) {
	downtimes := r.plan.GetDowntimes(plan.RoleRelay)
	hasDowntime := func(downtimes []plan.Downtime) bool { return len(downtimes) > 0 }
	if r.Machine%(1+len(r.plan.Hosts)/maxStallMachineCount) != 0 || len(r.children[plan.RoleSubscriber]) == 0 || !slices.ContainsFunc(downtimes, hasDowntime) {
		return nil, nil
	}
	relays, err := r.listRelays(ctx)
	indexByAddress, indexes := r.plan.IndexRelaysByAddress(), map[protocol.RelayID]int{}
	for _, relay := range relays {
		if index, isPlanned := indexByAddress[relay.Address]; isPlanned && hasDowntime(downtimes[index]) {
			indexes[protocol.RelayID(relay.Id)] = index
		}
	}
	return indexes, err
}

// connectSubscribers reports this machine as ready. ctx ends early when the network launches without it.
func (r *runner) connectSubscribers(ctx context.Context) error {
	r.startChildren(plan.RoleSubscriber)
	err := r.runStep(ctx, "connecting the subscribers", 1, func(ctx context.Context) error { return r.waitUntilReady(ctx, plan.RoleSubscriber) })
	if err == nil {
		r.timing.EndStage(timing.StageConnect)
	}
	if err == nil || r.isDistributed() {
		err = r.addToCounter(ctx, plan.CounterMachinesReady, 1)
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The caller has the cause.
	}
	return err
}

// announceLaunch waits for the launch, completes launch from the ledger and passes it to the local processes.
func (r *runner) announceLaunch(ctx context.Context, launch *role.Launch) error {
	err := r.pollUntil(ctx, func() (bool, error) {
		network, err := r.ledger.GetNetwork(ctx)
		launch.Time = protocol.Timestamp(network.GetStatus().GetLaunchTimeMs())
		return launch.Time != 0, err
	})
	if err != nil {
		return fmt.Errorf("waiting for the launch: %w", err)
	}
	if launch.TrackedRelays, err = r.readTrackedRelays(ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	r.launch = launch
	r.mutex.Unlock()
	r.timeline.SetStart(launch.Time.Time())
	for _, children := range r.children {
		for _, child := range children {
			child.sendLaunch(launch)
		}
	}
	r.printProgress("traffic starts at %s and lasts %s", launch.Time.Time().Format(time.TimeOnly), r.plan.GetDuration())
	encoded, err := json.Marshal(launch)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.paths.launch, encoded)
}

func (r *runner) readTrackedRelays(ctx context.Context) (relays []plan.TrackedRelay, err error) {
	var keys []identity.PublicKey
	for ordinal := range r.plan.CountTrackedRelays() {
		keys = append(keys, r.plan.GetCounterKey(plan.GetTrackingCounter(ordinal)))
	}
	amounts, err := r.readBalances(ctx, keys)
	for _, amount := range amounts {
		if amount > 0 {
			relays = append(relays, plan.DecodeTrackedRelay(int(amount)))
		}
	}
	return relays, err
}

func (r *runner) getLaunch() *role.Launch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.launch
}

// waitForExport keeps this machine's ledger nodes up until the coordinator has read the ledger, and then long
// enough for the other machines to see that too.
func (r *runner) waitForExport(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	r.printProgress("waiting for the coordinator's export")
	if r.waitForCounter(ctx, plan.CounterExported) == nil {
		_ = retry.Sleep(ctx, 2*time.Second+2*r.getPollInterval())
	}
}
