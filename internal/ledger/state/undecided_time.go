package state

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// An assignment, a change of status, a settlement and a ledger outage each advance a relay's pay clock. Under rules 3 none
// of them decides the time after a missed keepalive. That time is recorded with the relay's streams and their prices, and
// the end of the silence decides all of it by one rule.

// deferUnconfirmedTime advances the clock of a serving relay over the time before timeMs that a keepalive can still decide.
func (s *State) deferUnconfirmedTime(r *relay, timeMs int64) {
	if timeMs <= r.ClockAtMs || !r.isServing() && len(r.Undecided) == 0 {
		return
	}
	if r.Record.Absent {
		s.deferAbsentTime(r, timeMs)
		return
	}
	if s.hasMissedGrace(r) && s.advanceForfeitedClock(r, timeMs) {
		return
	}
	if r.isPaid() {
		r.advanceClock(min(timeMs, s.getMissedKeepaliveMs(r)))
	}
	if !r.isServing() || timeMs == r.ClockAtMs {
		return
	}
	s.addUndecidedTime(r, timeMs)
}

// addUndecidedTime advances the relay's clock to timeMs without deciding that time.
func (s *State) addUndecidedTime(r *relay, timeMs int64) {
	undecided := &statepb.UndecidedTime{Period: &apiv1.Period{StartMs: r.ClockAtMs, EndMs: timeMs}, Epoch: s.header.Epoch}
	for _, assigned := range r.assignments {
		undecided.Streams = append(undecided.Streams,
			&statepb.StreamPrice{StreamId: uint32(assigned.streamID), Price: lookUp(s.streams, assigned.streamID).getPrice()})
	}
	if last := len(r.Undecided) - 1; last >= 0 && isContinuedBy(r.Undecided[last], undecided) {
		undecided.Period.StartMs, r.Undecided = r.Undecided[last].Period.StartMs, r.Undecided[:last]
	}
	r.Undecided, r.ClockAtMs = append(r.Undecided, undecided), timeMs
}

func isContinuedBy(earlier, later *statepb.UndecidedTime) bool {
	return earlier.Period.EndMs == later.Period.StartMs && earlier.Epoch == later.Epoch &&
		slices.EqualFunc(earlier.Streams, later.Streams, (*statepb.StreamPrice).EqualVT)
}

// advanceForfeitedClock accounts a silence beyond the grace up to timeMs. A whole grace in which the ledger heard from no
// relay is unpaid, but nobody's absence. The result is false while it is open whether the ledger is in such a period,
// or whether the relay has returned during an interruption.
func (s *State) advanceForfeitedClock(r *relay, timeMs int64) (isDecided bool) {
	absenceEndMs, contactMs := timeMs, s.header.LastContactAtMs
	if s.hasGracePassed(contactMs, s.header.LastContactRound) {
		absenceEndMs = contactMs
	} else if timeMs > min(s.getKeepaliveDeadlineMs(contactMs), s.getEarliestReturnMs()) {
		return false
	}
	s.forfeitSilence(r, absenceEndMs)
	if r.advanceClock(absenceEndMs); r.isServing() && r.ClockAtMs < timeMs {
		s.skipClock(r)
	}
	return true
}

// excuseDueKeepalives follows a delay of the ledger up to nowMs, which may have lost each keepalive that was not yet missed.
func (s *State) excuseDueKeepalives(nowMs int64) {
	if !s.rules.decidesSilenceOnContact {
		return
	}
	s.addRecentInterruption()
	for _, r := range s.relays {
		if r.presence != nil && (s.header.TimeMs <= s.getUnpaidStartMs(r) || s.header.TimeMs <= r.ExcusedUntilMs && !s.hasMissedGrace(r)) {
			r.ExcusedUntilMs = s.getKeepaliveDeadlineMs(nowMs)
		}
	}
}

// getUnpaidStartMs returns the time from which the relay's silence is unpaid if it outlasts the grace.
func (s *State) getUnpaidStartMs(r *relay) int64 {
	return max(s.getMissedKeepaliveMs(r), min(r.ExcusedUntilMs, s.getPaidSilenceEndMs(r)))
}

// forfeitSilence stops the pay of a present relay whose silence has outlasted the grace.
func (s *State) forfeitSilence(r *relay, absenceEndMs int64) {
	endMs := min(s.getUnpaidStartMs(r), s.header.TimeMs)
	r.AwaitsContact = false
	s.deferExcusedTime(r, max(endMs, min(r.ExcusedUntilMs, absenceEndMs)))
	s.decideUndecidedTime(r, endMs, absenceEndMs)
	r.advanceClock(endMs)
	r.AwaitsContact = true
}

// decideTimeAfterStatusChange decides the time of a relay that a verdict has found down, or that sends no more keepalives.
func (s *State) decideTimeAfterStatusChange(r *relay) {
	switch status, nowMs := r.Record.Status, s.header.TimeMs; {
	case len(r.Undecided) == 0:
	case status == statusSuspended, status == statusEjected, r.Record.Absent && !r.isTracked():
		s.decideUndecidedTime(r, 0, nowMs)
	case !r.isTracked():
		s.decideSilence(r, s.getCurrentDate())
	}
}

