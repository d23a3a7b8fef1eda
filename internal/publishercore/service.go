package publishercore

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// maxServicePeriods bounds the periods kept for a relay that keeps reconnecting.
const maxServicePeriods = 16

// ServicePeriod is the time from a relay's first Ack of the run to its last Ack or Pong, with no failure between.
// The ledger pays relays for its own outages on this evidence.
type ServicePeriod struct {
	Relay      protocol.RelayID
	Start, End time.Time
}

func (f *feed) recordService(now time.Time) {
	if !f.isServing {
		start := now
		if count := len(f.service); count > 0 {
			start = now.Add(-min(f.redialDelay, now.Sub(f.service[count-1].End)))
		}
		f.isServing, f.redialDelay, f.service = true, 0, append(f.service, ServicePeriod{Relay: f.relay, Start: start})
		f.service = slices.Delete(f.service, 0, max(0, len(f.service)-maxServicePeriods))
	}
	f.service[len(f.service)-1].End = now
}

// SetRedialDelay adds delay to the start of the next period of a relay that has served before. The relay may have
// returned just after the last failed dial.
func (s *Stream) SetRedialDelay(relay protocol.RelayID, delay time.Duration) {
	if feed := s.findFeed(relay); feed != nil {
		feed.redialDelay = delay
	}
}

// HandlePong extends the service of a relay that follows the run and has acknowledged every batch sent to it.
func (s *Stream) HandlePong(now time.Time, relay protocol.RelayID) {
	if feed := s.findFeed(relay); s.phase != phaseStopped && feed != nil && feed.isAttached() && feed.followsRun && !feed.isAwaitingAck() {
		feed.recordService(now)
	}
}

// ListService returns the recent periods of the stream's relays, on the driver's clock.
func (s *Stream) ListService() (periods []ServicePeriod) {
	for _, feed := range s.feeds {
		periods = append(periods, feed.service...)
	}
	return periods
}
