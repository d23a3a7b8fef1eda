package legacy

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// A relay can return during an interruption of the ledger, and fail again before it is heard. Most silent relays are dead, so
// rules 3 list that time as unpaid without a wait. It stays reclaimable for as long as claims can reach its pay.

// recordInterruptedPeriod precedes the expiry of the oldest recent interruption. It records each silent relay's positions in that time.
func (s *Rules) recordInterruptedPeriod() {
	if s.header.Epoch == 0 {
		return
	}
	startMs, nowMs := s.getEarliestReturnMs(), s.header.TimeMs
	s.header.InterruptedPeriods = s.listInterruptedPeriods()
	for r := range s.ledger.IterateRelays() {
		if missedAtMs := s.getMissedKeepaliveMs(r); r.IsServing() && missedAtMs < nowMs {
			s.deferTimeSince(r, max(startMs, missedAtMs))
		}
	}
}

// listInterruptedPeriods returns disjoint periods in ascending order, that of the recent interruptions included.
func (s *Rules) listInterruptedPeriods() []*apiv1.Period {
	periods, recent := s.header.InterruptedPeriods, &apiv1.Period{StartMs: s.getEarliestReturnMs(), EndMs: s.header.TimeMs}
	if len(s.header.RecentInterruptions) == 0 {
		return periods
	}
	if last := len(periods) - 1; last >= 0 && recent.StartMs <= periods[last].EndMs {
		periods, recent.StartMs = periods[:last], periods[last].StartMs
	}
	return append(slices.Clip(periods), recent)
}

// keepReclaimableTime takes forfeited, which is the relay's unpaid time up to absenceEndMs.
func (s *Rules) keepReclaimableTime(r *relay, forfeited []*statepb.UndecidedTime, absenceEndMs int64) {
	if len(forfeited) == 0 {
		return
	}
	for _, period := range s.listInterruptedPeriods() {
		inside, _ := splitUndecidedTime(forfeited, period.StartMs, min(period.EndMs, absenceEndMs))
		r.ReclaimableTime = append(r.ReclaimableTime, inside...)
	}
}

// reclaimUptimes follows the decision of the relay's silence. A running relay is heard outside the interrupted periods unless
// it is cut off, so an uptime counts only within the periods in which it began and ended.
func (s *Rules) reclaimUptimes(r *relay, stops []*apiv1.Period) {
	if len(r.ReclaimableTime) > 0 && len(stops) > 0 {
		for _, uptime := range append(listUptimesBefore(stops), &apiv1.Period{StartMs: stops[len(stops)-1].EndMs, EndMs: math.MaxInt64}) {
			for _, period := range s.listInterruptedPeriods() {
				if containsTime(period, uptime.StartMs) || containsTime(period, uptime.EndMs) {
					s.reclaimTimeWithin(r, max(uptime.StartMs-s.intervalMs, period.StartMs), min(uptime.EndMs, period.EndMs))
				}
			}
		}
	}
	r.ReclaimableTime = nil
}

func containsTime(period *apiv1.Period, timeMs int64) bool {
	return period.StartMs <= timeMs && timeMs < period.EndMs
}

// reclaimTimeWithin pays the parts of r.ReclaimableTime from startMs up to endMs, and subtracts them from the unpaid time.
func (s *Rules) reclaimTimeWithin(r *relay, startMs, endMs int64) {
	var reclaimed []*statepb.UndecidedTime
	reclaimed, r.ReclaimableTime = splitUndecidedTime(r.ReclaimableTime, startMs, endMs)
	for _, paid := range reclaimed {
		if paidMs := paid.Period.EndMs - paid.Period.StartMs; paid.Epoch < s.header.Epoch {
			r.CarriedUnpaidMs -= paidMs
		} else {
			r.UnpaidMs -= paidMs
		}
		s.creditUndecidedTime(r, paid)
	}
}

// expireReclaimableTime runs at an epoch's end.
func (s *Rules) expireReclaimableTime() {
	for r := range s.ledger.IterateRelays() {
		r.ReclaimableTime = slices.DeleteFunc(r.ReclaimableTime, func(unpaid *statepb.UndecidedTime) bool {
			return !r.IsTracked() || s.ledger.IsPayFinal(unpaid.Epoch)
		})
	}
	s.header.InterruptedPeriods = slices.DeleteFunc(s.header.InterruptedPeriods, func(period *apiv1.Period) bool {
		return s.ledger.IsPayFinal(uint64((period.EndMs-s.header.LaunchTimeMs)/s.parameters.EpochMs) + 1)
	})
}
