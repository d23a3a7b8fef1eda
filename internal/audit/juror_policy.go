package audit

import "math"

// seatTicketCount keeps the ticket requests of a seat under 2% of its budget.
const seatTicketCount = 24

// wholeBudgetRate spends a seat's budget exactly in its duration, because the rate falls with the root of what is left.
const wholeBudgetRate = 2

var (
	jurorPolicy = policy{logThreshold: math.Log(jurorThreshold), baseRate: wholeBudgetRate, ticketCount: seatTicketCount, durationEpochs: 1}
	// A screening is no evidence: two lost messages pass it. journal/peer-checks.md has the ablations.
	screeningPolicy = policy{logThreshold: -7, minFailures: 2, baseRate: 2 * wholeBudgetRate, ticketCount: seatTicketCount, durationEpochs: 1}
	// A juror of a record opens all its samples at once, on the fastest stream, and delays the verdict by T/120.
	confirmationPolicy = policy{baseRate: 5, ticketCount: seatTicketCount, durationEpochs: 1.0 / 120}
)
