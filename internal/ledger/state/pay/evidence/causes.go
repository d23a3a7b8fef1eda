package evidence

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// From rules 5 on, a settlement records why it pays a relay more or less than its positions offer. No decision reads that.

func (s *Rules) RecordCauses(settlement *apiv1.Settlement) {
	if s.header.RulesVersion < 5 {
		return
	}
	m := &measurement{Rules: s, startMs: s.getEpochStartMs(s.header.Epoch), endMs: s.header.TimeMs, outages: s.getOutages()}
	shortCharges, reportsByRelay := map[uint32]*apiv1.StreamCharge{}, map[uint32][]*statepb.ReportedService{}
	for _, charge := range settlement.Charges {
		if charge.Shortfall > 0 {
			shortCharges[charge.StreamId] = charge
		}
	}
	for served := range s.ledger.IterateStreams() {
		if short := shortCharges[served.Record.Id]; short != nil || len(served.Tenures) > 0 || served.ClosedAtMs >= m.startMs {
			settlement.StreamChanges = append(settlement.StreamChanges, m.listStreamChanges(served, short)...)
		}
		for _, report := range served.ReportedService {
			reportsByRelay[report.RelayId] = append(reportsByRelay[report.RelayId], report)
		}
	}
	for _, payment := range settlement.Payments {
		payment.Causes = m.findPaymentCauses(s.ledger.GetRelay(payment.RelayId), payment, reportsByRelay[payment.RelayId])
	}
}

func (m *measurement) findPaymentCauses(r *relay, payment *apiv1.Payment, reports []*statepb.ReportedService) *apiv1.PaymentCauses {
	var causes apiv1.PaymentCauses
	if payment.UnpaidMs > 0 {
		away := set(r.TrackedTime).Clip(m.startMs, m.endMs).Subtract(r.ServingTime).Subtract(m.outages)
		causes.MaintenanceMs = min(payment.UnpaidMs, away.Intersect(r.MaintenanceTime).Count())
		causes.SuspendedMs = min(payment.UnpaidMs, away.Count()) - causes.MaintenanceMs
		causes.SilentMs = payment.UnpaidMs - causes.MaintenanceMs - causes.SuspendedMs
	}
	paid, reportedBefore := m.getUnsettledTime(r).Intersect(r.ServingTime), set(nil)
	for _, report := range reports {
		reportedBefore = reportedBefore.Union(report.SettledTimes)
	}
	paid = paid.Subtract(reportedBefore)
	for _, report := range reports {
		paid = paid.Union(set(report.Times).Subtract(r.SettledTime).Subtract(report.SettledTimes))
	}
	if payment.Amount > 0 {
		causes.BackPaidMs = paid.CountWithin(0, m.startMs)
	}
	if causes.SizeVT() == 0 {
		return nil
	}
	return &causes
}

// listStreamChanges takes the stream's charge if that has a shortfall. Of a relay's causes, the one with the lowest number counts.
func (m *measurement) listStreamChanges(served *stream, short *apiv1.StreamCharge) (changes []*apiv1.StreamChange) {
	causes := map[uint32]apiv1.ReductionCause{}
	addCause := func(cause apiv1.ReductionCause, relayIDs ...uint32) {
		for _, relayID := range relayIDs {
			if relayID != 0 {
				causes[relayID] = min(cause, cmp.Or(causes[relayID], cause))
			}
		}
	}
	addCause(apiv1.ReductionCause_REDUCTION_CAUSE_UNDERFUNDED, slices.Concat(short.GetRelayIds(), short.GetUnpaidRelayIds())...)
	// A relay that is suspended or in maintenance has lost nothing while it has a reservation.
	holderIDs := slices.Clone(served.Record.RelayIds)
	for _, reservation := range served.Reservations {
		holderIDs = append(holderIDs, reservation.RelayId)
	}
	if served.ClosedAtMs >= m.startMs {
		holderIDs = slices.Concat(served.LastRelayIds, served.LastReservedRelayIds)
		addCause(apiv1.ReductionCause_REDUCTION_CAUSE_CLOSED, holderIDs...)
	}
	for _, ended := range served.Tenures {
		switch {
		case set(ended.Times).GetEnd() < m.startMs:
		case !slices.Contains(holderIDs, ended.RelayId):
			addCause(apiv1.ReductionCause_REDUCTION_CAUSE_POSITION_LOST, ended.RelayId)
		case getPositionPay(served.GetPrice()).Cmp(getPositionPay(ended.Price)) < 0:
			addCause(apiv1.ReductionCause_REDUCTION_CAUSE_LOWER_PAY, ended.RelayId)
		}
	}
	relayIDsByCause := map[apiv1.ReductionCause][]uint32{}
	for _, relayID := range slices.Sorted(maps.Keys(causes)) {
		relayIDsByCause[causes[relayID]] = append(relayIDsByCause[causes[relayID]], relayID)
	}
	for _, cause := range slices.Sorted(maps.Keys(relayIDsByCause)) {
		changes = append(changes, &apiv1.StreamChange{StreamId: served.Record.Id, Cause: cause, RelayIds: relayIDsByCause[cause]})
	}
	return changes
}

func getPositionPay(price *statepb.Price) *big.Rat {
	return new(big.Rat).SetFrac(new(big.Int).SetUint64(price.PayPerEpoch), big.NewInt(int64(price.RelayCount)))
}
