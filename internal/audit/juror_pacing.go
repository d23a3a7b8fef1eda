package audit

import (
	"time"
)

// seatPacing makes a jury seat that has seen a relay fault spend its whole budget before it votes. The policy's rate
// does that only if every opening takes place and costs its estimate. The next jury starts without this one's evidence,
// so an unspent remainder proves nothing.
type seatPacing struct {
	// The seat samples for duration, until endsAt.
	duration time.Duration
	endsAt   time.Time
}

// sampleCosts holds the estimated and the actual cost of a jury seat's ended samples, as parts of its budget.
type sampleCosts struct{ reservedShare, chargedShare float64 }

// recordSampleCost counts at least the price of the sample's ticket, because the issuer enforces the budget in those prices.
func (s *suspect) recordSampleCost(sample *Sample) {
	if s.policy != &jurorPolicy {
		return
	}
	s.costs.reservedShare += sample.meter.estimate / s.budget.capacity
	s.costs.chargedShare += max(sample.meter.sentCount, TicketOrder{window: sample.window}.getPrice()) / s.budget.capacity
}

// getPacedRate returns the rate, in budgets per duration at the estimated cost, that spends the rest of the budget by
// endsAt. It depends only on earlier samples, so the evidence stays valid.
func (s *suspect) getPacedRate(now time.Time, epochLength time.Duration) float64 {
	pacing := s.pacing
	if pacing == nil || s.costs.chargedShare == 0 || s.failedCounts[classRelay] == 0 {
		return 0
	}
	remainingShare := min(s.budget.getFill(), 1-s.costs.chargedShare)
	remainingTime := max(pacing.endsAt.Sub(now), 2*getRefreshInterval(epochLength)) // scheduleSuspect keeps a rate for that long.
	return remainingShare * s.costs.reservedShare / s.costs.chargedShare * pacing.duration.Seconds() / remainingTime.Seconds()
}
