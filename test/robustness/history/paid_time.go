package history

import (
	"math"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func findPayment(settlement *apiv1.Settlement, relayID uint32) *apiv1.Payment {
	if index := slices.IndexFunc(settlement.GetPayments(), func(payment *apiv1.Payment) bool { return payment.GetRelayId() == relayID }); index >= 0 {
		return settlement.GetPayments()[index]
	}
	return nil
}

// widenByGrace covers the difference between the ledger's time and the true time.
func (h *History) widenByGrace(period Interval) Interval {
	return Interval{period.Start - h.getGrace(), period.End + h.getGrace()}
}

func checkServedTime(h *History, report reportFunc) {
	checkEpochsWithoutService(h, report)
	checkShares(h, report)
	checkCarriedService(h, report)
}

// checkEpochsWithoutService requires that a relay earns nothing in an epoch throughout which its process was stopped, once the
// grace has passed. A publisher's report may concern an earlier epoch.
func checkEpochsWithoutService(h *History, report reportFunc) {
	outages := append(slices.Clone(h.RelayOutages), RelayOutage{Interval: Interval{h.DeadRelayKilledAt, math.MaxInt64}, RelayID: h.DeadRelayID, StoppedUntil: math.MaxInt64})
	reportPeriods := h.listReportPeriods()
	for _, settlement := range h.ListSettlements() {
		epoch := h.getEpochInterval(settlement)
		for _, outage := range outages {
			if stopped := (Interval{outage.Start, outage.StoppedUntil}); outage.IsRunning || !stopped.Contains(Interval{epoch.Start - h.getGrace(), epoch.End}) {
				continue
			}
			// Reports are accepted for 1.5 epochs.
			mayBeReported := slices.ContainsFunc(reportPeriods, func(period Interval) bool {
				return period.Start < outage.Start && epoch.Start < period.End+3*h.Epoch/2
			})
			for _, charge := range settlement.GetCharges() {
				index := slices.Index(charge.GetRelayIds(), outage.RelayID)
				isLate := mayBeReported && (charge.GetReportedServiceMs() > 0 || usesSightings(settlement) && charge.GetCarriedServiceMs() > 0)
				if index >= 0 && charge.GetRelayAmounts()[index] > 0 && !isLate {
					report("epoch %d has the charge {%v} during the outage %+v", settlement.GetEpoch(), charge, outage)
				}
			}
		}
	}
}

// checkStoppedTime requires each stop that outlasts the grace to be unpaid or unobserved. Keepalives date each of its ends
// only to within their interval and the delay of their report, which is at most another interval.
func checkStoppedTime(h *History, report reportFunc) {
	checkDeadRelayShares(h, report)
	settlements, uncertainty := h.ListSettlements(), 2*h.getPresenceInterval()
	for _, outage := range h.RelayOutages {
		stopped := Interval{outage.Start, outage.StoppedUntil}
		// Unobserved time is nobody's absence, so it does not count toward the grace.
		observed := stopped.End - stopped.Start
		for _, settlement := range settlements {
			epoch := h.getEpochInterval(settlement)
			if epoch.overlaps(stopped) {
				lateTime := h.sumMaxUnobservedTime(Interval{max(epoch.Start, stopped.Start), min(epoch.End, stopped.End)})
				observed -= min(lateTime, time.Duration(settlement.GetUnobservedMs())*time.Millisecond)
			}
		}
		if observed <= h.getGrace()+uncertainty || len(settlements) == 0 || h.getEpochInterval(settlements[len(settlements)-1]).End < stopped.End {
			continue
		}
		var unpaid, undecided time.Duration
		for _, settlement := range settlements {
			overlap, payment := h.getEpochInterval(settlement).getOverlap(h.widenByGrace(stopped)), findPayment(settlement, outage.RelayID)
			if payment == nil {
				unpaid += overlap
			} else if overlap > 0 {
				// Carried time counts only for the part of the stop that earlier settlements did not call unpaid.
				carried := min(undecided, time.Duration(payment.GetCarriedUnpaidMs())*time.Millisecond)
				decided := min(overlap, time.Duration(payment.GetUnpaidMs()+settlement.GetUnobservedMs())*time.Millisecond)
				unpaid, undecided = unpaid+carried+decided, undecided-carried+overlap-decided
			}
		}
		if expected := stopped.End - stopped.Start - 2*uncertainty; unpaid < expected {
			report("the outage %+v left %v unpaid, expected at least %v", outage, unpaid, expected)
		}
	}
}

// checkDeadRelayShares requires that the pay of the relay that stays down ends within the grace after its kill.
func checkDeadRelayShares(h *History, report reportFunc) {
	for _, settlement := range h.ListSettlements() {
		served := h.getEpochInterval(settlement).getOverlap(Interval{0, h.DeadRelayKilledAt + h.getGrace()})
		for _, charge := range settlement.GetCharges() {
			index := slices.Index(charge.GetRelayIds(), h.DeadRelayID)
			if maxAmount := h.computeMaxShare(charge, served.Milliseconds()); index >= 0 && int64(charge.GetRelayAmounts()[index]) > maxAmount {
				report("epoch %d has the charge {%v}, expected at most %d for relay %d, which was killed at %v",
					settlement.GetEpoch(), charge, maxAmount, h.DeadRelayID, h.DeadRelayKilledAt)
			}
		}
	}
}

// computeMaxShare returns one position's pay for servedMs and the charge's service of earlier epochs. The rounding of the
// charge and that of the share may each add one unit.
func (h *History) computeMaxShare(charge *apiv1.StreamCharge, servedMs int64) int64 {
	terms, paidMs := h.Streams[charge.GetStreamId()], servedMs+charge.GetReportedServiceMs()+charge.GetCarriedServiceMs()
	return int64(terms.PayPerEpoch)*paidMs/(int64(max(1, terms.RelayCount))*h.Epoch.Milliseconds()) + 2
}

// checkShares requires that no share pays for the time that its settlement, or the next one, calls unpaid.
func checkShares(h *History, report reportFunc) {
	settlements := append(h.ListSettlements(), nil)
	for settlementIndex, settlement := range settlements {
		for _, charge := range settlement.GetCharges() {
			for index, id := range charge.GetRelayIds() {
				paidMs := h.Epoch.Milliseconds() - getUnwitnessedMs(settlement) - findPayment(settlement, id).GetUnpaidMs()
				paidMs -= min(max(0, paidMs), findPayment(settlements[settlementIndex+1], id).GetCarriedUnpaidMs())
				if maxAmount := h.computeMaxShare(charge, paidMs); int64(charge.GetRelayAmounts()[index]) > maxAmount {
					report("epoch %d has the charge {%v}, expected at most %d for the %d ms of relay %d", settlement.GetEpoch(), charge, maxAmount, paidMs, id)
				}
			}
		}
	}
}

// sumDeductedTimes returns the time that verdicts deducted from the relay, by epoch. For joined epochs that is the last one.
func (h *History) sumDeductedTimes(relayID uint32) map[uint64]time.Duration {
	deducted := map[uint64]time.Duration{}
	for _, event := range h.ListEvents() {
		// Each deduction states the sum so far. Joined epochs share one sum, which an event repeats for each of them, oldest first.
		deductions := event.GetCourt().GetDeductions()
		for index, deduction := range deductions {
			isRepeated := slices.ContainsFunc(deductions[index+1:], func(later *apiv1.PayDeduction) bool {
				return later.GetRelayId() == relayID && later.GetDownMs() == deduction.GetDownMs() && h.areJoined(deduction.GetEpoch(), later.GetEpoch())
			})
			if epoch := deduction.GetEpoch(); deduction.GetRelayId() == relayID && deduction.GetDownMs() > 0 && !isRepeated {
				deducted[epoch] = max(deducted[epoch], time.Duration(deduction.GetDownMs())*time.Millisecond)
			}
		}
	}
	return deducted
}

// areJoined reports whether epoch precedes laterEpoch, and both count as one around unobserved time.
func (h *History) areJoined(epoch, laterEpoch uint64) bool {
	return epoch < laterEpoch && slices.ContainsFunc(h.groupSettlements(), func(group []*apiv1.Settlement) bool {
		return group[0].GetEpoch() <= epoch && laterEpoch <= group[len(group)-1].GetEpoch()
	})
}

func checkUnpaidTime(h *History, report reportFunc) { compareUnpaidTime(h, report, false) }

func checkEpochUnpaidTime(h *History, report reportFunc) { compareUnpaidTime(h, report, true) }

// compareUnpaidTime requires a relay's unpaid time to be at most its downtime: over the whole run or, with isByEpoch, in
// the epochs around each outage and in every other epoch. No downtime can end before the ledger answers again.
func compareUnpaidTime(h *History, report reportFunc, isByEpoch bool) {
	settlements := h.ListSettlements()
	for id := range h.InitialStakes {
		if id == h.DeadRelayID {
			continue
		}
		var outages []RelayOutage
		for _, outage := range h.RelayOutages {
			if outage.RelayID != id {
				continue
			}
			if read, found := h.findReadAfterReturn(outage); found {
				outage.End = read.End
			}
			outages = append(outages, outage)
		}
		deductedTimes, firstIndex, unpaid := h.sumDeductedTimes(id), 0, time.Duration(0)
		for index, settlement := range settlements {
			// Carried time counts in the epoch that decided it, which the same outage reaches.
			payment := findPayment(settlement, id)
			unpaid += deductedTimes[settlement.GetEpoch()] + time.Duration(payment.GetUnpaidMs()+payment.GetCarriedUnpaidMs())*time.Millisecond
			period := Interval{h.getEpochInterval(settlements[firstIndex]).Start, h.getEpochInterval(settlement).End}
			var downtime time.Duration
			continuesLater := !isByEpoch
			for _, outage := range outages {
				if widened := h.widenByGrace(outage.Interval); widened.overlaps(period) {
					downtime, continuesLater = downtime+outage.End-outage.Start, continuesLater || widened.End > period.End
				}
			}
			for epoch := range deductedTimes { // The deduction for an outage names the last of its joined epochs.
				continuesLater = continuesLater || downtime > 0 && h.areJoined(settlement.GetEpoch(), epoch)
			}
			if continuesLater && index+1 < len(settlements) {
				continue
			}
			if unpaid > downtime {
				report("relay %d was unpaid for %v in epochs %d to %d, but down for %v", id, unpaid, settlements[firstIndex].GetEpoch(), settlement.GetEpoch(), downtime)
			}
			firstIndex, unpaid = index+1, 0
		}
	}
}

// sumMaxUnobservedTime returns the time in epoch that the ledger may count as unobserved: that before a round which is
// late by more than a slot. Earlier rules need a grace, or a fault that may have kept a relay's keepalives away.
func (h *History) sumMaxUnobservedTime(epoch Interval) (sum time.Duration) {
	var previousMs, outageEndMs int64
	for _, record := range h.Export {
		if previousMs > 0 && record.SealTimeMs > previousMs+2*h.getRoundLength().Milliseconds() {
			period := Interval{h.convertLedgerTime(previousMs), h.convertLedgerTime(record.SealTimeMs)}
			delay := period.End - period.Start - h.getRoundLength()
			if !h.usesSightingsAt(previousMs) {
				if delay > h.getGrace() || h.mayHaveUnheardRelay(h.widenByGrace(period)) {
					sum, outageEndMs = sum+epoch.getOverlap(period), record.SealTimeMs
				}
			} else if delay > h.getPresenceInterval() {
				// A stop loses the reports of two slots, so the ledger must have run for a whole one before those.
				startMs := h.getSlotTimeMs(h.findSlot(previousMs))
				if outageEndMs > h.getSlotTimeMs(h.findSlot(previousMs)-2) {
					startMs = outageEndMs
				}
				sum, outageEndMs = sum+epoch.getOverlap(Interval{h.convertLedgerTime(startMs), period.End}), record.SealTimeMs
			}
		}
		previousMs = max(previousMs, record.SealTimeMs)
	}
	return sum
}

func (h *History) mayHaveUnheardRelay(period Interval) bool {
	return slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return fault.overlaps(period) && (strings.HasPrefix(fault.Kind, "ledger ") || strings.HasPrefix(fault.Kind, "relay "))
	})
}

// sumMaxExcusedTime bounds the service before epoch that can still be undecided after it: a grace for each relay that
// stopped next to a ledger fault, and was down throughout epoch.
func (h *History) sumMaxExcusedTime(epoch Interval) (sum time.Duration) {
	for _, outage := range h.RelayOutages {
		if !outage.IsRunning && h.widenByGrace(outage.Interval).Contains(epoch) && slices.ContainsFunc(h.Faults, func(fault Fault) bool {
			return strings.HasPrefix(fault.Kind, "ledger ") && fault.overlaps(h.widenByGrace(Interval{outage.Start, outage.Start}))
		}) {
			sum += h.getGrace()
		}
	}
	return sum
}
