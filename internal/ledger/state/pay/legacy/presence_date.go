package legacy

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// A presence report can reach the log long after a node made it, or long after the last seal. Under rules 3 it carries
// that node's estimate of the ledger's time.

// contactDate dates the keepalives of one report.
type contactDate struct {
	// heardAtMs and round are at most the ledger's time and sealed round.
	heardAtMs int64
	round     uint64
	// minTimeMs had passed when the report was made, and dates a return.
	minTimeMs int64
	// stops is nil unless the date is that of one relay, which has reported them. They are oldest first.
	stops []*apiv1.Period
	// earlierUptimes are the payable times between that relay's earlier stops.
	earlierUptimes []*apiv1.Period
}

func (s *Rules) getCurrentDate() contactDate {
	return contactDate{heardAtMs: s.header.TimeMs, round: s.header.SealedRound, minTimeMs: s.header.TimeMs}
}

// convertReportDate returns the date of the last seal for a nil reported.
func (s *Rules) convertReportDate(reported *apiv1.ReportDate) contactDate {
	date := s.getCurrentDate()
	if reported == nil || s.version < 3 {
		return date
	}
	date.heardAtMs = min(max(reported.MaxTimeMs, 0), s.header.TimeMs)
	date.minTimeMs = max(date.heardAtMs, reported.MinTimeMs)
	// Both operands are upper bounds: a late round raises the first, and a node that is cut off the second.
	date.round -= min(uint64((s.header.TimeMs-date.heardAtMs)/s.parameters.RoundMs), date.round-min(reported.SealedRound, date.round))
	return date
}

// confirmUndecidedTime pays the relay's undecided time up to endMs. The rest stays undecided.
func (s *Rules) confirmUndecidedTime(r *relay, endMs int64) {
	r.Undecided = s.creditTimeWithin(r, r.Undecided, 0, endMs)
}

// scheduleReturn returns the end of an absent relay's unpaid time, limited to the ledger's time. The next seal accounts the rest.
// A keepalive arrives at most one interval before its report.
func (s *Rules) scheduleReturn(r *relay, date contactDate) (endMs int64) {
	endMs = date.minTimeMs - s.intervalMs
	if endMs > s.header.TimeMs {
		s.header.PendingReturns = append(s.header.PendingReturns, &statepb.PendingReturn{RelayId: r.Record.Id, TimeMs: endMs, EarlierUptimes: date.earlierUptimes})
	}
	return min(endMs, s.header.TimeMs)
}

// limitPendingReturns corrects each report's date that is after sealTimeMs, the time of the seal that follows the report.
func (s *Rules) limitPendingReturns(sealTimeMs int64) {
	for _, pending := range s.header.PendingReturns {
		pending.TimeMs = min(pending.TimeMs, sealTimeMs-s.intervalMs)
	}
}

// advanceReturningClocks accounts the observed time before each pending return as unpaid.
func (s *Rules) advanceReturningClocks() {
	for _, pending := range s.header.PendingReturns {
		if r := s.ledger.GetRelay(pending.RelayId); r != nil {
			endMs := min(pending.TimeMs, s.header.TimeMs)
			for _, uptime := range pending.EarlierUptimes {
				advanceUnpaidClock(r, min(uptime.StartMs, endMs))
				advanceClock(r, min(uptime.EndMs, endMs))
			}
			advanceUnpaidClock(r, endMs)
		}
	}
}

func advanceUnpaidClock(r *relay, timeMs int64) {
	awaitedContact := r.AwaitsContact
	r.AwaitsContact = true
	advanceClock(r, timeMs)
	r.AwaitsContact = awaitedContact
}

// decideAbsentTime pays an absent relay's undecided time from returnedAtMs on. The rest is its unpaid time.
func (s *Rules) decideAbsentTime(r *relay, returnedAtMs int64) {
	r.Undecided = s.creditTimeWithin(r, r.Undecided, returnedAtMs, s.header.TimeMs)
	s.decideUndecidedTime(r, 0, s.header.TimeMs)
}
