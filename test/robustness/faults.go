package main

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// injectFaults runs the scenario and the ledger's episodes and, at the same time, the faults of relays, publishers and
// the sponsor. An upgrade precedes the data path's faults, and the traffic too if the wire version differs.
func (r *run) injectFaults(ctx context.Context, episodes []episode) error {
	ledger := &ledgerInjector{run: r, random: r.newRandom("ledger faults", 0), damageCount: int(r.seed % 4)}
	if r.history.IsUpgraded {
		if err := ledger.upgradeLedger(ctx); err != nil {
			return err
		}
		startNewPublishers := r.startTraffic
		if r.scenario == scenarioLiveUpgrade {
			startNewPublishers = r.upgradePublishers
		}
		if err := errors.Join(r.upgradeDataPath(ctx), startNewPublishers(ctx)); err != nil {
			return err
		}
	}
	r.startFault("relay kill without restart", r.relays[deadRelayID-1].Name)()
	r.history.DeadRelayKilledAt = r.getElapsed()
	r.relays[deadRelayID-1].Stop()
	scheduleCtx, endSchedule := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer endSchedule()
		if r.scenario == scenarioGrowth {
			if err := ledger.growLedger(ctx); err != nil {
				return err
			}
		}
		return ledger.injectEpisodes(ctx, episodes)
	})
	group.Go(func() error { return r.injectRelayFaults(ctx, scheduleCtx) })
	group.Go(func() error { return r.stepRelayClocks(scheduleCtx) })
	group.Go(func() error { return r.injectStreamFaults(ctx, scheduleCtx) })
	return group.Wait()
}

// startFault records a fault from now until the returned function is called.
func (r *run) startFault(kind, target string) (end func() history.Interval) {
	r.logProgress("%s: %s", kind, target)
	start := r.getElapsed()
	return func() history.Interval {
		interval := history.Interval{Start: start, End: r.getElapsed()}
		appendRecord(r, &r.history.Faults, history.Fault{Interval: interval, Kind: kind, Target: target})
		return interval
	}
}

// stopProcess kills a process that is expected to be running.
func (r *run) stopProcess(process *cluster.Process) {
	if code, exited := process.GetExitCode(); exited {
		r.reportFailure("crash", "%s exited with code %d before %v", process.Name, code, r.getElapsed())
	}
	process.Stop()
}
