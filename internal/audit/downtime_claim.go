package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// prepareClaim returns the claim for the downtime of the epoch that ends at end, or nil while none is due. It has the
// rate of a subscriber's receipts: the two longest outages count once, and other loss rules.WithholdingMultiplier times.
func (s *suspect) prepareClaim(end time.Time, epochLength time.Duration) *apiv1.WithholdingClaim {
	start := end.Add(-epochLength)
	if oldest := start.Add(-epochLength); s.pathFaultsAt.Before(oldest) && s.accusedAt[classDeclared].Before(oldest) {
		return nil
	}
	var worst downtime
	for index := range s.samplers {
		// A claim withholds only what was measured, so a juror's certainty is enough.
		current := s.samplers[index].getRoutedView()
		estimate := current.history.estimateDowntime(classPath, start, end, epochLength)
		if estimate.failedCount > worst.failedCount && current.replayEvidence(classPath, time.Time{}, 0) >= jurorPolicy.logThreshold {
			worst = estimate
		}
	}
	if worst.total == 0 {
		return nil
	}
	outage := worst.longestOutages[0] + worst.longestOutages[1]
	loss := min(epochLength, rules.WithholdingMultiplier*(worst.total-outage))
	return &apiv1.WithholdingClaim{
		RelayId: uint32(s.relay), ReceiptCount: uint32(worst.failedCount),
		OutageMs: uint64(outage.Milliseconds()), LossMs: uint64(loss.Milliseconds()), DeliveryLossMs: uint64(worst.total.Milliseconds()),
	}
}
