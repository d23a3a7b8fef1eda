package history

import apiv1 "github.com/streamjury/streamjury/api/v1"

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
		for _, charge := range settlement.GetCharges() {
			charged += charge.GetAmount()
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
