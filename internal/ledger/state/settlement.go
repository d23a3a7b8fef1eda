package state

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/protocol"
)

// concurrentGroupCount bounds the working arrays of a settlement, to about 20 MB.
const concurrentGroupCount = 32

// settlementBuilder holds what the charges of one settlement share, and what they add up to.
type settlementBuilder struct {
	state          *State
	measureService pay.MeasureService
	// These are indexed by the relay's row. roundingLosses has what rounding has cost it so far, in 1/fractionScale units.
	statuses       []relayStatus
	roundingLosses []int64
	earnings       []uint64
	// candidates is a buffer of assignLeftover.
	candidates []roundingCandidate

	charges []*apiv1.StreamCharge
	// relayRows has the row of each relay of each charge in turn.
	relayRows  []int32
	latePays   []latePay
	deliveries uint64
}

type relayStatus struct{ isSlashed, isPresent bool }

func (s *State) newSettlementBuilder() *settlementBuilder {
	rowCount := len(s.relays.elements) + 1
	b := &settlementBuilder{
		state: s, measureService: s.pay.MeasureEpoch(),
		statuses: make([]relayStatus, rowCount), roundingLosses: make([]int64, rowCount), earnings: make([]uint64, rowCount),
		charges: make([]*apiv1.StreamCharge, 0, len(s.liveStreams)), relayRows: make([]int32, 0, s.totals.positionCount*9/8),
	}
	b.roundingLosses[0] = math.MinInt64 / 2
	visitInParallel(s.relays.elements, func(index int, r *relay) {
		b.statuses[index+1], b.roundingLosses[index+1] = relayStatus{isSlashed: r.Slashed, isPresent: !r.Record.Absent}, r.RoundingLoss
	})
	return b
}

func (b *settlementBuilder) chargeStreams(streams []*stream) {
	parts := slices.Collect(slices.Chunk(streams, groupSize))
	groups := slices.Repeat([]chargeGroup{{settlementBuilder: b}}, min(len(parts), concurrentGroupCount))
	for parts := range slices.Chunk(parts, concurrentGroupCount) {
		runInParallel(len(parts), func(index int) { groups[index].measureStreams(parts[index]) })
		for index := range parts {
			groups[index].roundShares()
		}
		runInParallel(len(parts), func(index int) { groups[index].listCharges() })
		for index := range parts {
			b.addGroup(&groups[index])
		}
	}
}

func (b *settlementBuilder) addGroup(group *chargeGroup) {
	for index := range group.charges {
		b.charges = append(b.charges, &group.charges[index])
	}
	for index, row := range group.relayRows {
		b.earnings[row] += group.relayAmounts[index]
	}
	for _, changed := range group.changedLoads {
		b.state.updatePositionLoad(changed)
	}
	b.relayRows, b.latePays = append(b.relayRows, group.relayRows...), append(b.latePays, group.latePays...)
	b.deliveries += group.deliveries
}

// settleEpoch charges every stream and makes at most one payment to each relay. No record can make it fail.
func (s *State) settleEpoch(settledAt protocol.Timestamp) *apiv1.Settlement {
	s.fundBudgets()
	builder := s.newSettlementBuilder()
	builder.chargeStreams(s.liveStreams)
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
		Charges:      builder.charges,
	}
	if s.rules.recordsReportTimes {
		settlement.DeliveriesPerEpoch = builder.deliveries
	}
	for index, r := range s.relays.elements {
		amount := builder.earnings[index+1]
		if s.rules.carriesRounding {
			r.RoundingLoss = builder.roundingLosses[index+1]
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
	s.pay.RecordCauses(settlement)
	s.deductFromLatePay(builder.latePays)
	s.levyCourtDeficit(settlement.Payments)
	return settlement
}

// recordCharges records one movement for each sponsor, however many streams it has.
func (s *State) recordCharges(charges []*apiv1.StreamCharge) {
	amounts := make([]uint64, len(s.sponsors.elements))
	for _, charge := range charges {
		amounts[charge.SponsorId-1] += charge.Amount
	}
	for index, amount := range amounts {
		s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_CHARGE, amount, newDepositHolding(s.sponsors.elements[index], 0), newSettlementHolding())
	}
}
