package history

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// checkCarriedService requires that earlier payments of a charge's relays listed its carried service as undecided, and
// that this time has neither expired nor been listed as unpaid.
func checkCarriedService(h *History, report reportFunc) {
	groups, undecidedMs := h.groupSettlements(), map[uint32]int64{}
	for groupIndex, group := range groups {
		for index, settlement := range group {
			unexpired := append(slices.Concat(groups[max(0, groupIndex-excusedTimeExpiryEpochs):groupIndex]...), group[:index]...)
			for id := range h.InitialStakes {
				unpaidMs := findPayment(settlement, id).GetCarriedUnpaidMs() // It is negative for time that a return has reclaimed.
				undecidedMs[id] = min(max(0, undecidedMs[id]-unpaidMs), h.sumMaxUndecidedMs(id, unexpired...)+max(0, -unpaidMs))
			}
			for _, charge := range settlement.GetCharges() {
				if maxCarriedMs := h.computeMaxCarriedMs(charge, undecidedMs); charge.GetCarriedServiceMs() > maxCarriedMs && !usesSightings(settlement) {
					report("epoch %d has the charge {%v}, but its relays had at most %d ms undecided", settlement.GetEpoch(), charge, maxCarriedMs)
				}
			}
			for id := range h.InitialStakes {
				undecidedMs[id] += h.sumMaxUndecidedMs(id, settlement)
			}
		}
	}
}

// sumMaxUndecidedMs counts a whole epoch for a missing payment, which a relay without pay or positions may lack.
func (h *History) sumMaxUndecidedMs(relayID uint32, settlements ...*apiv1.Settlement) (sumMs int64) {
	for _, settlement := range settlements {
		if payment := findPayment(settlement, relayID); payment != nil {
			sumMs += payment.GetUndecidedMs()
		} else {
			sumMs += h.Epoch.Milliseconds()
		}
	}
	return sumMs
}

// computeMaxCarriedMs counts a relay that the charge omits only for time whose share rounding or the shortfall can have taken.
func (h *History) computeMaxCarriedMs(charge *apiv1.StreamCharge, undecidedMs map[uint32]int64) (sumMs int64) {
	terms := h.Streams[charge.GetStreamId()]
	omittedMs := int64(charge.GetShortfall()+2) * int64(terms.RelayCount) * h.Epoch.Milliseconds() / int64(max(1, terms.PayPerEpoch))
	for id, relayMs := range undecidedMs {
		if !slices.Contains(charge.GetRelayIds(), id) {
			relayMs = min(relayMs, omittedMs)
		}
		sumMs += relayMs
	}
	return sumMs
}
