// Package legacy decides paid time under rules 1 to 3, from the order of rounds and presence reports. It is frozen: every
// decision, its faults included, is in recorded histories.
package legacy

import (
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

type (
	relay  = statepb.RelayState
	stream = statepb.StreamState
)

// Ledger adds the steps of a keepalive, which these rules interleave with the pay clock.
type Ledger interface {
	pay.Ledger
	// BeginContact and EndContact enclose the record of a keepalive that arrived in round.
	BeginContact(r *relay)
	EndContact(r *relay, round uint64)
	EndAbsence(r *relay, returnedAtMs int64)
	ReclaimPositions(r *relay)
}

// Rules implements pay.Rules, which documents its methods.
type Rules struct {
	ledger              Ledger
	version             uint32
	header              *statepb.StateHeader
	parameters          *apiv1.Parameters
	intervalMs, graceMs int64
}

// New returns the rules of version, which is 1 to 3.
func New(ledger Ledger, version uint32) *Rules {
	parameters := ledger.GetParameters()
	return &Rules{
		ledger: ledger, version: version, header: ledger.GetHeader(), parameters: parameters,
		intervalMs: genesis.GetPresenceInterval(parameters).Milliseconds(), graceMs: genesis.GetPresenceGrace(parameters).Milliseconds(),
	}
}

func (s *Rules) listRelays() []*relay { return slices.Collect(s.ledger.IterateRelays()) }

func (s *Rules) BeginSeal(nowMs int64) {
	if nowMs-s.header.TimeMs > s.parameters.RoundMs+interruptionDelayMs {
		s.RecordInterruption()
	}
	if nowMs-s.header.TimeMs > 2*s.parameters.RoundMs {
		s.excuseDueKeepalives(nowMs)
	}
	s.limitPendingReturns(nowMs)
}

func (s *Rules) EndSeal() {
	s.header.PendingReturns = nil
	s.expireInterruptions()
}

func (s *Rules) AddRelay(r *relay) { r.ClockAtMs = s.header.TimeMs }

func (s *Rules) BeginStatusChange(r *relay, timeMs int64) { s.advanceConfirmedClock(r, timeMs) }

func (s *Rules) EndStatusChange(r *relay, timeMs int64) (effectiveMs int64) {
	s.decideTimeAfterStatusChange(r)
	return min(timeMs, r.ClockAtMs)
}

func (s *Rules) StartTenure(served *stream, position int, r *relay) {
	s.advanceConfirmedClock(r, s.header.TimeMs)
	served.PeriodStarts[position] = getPaidMsAt(r, s.header.TimeMs)
	if endMs := s.ledger.GetUnobservedEndMs(); endMs != 0 {
		setCreditedUntil(served, position, endMs)
	}
}

func (s *Rules) EndTenure(served *stream, position int, r *relay) {
	s.keepUnreportedService(served, position)
	s.advanceConfirmedClock(r, s.header.TimeMs)
	if paidMs := r.PaidMs - served.PeriodStarts[position]; paidMs > 0 && s.header.Epoch > 0 {
		served.AddEndedPeriod(r.Record.Id, paidMs, nil)
	}
}

func (s *Rules) EndEpoch() { s.expireInterruptedTime() }

func (s *Rules) MeasureEpoch() pay.MeasureService {
	s.closeClocks()
	s.expireReclaimableTime()
	paidMsByRow := []int64{0}
	for r := range s.ledger.IterateRelays() {
		paidMsByRow = append(paidMsByRow, r.PaidMs)
	}
	return func(charged *stream, holderRows []int32, holderMs []int64) (updateRelays func()) {
		for position := range charged.Record.RelayIds {
			holderMs[position] = paidMsByRow[holderRows[position]] - charged.PeriodStarts[position]
		}
		return nil
	}
}

func (s *Rules) ListReserves(closed []*stream) []uint64 {
	reserves, undecidedPay := make([]uint64, len(closed)), s.sumUndecidedPay()
	for index, current := range closed {
		if reserved := undecidedPay[current.Record.Id]; s.awaitsReportOf(current) || reserved > 0 {
			reserves[index] = protocol.AddSaturating(reserved, s.sumUnreportedPay(current))
		}
	}
	return reserves
}

func (s *Rules) StartEpoch() {
	for r := range s.ledger.IterateRelays() {
		r.ClockAtMs = s.header.TimeMs
	}
}

func (s *Rules) StartStreamEpoch(served *stream) {
	clear(served.PeriodStarts)
	s.expireUnreportedService(served)
	if len(s.header.UnobservedPeriods) == 0 || served.Record.Status != apiv1.StreamStatus_STREAM_STATUS_OPEN {
		served.CreditedUntilMs = nil
	}
}

func (s *Rules) IsPaid(r *relay) bool { return isPaid(r) }

func (s *Rules) GetPaidMs(r *relay) int64 { return r.PaidMs }

func (s *Rules) CountUnpaidMs(r *relay, period *apiv1.DowntimePeriod) int64 {
	unpaidMs := s.ledger.CountUnobservedMs(period.StartedAtMs, period.EndedAtMs)
	for _, unpaid := range r.Court.GetUnpaidPeriods() {
		unpaidMs += court.GetOverlapMs(period, unpaid.StartedAtMs, unpaid.EndedAtMs)
	}
	// The suspension that follows a verdict leaves the undecided time, and that after a missed keepalive, unpaid.
	for _, undecided := range r.Undecided {
		unpaidMs += court.GetOverlapMs(period, undecided.Period.StartMs, undecided.Period.EndMs)
	}
	sinceMs := max(r.ClockAtMs, s.getMissedKeepaliveMs(r))
	if r.Court.GetUnpaidSinceMs() != 0 {
		sinceMs = r.Court.UnpaidSinceMs
	} else if r.AwaitsContact {
		sinceMs = r.ClockAtMs
	}
	return unpaidMs + court.GetOverlapMs(period, sinceMs, period.EndedAtMs)
}

func (s *Rules) CountServedMs(served *stream) (servedMs int64) {
	for position, relayID := range served.Record.RelayIds {
		if holder := s.ledger.GetRelay(relayID); holder != nil && s.header.Epoch > 0 {
			servedMs += getPaidMsAt(holder, s.header.TimeMs) - served.PeriodStarts[position]
		}
	}
	for _, ended := range served.EndedPeriods {
		servedMs += ended.PaidMs
	}
	return servedMs
}

func (s *Rules) CheckInvariants() error {
	for checked := range s.ledger.IterateStreams() {
		for _, unreported := range checked.UnreportedService {
			if s.ledger.GetRelay(unreported.RelayId) == nil || unreported.Period == nil || unreported.Price != nil && unreported.Price.RelayCount == 0 {
				return fmt.Errorf("stream %d: unreported service of relay %d has an unknown relay, no period or a price with relay_count 0",
					checked.Record.Id, unreported.RelayId)
			}
		}
	}
	for r := range s.ledger.IterateRelays() {
		for _, undecided := range slices.Concat(r.ExcusedTime, r.Undecided, r.ReclaimableTime) {
			if undecided.Period == nil || slices.ContainsFunc(undecided.Streams, func(held *statepb.StreamPrice) bool {
				return s.ledger.GetStream(held.StreamId) == nil || held.Price.GetRelayCount() == 0
			}) {
				return fmt.Errorf("relay %d: undecided time of epoch %d has no period, an unknown stream or a price with relay_count 0", r.Record.Id, undecided.Epoch)
			}
		}
	}
	return nil
}

func (*Rules) RecordCauses(*apiv1.Settlement) {}
