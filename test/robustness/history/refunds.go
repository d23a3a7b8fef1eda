package history

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func (r Record) listRefunds() (refunds []*apiv1.Movement) {
	for _, event := range r.Events {
		for _, movement := range event.GetMoneyMoved().GetMovements() {
			if movement.GetKind() == apiv1.MovementKind_MOVEMENT_KIND_REFUND {
				refunds = append(refunds, movement)
			}
		}
	}
	return refunds
}

// ListRefunds returns the export's refunds in ledger order.
func (h *History) ListRefunds() (refunds []*apiv1.Movement) {
	for _, record := range h.Export {
		refunds = append(refunds, record.listRefunds()...)
	}
	return refunds
}

// checkRefunds requires each settlement after a stream's closure to refund all of its deposit, except the pay for uncharged
// time that has not expired. After the expiry the stream must be closed. An open stream gets no refund.
func checkRefunds(h *History, report reportFunc) {
	refunds, groups := h.ListRefunds(), h.groupSettlements()
	for _, stream := range h.Final.Streams {
		id, terms := stream.GetId(), h.Streams[stream.GetId()]
		var refunded uint64
		refundsByEpoch := map[uint64]int64{}
		for _, refund := range refunds {
			if refund.GetSource().GetStreamId() == id && refund.GetEpoch() <= h.Final.Status.GetSettledEpoch() {
				refunded += refund.GetAmount()
				refundsByEpoch[refund.GetEpoch()] += int64(refund.GetAmount())
			}
		}
		if stream.GetRefund() != refunded || refunded > 0 && terms.ClosedAt == 0 {
			report("stream %d has refund %d, refund movements of %d and ClosedAt %v", id, stream.GetRefund(), refunded, terms.ClosedAt)
		}
		if terms.ClosedAt == 0 {
			continue
		}
		closedAtMs, isRecorded := h.findClosureTimeMs(id)
		if !isRecorded {
			report("the export lacks the closure of stream %d at %v", id, terms.ClosedAt)
			continue
		}
		deposit := int64(terms.InitialFunding) // The workload tops up no stream that it closes.
		reservesByGroup := make([]int64, len(groups))
		for groupIndex, group := range groups {
			for _, settlement := range group {
				deposit -= sumCharges(settlement, id) + refundsByEpoch[settlement.GetEpoch()]
				reservesByGroup[groupIndex] += h.computeMaxReserve(settlement, id, closedAtMs)
				if settlement.GetEpochEndMs() <= closedAtMs || settlement.GetEpoch() > h.Final.Status.GetSettledEpoch() {
					continue
				}
				var maxReserve int64
				for _, reserve := range reservesByGroup[max(0, groupIndex+1-excusedTimeExpiryEpochs):] {
					maxReserve += reserve
				}
				if deposit < 0 || deposit > maxReserve {
					report("epoch %d leaves the closed stream %d a deposit of %d, expected 0 to %d", settlement.GetEpoch(), id, deposit, maxReserve)
				} else if maxReserve == 0 && (stream.GetStatus() != apiv1.StreamStatus_STREAM_STATUS_CLOSED || stream.GetDeposit() > 0) {
					report("stream %d has status %v and deposit %d, expected closed and 0 since epoch %d", id, stream.GetStatus(), stream.GetDeposit(), settlement.GetEpoch())
				}
			}
		}
	}
}

// findClosureTimeMs returns the ledger time at which the stream's closure was applied.
func (h *History) findClosureTimeMs(streamID uint32) (timeMs int64, found bool) {
	for _, record := range h.Export {
		if record.ClosedStreamID == streamID && record.Code == apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED {
			return timeMs, true
		}
		timeMs = max(timeMs, record.SealTimeMs)
	}
	return 0, false
}

func sumCharges(settlement *apiv1.Settlement, streamID uint32) (amount int64) {
	for _, charge := range settlement.GetCharges() {
		if charge.GetStreamId() == streamID {
			amount += int64(charge.GetAmount())
		}
	}
	return amount
}

// computeMaxReserve bounds the pay for the epoch's time before closedAtMs, observed or not, that settlement did not charge.
func (h *History) computeMaxReserve(settlement *apiv1.Settlement, streamID uint32, closedAtMs int64) int64 {
	terms, closedMs := h.Streams[streamID], max(0, settlement.GetEpochEndMs()-closedAtMs)
	if closedMs >= h.Epoch.Milliseconds() {
		return 0
	}
	relayCount := int64(terms.RelayCount)
	unchargedMs := h.computeUnchargedMs(settlement, streamID) + relayCount*(settlement.GetUnobservedMs()-closedMs)
	// The ledger rounds up the pay for each period of each position, and both ends of a fault can start a period.
	faults := slices.DeleteFunc(slices.Clone(h.Faults), func(fault Fault) bool { return !fault.overlaps(h.getEpochInterval(settlement)) })
	return max(0, unchargedMs)*int64(terms.PayPerEpoch)/(relayCount*h.Epoch.Milliseconds()) + 2*relayCount*int64(1+len(faults))
}
