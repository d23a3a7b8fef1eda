package court

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// budgetWindowEpochs is the period over which audit traffic is limited.
	budgetWindowEpochs = 3
	// A sentinel takes over sentinelPercent of the share of its sponsor's deliveries, and makes juries cheap in return.
	sentinelPercent = 70
	// intervalsPerEpoch is the resolution at which spending leaves the window.
	intervalsPerEpoch = 20
	// classCount is the length of an array that an AdmissionClass indexes.
	classCount = int(apiv1.AdmissionClass_ADMISSION_CLASS_UNBACKED) + 1
)

// auditBudget counts the flags' and panels' audit messages over a sliding window. A panel reserves its whole seat budget when it
// is ordered, and its spending enters the window when it ends. Admission keeps the sum of both under the limit, so
// the limit holds for the messages sent in any window, and all of it is available to one burst of cases.
type auditBudget struct {
	epochLength time.Duration
	// spending ascends by time.
	spending []*apiv1.AuditSpending
	// committed is the reserved and spent messages of each class.
	committed [classCount]uint64
}

func (b *auditBudget) reserve(class apiv1.AdmissionClass, messageCount uint64) {
	b.committed[class] += messageCount
}

// settleReservation replaces a reservation with the messages that were spent from it.
func (b *auditBudget) settleReservation(class apiv1.AdmissionClass, reservedCount, spentCount uint64, now protocol.Timestamp) {
	b.committed[class] -= reservedCount
	b.addSpending(class, spentCount, now)
}

func (b *auditBudget) addSpending(class apiv1.AdmissionClass, spentCount uint64, now protocol.Timestamp) {
	b.committed[class] += spentCount
	if len(b.spending) == 0 || b.spending[len(b.spending)-1].IntervalEndMs < int64(now) {
		b.spending = append(b.spending, &apiv1.AuditSpending{
			IntervalEndMs: int64(now.Add(b.epochLength / intervalsPerEpoch)),
			MessageCounts: make([]uint64, classCount),
		})
	}
	b.spending[len(b.spending)-1].MessageCounts[class] += spentCount
}

func (b *auditBudget) expireSpending(now protocol.Timestamp) {
	windowStart := now.Add(-budgetWindowEpochs * b.epochLength)
	for len(b.spending) > 0 && b.spending[0].IntervalEndMs < int64(windowStart) {
		for class, messageCount := range b.spending[0].MessageCounts {
			b.committed[class] -= messageCount
		}
		b.spending = b.spending[1:]
	}
}

func (b *auditBudget) getTotalCommitted() uint64 {
	var total uint64
	for _, messageCount := range b.committed {
		total += messageCount
	}
	return total
}

// getBudget returns the messages that flags and panels have reserved or spent in the last three epochs, and the limit.
func (c *rules1) getBudget() (committed, limit uint64) {
	deliveries := c.ledger.GetDeliveriesPerEpoch()
	deliveries -= uint64(protocol.Amount(min(deliveries, c.ledger.GetSentinelDeliveriesPerEpoch())).Scale(sentinelPercent, 100))
	return c.budget.getTotalCommitted(), c.convertToBudget(protocol.Amount(deliveries))
}

// convertToBudget returns the audit messages that deliveriesPerEpoch allow in one budget window.
func (c *rules1) convertToBudget(deliveriesPerEpoch protocol.Amount) uint64 {
	return uint64(deliveriesPerEpoch.Scale(uint64(c.parameters.BudgetBasisPoints), basisPointsPerUnit)) * budgetWindowEpochs
}

// getEvidenceReserve returns the part of the budget that only evidence may use: half of what the deliveries of
// sponsors with a sentinel bring.
func (c *rules1) getEvidenceReserve() uint64 {
	watched := protocol.Amount(min(c.ledger.GetDeliveriesPerEpoch(), c.ledger.GetSentinelDeliveriesPerEpoch()))
	return c.convertToBudget(watched.Scale(100-sentinelPercent, 100)) / 2
}
