package role

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// joinTimeout is the time after its planned start from which a subscription is owed messages even if it has
	// not been established. It covers two unresponsive relays.
	joinTimeout = 30 * time.Second
	// After a silence of all issuers, a join waits for up to as long again, within maxJoinBackoff. joinAttemptTime covers
	// the attempt that the outage's end interrupted, and the next.
	maxJoinBackoff  = 2 * time.Minute
	joinAttemptTime = 15 * time.Second
	// inFlightTime is the time before a publisher is killed or cut off in which its messages may not have left it.
	inFlightTime = 2 * time.Second
	// publisherRestartTime is the time that a restarted publisher takes to publish again.
	publisherRestartTime = 5 * time.Second
)

// obligationModel decides from the plan alone which messages a subscription is owed.
type obligationModel struct {
	plan               *plan.Plan
	partitions         []netfault.Partition
	publisherDowntimes plan.Downtimes
	sponsorDowntimes   plan.Downtimes
	// silences is indexed by site.
	silences [][]workload.Interval
	// overloadLeads precede each best-effort phase. Their messages would have to be repaired during the overload.
	overloadLeads []workload.Interval
}

func newObligationModel(runPlan *plan.Plan) *obligationModel {
	var overloadLeads []workload.Interval
	for _, overload := range runPlan.Buckets.ListBestEffortIntervals() {
		overloadLeads = append(overloadLeads, workload.Interval{Start: overload.Start - runPlan.GetDrainTimeout(), End: overload.Start})
	}
	model := &obligationModel{
		plan: runPlan, overloadLeads: overloadLeads, partitions: runPlan.ListPartitions(),
		publisherDowntimes: runPlan.GetDowntimes(plan.RolePublisher), sponsorDowntimes: runPlan.GetDowntimes(plan.RoleSponsor),
	}
	for site := range runPlan.Scenario.Network.SiteShares {
		model.silences = append(model.silences, model.listSilences(site))
	}
	return model
}

// listSilences returns the periods in which site reaches no issuer, and at least one does not even refuse a connection.
func (m *obligationModel) listSilences(site int) []workload.Interval {
	var outages [][]workload.Interval
	var timeouts []workload.Interval
	for _, issuer := range m.plan.Processes[plan.RoleSponsor] {
		intervals := m.sponsorDowntimes.ListIntervals(issuer.Index)
		for _, downtime := range m.sponsorDowntimes[issuer.Index] {
			if downtime.IsPause {
				timeouts = append(timeouts, downtime.Interval)
			}
		}
		for _, partition := range m.partitions {
			if partition.Separates(site, issuer.Site) {
				intervals, timeouts = append(intervals, partition.Interval), append(timeouts, partition.Interval)
			}
		}
		outages = append(outages, intervals)
	}
	silences := workload.MergeIntervals(timeouts)
	for _, intervals := range outages {
		silences = workload.IntersectIntervals(silences, intervals)
	}
	return silences
}

// obligation is the set of scheduled seconds whose messages one subscription is owed.
type obligation struct {
	firstSecond, endSecond int
	exclusions             []workload.Interval
}

func (o obligation) coversSecond(second int) bool {
	period := workload.Interval{Start: time.Duration(second) * time.Second, End: time.Duration(second+1) * time.Second}
	return second >= o.firstSecond && second < o.endSecond &&
		!slices.ContainsFunc(o.exclusions, func(exclusion workload.Interval) bool { return exclusion.GetOverlap(period) > 0 })
}

// getObligation returns what a subscription in site is owed when it is planned for period and established at
// establishedAt. It is not owed what its publisher could not send, or sent to the other side of a partition.
func (m *obligationModel) getObligation(stream *workload.Stream, site int, period workload.Interval, establishedAt time.Duration) obligation {
	publisher := m.plan.GetPublisher(stream.Index)
	exclusions := slices.Clip(m.overloadLeads)
	for _, downtime := range m.publisherDowntimes[publisher.Index] {
		exclusions = append(exclusions, downtime.Widen(inFlightTime, publisherRestartTime))
	}
	outages := m.sponsorDowntimes.ListIntervals(m.plan.GetIssuer(stream.Index).Index)
	for _, partition := range m.partitions {
		outages = append(outages, partition.Interval)
		if partition.Separates(site, publisher.Site) {
			// A gap at the end of a burst shows only at the next heartbeat, which the partition may hold back.
			exclusions = append(exclusions, partition.Widen(inFlightTime+wire.GetHeartbeatInterval(m.plan.GetEpochLength()), 0))
		}
	}
	joinDeadline := max(period.Start+joinTimeout, 0)
	for _, outage := range workload.MergeIntervals(outages) {
		if outage.Start < joinDeadline && outage.End > period.Start {
			joinDeadline = max(joinDeadline, outage.End+joinTimeout)
		}
	}
	for _, silence := range m.silences[site] {
		if m.plan.Scenario.Subscribers.SeparateClients {
			silence.Start = max(silence.Start, period.Start)
		}
		if silence.Start < joinDeadline && silence.End > period.Start {
			joinDeadline = max(joinDeadline, silence.End+min(silence.End-silence.Start, maxJoinBackoff)+joinAttemptTime)
		}
	}
	// A margin covers the difference between the clocks of two machines.
	start := min(establishedAt+100*time.Millisecond, joinDeadline)
	return obligation{
		firstSecond: int(math.Ceil(max(start, 0).Seconds())),
		endSecond:   min(int(period.End/time.Second), m.plan.Buckets.CountSeconds()),
		exclusions:  exclusions,
	}
}

// getDrainDeadline returns the time by which a subscription that ends at end must have received what it is owed.
// A partition may separate it from every relay of its stream.
func (m *obligationModel) getDrainDeadline(end time.Duration) time.Duration {
	deadline := end + m.plan.GetDrainTimeout()
	for _, partition := range m.partitions {
		if partition.Start < deadline {
			deadline = max(deadline, partition.End+m.plan.GetDrainTimeout())
		}
	}
	return min(deadline, m.plan.GetDrainEnd())
}
