package workload

import "time"

const (
	// linkFaultsPerEpoch is the mean number of stalls and resets of a bad link. Half are stalls.
	linkFaultsPerEpoch = 6
	// maxStallLength, and a tenth of an epoch, keep a stall shorter than the time in which its messages are still owed.
	maxStallLength = 20 * time.Second
)

// LinkFaults are the faults of one subscriber's own link. They hit all of its connections at once.
type LinkFaults struct {
	Stalls     []Interval
	ResetTimes []time.Duration
}

// GetLinkFaults returns nothing unless subscriber has a bad link.
func (a *Audience) GetLinkFaults(subscriber Subscriber) (faults LinkFaults) {
	if !subscriber.HasBadLink {
		return faults
	}
	random := a.seed.Derive(subscriber.Index).DeriveNamed("link_faults").NewRandom()
	epochLength, end := a.config.Run.EpochS.Duration(), a.config.Run.DurationS.Duration()
	drawInterval := func() time.Duration {
		return time.Duration(random.ExpFloat64() * float64(epochLength) / linkFaultsPerEpoch)
	}
	for at := drawInterval(); at < end; at += drawInterval() {
		if random.IntN(2) == 0 {
			faults.ResetTimes = append(faults.ResetTimes, at)
			continue
		}
		stall := Interval{Start: at, End: min(end, at+time.Duration(random.Int64N(int64(min(epochLength/10, maxStallLength)))))}
		faults.Stalls, at = append(faults.Stalls, stall), stall.End
	}
	return faults
}