// decideUndecidedTime pays the relay's undecided time up to paidEndMs. The rest is its unpaid time up to absenceEndMs, and
// after that nobody's absence.
func (s *State) decideUndecidedTime(r *relay, paidEndMs, absenceEndMs int64) {
	s.forfeitUndecidedTime(r, s.creditTimeWithin(r, r.Undecided, 0, paidEndMs), absenceEndMs)
	r.Undecided = nil
}

// forfeitUndecidedTime accounts times as the relay's unpaid time up to absenceEndMs, and after that as nobody's absence.
func (s *State) forfeitUndecidedTime(r *relay, times []*statepb.UndecidedTime, absenceEndMs int64) {
	s.keepReclaimableTime(r, times, absenceEndMs)
	for _, undecided := range times {
		period := undecided.Period
		r.addUnpaidPeriod(period.StartMs, period.EndMs)
		absentMs := max(0, min(absenceEndMs, period.EndMs)-period.StartMs)
		if undecided.Epoch < s.header.Epoch {
			r.CarriedUnpaidMs += absentMs
			continue
		}
		r.UnpaidMs += absentMs
		if skippedMs := period.EndMs - period.StartMs - absentMs; skippedMs > 0 {
			s.ensureEpochPay(r).UnpaidMs += skippedMs
		}
	}
}

// splitUndecidedTime returns the parts of times from startMs up to endMs, and the other parts.
func splitUndecidedTime(times []*statepb.UndecidedTime, startMs, endMs int64) (inside, outside []*statepb.UndecidedTime) {
	endMs = max(startMs, endMs)
	for _, undecided := range times {
		appendPart := func(parts []*statepb.UndecidedTime, fromMs, untilMs int64) []*statepb.UndecidedTime {
			if fromMs, untilMs = max(fromMs, undecided.Period.StartMs), min(untilMs, undecided.Period.EndMs); fromMs >= untilMs {
				return parts
			}
			part := undecided.CloneVT()
			part.Period.StartMs, part.Period.EndMs = fromMs, untilMs
			return append(parts, part)
		}
		inside, outside = appendPart(inside, startMs, endMs), appendPart(appendPart(outside, 0, startMs), endMs, math.MaxInt64)
	}
	return inside, outside
}

// creditTimeWithin pays the parts of times from startMs up to endMs, and returns the other parts.
func (s *State) creditTimeWithin(r *relay, times []*statepb.UndecidedTime, startMs, endMs int64) []*statepb.UndecidedTime {
	paid, remaining := splitUndecidedTime(times, startMs, endMs)
	for _, undecided := range paid {
		s.creditUndecidedTime(r, undecided)
	}
	return remaining
}

// creditUndecidedTime pays undecided. Pay for a settled epoch joins that epoch's EpochPay, as a late report's does.
func (s *State) creditUndecidedTime(r *relay, undecided *statepb.UndecidedTime) {
	paidMs := undecided.Period.EndMs - undecided.Period.StartMs
	isCarried := undecided.Epoch < s.header.Epoch
	_, lastEpoch := s.getJoinedEpochs(undecided.Epoch)
	for _, held := range undecided.Streams {
		served := lookUp(s.streams, held.StreamId)
		if lastEpoch < s.header.Epoch {
			held.Price.ServiceEpoch = lastEpoch
		}
		served.addEndedPeriod(r.Record.Id, paidMs, held.Price)
		if isCarried {
			served.CarriedServiceMs += paidMs
		}
	}
	if !isCarried {
		r.PaidMs += paidMs
		for _, assigned := range r.assignments { // The ended periods already hold that time.
			lookUp(s.streams, assigned.streamID).PeriodStarts[assigned.position] += paidMs
		}
	} else if earned := r.findEpochPay(lastEpoch); earned != nil {
		earned.PaidMs, earned.UnpaidMs = earned.PaidMs+paidMs, earned.UnpaidMs-paidMs
	}
}

// carryUndecidedTime runs at the end of an epoch. Until the time is paid, it offsets claims as unpaid time does.
func (s *State) carryUndecidedTime(r *relay) {
	r.ExcusedTime = s.creditTimeWithin(r, r.ExcusedTime, 0, s.getUnpaidStartMs(r))
	if undecidedMs := s.sumUndecidedMs(r); undecidedMs > 0 {
		s.ensureEpochPay(r).UnpaidMs += undecidedMs
	}
}

// sumUndecidedMs returns the relay's undecided time in the current epoch.
func (s *State) sumUndecidedMs(r *relay) (undecidedMs int64) {
	for _, undecided := range slices.Concat(r.ExcusedTime, r.Undecided) {
		if undecided.Epoch == s.header.Epoch {
			undecidedMs += undecided.Period.EndMs - undecided.Period.StartMs
		}
	}
	return undecidedMs
}

// sumUndecidedPay returns, by stream ID, the most that each deposit may still have to pay for undecided or reclaimable time.
func (s *State) sumUndecidedPay() map[uint32]uint64 {
	amounts := map[uint32]uint64{}
	for _, r := range s.relays {
		for _, undecided := range slices.Concat(r.ExcusedTime, r.Undecided, r.ReclaimableTime) {
			for _, held := range undecided.Streams {
				amounts[held.StreamId] = addSaturating(amounts[held.StreamId], s.computeMaxPay(held.Price, undecided.Period.EndMs-undecided.Period.StartMs))
			}
		}
	}
	return amounts
}
