package state

import (
	"math/bits"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// settlementBuilder holds one settlement's working arrays. The charges share four backing arrays, so that a
// settlement makes a constant number of allocations.
type settlementBuilder struct {
	relays *table[relay]
	// accounts is indexed by the relay's row.
	accounts []relayAccount

	carriesRounding, listsUnpaidRelays bool

	charges      []apiv1.StreamCharge
	relayIDs     []uint32
	relayRows    []int32
	relayAmounts []uint64
	latePays     []latePay
	// These belong to the stream that is being charged.
	holderRows     [MaxRelayCount]int32
	holderMs       [MaxRelayCount]int64
	servicePeriods []servicePeriod
	unpaidRelayIDs []uint32
}

// relayAccount has what the charge of each position needs of its relay, in one cache line.
type relayAccount struct {
	earnings uint64
	// roundingLoss is what rounding has cost the relay so far, in 1/fractionScale units.
	roundingLoss         int64
	isSlashed, isPresent bool
}

// servicePeriod is the time in one epoch for which a relay was both assigned to a stream and present.
type servicePeriod struct {
	relayID uint32
	row     int32
	paidMs  int64
	// share is the relay's pay for it. fraction is what rounding down took, in 1/fractionScale units, until the share
	// is rounded up.
	share    protocol.Amount
	fraction int64
}

// fractionScale is the denominator of the fixed-point fractions of one unit of money.
const fractionScale = 1 << 20

// settleEpoch charges every stream and makes at most one payment to each relay. No record can make it fail.
func (s *State) settleEpoch(settledAt protocol.Timestamp) *apiv1.Settlement {
	builder := settlementBuilder{
		relays:            s.relays,
		carriesRounding:   s.rules.carriesRounding,
		listsUnpaidRelays: s.rules.listsUnpaidRelays,
		accounts:          make([]relayAccount, len(s.relays.elements)+1),
		charges:           make([]apiv1.StreamCharge, 0, len(s.liveStreams)),
		relayIDs:          make([]uint32, 0, s.totals.positionCount*9/8),
		relayRows:         make([]int32, 0, s.totals.positionCount*9/8),
		relayAmounts:      make([]uint64, 0, s.totals.positionCount*9/8),
	}
	s.fundBudgets()
	measureService := s.pay.MeasureEpoch()
	for index, r := range s.relays.elements {
		builder.accounts[index+1] = relayAccount{roundingLoss: r.RoundingLoss, isSlashed: r.Slashed, isPresent: !r.Record.Absent}
	}
	var deliveries uint64
	for charged := range iteratePrefetched(s.liveStreams, prefetchStreams) {
		for position, relayID := range charged.Record.RelayIds {
			builder.holderRows[position] = s.relays.findRow(relayID)
		}
		measureService(charged.StreamState, builder.holderRows[:], builder.holderMs[:])
		builder.chargeStream(charged, s.header.Epoch, s.parameters.EpochMs)
		s.updatePositionLoad(charged)
		deliveries += s.sumCurrentDeliveries(charged, builder.holderRows[:], builder.accounts)
	}
	s.recordCharges(builder.charges)
	if s.rules.version >= 2 {
		s.recordSponsorPay(builder.charges, builder.relayRows)
	}
	for _, late := range builder.latePays {
		s.moveLatePay(late)
	}
	s.refundClosedStreams()

	settlement := &apiv1.Settlement{
		Epoch:        s.header.Epoch,
		EpochEndMs:   s.header.TimeMs,
		SettledAtMs:  int64(settledAt),
		UnobservedMs: s.countUnobservedMs(s.header.TimeMs-s.parameters.EpochMs, s.header.TimeMs),
		Charges:      make([]*apiv1.StreamCharge, len(builder.charges)),
	}
	if s.rules.recordsReportTimes {
		settlement.DeliveriesPerEpoch = deliveries
	}
	for index := range builder.charges {
		settlement.Charges[index] = &builder.charges[index]
	}
	for index, r := range s.relays.elements {
		amount := builder.accounts[index+1].earnings
		if builder.carriesRounding {
			r.RoundingLoss = builder.accounts[index+1].roundingLoss
		}
		s.payRelay(r, amount)
		undecidedMs := s.pay.SumUndecidedMs(r.RelayState)
		hasShortfall := r.UnpaidMs > 0 || r.CarriedUnpaidMs != 0 || undecidedMs > 0 && len(r.assignments) > 0
		if amount > 0 || hasShortfall && r.Record.Status != statusEjected {
			settlement.TotalPaid += amount
			settlement.Payments = append(settlement.Payments, &apiv1.Payment{
				RelayId: r.Record.Id, Amount: amount, Held: r.Record.OpenCaseId != 0,
				UnpaidMs: r.UnpaidMs, CarriedUnpaidMs: r.CarriedUnpaidMs, UndecidedMs: undecidedMs,
			})
		}
	}
	s.deductFromLatePay(builder.latePays)
	s.levyCourtDeficit(settlement.Payments)
	return settlement
}

// recordCharges records one movement for each sponsor, however many streams it has.
func (s *State) recordCharges(charges []apiv1.StreamCharge) {
	amounts := make([]uint64, len(s.sponsors.elements))
	for index := range charges {
		amounts[charges[index].SponsorId-1] += charges[index].Amount
	}
	for index, amount := range amounts {
		s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_CHARGE, amount, newDepositHolding(s.sponsors.elements[index], 0), newSettlementHolding())
	}
}

