package state

import "slices"

// A relay's pay clock divides the epoch's time into paid and unpaid. It cannot move back, so it stays behind the ledger
// time while a keepalive is overdue: the next keepalive or the absence decides that time.

func (r *relay) isPaid() bool { return r.isServing() && !r.Record.Absent && !r.AwaitsContact }

// getPaidMsAt returns what advanceClock would make the paid time.
func (r *relay) getPaidMsAt(timeMs int64) int64 {
	if !r.isPaid() {
		return r.PaidMs
	}
	return r.PaidMs + max(0, timeMs-r.ClockAtMs)
}

// advanceConfirmedClock is advanceClock, except that it pays no time after a missed keepalive.
func (s *State) advanceConfirmedClock(r *relay, timeMs int64) {
	if s.rules.decidesSilenceOnContact && s.header.Epoch > 0 {
		s.deferUnconfirmedTime(r, timeMs)
	}
	if s.rules.excludesUnobservedTime && r.isPaid() {
		timeMs = min(timeMs, s.getMissedKeepaliveMs(r))
	}
	r.advanceClock(timeMs)
}

// getPaidSilenceEndMs returns one grace after the earliest time at which the relay's last keepalive can have arrived.
func (s *State) getPaidSilenceEndMs(r *relay) int64 {
	endMs := r.HeardAtMs - s.getPresenceIntervalMs() + s.getGraceMs()
	if s.rules.decidesSilenceOnContact { // A long round can date that keepalive earlier by more than the grace.
		return max(endMs, s.getMissedKeepaliveMs(r))
	}
	return endMs
}

// endPaidTime pays a silent relay up to timeMs at most, and returns that end, which no interruption of the ledger delays.
func (s *State) endPaidTime(r *relay, timeMs int64) (endMs int64) {
	if s.rules.excludesUnobservedTime {
		timeMs = min(timeMs, s.getPaidSilenceEndMs(r))
	}
	r.advanceClock(timeMs)
	// The service period of a position that it got during the silence starts with its next paid time.
	for _, assigned := range r.assignments {
		start := &lookUp(s.streams, assigned.streamID).PeriodStarts[assigned.position]
		*start = min(*start, r.PaidMs)
	}
	return timeMs
}

// awaitContact stops the pay of a relay that interruptions of the ledger keep from becoming absent.
func (s *State) awaitContact(r *relay) {
	if s.rules.excludesUnobservedTime {
		s.endPaidTime(r, min(s.getMissedKeepaliveMs(r), s.header.TimeMs))
		r.AwaitsContact = true
	}
}

// closeClocks accounts the rest of the epoch that ends.
func (s *State) closeClocks() {
	for _, r := range s.relays {
		if s.rules.decidesSilenceOnContact {
			s.advanceConfirmedClock(r, s.header.TimeMs)
			s.carryUndecidedTime(r)
		} else if r.isPaid() && s.header.SealedRound-r.ContactRound > s.countRounds(s.getGraceMs()) {
			s.awaitContact(r)
		}
	}
	s.advanceAllClocks()
}

// hasMissedGrace reports whether the relay would be absent, had no interruption of the ledger restarted its grace.
func (s *State) hasMissedGrace(r *relay) bool { return s.hasGracePassed(r.HeardAtMs, r.ContactRound) }

// hasGracePassed judges the silence after a keepalive with the time heardAtMs and the round contactRound.
func (s *State) hasGracePassed(heardAtMs int64, contactRound uint64) bool {
	graceMs, nowMs, missedAtMs := s.getGraceMs(), s.header.TimeMs, s.getKeepaliveDeadlineMs(heardAtMs)
	// Silence before an outage counts only from the missed keepalive, which leaves a running relay the whole grace to reconnect.
	silentMs := max(nowMs-max(heardAtMs, s.getUnobservedEndMs()), nowMs-missedAtMs-s.countUnobservedMs(missedAtMs, nowMs))
	return s.header.SealedRound-contactRound > s.countRounds(graceMs) && silentMs > graceMs
}

// decideSilence runs at the keepalive of a present relay. A silence beyond the grace costs what an absence would.
func (s *State) decideSilence(r *relay, date contactDate) {
	switch longStops := s.listStopsBeyondGrace(date); {
	case s.hasMissedGrace(r):
		returnedAtMs := s.scheduleReturn(r, date)
		r.Undecided = s.creditTimeWithin(r, r.Undecided, returnedAtMs, s.header.TimeMs)
		s.forfeitSilence(r, s.header.TimeMs)
		r.advanceClock(returnedAtMs)
	case len(longStops) > 0:
		s.forfeitReportedDowntime(r, date, longStops)
	default:
		s.confirmUndecidedTime(r, s.getKeepaliveDeadlineMs(date.heardAtMs))
	}
	s.decideExcusedTime(r, date)
}

// advanceAllClocks accounts the time up to now. While the ledger has heard from no relay, the wait for a keepalive is
// like unobserved time: it is not paid, and is nobody's absence.
func (s *State) advanceAllClocks() {
	hasContact := slices.ContainsFunc(s.relays, (*relay).isPaid)
	for _, r := range s.relays {
		if !hasContact && r.isServing() && !r.Record.Absent && r.ClockAtMs < s.header.TimeMs {
			s.skipClock(r)
		}
		r.advanceClock(s.header.TimeMs)
	}
}

// skipClock accounts the time up to now as unpaid, but not as the relay's absence.
func (s *State) skipClock(r *relay) {
	r.addUnpaidPeriod(r.ClockAtMs, s.header.TimeMs)
	s.ensureEpochPay(r).UnpaidMs += s.header.TimeMs - r.ClockAtMs
	r.ClockAtMs = s.header.TimeMs
}
