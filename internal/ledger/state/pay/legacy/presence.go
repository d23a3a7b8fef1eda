package legacy

import (
	"cmp"
	"iter"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// A seal that is over interruptionDelayMs late follows an interruption, also under the same leader.
const interruptionDelayMs = 2000

// RecordPresence notes that a ledger node heard from each of heard. It ignores departed relays, and a report that is older than the grace.
func (s *Rules) RecordPresence(heard iter.Seq[*relay], reported *apiv1.ReportDate, downtimes []*apiv1.ReportedDowntime) {
	date := s.convertReportDate(reported)
	if s.hasGracePassed(date.heardAtMs, date.round) {
		return
	}
	downtimesByRelay := make(map[uint32]*apiv1.ReportedDowntime, len(downtimes))
	for _, downtime := range downtimes {
		downtimesByRelay[downtime.GetRelayId()] = downtime
	}
	for r := range heard {
		if !r.IsTracked() || date.heardAtMs < min(r.HeardAtMs, s.header.TimeMs) {
			continue
		}
		s.ledger.BeginContact(r)
		date := s.addReportedDowntime(r, date, downtimesByRelay[r.Record.Id])
		s.creditEarlierUptimes(r, date.earlierUptimes)
		if r.Record.Absent {
			s.markPresent(r, date)
		} else if s.version >= 3 {
			s.decideSilence(r, date)
		}
		s.reclaimUptimes(r, date.stops)
		s.recordContact(r, date)
		if s.version >= 3 {
			s.header.LastContactAtMs, s.header.LastContactRound = s.header.TimeMs, s.header.SealedRound
		}
		s.ledger.EndContact(r, date.round)
	}
}

func (s *Rules) recordContact(r *relay, date contactDate) {
	r.ContactRound, r.HeardAtMs = max(r.ContactRound, date.round), date.heardAtMs
	r.AwaitsContact = false
	if date.heardAtMs == s.header.TimeMs { // An interruption after a delayed report may still have lost the next keepalive.
		r.ExcusedUntilMs = 0
	}
	s.ledger.RestartGrace(r)
}

// markPresent ends the unpaid time at the earliest time at which the keepalive can have arrived.
func (s *Rules) markPresent(r *relay, date contactDate) {
	returnedAtMs := s.scheduleReturn(r, date)
	s.decideExcusedTime(r, date)
	s.decideAbsentTime(r, returnedAtMs)
	advanceClock(r, returnedAtMs)
	s.ledger.EndAbsence(r, returnedAtMs)
	if s.version >= 3 { // An assignment advances the pay clock, which must not see the old silence.
		s.recordContact(r, date)
	}
	s.ledger.ReclaimPositions(r)
}

// RecordInterruption gives present relays their whole grace period again, because the ledger may have refused or lost
// their keepalives. It skips a relay whose last contact precedes the median relay's by over an epoch and over a grace
// period of rounds: the ledger could evidently record keepalives, so its interruptions must not hide that absence.
func (s *Rules) RecordInterruption() {
	s.excuseDueKeepalives(s.header.TimeMs)
	present := slices.DeleteFunc(s.listRelays(), func(r *relay) bool { return !isPresent(r) })
	if len(present) == 0 {
		return
	}
	slices.SortFunc(present, func(left, right *relay) int {
		return cmp.Or(cmp.Compare(left.ContactRound, right.ContactRound), cmp.Compare(left.HeardAtMs, right.HeardAtMs))
	})
	median, graceRounds := present[len(present)/2], s.ledger.CountRounds(s.graceMs)
	for _, r := range present {
		if s.header.TimeMs-r.HeardAtMs > s.graceMs {
			s.awaitContact(r)
		}
		if median.HeardAtMs-r.HeardAtMs <= s.parameters.EpochMs || median.ContactRound <= r.ContactRound+graceRounds {
			s.ledger.RestartGrace(r)
		}
	}
}

// EndPaidSilence returns the time from which the pay clock counts a relay that becomes absent as such.
func (s *Rules) EndPaidSilence(r *relay) (endMs int64) {
	if s.version >= 3 {
		s.forfeitSilence(r, s.header.TimeMs)
		return r.ClockAtMs
	}
	// The unpaid time starts when the next keepalive was certainly missed, so it never exceeds the downtime.
	// The second bound keeps a ledger outage within the silence from counting.
	missedAtMs := max(s.getMissedKeepaliveMs(r), s.header.TimeMs-s.graceMs)
	return s.endPaidTime(r, min(missedAtMs, s.header.TimeMs))
}

// getMissedKeepaliveMs returns the time by which a running relay would have been heard again.
func (s *Rules) getMissedKeepaliveMs(r *relay) int64 { return s.getKeepaliveDeadlineMs(r.HeardAtMs) }

// getKeepaliveDeadlineMs returns the latest time of the keepalive that follows one at heardAtMs.
func (s *Rules) getKeepaliveDeadlineMs(heardAtMs int64) int64 {
	return heardAtMs + s.intervalMs + s.parameters.RoundMs
}

func isPresent(r *relay) bool { return r.IsTracked() && !r.Record.Absent }
