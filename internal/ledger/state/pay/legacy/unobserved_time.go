package legacy

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// A gap between two seals that is longer than the presence grace is unobserved: the ledger was down, or was restored
// from a backup, or its clock jumped. That time is neither paid nor counted as a relay's absence. A stream's publisher
// knows which relays took its traffic, and its ReportService adds that time to the current epoch's pay.

func (s *Rules) FindOutage(nowMs int64) (startMs int64, isOutage bool) {
	return s.header.TimeMs, s.isGapUnobserved(nowMs)
}

// isGapUnobserved judges the time from the last seal to nowMs. A ledger that fails repeatedly seals rounds without
// recording keepalives, so any late seal counts if it would leave a present relay unpaid.
func (s *Rules) isGapUnobserved(nowMs int64) bool {
	delayMs := nowMs - s.header.TimeMs - s.parameters.RoundMs
	return delayMs > s.graceMs || delayMs > s.parameters.RoundMs && slices.ContainsFunc(s.listRelays(), func(r *relay) bool {
		return isPresent(r) && s.needsKeepaliveAt(r, nowMs)
	})
}

// needsKeepaliveAt reports whether a gap from the last seal to nowMs outlasts the pay for the relay's last keepalive.
func (s *Rules) needsKeepaliveAt(r *relay, nowMs int64) bool {
	isOverdue := s.header.TimeMs > s.getMissedKeepaliveMs(r) || nowMs-r.HeardAtMs-s.parameters.RoundMs > s.graceMs
	return r.AwaitsContact || isOverdue && nowMs > s.getPaidSilenceEndMs(r)
}

// AdvanceTime moves the ledger time forward to timeMs. Pay clocks skip unobserved time, and stay stopped until the
// relay's next keepalive shows that it outlived the outage, unless its last one still covers that time.
func (s *Rules) AdvanceTime(timeMs int64) {
	if endMs := min(timeMs, s.ledger.GetUnobservedEndMs()); endMs > s.header.TimeMs {
		var covered []*relay
		for r := range s.ledger.IterateRelays() {
			if s.version >= 3 {
				s.advanceConfirmedClock(r, s.header.TimeMs)
			}
			if isPaid(r) {
				s.endPaidTime(r, s.header.TimeMs)
				if !s.needsKeepaliveAt(r, s.ledger.GetUnobservedEndMs()) {
					covered = append(covered, r)
				}
			}
			r.AwaitsContact = r.IsTracked()
		}
		s.advanceAllClocks()
		for r := range s.ledger.IterateRelays() {
			r.ClockAtMs = endMs
		}
		for _, r := range covered {
			r.AwaitsContact = false
		}
	}
	s.header.TimeMs = max(s.header.TimeMs, timeMs)
	s.advanceReturningClocks()
}

func (s *Rules) RecordService(served *stream, record *apiv1.ServiceRecord) {
	s.creditEndedService(served, record)
	position := slices.Index(served.Record.RelayIds, record.RelayId)
	if position < 0 || record.RelayId == 0 {
		return
	}
	startMs, endMs := max(record.Period.GetStartMs(), getCreditedUntil(served, position)), min(record.Period.GetEndMs(), s.ledger.GetUnobservedEndMs())
	if s.creditUnobservedTime(served, record.RelayId, startMs, endMs, nil) {
		s.keepSkippedService(served, record.RelayId, getCreditedUntil(served, position), startMs, served.GetPrice())
		setCreditedUntil(served, position, endMs)
	}
}

// creditUnobservedTime reports whether there is any from startMs up to endMs. A nil price is the current one.
func (s *Rules) creditUnobservedTime(served *stream, relayID uint32, startMs, endMs int64, price *statepb.Price) bool {
	if s.ledger.CountUnobservedMs(startMs, endMs) == 0 {
		return false
	}
	r := s.ledger.GetRelay(relayID)
	if s.version >= 3 {
		startMs = s.creditSettledEpochs(served, r, startMs, endMs, price)
	}
	s.creditCurrentEpoch(served, r, startMs, endMs, price)
	return true
}

func (s *Rules) creditCurrentEpoch(served *stream, r *relay, startMs, endMs int64, price *statepb.Price) {
	if servedMs := s.ledger.CountUnobservedMs(startMs, endMs); servedMs > 0 {
		served.AddEndedPeriod(r.Record.Id, servedMs, price)
		served.ReportedServiceMs += servedMs
		s.recordReportedService(s.ledger.EnsureSponsorPay(r, served.Record.SponsorId), startMs, endMs)
	}
}

func getCreditedUntil(t *stream, position int) int64 {
	if position < len(t.CreditedUntilMs) {
		return t.CreditedUntilMs[position]
	}
	return 0
}

func setCreditedUntil(t *stream, position int, timeMs int64) {
	t.CreditedUntilMs = append(t.CreditedUntilMs, make([]int64, len(t.Record.RelayIds))...)[:len(t.Record.RelayIds)]
	t.CreditedUntilMs[position] = timeMs
}

func (s *Rules) ListReportablePeriods() (periods []*apiv1.Period) {
	for _, unobserved := range s.header.UnobservedPeriods {
		periods = append(periods, unobserved.Period.CloneVT())
	}
	return periods
}
