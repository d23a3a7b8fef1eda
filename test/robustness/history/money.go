package history

import (
	"bytes"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// heldEpochCount is the number of settlements after which a payment is released.
const heldEpochCount = 4

func checkEpochOrder(h *History, report reportFunc) {
	status, epochMs := h.Final.Status, h.Epoch.Milliseconds()
	settlements := h.ListSettlements()
	for index, settlement := range settlements {
		endMs := status.GetLaunchTimeMs() + int64(index+1)*epochMs
		if settlement.GetEpoch() != uint64(index+1) || settlement.GetEpochEndMs() != endMs || settlement.GetSettledAtMs() < endMs {
			report("settlement %d has epoch %d, epoch_end_ms %d and settled_at_ms %d, expected epoch_end_ms %d",
				index+1, settlement.GetEpoch(), settlement.GetEpochEndMs(), settlement.GetSettledAtMs(), endMs)
		}
	}
	if endedCount := (status.GetTimeMs() - status.GetLaunchTimeMs()) / epochMs; int64(len(settlements)) < endedCount {
		report("%d epochs have ended, but %d are settled", endedCount, len(settlements))
	}
}

// checkPayments requires one payment for each relay and epoch, equal to the relay's shares of the streams' charges.
func checkPayments(h *History, report reportFunc) {
	totalPaid := map[uint32]uint64{}
	for _, settlement := range h.ListSettlements() {
		epoch, shares, charged := settlement.GetEpoch(), map[uint32]uint64{}, uint64(0)
		wasAbsent := func(id uint32) bool {
			return slices.ContainsFunc(settlement.GetPayments(), func(p *apiv1.Payment) bool { return p.GetRelayId() == id && p.GetUnpaidMs() > 0 })
		}
		for _, charge := range settlement.GetCharges() {
			charged += charge.GetAmount()
			// Full pay for exactly relay_count present relays means equal times, so only rounding may separate their shares.
			terms, amounts := h.Streams[charge.GetStreamId()], charge.GetRelayAmounts()
			isFullPay := charge.GetAmount()+charge.GetShortfall() == terms.PayPerEpoch && charge.GetReportedServiceMs() == 0
			if isFullPay && len(amounts) == terms.RelayCount && !slices.ContainsFunc(charge.GetRelayIds(), wasAbsent) && slices.Max(amounts)-slices.Min(amounts) > 1 {
				report("epoch %d has the charge {%v}, expected shares that differ by at most 1", epoch, charge)
			}
			for index := range min(len(charge.GetRelayIds()), len(charge.GetRelayAmounts())) {
				shares[charge.GetRelayIds()[index]] += charge.GetRelayAmounts()[index]
			}
		}
		isPaid, paid := map[uint32]bool{}, uint64(0)
		for _, payment := range settlement.GetPayments() {
			id := payment.GetRelayId()
			if isPaid[id] {
				report("epoch %d pays relay %d twice", epoch, id)
			}
			if payment.GetAmount() != shares[id] {
				report("epoch %d pays relay %d the amount %d, but its shares add up to %d", epoch, id, payment.GetAmount(), shares[id])
			}
			isPaid[id], paid = true, paid+payment.GetAmount()
			if epoch <= h.Final.Status.GetSettledEpoch() {
				totalPaid[id] += payment.GetAmount()
			}
		}
		if paid != charged || paid != settlement.GetTotalPaid() {
			report("epoch %d has payments of %d, charges of %d and total_paid %d", epoch, paid, charged, settlement.GetTotalPaid())
		}
	}
	for _, relay := range h.Final.Relays {
		if relay.GetTotalPaid() != totalPaid[relay.GetId()] {
			report("relay %d has total_paid %d, but its payments add up to %d", relay.GetId(), relay.GetTotalPaid(), totalPaid[relay.GetId()])
		}
	}
}

// checkDeposits replays each stream's deposit from its initial funding, the top-ups and the charges.
func checkDeposits(h *History, report reportFunc) {
	deposits := map[uint32]uint64{}
	for id, terms := range h.Streams {
		deposits[id] = terms.InitialFunding
	}
	for _, record := range h.Export {
		if record.TopUp != nil && record.Code == apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED {
			deposits[record.TopUp.GetStreamId()] += record.TopUp.GetAmount()
		}
		for _, event := range record.Events {
			for _, charge := range event.GetEpochSettled().GetCharges() {
				id, amount := charge.GetStreamId(), charge.GetAmount()
				if amount > deposits[id] || amount+charge.GetShortfall() > h.computeMaxCharge(event.GetEpochSettled(), charge) || charge.GetDepositAfter() != deposits[id]-amount {
					report("epoch %d has the charge {%v} for a deposit of %d and pay_per_epoch %d",
						event.GetEpochSettled().GetEpoch(), charge, deposits[id], h.Streams[id].PayPerEpoch)
				}
				deposits[id] -= min(amount, deposits[id])
			}
		}
	}
}

// computeMaxCharge returns the pay for the epoch's observed time and the reported service, rounded up.
func (h *History) computeMaxCharge(settlement *apiv1.Settlement, charge *apiv1.StreamCharge) uint64 {
	terms, epochMs := h.Streams[charge.GetStreamId()], h.Epoch.Milliseconds()
	fullMs := uint64(int64(max(1, terms.RelayCount)) * epochMs)
	servedMs := uint64(int64(terms.RelayCount)*(epochMs-settlement.GetUnobservedMs()) + charge.GetReportedServiceMs())
	return (terms.PayPerEpoch*servedMs + fullMs - 1) / fullMs
}

// checkUnobservedTime requires the ledger to count outages beyond its grace as unobserved, and to pay each position for
// such time at most once, and only on a publisher's report.
func checkUnobservedTime(h *History, report reportFunc) {
	var unobservedMs, outageMs int64
	grace := 3*max(h.Epoch/60, time.Second) + 3*time.Second
	reportedMs := map[uint32]int64{}
	for _, settlement := range h.ListSettlements() {
		unobservedMs += settlement.GetUnobservedMs()
		for _, charge := range settlement.GetCharges() {
			id := charge.GetStreamId()
			reportedMs[id] += charge.GetReportedServiceMs()
			if terms := h.Streams[id]; reportedMs[id] > int64(terms.RelayCount)*unobservedMs || (reportedMs[id] > 0 && !terms.HasPublisher) {
				report("until epoch %d, stream %+v has reported_service_ms %d for unobserved_ms %d", settlement.GetEpoch(), terms, reportedMs[id], unobservedMs)
			}
		}
		epochEnd := h.convertLedgerTime(settlement.GetEpochEndMs())
		for _, outage := range slices.Concat(h.LedgerOutages, h.RestoreOutages) {
			if outage.End-outage.Start <= grace+h.Epoch/10 {
				continue
			}
			// The round that was due at either end of an outage may count as observed.
			outageMs += max(0, min(outage.End-h.Epoch/10, epochEnd)-max(outage.Start+h.Epoch/10, epochEnd-h.Epoch)).Milliseconds()
		}
		if unobservedMs < outageMs {
			report("until epoch %d, unobserved_ms is %d, but the ledger was down for %d ms", settlement.GetEpoch(), unobservedMs, outageMs)
		}
	}
}

func (h *History) listDeductions() (deductions []*apiv1.PayDeduction) {
	for _, event := range h.ListEvents() {
		deductions = append(deductions, event.GetCourt().GetDeductions()...)
	}
	return deductions
}

// checkDeductions requires each deduction to concern an epoch in which the relay had an outage, and to stay within that
// epoch's pay.
func checkDeductions(h *History, report reportFunc) {
	type relayEpoch struct {
		relayID uint32
		epoch   uint64
	}
	remainingPay, totals := map[relayEpoch]uint64{}, map[uint32]uint64{}
	for _, settlement := range h.ListSettlements() {
		for _, payment := range settlement.GetPayments() {
			remainingPay[relayEpoch{payment.GetRelayId(), settlement.GetEpoch()}] = payment.GetAmount()
		}
	}
	for _, deduction := range h.listDeductions() {
		key, amount := relayEpoch{deduction.GetRelayId(), deduction.GetEpoch()}, deduction.GetAmount()
		epochEnd := h.convertLedgerTime(h.Final.Status.GetLaunchTimeMs()) + time.Duration(key.epoch)*h.Epoch
		// A half-open connection is a partition of one link. It counts once, until the dialer notices.
		isCut := deduction.GetCause() == apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS && deduction.GetClaim().GetLossAmount() == 0 &&
			slices.ContainsFunc(h.Cuts, func(cut Cut) bool {
				return cut.RelayID == key.relayID && cut.Start <= epochEnd && epochEnd-h.Epoch <= cut.End+h.Epoch/20+StreamDeadline
			})
		if hasOutage := isCut || h.hasOutage(key.relayID, Interval{epochEnd - h.Epoch, epochEnd}); amount > remainingPay[key] || (amount > 0 && !hasOutage) {
			report("deduction {%v} is from a pay of %d; the relay had an outage in that epoch: %t", deduction, remainingPay[key], hasOutage)
		}
		remainingPay[key] -= min(amount, remainingPay[key])
		totals[key.relayID] += amount
	}
	for _, relay := range h.Final.Relays {
		if deducted := relay.GetPenalties().GetDeductedPay(); deducted > totals[relay.GetId()] {
			report("relay %d has deducted_pay %d, but its deduction events add up to %d", relay.GetId(), deducted, totals[relay.GetId()])
		}
	}
}

func checkConservation(h *History, report reportFunc) {
	total := h.Final.Status.GetTreasury() + h.Final.Status.GetBurned()
	for _, balance := range h.Final.Balances {
		total += balance
	}
	for _, relay := range h.Final.Relays {
		total += relay.GetStake() + relay.GetBond() + relay.GetHeldPay()
	}
	for _, stream := range h.Final.Streams {
		total += stream.GetDeposit()
	}
	if total != h.Supply {
		report("balances, stakes, bonds, held pay, deposits, treasury and burned pay add up to %d, expected %d", total, h.Supply)
	}
}

// checkBurned requires the burned amount to equal the forfeited and deducted pay plus one fee for each recorded transfer and top-up.
// Every other transaction of the workload is within an allowance.
func checkBurned(h *History, report reportFunc) {
	var fees, forfeitedPay uint64
	for _, record := range h.Export {
		if (record.IsTransfer || record.TopUp != nil) && !bytes.Equal(record.SignerKey, h.AdminKey) {
			fees += transferFee
		}
	}
	for _, relay := range h.Final.Relays {
		forfeitedPay += relay.GetForfeitedPay() + relay.GetPenalties().GetDeductedPay()
	}
	if burned := h.Final.Status.GetBurned(); burned != fees+forfeitedPay {
		report("burned is %d, expected fees of %d plus forfeited and deducted pay of %d", burned, fees, forfeitedPay)
	}
}

// computeDowntime returns the part of the epoch from a relay's fault until the ledger could hear from it again.
func (h *History) computeDowntime(relayID uint32, settlement *apiv1.Settlement) (downtime time.Duration) {
	epochEnd := h.convertLedgerTime(settlement.GetEpochEndMs())
	for _, outage := range h.RelayOutages {
		if outage.RelayID != relayID {
			continue
		}
		if read, found := h.findFirstNetworkRead(outage.End); found {
			outage.End = read.End + maxLedgerBackoff
		}
		downtime += max(0, min(outage.End, epochEnd)-max(outage.Start, epochEnd-h.Epoch))
	}
	return downtime
}

// sumUnreleasedPay returns each relay's payments that fewer than heldEpochCount half-served epochs have followed.
func (h *History) sumUnreleasedPay() map[uint32]uint64 {
	sums, servedCounts := map[uint32]uint64{}, map[uint32]int{}
	for _, settlement := range slices.Backward(h.ListSettlements()) {
		for _, payment := range settlement.GetPayments() {
			if id := payment.GetRelayId(); settlement.GetEpoch() <= h.Final.Status.GetSettledEpoch() && servedCounts[id] < heldEpochCount {
				sums[id] += payment.GetAmount()
				// unpaid_ms omits silence that interruptions of the ledger kept from becoming an absence.
				unpaidMs := max(payment.GetUnpaidMs(), h.computeDowntime(id, settlement).Milliseconds())
				if 2*(unpaidMs+settlement.GetUnobservedMs()) <= h.Epoch.Milliseconds() && len(settlement.GetStatus().GetUnobservedPeriods()) == 0 {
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

// checkStakes requires a relay to keep its stake, except for the deposits of its own lost flags, and to keep its bond
// unless it is ejected.
func checkStakes(h *History, report reportFunc) {
	lostDeposits := map[uint32]uint64{}
	losingVerdicts := []apiv1.Verdict{apiv1.Verdict_VERDICT_ACQUITTED, apiv1.Verdict_VERDICT_DISMISSED, apiv1.Verdict_VERDICT_EXPIRED}
	for _, closed := range h.ListClosedCases() {
		if slices.Contains(losingVerdicts, closed.GetVerdict()) {
			for _, flag := range closed.GetFlags() {
				lostDeposits[flag.GetFlaggerId()] += flag.GetDeposit()
			}
		}
	}
	for _, relay := range h.Final.Relays {
		id, expectedBond := relay.GetId(), jurySize*h.SeatFee
		if relay.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_EJECTED {
			expectedBond = 0
		}
		if relay.GetBond() != expectedBond {
			report("relay %d with status %v has bond %d, expected %d", id, relay.GetStatus(), relay.GetBond(), expectedBond)
		}
		if stake := relay.GetStake(); stake > h.InitialStakes[id] || stake+lostDeposits[id] < h.InitialStakes[id] {
			report("relay %d has stake %d, expected %d less at most %d of lost flag deposits", id, stake, h.InitialStakes[id], lostDeposits[id])
		}
	}
}
