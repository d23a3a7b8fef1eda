package legacy

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// A relay's pay clock divides the epoch's time into paid and unpaid. It cannot move back, so it stays behind the ledger
// time while a keepalive is overdue: the next keepalive or the absence decides that time.

func isPaid(r *relay) bool { return r.IsServing() && !r.Record.Absent && !r.AwaitsContact }

// getPaidMsAt returns what advanceClock would make the paid time.
func getPaidMsAt(r *relay, timeMs int64) int64 {
	if !isPaid(r) {
		return r.PaidMs
	}
	return r.PaidMs + max(0, timeMs-r.ClockAtMs)
}

// advanceConfirmedClock is advanceClock, except that it pays no time after a missed keepalive.
func (s *Rules) advanceConfirmedClock(r *relay, timeMs int64) {
	if s.version >= 3 && s.header.Epoch > 0 {
		s.deferUnconfirmedTime(r, timeMs)
	}
	if s.version >= 2 && isPaid(r) {
		timeMs = min(timeMs, s.getMissedKeepaliveMs(r))
	}
	advanceClock(r, timeMs)
}

// getPaidSilenceEndMs returns one grace after the earliest time at which the relay's last keepalive can have arrived.
func (s *Rules) getPaidSilenceEndMs(r *relay) int64 {
	endMs := r.HeardAtMs - s.intervalMs + s.graceMs
	if s.version >= 3 { // A long round can date that keepalive earlier by more than the grace.
		return max(endMs, s.getMissedKeepaliveMs(r))
	}
	return endMs
}

// endPaidTime pays a silent relay up to timeMs at most, and returns that end, which no interruption of the ledger delays.
func (s *Rules) endPaidTime(r *relay, timeMs int64) (endMs int64) {
	if s.version >= 2 {
		timeMs = min(timeMs, s.getPaidSilenceEndMs(r))
	}
	advanceClock(r, timeMs)
	// The service period of a position that it got during the silence starts with its next paid time.
	for served, position := range s.ledger.IteratePositions(r) {
		start := &served.PeriodStarts[position]
		*start = min(*start, r.PaidMs)
	}
	return timeMs
}

// awaitContact stops the pay of a relay that interruptions of the ledger keep from becoming absent.
func (s *Rules) awaitContact(r *relay) {
	if s.version >= 2 {
		s.endPaidTime(r, min(s.getMissedKeepaliveMs(r), s.header.TimeMs))
		r.AwaitsContact = true
	}
}

// closeClocks accounts the rest of the epoch that ends.
func (s *Rules) closeClocks() {
	for r := range s.ledger.IterateRelays() {
		if s.version >= 3 {
			s.advanceConfirmedClock(r, s.header.TimeMs)
			s.carryUndecidedTime(r)
		} else if isPaid(r) && s.header.SealedRound-r.ContactRound > s.ledger.CountRounds(s.graceMs) {
			s.awaitContact(r)
		}
	}
	s.advanceAllClocks()
}

// hasMissedGrace reports whether the relay would be absent, had no interruption of the ledger restarted its grace.
func (s *Rules) hasMissedGrace(r *relay) bool { return s.hasGracePassed(r.HeardAtMs, r.ContactRound) }

// hasGracePassed judges the silence after a keepalive with the time heardAtMs and the round contactRound.
func (s *Rules) hasGracePassed(heardAtMs int64, contactRound uint64) bool {
	graceMs, nowMs, missedAtMs := s.graceMs, s.header.TimeMs, s.getKeepaliveDeadlineMs(heardAtMs)
	// Silence before an outage counts only from the missed keepalive, which leaves a running relay the whole grace to reconnect.
	silentMs := max(nowMs-max(heardAtMs, s.ledger.GetUnobservedEndMs()), nowMs-missedAtMs-s.ledger.CountUnobservedMs(missedAtMs, nowMs))
	return s.header.SealedRound-contactRound > s.ledger.CountRounds(graceMs) && silentMs > graceMs
}

// decideSilence runs at the keepalive of a present relay. A silence beyond the grace costs what an absence would.
func (s *Rules) decideSilence(r *relay, date contactDate) {
	switch longStops := s.listStopsBeyondGrace(date); {
	case s.hasMissedGrace(r):
		returnedAtMs := s.scheduleReturn(r, date)
		r.Undecided = s.creditTimeWithin(r, r.Undecided, returnedAtMs, s.header.TimeMs)
		s.forfeitSilence(r, s.header.TimeMs)
		advanceClock(r, returnedAtMs)
	case len(longStops) > 0:
		s.forfeitReportedDowntime(r, date, longStops)
	default:
		s.confirmUndecidedTime(r, s.getKeepaliveDeadlineMs(date.heardAtMs))
	}
	s.decideExcusedTime(r, date)
}

// advanceAllClocks accounts the time up to now. While the ledger has heard from no relay, the wait for a keepalive is
// like unobserved time: it is not paid, and is nobody's absence.
func (s *Rules) advanceAllClocks() {
	hasContact := slices.ContainsFunc(s.listRelays(), isPaid)
	for r := range s.ledger.IterateRelays() {
		if !hasContact && r.IsServing() && !r.Record.Absent && r.ClockAtMs < s.header.TimeMs {
			s.skipClock(r)
		}
		advanceClock(r, s.header.TimeMs)
	}
}

// skipClock accounts the time up to now as unpaid, but not as the relay's absence.
func (s *Rules) skipClock(r *relay) {
	r.AddUnpaidPeriod(r.ClockAtMs, s.header.TimeMs)
	s.ledger.EnsureEpochPay(r).UnpaidMs += s.header.TimeMs - r.ClockAtMs
	r.ClockAtMs = s.header.TimeMs
}

// advanceClock accounts the time up to timeMs as paid or unpaid. An earlier timeMs has no effect.
func advanceClock(r *relay, timeMs int64) {
	elapsedMs := timeMs - r.ClockAtMs
	if elapsedMs <= 0 {
		return
	}
	r.ClockAtMs = timeMs
	switch {
	case isPaid(r):
		r.PaidMs += elapsedMs
	case r.IsTracked():
		r.UnpaidMs += elapsedMs
		if r.Record.Status == apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE && !r.Record.Absent && r.Court != nil {
			r.Court.MaintenanceMs += elapsedMs
		}
		if r.AwaitsContact && r.Court.GetUnpaidSinceMs() == 0 {
			r.AddUnpaidPeriod(timeMs-elapsedMs, timeMs)
		}
	}
}
