package archive

import (
	"cmp"
	"errors"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

// forfeitScanEpochs is how many epochs one step of the search for forfeited income reads. One step usually suffices.
const forfeitScanEpochs = 16

func (w *recordWriter) addEarnings(settlement *apiv1.Settlement) {
	earnings := make(map[uint32]*apiv1.Earning, len(settlement.Payments))
	groups := map[uint32]*apiv1.ListEarningsResponse{}
	addEarning := func(payment *apiv1.Payment) *apiv1.Earning {
		earning := &apiv1.Earning{Epoch: settlement.Epoch, Payment: payment}
		earnings[payment.RelayId] = earning
		group := getOrCreate(groups, payment.RelayId/relaysPerValue)
		group.Earnings = append(group.Earnings, earning)
		return earning
	}
	for _, payment := range settlement.Payments {
		addEarning(payment)
	}
	for _, charge := range settlement.Charges {
		for index, relayID := range slices.Concat(charge.RelayIds, charge.UnpaidRelayIds) {
			earning := earnings[relayID]
			if earning == nil { // Each of the relay's streams has an empty deposit.
				earning = addEarning(&apiv1.Payment{RelayId: relayID})
			}
			if index < len(charge.RelayIds) {
				earning.StreamIds = append(earning.StreamIds, charge.StreamId)
				earning.StreamAmounts = append(earning.StreamAmounts, charge.RelayAmounts[index])
			}
			earning.PayingStreamCount++
			earning.UnderfundedStreamCount += uint32(min(charge.Shortfall, 1))
		}
	}
	for _, change := range settlement.StreamChanges {
		for _, relayID := range change.RelayIds {
			earning := earnings[relayID]
			if earning == nil {
				earning = addEarning(&apiv1.Payment{RelayId: relayID})
			}
			earning.StreamChanges = append(earning.StreamChanges, &apiv1.PayReduction{StreamId: change.StreamId, Cause: change.Cause, StreamCount: 1})
		}
	}
	for groupIndex, group := range groups {
		w.setMessage(encodeKey(earningTable, uint64(groupIndex), settlement.Epoch), group)
		w.set(encodeKey(epochGroupTable, settlement.Epoch, uint64(groupIndex)), nil)
	}
}

// addCourtIncome indexes the movements that change a relay's earnings but that no other event states.
func (w *recordWriter) addCourtIncome(sequence uint64, movements []*apiv1.Movement) {
	for index, movement := range movements {
		switch movement.Kind {
		case apiv1.MovementKind_MOVEMENT_KIND_SEAT_FEE, apiv1.MovementKind_MOVEMENT_KIND_FLAG_REWARD, apiv1.MovementKind_MOVEMENT_KIND_COURT_LEVY:
			relayID := cmp.Or(movement.Destination.GetRelayId(), movement.Source.GetRelayId())
			w.set(encodeKey(courtIncomeTable, uint64(relayID), movement.Epoch, sequence, uint64(index)), encodeNumbers(uint64(movement.Kind), movement.Amount))
		case apiv1.MovementKind_MOVEMENT_KIND_PAY_FORFEIT:
			w.set(encodeKey(forfeitTable, uint64(movement.Source.GetRelayId()), movement.Epoch), nil)
		}
	}
}

// addCourtEvent splits the event by group of relays and by epoch.
func (w *recordWriter) addCourtEvent(sequence uint64, event *apiv1.CourtEvent) {
	type partKey struct{ groupIndex, epoch uint64 }
	parts := map[partKey]*apiv1.CourtEvent{}
	for index, deduction := range event.Deductions {
		part := getOrCreate(parts, partKey{uint64(deduction.RelayId / relaysPerValue), deduction.Epoch})
		part.Deductions = append(part.Deductions, deduction)
		if deduction.CaseId != 0 {
			w.set(encodeKey(caseDeductionTable, deduction.CaseId, sequence, uint64(index)), encodeNumbers(deduction.Amount))
		}
	}
	for _, quality := range event.DeliveryQuality.GetRelays() {
		part := getOrCreate(parts, partKey{uint64(quality.RelayId / relaysPerValue), event.DeliveryQuality.Epoch})
		part.SponsorId, part.DeliveryQuality = event.SponsorId, &apiv1.ReportDeliveryQuality{Relays: append(part.DeliveryQuality.GetRelays(), quality)}
	}
	for key, part := range parts {
		w.setMessage(encodeKey(courtEventTable, key.groupIndex, key.epoch, sequence), part)
		w.set(encodeKey(epochGroupTable, key.epoch, key.groupIndex), nil)
	}
}

// SumCaseDeductions returns the pay that a case took for downtime.
func (a *Archive) SumCaseDeductions(id protocol.CaseID) (amount uint64, err error) {
	err = a.scan(encodeKey(caseDeductionTable, uint64(id)), encodeKey(caseDeductionTable, uint64(id), math.MaxUint64), ascending,
		func(_, value []byte) (bool, error) { amount += decodeNumber(value, 0); return true, nil })
	return amount, err
}

// cutEpochPage returns the settled epochs of one page. There are none when first exceeds last.
func (a *Archive) cutEpochPage(epochs *apiv1.EpochRange, page Page) (first, last, nextCursor uint64) {
	current := a.getProgress()
	first, last = resolveEpochs(epochs, max(page.Cursor, 1))
	if last = min(last, current.SettledEpoch); first <= last && last-first >= uint64(page.Size) {
		return first, first + uint64(page.Size) - 1, first + uint64(page.Size)
	}
	return first, last, 0
}

// ListEarnings lists each relay's income, with its streams, for each settled epoch of the page. relays must be distinct
// records of the state that the archive has reached.
func (a *Archive) ListEarnings(epochs *apiv1.EpochRange, page Page, relays ...*apiv1.Relay) (listed []*apiv1.Earning, nextCursor uint64, _ error) {
	first, last, nextCursor := a.cutEpochPage(epochs, page)
	if first > last {
		return nil, 0, nil
	}
	if err := a.checkRetainedEpoch(first); err != nil {
		return nil, 0, err
	}
	earnings, err := a.readEarnings(first, last, relays...)
	if err != nil {
		return nil, 0, err
	}
	for _, relay := range relays {
		forfeits, err := a.attributeForfeits(relay, first)
		if err != nil {
			return nil, 0, err
		}
		for _, earning := range earnings[relay.Id] {
			earning.ForfeitedAmount = min(earning.NetAmount, forfeits[earning.Epoch])
			earning.NetAmount -= earning.ForfeitedAmount
		}
		listed = append(listed, earnings[relay.Id]...)
	}
	return listed, nextCursor, nil
}

// getFirstContextEpoch returns the first epoch on whose payments the reductions of epoch depend.
func getFirstContextEpoch(epoch uint64) uint64 {
	return max(epoch, figures.ReductionContextEpochs+1) - figures.ReductionContextEpochs
}

// ListReductionContext lists each relay's earnings on which the reductions of epoch, a retained one, depend. They may lack
// the court's deductions and income.
func (a *Archive) ListReductionContext(epoch uint64, relays ...*apiv1.Relay) (listed []*apiv1.Earning, _ error) {
	if epoch <= 1 {
		return nil, nil
	}
	earnings, err := a.readEarnings(getFirstContextEpoch(epoch), epoch-1, relays...)
	for _, relay := range relays {
		listed = append(listed, earnings[relay.Id]...)
	}
	return listed, err
}

// attributeForfeits divides the relay's forfeited pay among the epochs from firstEpoch on. Held pay is released oldest
// first, so what an ejection finds is the newest income.
func (a *Archive) attributeForfeits(relay *apiv1.Relay, firstEpoch uint64) (map[uint64]uint64, error) {
	if relay.ForfeitedPay == 0 {
		return nil, nil
	}
	var last uint64
	err := a.scan(encodeKey(forfeitTable, uint64(relay.Id)), encodeKey(forfeitTable, uint64(relay.Id), math.MaxUint64), descending,
		func(key, _ []byte) (bool, error) { last = decodeNumber(key, 1); return false, nil })
	forfeits := map[uint64]uint64{}
	for remaining := relay.ForfeitedPay; remaining > 0 && last >= firstEpoch && err == nil; {
		var earnings map[uint32][]*apiv1.Earning
		earnings, err = a.readEarnings(last-min(last-firstEpoch, forfeitScanEpochs), last, relay)
		for _, earning := range slices.Backward(earnings[relay.Id]) {
			forfeits[earning.Epoch] = min(remaining, earning.NetAmount)
			remaining, last = remaining-forfeits[earning.Epoch], earning.Epoch-1
		}
	}
	return forfeits, err
}

// readEarnings returns, by relay ID, an element for each epoch from first to last, before any forfeit. It decodes each
// stored group once.
func (a *Archive) readEarnings(first, last uint64, relays ...*apiv1.Relay) (map[uint32][]*apiv1.Earning, error) {
	earnings, groupIndexes := map[uint32][]*apiv1.Earning{}, map[uint64]bool{}
	for _, relay := range relays {
		earnings[relay.Id], groupIndexes[uint64(relay.Id/relaysPerValue)] = make([]*apiv1.Earning, last-first+1), true
		for index := range earnings[relay.Id] {
			earnings[relay.Id][index] = &apiv1.Earning{Epoch: first + uint64(index), Payment: &apiv1.Payment{RelayId: relay.Id}}
		}
	}
	var errs []error
	for groupIndex := range groupIndexes {
		errs = append(errs, scanEpochs(a, encodeKey(earningTable, groupIndex), first, last, func(epoch uint64, group *apiv1.ListEarningsResponse) {
			for _, earning := range group.Earnings {
				if selected := earnings[earning.Payment.GetRelayId()]; selected != nil {
					selected[epoch-first] = earning
				}
			}
		}), scanEpochs(a, encodeKey(courtEventTable, groupIndex), first, last, func(epoch uint64, event *apiv1.CourtEvent) {
			for _, deduction := range event.Deductions {
				if selected := earnings[deduction.RelayId]; selected != nil && deduction.Amount > 0 {
					addDeduction(selected[epoch-first], deduction)
				}
			}
		}))
	}
	errs = append(errs, scanEpochs(a, encodeKey(summaryTable), first, last, func(epoch uint64, summary *apiv1.EpochSummary) {
		for _, selected := range earnings {
			selected[epoch-first].UnobservedMs, selected[epoch-first].Abridged = summary.UnobservedMs, summary.Abridged
		}
	}))
	for relayID, selected := range earnings {
		errs = append(errs, a.completeEarnings(relayID, selected, first, last))
	}
	return earnings, errors.Join(errs...)
}

// completeEarnings adds the court's income and levy to one relay's earnings, and computes the net amounts.
func (a *Archive) completeEarnings(relayID uint32, earnings []*apiv1.Earning, first, last uint64) error {
	err := a.scan(encodeKey(courtIncomeTable, uint64(relayID), first), encodeKey(courtIncomeTable, uint64(relayID), last, math.MaxUint64), ascending,
		func(key, value []byte) (bool, error) {
			switch earning := earnings[decodeNumber(key, 1)-first]; apiv1.MovementKind(decodeNumber(value, 0)) {
			case apiv1.MovementKind_MOVEMENT_KIND_SEAT_FEE:
				earning.SeatFees += decodeNumber(value, 1)
			case apiv1.MovementKind_MOVEMENT_KIND_COURT_LEVY:
				earning.CourtLevy += decodeNumber(value, 1)
			default:
				earning.FlagRewards += decodeNumber(value, 1)
			}
			return true, nil
		})
	for _, earning := range earnings {
		earning.NetAmount = earning.Payment.Amount + earning.SeatFees + earning.FlagRewards - earning.WithheldAmount - earning.DowntimeAmount - earning.CourtLevy
	}
	return err
}

// addDeduction merges the deductions of one sponsor and cause, or of one case. The later one has the whole claim.
func addDeduction(earning *apiv1.Earning, added *apiv1.PayDeduction) {
	if added.SponsorId == 0 {
		earning.DowntimeAmount += added.Amount
	} else {
		earning.WithheldAmount += added.Amount
	}
	for index, earlier := range earning.Deductions {
		if earlier.SponsorId == added.SponsorId && earlier.Cause == added.Cause && earlier.CaseId == added.CaseId {
			added.Amount += earlier.Amount
			earning.Deductions[index] = added
			return
		}
	}
	earning.Deductions = append(earning.Deductions, added)
}