// roundEarnedPay returns the stream's pay for totalMs of service at price, to the nearest unit. With a carry, the error does not
// add up over epochs of equal service.
func (b *settlementBuilder) roundEarnedPay(charged *stream, price *statepb.Price, totalMs uint64, epochMs int64) protocol.Amount {
	payPerEpoch, relayCount := charged.Record.Settings.PayPerEpoch, charged.Record.Settings.RelayCount
	if price != nil {
		payPerEpoch, relayCount = price.PayPerEpoch, price.RelayCount
	}
	fullMs := uint64(relayCount) * uint64(epochMs)
	totalMs = min(totalMs, fullMs+uint64(charged.ReportedServiceMs+charged.CarriedServiceMs))
	earned := min(scaleSaturating(payPerEpoch, totalMs, fullMs), uint64(genesis.MaxSupply))
	high, low := bits.Mul64(payPerEpoch, totalMs)
	gain := charged.RoundingGain + int64(scaleSaturating(fractionScale, bits.Rem64(high, low, fullMs), fullMs))
	if gain >= fractionScale/2 {
		earned, gain = earned+1, gain-fractionScale
	}
	if b.carriesRounding {
		charged.RoundingGain = gain
	}
	return protocol.Amount(earned)
}

// collectServicePeriods fills b.servicePeriods with one element for each relay that earned time on the stream at price, and
// returns their sum, which is at most relay_count epochs and the service of earlier epochs. A nil price is the current one.
func (b *settlementBuilder) collectServicePeriods(charged *stream, price *statepb.Price) (totalMs int64) {
	b.servicePeriods = b.servicePeriods[:0]
	for position, relayID := range charged.Record.RelayIds {
		if paidMs := b.holderMs[position]; paidMs > 0 && price == nil {
			b.servicePeriods = append(b.servicePeriods, servicePeriod{relayID: relayID, row: b.holderRows[position], paidMs: paidMs})
			totalMs += paidMs
		}
	}
	holderCount := len(b.servicePeriods)
	for _, ended := range charged.EndedPeriods {
		if !ended.Price.EqualVT(price) {
			continue
		}
		totalMs += ended.PaidMs
		if index := slices.IndexFunc(b.servicePeriods[:holderCount], func(t servicePeriod) bool { return t.relayID == ended.RelayId }); index >= 0 {
			b.servicePeriods[index].paidMs += ended.PaidMs
		} else {
			b.servicePeriods = append(b.servicePeriods, servicePeriod{relayID: ended.RelayId, row: b.relays.findRow(ended.RelayId), paidMs: ended.PaidMs})
		}
	}
	return totalMs
}

// divideShares sets the shares of b.servicePeriods, which add up to payable, each within one unit of its exact value.
// It rounds up those of the relays that rounding has cost the most, so the errors of a relay's streams cancel. Ties
// rotate with the epoch.
func (b *settlementBuilder) divideShares(payable protocol.Amount, totalMs, epoch uint64) {
	periods, leftover := b.servicePeriods, payable
	start := int(epoch % uint64(len(periods)))
	for index := range periods {
		served := &periods[index]
		if index > 0 && served.paidMs == periods[index-1].paidMs {
			served.share, served.fraction = periods[index-1].share, periods[index-1].fraction
		} else {
			served.share, served.fraction = divideAmount(payable, uint64(served.paidMs), totalMs)
		}
		leftover -= served.share
		b.accounts[served.row].roundingLoss += served.fraction
	}
	for ; leftover > 0; leftover-- {
		var best *servicePeriod
		for _, part := range [2][]servicePeriod{periods[start:], periods[:start]} {
			for index := range part {
				if served := &part[index]; served.fraction > 0 && (best == nil || b.accounts[served.row].roundingLoss > b.accounts[best.row].roundingLoss) {
					best = served
				}
			}
		}
		best.share, best.fraction = best.share+1, 0
		b.accounts[best.row].roundingLoss -= fractionScale
	}
}

