package audit

import "math"

// seatTicketCount keeps the ticket requests of a seat under 2% of its budget.
const seatTicketCount = 24

var (
	jurorPolicy     = policy{logThreshold: math.Log(jurorThreshold), baseRate: 1.5, agedShare: 0.15, ticketCount: seatTicketCount, durationEpochs: 1}
	screeningPolicy = policy{logThreshold: -5, minFailures: 2, baseRate: 2, agedShare: 0.15, ticketCount: seatTicketCount, durationEpochs: 1}
	// A juror of a record opens all its samples at once, on the fastest stream, and delays the verdict by T/120.
	confirmationPolicy = policy{baseRate: 5, ticketCount: seatTicketCount, durationEpochs: 1.0 / 120}
)
