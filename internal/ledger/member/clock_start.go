package member

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// limitStartingClock returns now, or the clock of a majority of the voters if the node has just started and is a large step
// ahead of it. limitedClock trusts its first reading, so a rolling restart would otherwise pass on a step that the running
// members are limiting. It has no effect later, when a report may have been queued during a long pause.
func (c *Core) limitStartingClock(input Input, now protocol.Timestamp, running []protocol.ReplicaID) protocol.Timestamp {
	if c.startPeriodEnd == 0 {
		c.startPeriodEnd = input.Uptime + largeTimeStep/2
	}
	if c.config.TrustsClock || input.Uptime >= c.startPeriodEnd {
		return now
	}
	var slowerClocks []protocol.Timestamp
	for _, id := range running {
		clock := c.peers[id].estimateClock(input.Uptime)
		// A clock that is behind the ledger's time is wrong in any case.
		if slices.Contains(input.VoterIDs, id) && now.Sub(clock) > largeTimeStep && input.View.Time.Sub(clock) <= c.driver.GetMaxClockLead() {
			slowerClocks = append(slowerClocks, clock)
		}
	}
	if len(slowerClocks) <= len(input.VoterIDs)/2 {
		return now
	}
	now = slices.Max(slowerClocks)
	c.clock.lowerCeiling(now)
	c.isReportDue = true
	return now
}
