package rules

// The jury on a record of skips, from rules 5 on. docs/guarantees.md derives its bound.
const (
	// ObservingSeats must observe the loss themselves for a slash.
	ObservingSeats = 12
	// ObservationError is the probability with which a seat may observe it of a relay within its allowance. ObservingSeats are then
	// as rarely wrong as a majority of seats that err once in 250, and need three fifths of their evidence. The ledger does not read it.
	ObservationError = 0.04
	// ObservingSeatMessages is a seat's budget. It spends about two thirds of that on a relay at the ejected loss.
	ObservingSeatMessages = 450
	// LeastObservingSeatMessages is the least budget that is worth spending.
	LeastObservingSeatMessages = ObservingSeatMessages / 3
)