// divideAmount returns the part of amount for partMs of totalMs, rounded down, and a fraction that is 0 only if that is exact.
func divideAmount(amount protocol.Amount, partMs, totalMs uint64) (_ protocol.Amount, fraction int64) {
	high, low := bits.Mul64(uint64(amount), partMs)
	share, remainder := bits.Div64(high, low, totalMs)
	if remainder > 0 {
		fraction = int64(max(1, protocol.Amount(fractionScale).Scale(remainder, totalMs)))
	}
	return protocol.Amount(share), fraction
}

// chargeStream adds one charge for the stream's service at every price. The deposit covers earlier epochs first.
func (b *settlementBuilder) chargeStream(charged *stream, epoch uint64, epochMs int64) {
	record, first := charged.Record, len(b.relayIDs)
	b.unpaidRelayIDs = nil
	previousDeposit, shortfall, hasService := record.Deposit, uint64(0), false
	chargePrice := func(price *statepb.Price) {
		if totalMs := uint64(b.collectServicePeriods(charged, price)); totalMs > 0 {
			earned := b.roundEarnedPay(charged, price, totalMs, epochMs)
			shortfall, hasService = addSaturating(shortfall, b.payShares(record, earned, totalMs, epoch, first)), true
			b.noteLatePay(record.SponsorId, price.GetServiceEpoch())
		}
	}
	for index, ended := range charged.EndedPeriods {
		hasSamePrice := func(other *statepb.EndedPeriod) bool { return other.Price.EqualVT(ended.Price) }
		if ended.Price != nil && slices.IndexFunc(charged.EndedPeriods, hasSamePrice) == index {
			chargePrice(ended.Price)
		}
	}
	if chargePrice(nil); !hasService {
		return
	}
	amount := previousDeposit - record.Deposit
	record.TotalPaid = addSaturating(record.TotalPaid, amount)
	record.TotalShortfall = addSaturating(record.TotalShortfall, shortfall)
	b.charges = append(b.charges, apiv1.StreamCharge{
		StreamId:     record.Id,
		SponsorId:    record.SponsorId,
		Amount:       amount,
		Shortfall:    shortfall,
		DepositAfter: record.Deposit,
		RelayIds:     slices.Clip(b.relayIDs[first:]),
		RelayAmounts: slices.Clip(b.relayAmounts[first:]),

		ReportedServiceMs: charged.ReportedServiceMs,
		CarriedServiceMs:  charged.CarriedServiceMs,
		UnpaidRelayIds:    b.unpaidRelayIDs,
	})
}

// noteLatePay follows payShares. A serviceEpoch of 0 is the current one.
func (b *settlementBuilder) noteLatePay(sponsorID uint32, serviceEpoch uint64) {
	for index := 0; serviceEpoch != 0 && index < len(b.servicePeriods); index++ {
		if served := b.servicePeriods[index]; served.share > 0 && !b.accounts[served.row].isSlashed {
			b.latePays = append(b.latePays, latePay{served.relayID, sponsorID, serviceEpoch, uint64(served.share)})
		}
	}
}

// payShares splits earned among b.servicePeriods, takes it from the deposit, and lists each relay once from index first on.
// Vacant and absent time is not charged. A slashed relay's share is computed like any other and then left in the deposit, so
// that its peers gain nothing from the ejection. The share of any other ejected relay is charged and burned, so that a
// sponsor gains nothing from a false record.
func (b *settlementBuilder) payShares(record *apiv1.Stream, earned protocol.Amount, totalMs, epoch uint64, first int) (shortfall uint64) {
	payable, listedIDs := min(earned, protocol.Amount(record.Deposit)), b.relayIDs[first:]
	b.divideShares(payable, totalMs, epoch)
	var forfeitedMs uint64
	for _, served := range b.servicePeriods {
		if b.accounts[served.row].isSlashed {
			forfeitedMs += uint64(served.paidMs)
			continue
		}
		share := uint64(served.share)
		record.Deposit -= share
		b.accounts[served.row].earnings += share
		if index := slices.Index(listedIDs, served.relayID); index >= 0 {
			b.relayAmounts[first+index] += share
		} else if share > 0 {
			b.relayIDs, b.relayRows, b.relayAmounts = append(b.relayIDs, served.relayID), append(b.relayRows, served.row), append(b.relayAmounts, share)
		} else if b.listsUnpaidRelays && payable < earned && !slices.Contains(b.unpaidRelayIDs, served.relayID) {
			b.unpaidRelayIDs = append(b.unpaidRelayIDs, served.relayID)
		}
	}
	return uint64((earned - payable).Scale(totalMs-forfeitedMs, totalMs))
}
