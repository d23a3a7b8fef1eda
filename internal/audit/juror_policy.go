package audit

import "math"

// seatTicketCount keeps the ticket requests of a seat under 2% of its budget.
const seatTicketCount = 24

// journal/peer-checks.md has the ablations.
var (
	jurorPolicy = policy{logThreshold: math.Log(jurorThreshold), baseRate: 1.6, ticketCount: seatTicketCount, durationEpochs: 1}
	// A screening is no evidence: two lost messages pass it.
	screeningPolicy = policy{logThreshold: -7, minFailures: 2, baseRate: 3, ticketCount: seatTicketCount, durationEpochs: 1}
	// A juror of a record with a small budget opens all its samples at once, and delays the verdict by T/120.
	confirmationPolicy = policy{baseRate: 5, ticketCount: seatTicketCount, durationEpochs: 1.0 / 120}
	// One that can observe the ejected loss spreads them, because it stops once they suffice. journal/slashing.md has the ablations.
	observationPolicy = policy{baseRate: 2, ticketCount: seatTicketCount, durationEpochs: 0.15}
)
