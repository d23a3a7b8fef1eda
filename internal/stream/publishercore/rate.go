package publishercore

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// decayPerEpoch gives the messages of a Rate the mean age that they have in a window of one epoch.
const decayPerEpoch = 2

// Rate is an exponential moving average of a stream's messages per epoch. The end of each run passes it to the next publisher, so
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

// inheritRate takes the predecessor's end, which may be nil.
func (s *Stream) inheritRate(end *apiv1.RunEnd) {
	s.inheritedRate = Rate{MessagesPerEpoch: float64(end.GetMessagesPerKiloepoch()) / 1000, UpdatedAt: time.UnixMilli(end.GetTimeMs())}
}

// GetRate returns the moving average of the messages of this publisher and its predecessors.
func (s *Stream) GetRate() float64 {
	now := s.config.GetNetworkTime()
	return s.ownRate.GetValue(now, s.config.EpochLength) + s.inheritedRate.GetValue(now, s.config.EpochLength)
}

// GetInheritedCount returns the fewest messages that explain the predecessor's rate, until its end is one epoch old.
// isKnown is false if no predecessor has stated a rate.
func (s *Stream) GetInheritedCount() (count uint64, isKnown bool) {
	if s.config.GetNetworkTime().Sub(s.inheritedRate.UpdatedAt) < s.config.EpochLength {
		count = uint64(s.inheritedRate.MessagesPerEpoch / decayPerEpoch)
	}
	return count, s.inheritedRate.MessagesPerEpoch > 0
}
