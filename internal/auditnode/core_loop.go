package auditnode

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
)

// coreLoop runs one audit.Core.
type coreLoop struct {
	auditor *auditor
	// events is unbuffered: each sender is a goroutine that the core's budget or a request limit bounds.
	events    chan audit.Event
	isRunning atomic.Bool
}

func newCoreLoop(auditor *auditor) *coreLoop {
	return &coreLoop{auditor: auditor, events: make(chan audit.Event)}
}

// sendEvent waits until the core has taken event, or ctx ends.
func (l *coreLoop) sendEvent(ctx context.Context, event audit.Event) {
	select {
	case l.events <- event:
	case <-ctx.Done():
	}
}

// sendReport discards a report that arrives while the core does not run.
func (l *coreLoop) sendReport(report audit.LossReported) {
	if l.isRunning.Load() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		l.sendEvent(ctx, report)
	}
}

// runCore returns once ctx and all of core's actions have ended.
func (l *coreLoop) runCore(ctx context.Context, core audit.Core) {
	var actions sync.WaitGroup
	defer actions.Wait()
	l.isRunning.Store(true)
	defer l.isRunning.Store(false)
	var now time.Time
	for {
		var event audit.Event = audit.Tick{}
		select {
		case event = <-l.events:
		case <-newWakeTimer(l.auditor.View.Now(), core.GetWakeTime()):
		case <-ctx.Done():
		}
		if ctx.Err() != nil { // An action that ctx ended has no true answer.
			return
		}
		if networkTime := l.auditor.View.Now(); networkTime.After(now) {
			now = networkTime
		}
		for _, action := range core.Step(now, event) {
			startedAt := now
			actions.Go(func() {
				if answer := l.auditor.executeAction(ctx, startedAt, action); answer != nil {
					l.sendEvent(ctx, answer)
				}
			})
		}
	}
}

// newWakeTimer returns nil, which never fires, for the zero wakeTime.
func newWakeTimer(now, wakeTime time.Time) <-chan time.Time {
	if wakeTime.IsZero() {
		return nil
	}
	return time.After(wakeTime.Sub(now))
}
