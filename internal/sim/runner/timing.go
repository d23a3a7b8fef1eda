package runner

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/timing"
)

// A set-up stage can be a few seconds long, and the traffic is steady for minutes.
const (
	setupSampleInterval   = time.Second
	trafficSampleInterval = 5 * time.Second
)

func (r *runner) newTimingRecorder() *timing.Recorder {
	stages := []timing.Stage{timing.StageAssignStreams, timing.StageWarmUp, timing.StageTraffic}
	if len(r.children[plan.RoleRelay]) > 0 {
		stages = append(stages, timing.StageStartRelays, timing.StageJoinRelays)
	}
	if len(r.children[plan.RoleSponsor])+len(r.children[plan.RolePublisher]) > 0 {
		stages = append(stages, timing.StageStartPublishers)
	}
	if len(r.children[plan.RoleSubscriber]) > 0 {
		stages = append(stages, timing.StageConnect, timing.StageDrain)
	}
	if r.Machine == r.plan.CoordinatorMachine {
		stages = append(stages, timing.StageCheckLedger)
	}
	duties := strings.Trim(fmt.Sprint(r.plan.Hosts[r.Machine].Duties), "[]")
	return timing.NewRecorder(cmp.Or(duties, string(plan.DutyWorker)), stages)
}

// sampleUsage also takes a sample when ctx ends.
func (r *runner) sampleUsage(ctx context.Context) {
	for isLast := false; ; {
		roles := map[int]plan.Role{}
		for processRole, children := range r.children {
			for _, child := range children {
				if id := child.processID.Load(); id != 0 {
					roles[int(id)] = processRole
				}
			}
		}
		if err := r.timing.TakeSample(roles); err != nil {
			r.printProgress("warning: the machine's usage is not recorded: %v", err)
			return
		}
		if isLast {
			return
		}
		interval := setupSampleInterval
		if r.timeline.GetElapsed() >= 0 {
			interval = trafficSampleInterval
		}
		isLast = retry.Sleep(ctx, interval) != nil
	}
}

func (r *runner) warnOfOverload() {
	if usage := timing.MeasureUsage(time.Now().Add(-progressInterval), time.Now(), r.timing.GetRecord()); usage.IsOverloaded() {
		r.printProgress("warning: this machine is overloaded: %s", usage)
	}
}
