package history

import (
	"bytes"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// getGrace returns the silence after which a relay is absent, and the delay of a round after which time is unobserved.
func (h *History) getGrace() time.Duration { return 3*h.getPresenceInterval() + 3*time.Second }

func (h *History) getPresenceInterval() time.Duration { return max(h.Epoch/60, time.Second) }

func (h *History) getRoundLength() time.Duration {
	return min(max(h.Epoch/80, 250*time.Millisecond), 2*time.Second)
}

func (h *History) getEpochInterval(settlement *apiv1.Settlement) Interval {
	end := h.convertLedgerTime(settlement.GetEpochEndMs())
	return Interval{end - h.Epoch, end}
}

// listReportPeriods returns the periods from the start of unobserved time until publishers have had time to report
// service for it. An epoch that ends in such a period counts as one with the next, for withholding and for held pay.
func (h *History) listReportPeriods() (periods []Interval) {
	var previousMs int64
	settlements := h.ListSettlements()
	for _, record := range h.Export {
		delay := time.Duration(record.SealTimeMs-previousMs)*time.Millisecond - h.getRoundLength()
		// Whether a shorter delay is unobserved depends on the relays' keepalives, so the settlements must state it.
		isObserved := func(settlement *apiv1.Settlement) bool {
			endMs := settlement.GetEpochEndMs()
			return min(endMs, record.SealTimeMs)-max(endMs-h.Epoch.Milliseconds(), previousMs) > settlement.GetUnobservedMs()
		}
		if previousMs > 0 && (delay > h.getGrace() || delay > h.getPresenceInterval() && h.usesSightingsAt(previousMs) || delay > h.getRoundLength() && !slices.ContainsFunc(settlements, isObserved)) {
			periods = append(periods, Interval{h.convertLedgerTime(previousMs), h.convertLedgerTime(record.SealTimeMs) + h.Epoch/4 + h.getGrace()})
		}
		previousMs = max(previousMs, record.SealTimeMs)
	}
	return periods
}

func containsTime(periods []Interval, at time.Duration) bool {
	return slices.ContainsFunc(periods, func(period Interval) bool { return period.Start < at && at <= period.End })
}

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
			isFullPay := charge.GetAmount()+charge.GetShortfall() == terms.PayPerEpoch && charge.GetReportedServiceMs()+charge.GetCarriedServiceMs() == 0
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

// checkDeposits replays each stream's deposit from its initial funding, the top-ups, the charges and the refunds.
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
			for _, refund := range record.listRefunds() { // One record can settle several epochs.
				if refund.GetEpoch() == event.GetEpochSettled().GetEpoch() {
					deposits[refund.GetSource().GetStreamId()] -= refund.GetAmount()
				}
			}
		}
	}
}

// computeMaxCharge returns the pay for the epoch's observed time and the service of earlier epochs, rounded up.
func (h *History) computeMaxCharge(settlement *apiv1.Settlement, charge *apiv1.StreamCharge) uint64 {
	terms, epochMs := h.Streams[charge.GetStreamId()], h.Epoch.Milliseconds()
	fullMs := uint64(int64(max(1, terms.RelayCount)) * epochMs)
	servedMs := uint64(int64(terms.RelayCount)*(epochMs-getUnwitnessedMs(settlement)) + charge.GetReportedServiceMs() + charge.GetCarriedServiceMs())
	return (terms.PayPerEpoch*servedMs + fullMs - 1) / fullMs
}

// getUnwitnessedMs returns the epoch's time that only publishers can pay. Under rules 4 nodes report keepalives also for
// unobserved time, and checkSightings judges its pay.
func getUnwitnessedMs(settlement *apiv1.Settlement) int64 {
	if usesSightings(settlement) {
		return 0
	}
	return settlement.GetUnobservedMs()
}

// checkUnobservedTime requires the ledger to count outages beyond its grace as unobserved, and no time without a
// late round. It must pay each position for such time at most once, and only on a publisher's report.
func checkUnobservedTime(h *History, report reportFunc) {
	var unobservedMs, outageMs int64
	reportedMs := map[uint32]int64{}
	// recentMs is the part of undecidedMs that needs no long stop to explain it.
	undecidedMs, recentMs, attributedMs := map[uint32]int64{}, map[uint32]int64{}, map[streamOutage]int64{}
	for _, settlement := range h.ListSettlements() {
		unobservedMs += settlement.GetUnobservedMs()
		if limit := h.sumMaxUnobservedTime(h.getEpochInterval(settlement)); settlement.GetUnobservedMs() > limit.Milliseconds() {
			report("epoch %d has unobserved_ms %d, but its late rounds explain only %v", settlement.GetEpoch(), settlement.GetUnobservedMs(), limit)
		}
		for _, charge := range settlement.GetCharges() {
			id := charge.GetStreamId()
			if usesSightings(settlement) && (charge.GetReportedServiceMs() == 0 || h.Streams[id].HasPublisher) {
				continue
			}
			reportedMs[id] += charge.GetReportedServiceMs()
			carriedMs, excusedMs := charge.GetCarriedServiceMs(), h.attributeExcusedMs(settlement, charge, recentMs[id], attributedMs)
			if openMs := min(undecidedMs[id], recentMs[id]+excusedMs); carriedMs > 0 && carriedMs > openMs {
				report("epoch %d has the charge {%v}, but earlier epochs left only %d ms open", settlement.GetEpoch(), charge, openMs)
			}
			undecidedMs[id] -= carriedMs
			recentMs[id] -= carriedMs - excusedMs
			if terms := h.Streams[id]; reportedMs[id] > int64(terms.RelayCount)*unobservedMs || (reportedMs[id] > 0 && !terms.HasPublisher) {
				report("until epoch %d, stream %+v has reported_service_ms %d for unobserved_ms %d", settlement.GetEpoch(), terms, reportedMs[id], unobservedMs)
			}
		}
		for id := range h.Streams {
			if settlement.GetUnobservedMs() == 0 { // Only an outage lets a silence within the grace span a whole epoch.
				undecidedMs[id] = min(undecidedMs[id], h.sumMaxExcusedTime(h.getEpochInterval(settlement)).Milliseconds())
				recentMs[id] = 0
			}
			unchargedMs := h.computeUnchargedMs(settlement, id)
			undecidedMs[id] += unchargedMs
			recentMs[id] += unchargedMs
		}
		epochEnd := h.convertLedgerTime(settlement.GetEpochEndMs())
		for _, outage := range slices.Concat(h.LedgerOutages, h.RestoreOutages) {
			if outage.End-outage.Start <= h.getGrace()+h.Epoch/10 {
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

// computeUnchargedMs bounds the stream's observed time, summed over its positions, that settlement did not charge.
func (h *History) computeUnchargedMs(settlement *apiv1.Settlement, streamID uint32) int64 {
	terms := h.Streams[streamID]
	fullMs := int64(terms.RelayCount) * h.Epoch.Milliseconds()
	unchargedMs := fullMs - int64(terms.RelayCount)*settlement.GetUnobservedMs()
	for _, charge := range settlement.GetCharges() {
		if charge.GetStreamId() == streamID { // Rounding may have added one unit.
			chargedMs := (int64(charge.GetAmount()+charge.GetShortfall()) - 1) * fullMs / int64(terms.PayPerEpoch)
			unchargedMs -= chargedMs - charge.GetReportedServiceMs() - charge.GetCarriedServiceMs()
		}
	}
	return unchargedMs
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
// Every other transaction of the workload is within its signer's free units.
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
