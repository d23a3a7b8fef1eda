package state

import (
	"math/bits"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// fractionScale is the denominator of the fixed-point fractions of one unit of money.
const fractionScale = 1 << 20

// chargeGroup charges consecutive streams in three steps. Only the second depends on other groups, through the relays'
// rounding, so groups take the first and the third in parallel.
type chargeGroup struct {
	*settlementBuilder
	streams []*stream

	// divisions has one element for each stream and price with any service. Their periods are parts of periods.
	divisions []division
	periods   []servicePeriod
	// relayUpdates are the effects of measuring the streams on their relays.
	relayUpdates []func()
	deliveries   uint64

	// The charges share relayIDs and relayAmounts, and relayRows is parallel to both.
	charges      []apiv1.StreamCharge
	relayIDs     []uint32
	relayRows    []int32
	relayAmounts []uint64
	latePays     []latePay
	changedLoads []*stream
}

// division splits a stream's pay at one price among the periods from firstIndex up to endIndex.
type division struct {
	charged              *stream
	firstIndex, endIndex int
	// serviceEpoch is 0 for the current one.
	serviceEpoch, totalMs uint64
	// deposit is what the stream's earlier divisions have left. leftover is the part of payable that no share includes yet.
	earned, deposit, payable, leftover protocol.Amount
}

// servicePeriod is the time in one epoch for which a relay was both assigned to a stream and present.
type servicePeriod struct {
	relayID uint32
	row     int32
	paidMs  int64
	// share is the relay's pay for it. fraction is what rounding down took, in 1/fractionScale units.
	share    protocol.Amount
	fraction int64
}

// roundingCandidate is a period whose share can be rounded up. It then gets row 0, whose loss is below every relay's.
type roundingCandidate struct{ row, periodIndex int32 }

// holders describes the positions of one stream, as pay.MeasureService does.
type holders struct {
	rows   [MaxRelayCount]int32
	paidMs [MaxRelayCount]int64
}

// measureStreams is the first step. It reuses the group's working arrays.
func (g *chargeGroup) measureStreams(streams []*stream) {
	*g = chargeGroup{settlementBuilder: g.settlementBuilder, streams: streams, divisions: g.divisions[:0], periods: g.periods[:0], relayRows: g.relayRows[:0]}
	present := new(holders)
	for charged := range iteratePrefetched(streams, prefetchStreams) {
		for position, relayID := range charged.Record.RelayIds {
			present.rows[position] = g.state.relays.findRow(relayID)
		}
		if update := g.measureService(charged.StreamState, present.rows[:], present.paidMs[:]); update != nil {
			g.relayUpdates = append(g.relayUpdates, update)
		}
		g.deliveries += g.state.sumCurrentDeliveries(charged, present.rows[:], g.statuses)
		// The deposit covers earlier epochs first.
		firstIndex := len(g.divisions)
		for index, ended := range charged.EndedPeriods {
			hasSamePrice := func(other *statepb.EndedPeriod) bool { return other.Price.EqualVT(ended.Price) }
			if ended.Price != nil && slices.IndexFunc(charged.EndedPeriods, hasSamePrice) == index {
				g.addDivision(charged, present, ended.Price)
			}
		}
		if g.addDivision(charged, present, nil); len(g.divisions) > firstIndex {
			g.divideDeposit(&g.divisions[firstIndex], protocol.Amount(charged.Record.Deposit))
		}
	}
}

// addDivision adds one period for each relay that earned time on the stream at price. Their sum is at most relay_count epochs
// and the service of earlier epochs. A nil price is the current one.
func (g *chargeGroup) addDivision(charged *stream, present *holders, price *statepb.Price) {
	firstIndex, totalMs := len(g.periods), int64(0)
	for position, relayID := range charged.Record.RelayIds {
		if paidMs := present.paidMs[position]; paidMs > 0 && price == nil {
			g.periods = append(g.periods, servicePeriod{relayID: relayID, row: present.rows[position], paidMs: paidMs})
			totalMs += paidMs
		}
	}
	holderEndIndex := len(g.periods)
	for _, ended := range charged.EndedPeriods {
		if !ended.Price.EqualVT(price) {
			continue
		}
		totalMs += ended.PaidMs
		if index := slices.IndexFunc(g.periods[firstIndex:holderEndIndex], func(t servicePeriod) bool { return t.relayID == ended.RelayId }); index >= 0 {
			g.periods[firstIndex+index].paidMs += ended.PaidMs
		} else {
			g.periods = append(g.periods, servicePeriod{relayID: ended.RelayId, row: g.state.relays.findRow(ended.RelayId), paidMs: ended.PaidMs})
		}
	}
	if totalMs != 0 {
		g.divisions = append(g.divisions, division{
			charged: charged, firstIndex: firstIndex, endIndex: len(g.periods), serviceEpoch: price.GetServiceEpoch(),
			totalMs: uint64(totalMs), earned: g.state.roundEarnedPay(charged, price, uint64(totalMs)),
		})
	}
}

// roundEarnedPay returns the stream's pay for totalMs of service at price, to the nearest unit. With a carry, the error does not
// add up over epochs of equal service.
func (s *State) roundEarnedPay(charged *stream, price *statepb.Price, totalMs uint64) protocol.Amount {
	payPerEpoch, relayCount := charged.Record.Settings.PayPerEpoch, charged.Record.Settings.RelayCount
	if price != nil {
		payPerEpoch, relayCount = price.PayPerEpoch, price.RelayCount
	}
	fullMs := uint64(relayCount) * uint64(s.parameters.EpochMs)
	totalMs = min(totalMs, fullMs+uint64(charged.ReportedServiceMs+charged.CarriedServiceMs))
	earned := min(scaleSaturating(payPerEpoch, totalMs, fullMs), uint64(genesis.MaxSupply))
	high, low := bits.Mul64(payPerEpoch, totalMs)
	gain := charged.RoundingGain + int64(scaleSaturating(fractionScale, bits.Rem64(high, low, fullMs), fullMs))
	if gain >= fractionScale/2 {
		earned, gain = earned+1, gain-fractionScale
	}
	if s.rules.carriesRounding {
		charged.RoundingGain = gain
	}
	return protocol.Amount(earned)
}

func (g *chargeGroup) getPeriods(divided *division) []servicePeriod {
	return g.periods[divided.firstIndex:divided.endIndex]
}

// divideDeposit sets each share of the pay that deposit covers, rounded down.
func (g *chargeGroup) divideDeposit(divided *division, deposit protocol.Amount) {
	divided.deposit, divided.payable = deposit, min(divided.earned, deposit)
	divided.leftover = divided.payable
	periods := g.getPeriods(divided)
	for index := range periods {
		served := &periods[index]
		if index > 0 && served.paidMs == periods[index-1].paidMs {
			served.share, served.fraction = periods[index-1].share, periods[index-1].fraction
		} else {
			served.share, served.fraction = divideAmount(divided.payable, uint64(served.paidMs), divided.totalMs)
		}
		divided.leftover -= served.share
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

// roundShares is the second step.
func (g *chargeGroup) roundShares() {
	for _, update := range g.relayUpdates {
		update()
	}
	for index := range g.divisions {
		divided := &g.divisions[index]
		if index > 0 && g.divisions[index-1].charged == divided.charged {
			g.divideDeposit(divided, g.getRemainingDeposit(&g.divisions[index-1]))
		}
		g.assignLeftover(g.getPeriods(divided), divided.leftover)
	}
}

// getRemainingDeposit leaves a slashed relay's share in the deposit, so that its peers gain nothing from the ejection. The share of
// any other ejected relay is charged and burned, so that a sponsor gains nothing from a false record.
func (g *chargeGroup) getRemainingDeposit(rounded *division) protocol.Amount {
	deposit := rounded.deposit
	for _, served := range g.getPeriods(rounded) {
		if !g.statuses[served.row].isSlashed {
			deposit -= served.share
		}
	}
	return deposit
}

// assignLeftover leaves each share within one unit of its exact value. It rounds up those of the relays that rounding has cost the
// most, so the errors of a relay's streams cancel. Ties rotate with the epoch.
func (b *settlementBuilder) assignLeftover(periods []servicePeriod, leftover protocol.Amount) {
	losses, index := b.roundingLosses, int(b.state.header.Epoch%uint64(len(periods)))
	candidates := b.candidates[:0]
	for range periods {
		if served := &periods[index]; served.fraction > 0 {
			losses[served.row] += served.fraction
			candidates = append(candidates, roundingCandidate{served.row, int32(index)})
		}
		if index++; index == len(periods) {
			index = 0
		}
	}
	for b.candidates = candidates; leftover > 0; leftover-- {
		// This finds the first highest loss without a branch, because a processor would mispredict a third of them.
		bestIndex, bestLoss := 0, losses[candidates[0].row]
		for index, candidate := range candidates {
			loss := losses[candidate.row]
			bestIndex ^= (bestIndex ^ index) & int((bestLoss-loss)>>63)
			bestLoss = max(bestLoss, loss)
		}
		best := &candidates[bestIndex]
		periods[best.periodIndex].share++
		losses[best.row] -= fractionScale
		best.row = 0
	}
}

// listCharges is the third step. It adds one charge for each stream's service at every price.
func (g *chargeGroup) listCharges() {
	g.charges = make([]apiv1.StreamCharge, 0, len(g.divisions))
	g.relayIDs, g.relayAmounts = make([]uint32, 0, len(g.periods)), make([]uint64, 0, len(g.periods))
	remaining := g.divisions
	for charged := range iteratePrefetched(g.streams, prefetchStreams) {
		count := 0
		for count < len(remaining) && remaining[count].charged == charged {
			count++
		}
		if count > 0 {
			g.chargeStream(charged, remaining[:count])
		}
		if remaining = remaining[count:]; g.state.computePositionLoad(charged) != charged.positionLoad {
			g.changedLoads = append(g.changedLoads, charged)
		}
	}
}

func (g *chargeGroup) chargeStream(charged *stream, divisions []division) {
	record, firstIndex, deposit := charged.Record, len(g.relayIDs), uint64(g.getRemainingDeposit(&divisions[len(divisions)-1]))
	g.charges = append(g.charges, apiv1.StreamCharge{
		StreamId: record.Id, SponsorId: record.SponsorId, Amount: record.Deposit - deposit, DepositAfter: deposit,
		ReportedServiceMs: charged.ReportedServiceMs, CarriedServiceMs: charged.CarriedServiceMs,
	})
	charge := &g.charges[len(g.charges)-1]
	for index := range divisions {
		g.listShares(charge, &divisions[index], firstIndex)
	}
	charge.RelayIds, charge.RelayAmounts = slices.Clip(g.relayIDs[firstIndex:]), slices.Clip(g.relayAmounts[firstIndex:])
	record.Deposit = deposit
	record.TotalPaid = addSaturating(record.TotalPaid, charge.Amount)
	record.TotalShortfall = addSaturating(record.TotalShortfall, charge.Shortfall)
}

// listShares lists each relay of charge once, from firstIndex on. Vacant and absent time is not charged.
func (g *chargeGroup) listShares(charge *apiv1.StreamCharge, rounded *division, firstIndex int) {
	listedIDs, isShort := g.relayIDs[firstIndex:], rounded.payable < rounded.earned
	var forfeitedMs uint64
	for _, served := range g.getPeriods(rounded) {
		if g.statuses[served.row].isSlashed {
			forfeitedMs += uint64(served.paidMs)
			continue
		}
		share := uint64(served.share)
		if index := slices.Index(listedIDs, served.relayID); index >= 0 {
			g.relayAmounts[firstIndex+index] += share
		} else if share > 0 {
			g.relayIDs, g.relayRows, g.relayAmounts = append(g.relayIDs, served.relayID), append(g.relayRows, served.row), append(g.relayAmounts, share)
		} else if g.state.rules.listsUnpaidRelays && isShort && !slices.Contains(charge.UnpaidRelayIds, served.relayID) {
			charge.UnpaidRelayIds = append(charge.UnpaidRelayIds, served.relayID)
		}
		if rounded.serviceEpoch != 0 && share > 0 {
			g.latePays = append(g.latePays, latePay{served.relayID, charge.SponsorId, rounded.serviceEpoch, share})
		}
	}
	charge.Shortfall = addSaturating(charge.Shortfall, uint64((rounded.earned-rounded.payable).Scale(rounded.totalMs-forfeitedMs, rounded.totalMs)))
}
