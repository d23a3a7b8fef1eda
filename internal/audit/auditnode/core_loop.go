package auditnode

import (
	"context"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
)

// maxQueuedReports holds all reports about four relays.
const maxQueuedReports = 1024

// eventSender passes an event to the core while an action runs.
type eventSender func(context.Context, audit.Event)

// coreLoop runs one audit.Core.
type coreLoop struct {
	advanceTime   func() time.Time
	executeAction func(context.Context, time.Time, audit.Action, eventSender) audit.Event
	// events is unbuffered: each sender is a goroutine that the core's budget or a request limit bounds.
	events chan audit.Event
	// reports wait until the core has a budget, which it lacks until its first traffic is reported. It would discard
	// them, and their subscribers do not report again for two epochs.
	reports    chan audit.LossReported
	isSentinel bool
}

func newCoreLoop(auditor *auditor) *coreLoop {
	return &coreLoop{advanceTime: auditor.View.Now, executeAction: auditor.executeAction, events: make(chan audit.Event), reports: make(chan audit.LossReported, maxQueuedReports)}
}

// sendEvent waits until the core has taken event, or ctx ends.
func (l *coreLoop) sendEvent(ctx context.Context, event audit.Event) {
	select {
	case l.events <- event:
	case <-ctx.Done():
	}
}

// sendReport discards report if the queue is full.
func (l *coreLoop) sendReport(report audit.LossReported) {
	select {
	case l.reports <- report:
	default:
	}
}

// runCore returns once ctx and all of core's actions have ended.
func (l *coreLoop) runCore(ctx context.Context, core audit.Core) {
	var actions sync.WaitGroup
	defer actions.Wait()
	var reports <-chan audit.LossReported
	var now time.Time
	for {
		var event audit.Event = audit.Tick{}
		select {
		case event = <-l.events:
			if hasBudget, isKnown := l.checkBudget(event); isKnown {
				if reports = l.reports; !hasBudget {
					reports = nil
				}
			}
		case event = <-reports:
		case <-newWakeTimer(l.advanceTime(), core.GetWakeTime()):
		case <-ctx.Done():
		}
		if ctx.Err() != nil { // An action that ctx ended has no true answer.
			return
		}
		if networkTime := l.advanceTime(); networkTime.After(now) {
			now = networkTime
		}
		for _, action := range core.Step(now, event) {
			startedAt := now
			actions.Go(func() {
				if answer := l.executeAction(ctx, startedAt, action, l.sendEvent); answer != nil {
					l.sendEvent(ctx, answer)
				}
			})
		}
	}
}

// checkBudget reports what event says about the core's budget.
func (l *coreLoop) checkBudget(event audit.Event) (hasBudget, isKnown bool) {
	switch event := event.(type) {
	case audit.NetworkUpdated:
		return hasDeliveries(event), !l.isSentinel
	case audit.BudgetSettled:
		return event.Capacity > 0, !event.HasFailed
	}
	return false, false
}

// newWakeTimer returns nil, which never fires, for the zero wakeTime.
func newWakeTimer(now, wakeTime time.Time) <-chan time.Time {
	if wakeTime.IsZero() {
		return nil
	}
	return time.After(wakeTime.Sub(now))
}
