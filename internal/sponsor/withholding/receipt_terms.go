package withholding

import "github.com/streamjury/streamjury/internal/protocol/rules"

const (
	// receiptsPerRelay is the expected number of receipts for a relay all of whose billed subscribers lost a little.
	// Together they cost a sixth of the audit budget at the lowest supported load.
	receiptsPerRelay = 25
	// receiptBasisPoints is what P4 leaves beside the auditors' budgets and a tenth for loss reports.
	receiptBasisPoints = rules.AuditBasisPoints*9/10 - rules.PanelBasisPoints
	// rightsPerDelivery lets the colluding share of all rights send a receipt, of two messages, in every epoch.
	rightsPerDelivery = receiptBasisPoints / 10_000.0 / 2 / (rules.ColludingStakePercent / 100.0)
)

// ReceiptTerms bound the traffic of one billed subscription's receipts (P4).
type ReceiptTerms struct {
	// RightProbability is the chance that the issuer lets it send receipts. No stated loss raises it.
	RightProbability float64
	// MinProbability is the least probability with which it then sends one after any loss.
	MinProbability float64
}

// GetReceiptTerms returns the terms for a billed subscription of the relay. They are high where one receipt weighs much.
// billedFraction is that of the stream's subscriptions, and meanDeliveries is the sponsor's deliveries per epoch at
// the mean relay, or 0 if they are unknown.
func (l *Load) GetReceiptTerms(messagesPerEpoch uint64, billedFraction, meanDeliveries float64) ReceiptTerms {
	sampleShare, deliveryShare := l.getShares(messagesPerEpoch)
	share := (sampleShare + deliveryShare) / 2 / billedFraction
	minProbability, rightProbability := min(1, receiptsPerRelay*share), 1.0
	if meanDeliveries > 0 {
		rightProbability = min(1, max(receiptsPerRelay, rightsPerDelivery*meanDeliveries)*share)
	}
	return ReceiptTerms{RightProbability: rightProbability, MinProbability: minProbability / rightProbability}
}
