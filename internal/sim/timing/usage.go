package timing

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/streamjury/streamjury/internal/sim/plan"
)

// overloadedShare is the share of a machine's processor time above which requests mostly wait for a core.
const overloadedShare = 0.9

// Usage is the mean increase of each counter in a second, summed over machines. A processor counter is thus in cores.
type Usage map[Counter]float64

// interpolateTotal is constant outside the samples.
func (r *Record) interpolateTotal(counter Counter, instant time.Time) float64 {
	index, _ := slices.BinarySearchFunc(r.Samples, instant, func(sample Sample, instant time.Time) int { return sample.Time.Compare(instant) })
	before, after := r.Samples[max(index-1, 0)], r.Samples[min(index, len(r.Samples)-1)]
	if !after.Time.After(before.Time) {
		return before.Totals[counter]
	}
	fraction := float64(instant.Sub(before.Time)) / float64(after.Time.Sub(before.Time))
	return before.Totals[counter] + fraction*(after.Totals[counter]-before.Totals[counter])
}

// MeasureUsage covers the time from start to end.
func MeasureUsage(start, end time.Time, records ...*Record) Usage {
	usage := Usage{}
	for _, record := range records {
		if len(record.Samples) == 0 || !end.After(start) {
			continue
		}
		for counter := range record.Samples[len(record.Samples)-1].Totals {
			usage[counter] += (record.interpolateTotal(counter, end) - record.interpolateTotal(counter, start)) / end.Sub(start).Seconds()
		}
	}
	return usage
}

func (u Usage) getShare(cores float64) float64 {
	return cores / max(u[CounterUser]+u[CounterKernel]+u[CounterDisk]+u[CounterStolen]+u[CounterIdle], 1e-9)
}

// IsOverloaded reports whether the cores were almost never idle.
func (u Usage) IsOverloaded() bool {
	return u.getShare(u[CounterUser]+u[CounterKernel]+u[CounterStolen]) > overloadedShare
}

// String gives the shares of the processor time, and the cores that each role used.
func (u Usage) String() string {
	var shares, roles []string
	for _, counter := range []Counter{CounterUser, CounterKernel, CounterDisk, CounterStolen, CounterIdle} {
		shares = append(shares, fmt.Sprintf("%.0f%% %s", 100*u.getShare(u[counter]), counter))
	}
	otherCores := u[CounterUser] + u[CounterKernel]
	for _, role := range plan.ListRoles() {
		if cores := u[GetRoleCounter(role)]; cores > 0 {
			roles, otherCores = append(roles, fmt.Sprintf("%s %.1f", role, cores)), otherCores-cores
		}
	}
	return fmt.Sprintf("%s; cores: %s; %.0f segments/s, %.0f accepts/s", strings.Join(shares, ", "),
		strings.Join(append(roles, fmt.Sprintf("other %.1f", max(otherCores, 0))), ", "), u[CounterSegmentsSent], u[CounterAccepted])
}
