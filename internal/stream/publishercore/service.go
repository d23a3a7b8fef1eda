package publishercore

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// ServicePeriod is the time from a relay's first Ack of the run to its last Ack or Pong, with no failure between.
// The ledger pays relays for its own outages on this evidence.
type ServicePeriod struct {
	Relay      protocol.RelayID
	Start, End time.Time
}

func (s *Stream) recordService(now time.Time, feed *feed) {
	if !feed.isServing {
		start := now
		if s.endService(feed); feed.hasServed() {
			start = now.Add(-min(feed.redialDelay, now.Sub(feed.service.End)))
		}
		feed.isServing, feed.redialDelay, feed.service = true, 0, ServicePeriod{Relay: feed.relay, Start: start}
	}
	feed.service.End = now
}

func (f *feed) hasServed() bool { return !f.service.End.IsZero() }

// endService keeps the feed's period for TakeService.
func (s *Stream) endService(feed *feed) {
	if feed.hasServed() {
		s.endedService = append(s.endedService, feed.service)
	}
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
		s.recordService(now, feed)
	}
}

// TakeService returns each relay's latest period, and those that have ended since the last call, on the driver's clock.
func (s *Stream) TakeService() (periods []ServicePeriod) {
	for _, feed := range s.feeds {
		s.endService(feed)
	}
	periods, s.endedService = s.endedService, nil
	return periods
}
