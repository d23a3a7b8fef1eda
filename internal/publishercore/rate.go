package publishercore

import (
	"math"
	"time"
)

// decayPerEpoch gives the messages of a Rate the mean age that they have in a window of one epoch.
const decayPerEpoch = 2

// Rate is an exponential moving average of a stream's messages per epoch. Each RunEnd passes it to the next publisher, so
// it also covers those that exit before they can measure a rate.
type Rate struct {
	MessagesPerEpoch float64
	// UpdatedAt is a network time.
	UpdatedAt time.Time
}

// GetValue returns the average at networkTime, if no message has followed.
func (r Rate) GetValue(networkTime time.Time, epochLength time.Duration) float64 {
	return r.MessagesPerEpoch * math.Exp(-decayPerEpoch*max(0, networkTime.Sub(r.UpdatedAt).Seconds())/epochLength.Seconds())
}

func (r *Rate) addMessages(networkTime time.Time, epochLength time.Duration, count int) {
	*r = Rate{MessagesPerEpoch: r.GetValue(networkTime, epochLength) + decayPerEpoch*float64(count), UpdatedAt: networkTime}
}

// inheritRate takes the rate of the latest run, unless a replaced key has signed it.
func (s *Stream) inheritRate() {
	if latest := s.election.latest; !latest.HasReplacedKey && latest.GetRate() > 0 {
		s.inheritedRate = Rate{MessagesPerEpoch: latest.GetRate(), UpdatedAt: latest.GetPublishTime()}
	}
}

// GetRates returns the two terms of the stream's Rate: that of this publisher's batches, and that of its predecessors'.
func (s *Stream) GetRates() (own, inherited float64) {
	now := s.config.GetNetworkTime()
	return s.ownRate.GetValue(now, s.config.EpochLength), s.inheritedRate.GetValue(now, s.config.EpochLength)
}
