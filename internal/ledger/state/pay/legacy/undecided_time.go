package legacy

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// An assignment, a change of status, a settlement and a ledger outage each advance a relay's pay clock. Under rules 3 none
// of them decides the time after a missed keepalive. That time is recorded with the relay's streams and their prices, and
// the end of the silence decides all of it by one rule.

// deferUnconfirmedTime advances the clock of a serving relay over the time before timeMs that a keepalive can still decide.
func (s *Rules) deferUnconfirmedTime(r *relay, timeMs int64) {
	if timeMs <= r.ClockAtMs || !r.IsServing() && len(r.Undecided) == 0 {
		return
	}
	if r.Record.Absent {
		s.deferAbsentTime(r, timeMs)
		return
	}
	if s.hasMissedGrace(r) && s.advanceForfeitedClock(r, timeMs) {
		return
	}
	if isPaid(r) {
		advanceClock(r, min(timeMs, s.getMissedKeepaliveMs(r)))
	}
	if !r.IsServing() || timeMs == r.ClockAtMs {
		return
	}
	s.addUndecidedTime(r, timeMs)
}

// addUndecidedTime advances the relay's clock to timeMs without deciding that time.
func (s *Rules) addUndecidedTime(r *relay, timeMs int64) {
	undecided := &statepb.UndecidedTime{Period: &apiv1.Period{StartMs: r.ClockAtMs, EndMs: timeMs}, Epoch: s.header.Epoch}
	for served := range s.ledger.IteratePositions(r) {
		undecided.Streams = append(undecided.Streams,
			&statepb.StreamPrice{StreamId: served.Record.Id, Price: served.GetPrice()})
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
func (s *Rules) advanceForfeitedClock(r *relay, timeMs int64) (isDecided bool) {
	absenceEndMs, contactMs := timeMs, s.header.LastContactAtMs
	if s.hasGracePassed(contactMs, s.header.LastContactRound) {
		absenceEndMs = contactMs
	} else if timeMs > min(s.getKeepaliveDeadlineMs(contactMs), s.getEarliestReturnMs()) {
		return false
	}
	s.forfeitSilence(r, absenceEndMs)
	if advanceClock(r, absenceEndMs); r.IsServing() && r.ClockAtMs < timeMs {
		s.skipClock(r)
	}
	return true
}

// excuseDueKeepalives follows a delay of the ledger up to nowMs, which may have lost each keepalive that was not yet missed.
func (s *Rules) excuseDueKeepalives(nowMs int64) {
	if s.version < 3 {
		return
	}
	s.addRecentInterruption()
	for r := range s.ledger.IterateRelays() {
		if isPresent(r) && (s.header.TimeMs <= s.getUnpaidStartMs(r) || s.header.TimeMs <= r.ExcusedUntilMs && !s.hasMissedGrace(r)) {
			r.ExcusedUntilMs = s.getKeepaliveDeadlineMs(nowMs)
		}
	}
}

// getUnpaidStartMs returns the time from which the relay's silence is unpaid if it outlasts the grace.
func (s *Rules) getUnpaidStartMs(r *relay) int64 {
	return max(s.getMissedKeepaliveMs(r), min(r.ExcusedUntilMs, s.getPaidSilenceEndMs(r)))
}

// forfeitSilence stops the pay of a present relay whose silence has outlasted the grace.
func (s *Rules) forfeitSilence(r *relay, absenceEndMs int64) {
	endMs := min(s.getUnpaidStartMs(r), s.header.TimeMs)
	r.AwaitsContact = false
	s.deferExcusedTime(r, max(endMs, min(r.ExcusedUntilMs, absenceEndMs)))
	s.decideUndecidedTime(r, endMs, absenceEndMs)
	advanceClock(r, endMs)
	r.AwaitsContact = true
}

// decideTimeAfterStatusChange decides the time of a relay that a verdict has found down, or that sends no more keepalives.
func (s *Rules) decideTimeAfterStatusChange(r *relay) {
	switch status, nowMs := r.Record.Status, s.header.TimeMs; {
	case len(r.Undecided) == 0:
	case status == apiv1.RelayStatus_RELAY_STATUS_SUSPENDED, status == apiv1.RelayStatus_RELAY_STATUS_EJECTED, r.Record.Absent && !r.IsTracked():
		s.decideUndecidedTime(r, 0, nowMs)
	case !r.IsTracked():
		s.decideSilence(r, s.getCurrentDate())
	}
}

// decideUndecidedTime pays the relay's undecided time up to paidEndMs. The rest is its unpaid time up to absenceEndMs, and
// after that nobody's absence.
func (s *Rules) decideUndecidedTime(r *relay, paidEndMs, absenceEndMs int64) {
	s.forfeitUndecidedTime(r, s.creditTimeWithin(r, r.Undecided, 0, paidEndMs), absenceEndMs)
	r.Undecided = nil
}

// forfeitUndecidedTime accounts times as the relay's unpaid time up to absenceEndMs, and after that as nobody's absence.
func (s *Rules) forfeitUndecidedTime(r *relay, times []*statepb.UndecidedTime, absenceEndMs int64) {
	s.keepReclaimableTime(r, times, absenceEndMs)
	for _, undecided := range times {
		period := undecided.Period
		r.AddUnpaidPeriod(period.StartMs, period.EndMs)
		absentMs := max(0, min(absenceEndMs, period.EndMs)-period.StartMs)
		if undecided.Epoch < s.header.Epoch {
			r.CarriedUnpaidMs += absentMs
			continue
		}
		r.UnpaidMs += absentMs
		if skippedMs := period.EndMs - period.StartMs - absentMs; skippedMs > 0 {
			s.ledger.EnsureEpochPay(r).UnpaidMs += skippedMs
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
func (s *Rules) creditTimeWithin(r *relay, times []*statepb.UndecidedTime, startMs, endMs int64) []*statepb.UndecidedTime {
	paid, remaining := splitUndecidedTime(times, startMs, endMs)
	for _, undecided := range paid {
		s.creditUndecidedTime(r, undecided)
	}
	return remaining
}

// creditUndecidedTime pays undecided. Pay for a settled epoch joins that epoch's EpochPay, as a late report's does.
func (s *Rules) creditUndecidedTime(r *relay, undecided *statepb.UndecidedTime) {
	paidMs := undecided.Period.EndMs - undecided.Period.StartMs
	isCarried := undecided.Epoch < s.header.Epoch
	_, lastEpoch := s.ledger.GetJoinedEpochs(undecided.Epoch)
	for _, held := range undecided.Streams {
		served := s.ledger.GetStream(held.StreamId)
		if lastEpoch < s.header.Epoch {
			held.Price.ServiceEpoch = lastEpoch
		}
		served.AddEndedPeriod(r.Record.Id, paidMs, held.Price)
		if isCarried {
			served.CarriedServiceMs += paidMs
		}
	}
	if !isCarried {
		r.PaidMs += paidMs
		for served, position := range s.ledger.IteratePositions(r) { // The ended periods already hold that time.
			served.PeriodStarts[position] += paidMs
		}
	} else if earned := r.FindEpochPay(lastEpoch); earned != nil {
		earned.PaidMs, earned.UnpaidMs = earned.PaidMs+paidMs, earned.UnpaidMs-paidMs
	}
}

// carryUndecidedTime runs at the end of an epoch. Until the time is paid, it offsets claims as unpaid time does.
func (s *Rules) carryUndecidedTime(r *relay) {
	r.ExcusedTime = s.creditTimeWithin(r, r.ExcusedTime, 0, s.getUnpaidStartMs(r))
	if undecidedMs := s.SumUndecidedMs(r); undecidedMs > 0 {
		s.ledger.EnsureEpochPay(r).UnpaidMs += undecidedMs
	}
}

// SumUndecidedMs returns the relay's undecided time in the current epoch.
func (s *Rules) SumUndecidedMs(r *relay) (undecidedMs int64) {
	for _, undecided := range slices.Concat(r.ExcusedTime, r.Undecided) {
		if undecided.Epoch == s.header.Epoch {
			undecidedMs += undecided.Period.EndMs - undecided.Period.StartMs
		}
	}
	return undecidedMs
}

// sumUndecidedPay returns, by stream ID, the most that each deposit may still have to pay for undecided or reclaimable time.
func (s *Rules) sumUndecidedPay() map[uint32]uint64 {
	amounts := map[uint32]uint64{}
	for r := range s.ledger.IterateRelays() {
		for _, undecided := range slices.Concat(r.ExcusedTime, r.Undecided, r.ReclaimableTime) {
			for _, held := range undecided.Streams {
				amounts[held.StreamId] = protocol.AddSaturating(amounts[held.StreamId], s.ledger.ComputeMaxPay(held.Price, undecided.Period.EndMs-undecided.Period.StartMs))
			}
		}
	}
	return amounts
}
