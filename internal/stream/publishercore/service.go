package publishercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// minServicePeriods is the number of a relay's latest periods that never expire. A restored ledger's outage starts
	// at the time of its backup.
	minServicePeriods = 16
	// maxServicePeriods bounds the memory and the reports that a relay can cause by reconnecting throughout an outage.
	maxServicePeriods = 4096
)

// ServicePeriod is the time from a relay's first Ack of the run to its last Ack or Pong, with no failure between.
// The ledger pays relays for its own outages on this evidence.
type ServicePeriod struct {
	Relay      protocol.RelayID
	Start, End time.Time
}

func compareDurations(left, right ServicePeriod) int {
	return cmp.Compare(left.End.Sub(left.Start), right.End.Sub(right.Start))
}

// DeleteExpiredPeriods deletes the periods that ended before cutoff, except among the last keptCount.
func DeleteExpiredPeriods(periods []ServicePeriod, cutoff time.Time, keptCount int) []ServicePeriod {
	olderCount := len(periods) - keptCount
	if olderCount <= 0 {
		return periods
	}
	unexpired := slices.DeleteFunc(periods[:olderCount], func(period ServicePeriod) bool { return period.End.Before(cutoff) })
	return slices.Concat(unexpired, periods[olderCount:]) // The copy releases the larger array.
}

// ExpireService forgets periods that ended before cutoff, the start of the earliest outage that a report may cover.
func (s *Stream) ExpireService(cutoff time.Time) {
	for _, feed := range s.feeds {
		feed.service = DeleteExpiredPeriods(feed.service, cutoff, minServicePeriods)
	}
}

func (f *feed) recordService(now time.Time) {
	if !f.isServing {
		start := now
		if count := len(f.service); count > 0 {
			start = now.Add(-min(f.redialDelay, now.Sub(f.service[count-1].End)))
		}
		if len(f.service) == maxServicePeriods {
			shortestIndex := slices.Index(f.service, slices.MinFunc(f.service, compareDurations))
			f.service = slices.Delete(f.service, shortestIndex, shortestIndex+1)
		}
		f.isServing, f.redialDelay, f.service = true, 0, append(f.service, ServicePeriod{Relay: f.relay, Start: start})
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
