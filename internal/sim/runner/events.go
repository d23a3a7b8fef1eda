package runner

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// scheduleEvents starts a task for each of this machine's future events. Each ends when ctx does.
func (r *runner) scheduleEvents(ctx context.Context, tasks *sync.WaitGroup) {
	now := r.timeline.GetElapsed()
	scheduleAt := func(at time.Duration, task func()) {
		if at >= now {
			tasks.Go(func() {
				if r.timeline.WaitUntil(ctx, at) == nil {
					task()
				}
			})
		}
	}
	for _, processRole := range []plan.Role{plan.RoleRelay, plan.RolePublisher, plan.RoleSponsor} {
		downtimes := r.plan.GetDowntimes(processRole)
		for _, child := range r.children[processRole] {
			for _, downtime := range downtimes[child.process.Index] {
				scheduleAt(downtime.Start, func() { r.applyDowntime(ctx, child, downtime) })
			}
		}
	}
	for _, child := range r.children[plan.RoleRelay] {
		if relay := r.plan.Pool.Relays[child.process.Index]; !relay.IsInitial() || relay.LeavesAt < r.plan.GetDuration() {
			tasks.Go(func() {
				if err := r.runMembership(ctx, child); err != nil && ctx.Err() == nil {
					r.printProgress("warning: churn of %s: %v", child.process.GetName(), err)
				}
			})
		}
	}
	if len(r.children[plan.RoleLedger]) > 0 {
		for index, event := range r.plan.ListLedgerFaults() {
			fault := ledgerFault{runner: r, event: event, index: index}
			scheduleAt(fault.getPreparationTime(), func() { fault.injectFault(ctx) })
		}
	}
	if r.coordinator == nil {
		return
	}
	for _, event := range r.plan.Scenario.ListOccurrences(scenario.EventTopUp) {
		scheduleAt(event.AtS.Duration(), func() { r.coordinator.topUpStreams(ctx, event) })
	}
	for _, event := range r.plan.Scenario.ListOccurrences(scenario.EventPartition, scenario.EventRateChange, scenario.EventAudienceChange, scenario.EventRelayIsolation, scenario.EventConnectionReset,
		scenario.EventRelayOutage, scenario.EventRelayPause, scenario.EventRollingRestart, scenario.EventPublisherRestart, scenario.EventSponsorRestart) {
		scheduleAt(event.AtS.Duration(), func() {
			if event.Kind == scenario.EventPartition || event.Kind == scenario.EventRelayIsolation || event.Kind == scenario.EventConnectionReset {
				r.recorder.AddToCounter(record.CounterFaults, 1)
			}
			if event.DurationS > 0 {
				r.printProgress("event: %s for %v s", event.Kind, event.DurationS)
			}
		})
	}
}

func (r *runner) applyDowntime(ctx context.Context, child *child, downtime plan.Downtime) {
	r.recorder.AddToCounter(record.CounterFaults, 1)
	var restore func()
	if downtime.IsPause {
		restore = child.pause()
	} else {
		restore = child.kill(syscall.SIGKILL)
	}
	if r.timeline.WaitUntil(ctx, downtime.End) == nil {
		restore()
	}
}

// runMembership joins and leaves as an honest operator does, from the relay's own site.
func (r *runner) runMembership(ctx context.Context, child *child) error {
	relay, ledger := r.plan.Pool.Relays[child.process.Index], r.siteLedgers[child.process.Site]
	if !relay.IsInitial() {
		if err := r.timeline.WaitUntil(ctx, relay.JoinsAt); err != nil {
			return err
		}
		child.start()
		if err := r.joinRelay(ctx, ledger, child.process); err != nil {
			return err
		}
	}
	if err := r.timeline.WaitUntil(ctx, relay.LeavesAt); err != nil {
		return err
	}
	// The operator keeps the process running until the ledger has taken it off its streams.
	for {
		current, err := ledger.GetRelayByNodeKey(ctx, r.plan.GetProcessKey(plan.RoleRelay, relay.Index).Public())
		switch {
		case err != nil:
			return err
		case current.Status == apiv1.RelayStatus_RELAY_STATUS_ACTIVE || current.Status == apiv1.RelayStatus_RELAY_STATUS_SUSPENDED:
			_, err = r.submitAction(ctx, ledger, r.plan.GetOwnerKey(relay.Index), &apiv1.LeaveRelay{RelayId: current.Id})
		case current.NoticeEndsAtMs == 0 && current.StreamCount == 0:
			child.stop()
			return nil
		}
		if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
			return err
		}
		if err := retry.Sleep(ctx, r.plan.GetEpochLength()/10); err != nil {
			return err
		}
	}
}
