package court

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// This file decides which of the reported deliveries pay for audit messages under rules 2 and 3.
// journal/audit-budget.md has the measurements.
const (
	// maxDeliveriesPerRelay caps them. Evidence needs a number of samples and not a share of the traffic, and whatever is
	// spent beyond that would break P4 when the load falls.
	maxDeliveriesPerRelay = 37_500
	// A jury costs as much in a small network as in a large one. Load that has lasted for rules.WindowEpochs therefore
	// has the cap of at least minCapRelayCount relays, which pays for several.
	minCapRelayCount = 200
	// overheadDeliveriesPerRelay pays for the 5 audit messages per epoch that a relay causes at any load, and that no
	// bucket can refuse: withholding receipts, rejected flags and discarded reports.
	overheadDeliveriesPerRelay = 500

	ticksPerEpoch = rules.BucketTicksPerWindow / rules.WindowEpochs
)

// recordDeliveries runs in each tick of the bucket. For half an epoch after traffic starts, a figure replaces the
// earlier ones, which lack the streams and subscribers that had not been reported yet.
func (c *rules2) recordDeliveries() {
	deliveries, history := c.ledger.GetDeliveriesPerEpoch(), c.budget.RecentDeliveries
	switch {
	case deliveries == 0:
		history = nil
	case len(history) < ticksPerEpoch/2:
		history = slices.Repeat([]uint64{deliveries}, len(history)+1)
	default:
		history = append(slices.Delete(history, 0, max(0, len(history)+1-rules.BucketTicksPerWindow)), deliveries)
	}
	c.budget.RecentDeliveries = history
}

// getBudgetedDeliveries returns the deliveries per epoch that refill the budgets.
//
// A report counts the last epoch, so it takes an epoch to show the whole of a fall, but its slope shows it much sooner.
// The slope counts once it implies under half of the load, and only down to the least load of the last window, because
// the reports of steady but bursty traffic fall as steeply.
func (c *rules2) getBudgetedDeliveries() uint64 {
	reported, history := c.ledger.GetDeliveriesPerEpoch(), c.budget.RecentDeliveries
	if reported == 0 || len(c.pools) == 0 {
		return 0
	}
	current, least := reported, reported
	for index, earlier := range history {
		least = min(least, earlier)
		if age := uint64(len(history) - index); age <= ticksPerEpoch && earlier > reported {
			// Reports fall in steps, so one tick shows no slope.
			fallPerTick := min((earlier-reported)/max(age, 2), earlier/ticksPerEpoch)
			current = min(current, earlier-fallPerTick*ticksPerEpoch)
		}
	}
	if current = max(current, least); current > reported/2 {
		current = reported
	}
	relayCount := uint64(len(c.pools[len(c.pools)-1].GetMembership().RelayIds))
	return min(c.subtractOverhead(current), max(maxDeliveriesPerRelay*relayCount, min(least, maxDeliveriesPerRelay*minCapRelayCount)))
}

// subtractOverhead takes the whole overhead from a large load, and never all of a small one.
func (c *rules2) subtractOverhead(deliveries uint64) uint64 {
	relayCount := uint64(len(c.pools[len(c.pools)-1].GetMembership().RelayIds))
	return uint64(protocol.Amount(deliveries).Scale(deliveries, deliveries+overheadDeliveriesPerRelay*relayCount))
}

// GetAuditorBudget returns NetworkStatus.unbudgeted_deliveries_per_epoch and unused_panel_messages. Both are 0 under rules 1.
func (c *Court) GetAuditorBudget() (unbudgetedDeliveries, unusedMessages uint64) {
	if current := c.getRules2(); current != nil && current.budget.Pool != nil {
		return c.ledger.GetDeliveriesPerEpoch() - current.getCreditedDeliveries(), 0
	} else if current != nil {
		return c.ledger.GetDeliveriesPerEpoch() - current.getBudgetedDeliveries(), current.budget.UnusedMessages
	}
	return 0, 0
}
