package history

import (
	"bytes"
	"slices"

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
			isFullPay := charge.GetAmount()+charge.GetShortfall() == terms.PayPerEpoch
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
				if amount > deposits[id] || amount+charge.GetShortfall() > h.Streams[id].PayPerEpoch || charge.GetDepositAfter() != deposits[id]-amount {
					report("epoch %d has the charge {%v} for a deposit of %d and pay_per_epoch %d",
						event.GetEpochSettled().GetEpoch(), charge, deposits[id], h.Streams[id].PayPerEpoch)
				}
				deposits[id] -= min(amount, deposits[id])
			}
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

// checkBurned requires the burned amount to equal the forfeited pay plus one fee for each recorded transfer and top-up.
// Every other transaction of the workload is within an allowance.
func checkBurned(h *History, report reportFunc) {
	var fees, forfeitedPay uint64
	for _, record := range h.Export {
		if (record.IsTransfer || record.TopUp != nil) && !bytes.Equal(record.SignerKey, h.AdminKey) {
			fees += transferFee
		}
	}
	for _, relay := range h.Final.Relays {
		forfeitedPay += relay.GetForfeitedPay()
	}
	if burned := h.Final.Status.GetBurned(); burned != fees+forfeitedPay {
		report("burned is %d, expected fees of %d plus forfeited pay of %d", burned, fees, forfeitedPay)
	}
}

// checkHeldPay requires a relay to hold its last heldEpochCount payments. Unless a case delayed the release, it holds
// nothing else but seat fees.
func checkHeldPay(h *History, report reportFunc) {
	settledEpoch, settledAtMs := h.Final.Status.GetSettledEpoch(), int64(0)
	recentPay, maxSeatFees, hadRecentCase := map[uint32]uint64{}, map[uint32]uint64{}, map[uint32]bool{}
	for _, settlement := range h.ListSettlements() {
		if epoch := settlement.GetEpoch(); epoch <= settledEpoch && epoch+heldEpochCount > settledEpoch {
			settledAtMs = settlement.GetSettledAtMs()
			for _, payment := range settlement.GetPayments() {
				recentPay[payment.GetRelayId()] += payment.GetAmount()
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
		case heldPay > recentPay[id]+maxSeatFees[id] && relay.GetOpenCaseId() == 0 && !hadRecentCase[id]:
			report("relay %d has held_pay %d, expected at most payments of %d plus seat fees of %d", id, heldPay, recentPay[id], maxSeatFees[id])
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
