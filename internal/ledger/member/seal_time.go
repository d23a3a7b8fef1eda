package member

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// extrapolatedClock continues the ledger's time with the monotonic clock. When a voter is down and the others' clocks
// differ, no majority supports either clock, and this shows which of them the ledger has been following.
type extrapolatedClock struct {
	reading time.Time
	uptime  time.Duration
}

// advance raises the reading to ledgerTime, and limits it to now.
func (c *extrapolatedClock) advance(ledgerTime, now protocol.Timestamp, uptime time.Duration) {
	c.reading, c.uptime = c.reading.Add(uptime-c.uptime), uptime
	if c.reading.Before(ledgerTime.Time()) {
		c.reading = ledgerTime.Time()
	}
	if c.reading.After(now.Time()) {
		c.reading = now.Time()
	}
}

// getConfirmedTime returns the reading, or 0 if now is more than tolerance ahead of it.
func (c *extrapolatedClock) getConfirmedTime(now protocol.Timestamp, tolerance time.Duration) protocol.Timestamp {
	if now.Time().Sub(c.reading) > tolerance {
		return 0
	}
	return protocol.NewTimestamp(c.reading)
}

// sealTimeBounds describes the clocks of the running voters.
type sealTimeBounds struct {
	// A majority's clocks have reached earliest, and a majority's have not passed latest.
	earliest, latest protocol.Timestamp
	// extrapolated is the highest confirmed reading of an extrapolatedClock, limited to latest; 0 if there is none.
	extrapolated protocol.Timestamp
}

func (c *Core) computeSealTimeBounds(input Input, now protocol.Timestamp, running []protocol.ReplicaID) (bounds sealTimeBounds, hasMajority bool) {
	var clocks []protocol.Timestamp
	var extrapolated protocol.Timestamp
	for _, id := range input.VoterIDs {
		if id == c.config.ID {
			clocks = append(clocks, now)
			extrapolated = max(extrapolated, c.ledgerClock.getConfirmedTime(now, c.driver.GetMaxClockLead()))
		} else if peer := c.peers[id]; slices.Contains(running, id) {
			clocks = append(clocks, peer.estimateClock(input.Uptime))
			if timeMs := peer.latest.ExtrapolatedTimeMs; timeMs != 0 {
				extrapolated = max(extrapolated, protocol.Timestamp(timeMs).Add(input.Uptime-peer.receivedAt))
			}
		}
	}
	majority := len(input.VoterIDs)/2 + 1
	if len(clocks) < majority {
		return sealTimeBounds{}, false
	}
	slices.Sort(clocks)
	return sealTimeBounds{earliest: clocks[len(clocks)-majority], latest: clocks[majority-1], extrapolated: min(extrapolated, clocks[majority-1])}, true
}

// estimateSealTime returns the time of the next seal. A clock that is more than tolerance behind ledgerTime stops the
// seals until it is corrected or outvoted, so it does not date the next one.
func (b sealTimeBounds) estimateSealTime(ledgerTime protocol.Timestamp, tolerance time.Duration) protocol.Timestamp {
	if sealTime := max(b.earliest, b.extrapolated); ledgerTime.Sub(sealTime) <= tolerance {
		return sealTime
	}
	return b.latest
}
