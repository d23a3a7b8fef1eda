package history

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func (h *History) listDeductions() (deductions []*apiv1.PayDeduction) {
	for _, event := range h.ListEvents() {
		deductions = append(deductions, event.GetCourt().GetDeductions()...)
	}
	return deductions
}

// groupSettlements joins the epochs that count as one around unobserved time.
func (h *History) groupSettlements() (groups [][]*apiv1.Settlement) {
	reportPeriods := h.listReportPeriods()
	for _, settlement := range h.ListSettlements() {
		if len(groups) == 0 || !containsTime(reportPeriods, h.getEpochInterval(settlement).Start) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], settlement)
	}
	return groups
}

// getCutOutage lasts until the dialer must have noticed, after a heartbeat interval plus the deadline.
func (h *History) getCutOutage(cut Cut) Interval {
	return Interval{cut.Start, cut.End + h.Epoch/20 + StreamDeadline}
}

// sumDowntime returns the time in period for which the relay was down, or had a half-open link that carries the stream.
func (h *History) sumDowntime(relayID uint32, stream string, period Interval) (downtime time.Duration) {
	var outages []Interval
	for _, outage := range h.listOutages(relayID) {
		outages = append(outages, outage.Interval)
	}
	for _, cut := range h.Cuts {
		if cut.RelayID == relayID && (cut.Stream == "" || cut.Stream == stream) {
			outages = append(outages, h.getCutOutage(cut))
		}
	}
	slices.SortFunc(outages, func(a, b Interval) int { return int(a.Start - b.Start) })
	for _, outage := range outages {
		downtime += max(0, min(outage.End, period.End)-max(outage.Start, period.Start))
		period.Start = max(period.Start, min(outage.End, period.End))
	}
	return downtime
}

// computeMaxDeduction returns the pay of each of the relay's positions for the part of its downtime that was not unpaid already.
func (h *History) computeMaxDeduction(relayID uint32, group []*apiv1.Settlement) (amount uint64, maxDowntime time.Duration) {
	period := Interval{h.getEpochInterval(group[0]).Start, h.getEpochInterval(group[len(group)-1]).End}
	positionPay, totalPay, unpaid := map[uint32]float64{}, uint64(0), time.Duration(0)
	for _, settlement := range group {
		for _, payment := range settlement.GetPayments() {
			if payment.GetRelayId() == relayID {
				totalPay += payment.GetAmount()
				unpaid += time.Duration(payment.GetUnpaidMs()) * time.Millisecond
			}
		}
		for _, charge := range settlement.GetCharges() {
			if id := charge.GetStreamId(); charge.GetAmount() > 0 && slices.Contains(charge.GetRelayIds(), relayID) {
				fundedFraction := float64(charge.GetAmount()) / float64(charge.GetAmount()+charge.GetShortfall())
				positionPay[id] = max(positionPay[id], fundedFraction*float64(h.Streams[id].PayPerEpoch)/float64(h.Streams[id].RelayCount))
			}
		}
	}
	for id, pay := range positionPay {
		paidDowntime := max(0, h.sumDowntime(relayID, h.Streams[id].Name, period)-unpaid)
		maxDowntime = max(maxDowntime, paidDowntime)
		amount += uint64(math.Ceil(pay * paidDowntime.Seconds() / h.Epoch.Seconds()))
	}
	return min(amount, totalPay), maxDowntime
}

// checkDeductions requires verdicts and receipts together to take at most the pay for a relay's downtime, once.
func checkDeductions(h *History, report reportFunc) {
	groups, deductions := h.groupSettlements(), h.listDeductions()
	for _, relay := range h.Final.Relays {
		var total uint64
		for _, group := range groups {
			first, last, amount := group[0].GetEpoch(), group[len(group)-1].GetEpoch(), uint64(0)
			var selected []*apiv1.PayDeduction
			for _, deduction := range deductions {
				if deduction.GetRelayId() == relay.GetId() && first <= deduction.GetEpoch() && deduction.GetEpoch() <= last {
					selected, amount = append(selected, deduction), amount+deduction.GetAmount()
				}
			}
			if total += amount; amount == 0 {
				continue
			}
			if maxAmount, downtime := h.computeMaxDeduction(relay.GetId(), group); amount > maxAmount {
				report("relay %d lost %d in epochs %d to %d, expected at most %d for %v of paid downtime: %v", relay.GetId(), amount, first, last, maxAmount, downtime, selected)
			}
		}
		if deducted := relay.GetPenalties().GetDeductedPay(); deducted > total {
			report("relay %d has deducted_pay %d, but its deduction events add up to %d", relay.GetId(), deducted, total)
		}
	}
}

// checkWithholding requires an unreachable relay to lose the pay for the deliveries that missed the deadline, less the
// deductible of 5% in each of two epochs. Receipts are a random sample, so half of that suffices.
func checkWithholding(h *History, report reportFunc) {
	for _, outage := range h.RelayOutages {
		if !outage.IsOnlyFault {
			continue
		}
		var unpaid time.Duration
		isAffected := func(settlement *apiv1.Settlement) bool {
			return h.getEpochInterval(settlement).getOverlap(outage.Interval) > 0
		}
		for _, group := range h.groupSettlements() {
			if !slices.ContainsFunc(group, isAffected) {
				continue
			}
			for _, settlement := range group {
				payment := findPayment(settlement, outage.RelayID)
				absence := time.Duration(payment.GetUnpaidMs()) * time.Millisecond
				if isAffected(settlement) {
					unpaid += absence
				}
				for _, deduction := range h.listDeductions() {
					// A claim on joined epochs takes the oldest one's pay first.
					isCaused := isAffected(settlement) || h.convertLedgerTime(deduction.GetTimeMs()) > outage.Start
					if deduction.GetRelayId() == outage.RelayID && deduction.GetEpoch() == settlement.GetEpoch() && isCaused {
						unpaid += (h.Epoch - absence) * time.Duration(deduction.GetAmount()) / time.Duration(max(1, payment.GetAmount()))
					}
				}
			}
		}
		if expected := (outage.End - outage.Start - StreamDeadline - h.Epoch/10) / 2; unpaid < expected {
			report("the outage %+v cost the pay of %v, expected at least %v", outage, unpaid, expected)
		}
	}
}
