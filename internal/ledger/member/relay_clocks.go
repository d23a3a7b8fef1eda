package member

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// RelayClock is one reading of the wall clock of a relay with stake.
type RelayClock struct {
	RelayID protocol.RelayID
	Stake   protocol.Amount
	Clock   protocol.Timestamp
}

// relayClocks holds the newest reading of each relay. The relays' hosts are the only source of time beside the members'.
type relayClocks map[protocol.RelayID]heardClock

type heardClock struct {
	RelayClock
	heardAt time.Duration
}

// getMedian forgets the readings from before oldestUptime. It returns the median by stake of the rest, and their stake.
func (r relayClocks) getMedian(uptime, oldestUptime time.Duration) (median protocol.Timestamp, heardStake protocol.Amount) {
	maps.DeleteFunc(r, func(_ protocol.RelayID, heard heardClock) bool { return heard.heardAt < oldestUptime })
	readings := make([]RelayClock, 0, len(r))
	for _, heard := range r {
		heard.Clock = heard.Clock.Add(uptime - heard.heardAt)
		readings, heardStake = append(readings, heard.RelayClock), heardStake+heard.Stake
	}
	slices.SortFunc(readings, func(a, b RelayClock) int { return cmp.Compare(a.Clock, b.Clock) })
	var lowerStake protocol.Amount
	for _, reading := range readings {
		if lowerStake += reading.Stake; lowerStake > heardStake/2 {
			return reading.Clock, heardStake
		}
	}
	return 0, 0
}

// ObserveRelayClock takes a reading that has just arrived. Only those during Status.AwaitsClocks have an effect.
func (c *Core) ObserveRelayClock(uptime time.Duration, reading RelayClock) {
	if c.dispute.hasStep {
		c.dispute.relays[reading.RelayID] = heardClock{reading, uptime}
	}
}
