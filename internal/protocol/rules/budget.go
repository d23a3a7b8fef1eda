package rules

import "slices"

// The shares of the audit (P4), in basis points of the deliveries. What they leave of AuditBasisPoints covers the messages
// that are charged only after they were sent.
const (
	// AuditBasisPoints is the limit on all audit messages.
	AuditBasisPoints = 100
	// PanelBasisPoints is the default and the largest share of the ledger's budget, for deliveries that no sentinel watches.
	PanelBasisPoints = 65
	// SentinelBasisPoints is what that budget gains, and the peers lose, for deliveries that a sentinel watches.
	SentinelBasisPoints = 26
	// SentinelPercent of the panels' share goes to the sentinel under rules 2 and 3, for the deliveries that one watches.
	SentinelPercent = 50
)

// The token bucket of rules 2 and 3.
const (
	// CapacitiesPerWindow is what a bucket gives out in WindowEpochs: its capacity, and as much again as the refill.
	CapacitiesPerWindow = 2
	// BucketTicksPerWindow is the resolution of a bucket's memory. It remembers spending for up to a tick too long.
	BucketTicksPerWindow = 30
)

// EndBucketTick makes a token bucket forget the spending from before the last WindowEpochs, which is what it has lacked
// throughout them. spent is what it lacks now, and minimums holds the least value of spent in each tick, oldest first.
//
// In any interval of up to WindowEpochs the bucket gives out at most its capacity and that interval's refill. An ordinary
// bucket has the same bound, but gives out its capacity only once. This one does so in every window, and unlike a
// sliding window it keeps its refill after any spending.
func EndBucketTick(spent uint64, minimums []uint64) (uint64, []uint64) {
	if len(minimums) >= BucketTicksPerWindow {
		expired := slices.Min(minimums)
		spent, minimums = spent-expired, slices.Delete(minimums, 0, 1)
		for index := range minimums {
			minimums[index] -= expired
		}
	}
	return spent, append(minimums, spent)
}

// The audit messages that one seat may spend when the bucket is not short. A panel waits until it can have half.
const (
	ScreeningSeatMessages = 160
	JurySeatMessages      = 1100
	// RecordSeatMessages lets a juror see the loss of a record first-hand, which a slash needs. Rules 5 have ObservingSeatMessages.
	RecordSeatMessages = 60
	// SurveyMessages pays for a handshake with each control relay, and ConnectionSeatMessages for as many with the accused.
	SurveyMessages         = 2 * ControlRelayCount
	ConnectionSeatMessages = 2 * SurveyMessages
)

// GetMinAuditedDeliveries returns the deliveries per epoch that a network needs to eject one random dropper at a time
// (P3). A conviction costs the same number of messages at any size: about 3,000 for a sentinel, and 20,000 for peers
// and panels. Finding the dropper needs traffic for each relay. docs/guarantees.md has the measurements of the pilot.
// The ledger does not read this value.
func GetMinAuditedDeliveries(hasSentinel bool, relayCount uint32) uint64 {
	const pilotDeliveries, pilotRelayCount = 240_000, 40
	deliveries := pilotDeliveries * uint64(max(relayCount, pilotRelayCount)) / pilotRelayCount
	if hasSentinel {
		return deliveries
	}
	return max(deliveries, 3_000_000)
}

// A network needs both of these to eject in time one dropper that shows only path faults. Every juror must prove those itself,
// and the deliveries that pay for audits are capped for each relay. The ledger does not read these values.
const (
	MinPathFaultDeliveries = 20_000_000
	MinPathFaultRelayCount = 600
)
