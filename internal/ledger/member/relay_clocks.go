package member

import (
	"maps"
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

// sumStake forgets the readings from before oldestUptime. It returns the stake of the rest, and of those whose clocks dissent.
func (r relayClocks) sumStake(uptime, oldestUptime time.Duration, dissents func(protocol.Timestamp) bool) (heardStake, dissentingStake protocol.Amount) {
	maps.DeleteFunc(r, func(_ protocol.RelayID, heard heardClock) bool { return heard.heardAt < oldestUptime })
	for _, heard := range r {
		if heardStake += heard.Stake; dissents(heard.Clock.Add(uptime - heard.heardAt)) {
			dissentingStake += heard.Stake
		}
	}
	return heardStake, dissentingStake
}

// ObserveRelayClock takes a reading that has just arrived. Only those during Status.AwaitsClocks have an effect.
func (c *Core) ObserveRelayClock(uptime time.Duration, reading RelayClock) {
	if c.dispute.hasStep {
		c.dispute.relays[reading.RelayID] = heardClock{reading, uptime}
	}
}
