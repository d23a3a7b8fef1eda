package rules

// The audit budget (P4). Every spender has a token bucket that reported deliveries refill. A share is what its bucket
// lets it spend in any WindowEpochs, capacity included, in basis points of the deliveries of that time.
const (
	// AuditBasisPoints is the limit on all audit messages.
	AuditBasisPoints = 100
	// PanelBasisPoints is the default and the largest share of flags and panels, for deliveries that no sentinel watches.
	PanelBasisPoints = 65
	// SentinelPercent of the panels' share goes to the sentinel, for the deliveries that one watches.
	SentinelPercent = 50
	// MaxBudgetedDeliveriesPerRelay caps the deliveries per epoch that count toward any budget. Evidence needs a number
	// of samples and not a share of the traffic, and whatever is spent beyond that would break P4 when the load falls.
	MaxBudgetedDeliveriesPerRelay = 37_500
	// MinBudgetedRelayCount is the least pool size that the cap assumes: a jury costs as much in a small network as in
	// a large one, and the cap of this many relays pays for three.
	MinBudgetedRelayCount = 200
)

// CapBudgetedDeliveries returns the part of a network's deliveries per epoch that refills audit budgets.
func CapBudgetedDeliveries(deliveriesPerEpoch uint64, relayCount int) uint64 {
	return min(deliveriesPerEpoch, MaxBudgetedDeliveriesPerRelay*uint64(max(relayCount, MinBudgetedRelayCount)))
}

// The audit messages that one seat may spend when the budget is ample. A panel waits until it can have half.
const (
	ScreeningSeatMessages = 120
	JurySeatMessages      = 750
	// RecordSeatMessages lets a juror see the loss of a record first-hand, which a slash needs.
	RecordSeatMessages = 60
	// ConnectionSeatMessages pays for the control relays, and for as many attempts to reach the accused.
	ConnectionSeatMessages = 4 * ControlRelayCount
)

// GetMinAuditedDeliveries returns the deliveries per epoch that a network needs to eject one random dropper at a time
// (P3). A conviction costs the same number of messages at any size: about 3,000 for a sentinel, and 20,000 for peers
// and panels. docs/guarantees.md has the measurements. The ledger does not read this value.
func GetMinAuditedDeliveries(hasSentinel bool) uint64 {
	if hasSentinel {
		return 240_000
	}
	return 3_000_000
}
