package history

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// heldEpochCount is the number of settlements after which a payment is released.
const heldEpochCount = 4

// sumUnreleasedPay returns each relay's payments that fewer than heldEpochCount half-served epochs have followed.
func (h *History) sumUnreleasedPay() map[uint32]uint64 {
	sums, servedCounts, reportPeriods := map[uint32]uint64{}, map[uint32]int{}, h.listReportPeriods()
	for _, settlement := range slices.Backward(h.ListSettlements()) {
		awaitsReports := containsTime(reportPeriods, h.getEpochInterval(settlement).End)
		for _, payment := range settlement.GetPayments() {
			if id := payment.GetRelayId(); settlement.GetEpoch() <= h.Final.Status.GetSettledEpoch() && servedCounts[id] < heldEpochCount {
				sums[id] += payment.GetAmount()
				unservedMs := payment.GetUnpaidMs() + settlement.GetUnobservedMs()
				// Undecided time is not yet served, but an epoch that ends without a case counts in spite of it.
				if payment.GetHeld() {
					unservedMs += payment.GetUndecidedMs()
				}
				if 2*unservedMs <= h.Epoch.Milliseconds() && !awaitsReports {
					servedCounts[id]++
				}
			}
		}
	}
	return sums
}

// checkHeldPay requires a relay to hold its last heldEpochCount payments, less what deductions and the restoration of
// its stake took meanwhile. Unless a case delayed the release, it holds only unreleased payments and seat fees.
func checkHeldPay(h *History, report reportFunc) {
	settledEpoch, settledAtMs, unreleasedPay := h.Final.Status.GetSettledEpoch(), int64(0), h.sumUnreleasedPay()
	recentPay, maxSeatFees, hadRecentCase := map[uint32]uint64{}, map[uint32]uint64{}, map[uint32]bool{}
	for _, settlement := range h.ListSettlements() {
		if epoch := settlement.GetEpoch(); epoch <= settledEpoch && epoch+heldEpochCount > settledEpoch {
			settledAtMs = settlement.GetSettledAtMs()
			for _, payment := range settlement.GetPayments() {
				recentPay[payment.GetRelayId()] += payment.GetAmount()
			}
		}
	}
	reducingKinds := []apiv1.MovementKind{
		apiv1.MovementKind_MOVEMENT_KIND_PAY_WITHHOLDING, apiv1.MovementKind_MOVEMENT_KIND_DOWNTIME_DEDUCTION, apiv1.MovementKind_MOVEMENT_KIND_STAKE_RESTORATION,
		apiv1.MovementKind_MOVEMENT_KIND_COURT_LEVY,
	}
	for _, event := range h.ListEvents() {
		for _, movement := range event.GetMoneyMoved().GetMovements() {
			if id := movement.GetSource().GetRelayId(); slices.Contains(reducingKinds, movement.GetKind()) && movement.GetEpoch()+heldEpochCount > settledEpoch {
				recentPay[id] -= min(recentPay[id], movement.GetAmount())
			}
		}
	}
	for _, closed := range h.ListClosedCases() {
		if closed.GetClosedAtMs() >= settledAtMs {
			hadRecentCase[closed.GetAccusedId()] = true
		}
	}
	for _, drawn := range h.ListDraws() {
		if panels := drawn.GetPanels(); len(panels) > 0 {
			for _, jurorID := range panels[len(panels)-1].GetSeats() {
				maxSeatFees[jurorID] += h.SeatFee
			}
		}
	}
	for _, relay := range h.Final.Relays {
		id, heldPay := relay.GetId(), relay.GetHeldPay()
		switch {
		case relay.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_EJECTED:
			if heldPay != 0 || relay.GetForfeitedPay() < recentPay[id] {
				report("ejected relay %d has held_pay %d and forfeited_pay %d, expected 0 and at least %d", id, heldPay, relay.GetForfeitedPay(), recentPay[id])
			}
		case heldPay < recentPay[id] || relay.GetForfeitedPay() != 0:
			report("relay %d has held_pay %d and forfeited_pay %d, expected at least %d and 0", id, heldPay, relay.GetForfeitedPay(), recentPay[id])
		case heldPay > unreleasedPay[id]+maxSeatFees[id] && relay.GetOpenCaseId() == 0 && !hadRecentCase[id]:
			report("relay %d has held_pay %d, expected at most payments of %d plus seat fees of %d", id, heldPay, unreleasedPay[id], maxSeatFees[id])
		}
	}
}
