package legacy

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// An interruption of the ledger loses keepalives, so their arrival cannot date a stop or a return next to one. Under rules 3
// that time stays undecided until the relay reports when it was down. The report gains no pay for any other time.

func (s *Rules) addRecentInterruption() {
	if recent := s.header.RecentInterruptions; len(recent) == 0 || recent[len(recent)-1].StartMs != s.header.TimeMs {
		s.header.RecentInterruptions = append(s.header.RecentInterruptions, &statepb.Interruption{StartMs: s.header.TimeMs, Round: s.header.SealedRound})
	}
}

// expireInterruptions allows one interval for a keepalive and one for its report. It counts rounds, which leaves out
// the delay of further interruptions.
func (s *Rules) expireInterruptions() {
	isExpired := func(interruption *statepb.Interruption) bool {
		return s.header.SealedRound-interruption.Round > s.ledger.CountRounds(2*s.intervalMs)
	}
	if slices.ContainsFunc(s.header.RecentInterruptions, isExpired) {
		s.recordInterruptedPeriod()
		s.header.RecentInterruptions = slices.DeleteFunc(s.header.RecentInterruptions, isExpired)
	}
}

// getInterruptionStartMs returns the start of the oldest recent interruption, or math.MaxInt64 if there is none.
func (s *Rules) getInterruptionStartMs() int64 {
	if len(s.header.RecentInterruptions) == 0 {
		return math.MaxInt64
	}
	return s.header.RecentInterruptions[0].StartMs
}

// getEarliestReturnMs returns the time from which a return during a recent interruption can be paid.
func (s *Rules) getEarliestReturnMs() int64 {
	return s.getInterruptionStartMs() - s.intervalMs
}

// addReportedDowntime returns the date of one relay's keepalive in a report. report may be nil.
func (s *Rules) addReportedDowntime(r *relay, date contactDate, report *apiv1.ReportedDowntime) contactDate {
	reported := report.GetPeriod()
	if reported == nil || s.version < 3 {
		return date
	}
	for _, stop := range listReportedStops(report) {
		// A start before the last recorded keepalive comes from an outdated disk, or was reported already. It counts as unknown.
		if stop.StartMs < r.HeardAtMs-2*s.intervalMs {
			stop.StartMs, date.stops = stop.EndMs, nil
		}
		date.stops = append(date.stops, stop)
	}
	date.earlierUptimes = s.limitEarlierUptimes(date, listUptimesBefore(date.stops))
	date.minTimeMs = max(reported.EndMs, min(date.minTimeMs, s.getInterruptionStartMs()))
	return date
}

// listReportedStops returns the stop before each of report.EarlierUptimes, and then the last one. No time or length is negative.
func listReportedStops(report *apiv1.ReportedDowntime) (stops []*apiv1.Period) {
	addStop := func(startMs, endMs int64) {
		stops = append(stops, &apiv1.Period{StartMs: max(0, min(startMs, endMs)), EndMs: max(0, endMs)})
	}
	for index, uptime := range report.EarlierUptimes {
		if endMs := max(0, uptime.GetStartMs()); index == 0 {
			addStop(endMs-max(0, report.FirstDowntimeMs), endMs)
		} else {
			addStop(report.EarlierUptimes[index-1].GetEndMs(), endMs)
		}
	}
	addStop(report.Period.StartMs, report.Period.EndMs)
	return stops
}

// listUptimesBefore returns the time before each of stops in which the relay ran. A first stop without a length has none.
func listUptimesBefore(stops []*apiv1.Period) (uptimes []*apiv1.Period) {
	var startMs int64
	for index, stop := range stops {
		if index > 0 || stop.StartMs < stop.EndMs {
			uptimes = append(uptimes, &apiv1.Period{StartMs: startMs, EndMs: stop.StartMs})
		}
		startMs = stop.EndMs
	}
	return uptimes
}

// limitEarlierUptimes returns the parts of reported from the earliest time to which a report with date can move a return.
// As at every return, each starts one interval early, for the error of its date.
func (s *Rules) limitEarlierUptimes(date contactDate, reported []*apiv1.Period) (uptimes []*apiv1.Period) {
	earliestMs := min(date.minTimeMs, s.getInterruptionStartMs())
	for _, uptime := range reported {
		if startMs := max(uptime.GetStartMs(), earliestMs) - s.intervalMs; startMs < uptime.GetEndMs() {
			uptimes = append(uptimes, &apiv1.Period{StartMs: startMs, EndMs: uptime.GetEndMs()})
		}
	}
	return uptimes
}

