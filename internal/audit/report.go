package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// heavyLossFraction is the loss in a report above which an honest relay is an unlikely cause.
	heavyLossFraction = 4 * HonestLossFraction
	// maxSteadyMissCount is the most misses with which a subscriber usually leaves a relay that drops at random.
	maxSteadyMissCount = 5
)

// Report is a subscriber's verified claim that a relay lost messages or was unavailable. It only steers audits.
type Report struct {
	Accused protocol.RelayID
	// Source identifies the subscriber, for example by the first bytes of its key.
	Source      uint64
	Unavailable bool
	// SubscriptionAge is how long the subscriber had been connected to the accused.
	SubscriptionAge time.Duration
	// IsSecondary is true when the accused is not the ticket's primary relay. A liar can name any relay of its stream.
	IsSecondary bool
	// ReceivedCount and MissedCount cover the time since the subscriber's last report.
	ReceivedCount, MissedCount uint32
}

func (r Report) getLossFraction() float64 {
	return float64(r.MissedCount) / max(1, float64(r.MissedCount)+float64(r.ReceivedCount))
}

// isSustained reports repeated loss that an honest relay would hardly cause.
func (r Report) isSustained() bool {
	return (r.MissedCount > 2 && r.getLossFraction() > heavyLossFraction) || (r.MissedCount > 0 && r.ReceivedCount == 0)
}

// isCutOff reports a relay that withheld messages from the subscriber and stated a stale head.
func (r Report) isCutOff() bool { return r.Unavailable && r.MissedCount > 0 }

// isDeparture reports whether a subscriber leaves a relay with such a report.
func (r Report) isDeparture() bool { return r.Unavailable || r.isSustained() }

// getWeight is high for sustained loss, and low for repeated loss that an honest relay's allowance explains.
func (r Report) getWeight() float64 {
	switch {
	case r.isSustained():
		return 2
	case !r.Unavailable && r.MissedCount > 1 && r.getLossFraction() < 1.5*HonestLossFraction:
		return 0.5
	default:
		return 1
	}
}

// showsShortGaps is false for several misses after many deliveries, which may be the start of a period of total loss.
func (r Report) showsShortGaps() bool {
	return r.MissedCount <= 2 || (r.MissedCount <= maxSteadyMissCount && r.getLossFraction() > heavyLossFraction)
}