// creditEarlierUptimes pays uptimes up to the ledger's time. The relay's PendingReturn pays the rest.
// decideSilence pays them if the relay's silence is within the grace.
func (s *Rules) creditEarlierUptimes(r *relay, uptimes []*apiv1.Period) {
	if s.header.Epoch == 0 || !r.IsServing() || !r.Record.Absent && !s.hasMissedGrace(r) {
		return
	}
	for _, uptime := range uptimes {
		s.deferTimeSince(r, uptime.StartMs)
		r.Undecided = s.creditTimeWithin(r, r.Undecided, uptime.StartMs, uptime.EndMs)
	}
}

// deferTimeSince leaves a serving relay's time from startMs up to the ledger's time undecided.
func (s *Rules) deferTimeSince(r *relay, startMs int64) {
	if s.advanceConfirmedClock(r, min(startMs, s.header.TimeMs)); r.ClockAtMs < s.header.TimeMs {
		s.addUndecidedTime(r, s.header.TimeMs)
	}
}

// deferAbsentTime leaves the time before timeMs undecided in which an absent relay may have returned without a report.
func (s *Rules) deferAbsentTime(r *relay, timeMs int64) {
	if startMs := s.getEarliestReturnMs(); r.IsServing() && startMs < timeMs {
		advanceClock(r, startMs)
		s.addUndecidedTime(r, timeMs)
	}
}

// deferExcusedTime moves a silence from the missed keepalive up to endMs to r.ExcusedTime.
func (s *Rules) deferExcusedTime(r *relay, endMs int64) {
	startMs := s.getMissedKeepaliveMs(r)
	if s.header.Epoch == 0 || endMs <= startMs {
		return
	}
	if advanceClock(r, startMs); r.IsServing() && r.ClockAtMs < endMs {
		s.addUndecidedTime(r, endMs)
	}
	excused, remaining := splitUndecidedTime(r.Undecided, startMs, endMs)
	for _, undecided := range excused { // Otherwise a verdict could deduct time that later turns out unpaid.
		r.AddUnpaidPeriod(undecided.Period.StartMs, undecided.Period.EndMs)
	}
	r.ExcusedTime, r.Undecided = append(r.ExcusedTime, excused...), remaining
}

// decideExcusedTime runs at a relay's return, and pays r.ExcusedTime outside its downtime.
func (s *Rules) decideExcusedTime(r *relay, date contactDate) {
	stops := date.stops
	if stops == nil {
		stops = []*apiv1.Period{{StartMs: s.getUnpaidStartMs(r), EndMs: date.minTimeMs}}
	}
	s.decideByDowntime(r, r.ExcusedTime, stops)
	r.ExcusedTime = nil
}

// decideByDowntime pays times outside stops. As at every return, the last interval of each is paid too, for the error of its date.
func (s *Rules) decideByDowntime(r *relay, times []*statepb.UndecidedTime, stops []*apiv1.Period) {
	var returnedAtMs int64
	for _, stop := range stops {
		times = s.creditTimeWithin(r, times, returnedAtMs, stop.StartMs)
		returnedAtMs = stop.EndMs - s.intervalMs
	}
	s.forfeitUndecidedTime(r, s.creditTimeWithin(r, times, returnedAtMs, s.header.TimeMs), s.header.TimeMs)
}

// listStopsBeyondGrace returns those of date.stops that no keepalive could have kept within the grace.
func (s *Rules) listStopsBeyondGrace(date contactDate) []*apiv1.Period {
	return slices.DeleteFunc(slices.Clone(date.stops), func(stop *apiv1.Period) bool { return stop.EndMs-stop.StartMs <= s.graceMs })
}

// forfeitReportedDowntime ends a silence that only an interruption kept within the grace, which each of stops exceeds.
func (s *Rules) forfeitReportedDowntime(r *relay, date contactDate, stops []*apiv1.Period) {
	s.advanceConfirmedClock(r, s.header.TimeMs)
	s.decideByDowntime(r, r.Undecided, stops)
	last := stops[len(stops)-1]
	r.Undecided, date.minTimeMs = nil, last.EndMs
	if last.StartMs <= s.getKeepaliveDeadlineMs(s.header.TimeMs) { // A pending return is unpaid from the last seal on.
		s.scheduleReturn(r, date)
	}
}

// expireInterruptedTime runs at an epoch's end. It decides the absent time that no return can reach any more. Excused time
// waits as long as claims can reach its pay. Like unobserved time without a report, it is then unpaid, but nobody's absence.
func (s *Rules) expireInterruptedTime() {
	for r := range s.ledger.IterateRelays() {
		if r.Record.Absent {
			expired, remaining := splitUndecidedTime(r.Undecided, 0, s.getEarliestReturnMs())
			s.forfeitUndecidedTime(r, expired, s.header.TimeMs)
			r.Undecided = remaining
		}
		r.ExcusedTime = slices.DeleteFunc(r.ExcusedTime, func(excused *statepb.UndecidedTime) bool { return s.ledger.IsPayFinal(excused.Epoch) })
	}
}
