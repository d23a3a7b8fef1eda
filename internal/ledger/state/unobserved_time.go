package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// A gap between two seals that is longer than the presence grace is unobserved: the ledger was down, or was restored
// from a backup, or its clock jumped. That time is neither paid nor counted as a relay's absence. A stream's publisher
// knows which relays took its traffic, and its ReportService adds that time to the current epoch's pay.

// getUnobservedEndMs returns 0 when there is no recent unobserved period. The result is after the ledger time while
// seals catch up with a long outage.
func (s *State) getUnobservedEndMs() int64 {
	if periods := s.header.UnobservedPeriods; len(periods) > 0 {
		return periods[len(periods)-1].GetPeriod().GetEndMs()
	}
	return 0
}

// isGapUnobserved judges the time from the last seal to nowMs. A ledger that fails repeatedly seals rounds without
// recording keepalives, so any late seal counts if it would leave a present relay unpaid.
func (s *State) isGapUnobserved(nowMs int64) bool {
	delayMs := nowMs - s.header.TimeMs - s.parameters.RoundMs
	return delayMs > s.getGraceMs() || delayMs > s.parameters.RoundMs && slices.ContainsFunc(s.relays, func(r *relay) bool {
		return r.presence != nil && s.needsKeepaliveAt(r, nowMs)
	})
}

// needsKeepaliveAt reports whether a gap from the last seal to nowMs outlasts the pay for the relay's last keepalive.
func (s *State) needsKeepaliveAt(r *relay, nowMs int64) bool {
	isOverdue := s.header.TimeMs > s.getMissedKeepaliveMs(r) || nowMs-r.HeardAtMs-s.parameters.RoundMs > s.getGraceMs()
	return r.AwaitsContact || isOverdue && nowMs > s.getPaidSilenceEndMs(r)
}

// recordUnobservedTime runs before the ledger time advances towards nowMs.
func (s *State) recordUnobservedTime(nowMs int64) {
	header := s.header
	if s.getUnobservedEndMs() <= header.TimeMs {
		if !s.isGapUnobserved(nowMs) || header.LaunchTimeMs == 0 || nowMs <= header.LaunchTimeMs {
			return
		}
		period := &apiv1.Period{StartMs: max(header.TimeMs, header.LaunchTimeMs)}
		header.UnobservedPeriods = append(header.UnobservedPeriods, &statepb.UnobservedPeriod{Period: period})
	}
	last := header.UnobservedPeriods[len(header.UnobservedPeriods)-1]
	last.Period.EndMs, last.LastRound = max(last.Period.EndMs, nowMs), header.SealedRound+s.countRounds(2*s.getServiceReportDelayMs()+s.parameters.EpochMs)
}

// advanceTime moves the ledger time forward to timeMs. Pay clocks skip unobserved time, and stay stopped until the
// relay's next keepalive shows that it outlived the outage, unless its last one still covers that time.
func (s *State) advanceTime(timeMs int64) {
	if endMs := min(timeMs, s.getUnobservedEndMs()); endMs > s.header.TimeMs {
		var covered []*relay
		for _, r := range s.relays {
			if s.rules.decidesSilenceOnContact {
				s.advanceConfirmedClock(r, s.header.TimeMs)
			}
			if r.isPaid() {
				s.endPaidTime(r, s.header.TimeMs)
				if !s.needsKeepaliveAt(r, s.getUnobservedEndMs()) {
					covered = append(covered, r)
				}
			}
			r.AwaitsContact = r.isTracked()
		}
		s.advanceAllClocks()
		for _, r := range s.relays {
			r.ClockAtMs = endMs
		}
		for _, r := range covered {
			r.AwaitsContact = false
		}
	}
	s.header.TimeMs = max(s.header.TimeMs, timeMs)
	s.advanceReturningClocks()
}

// getServiceReportDelayMs is enough time for a publisher to reconnect and report.
func (s *State) getServiceReportDelayMs() int64 { return s.parameters.EpochMs/4 + s.getGraceMs() }

// awaitsServiceReports holds rebalancing back, because under rules 2 a report counts only for a position's present holder.
func (s *State) awaitsServiceReports() bool {
	endMs := s.getUnobservedEndMs()
	return endMs != 0 && s.header.TimeMs < endMs+s.getServiceReportDelayMs()
}

func (s *State) expireUnobservedPeriods() {
	s.header.UnobservedPeriods = slices.DeleteFunc(s.header.UnobservedPeriods, func(unobserved *statepb.UnobservedPeriod) bool {
		return s.header.SealedRound > unobserved.LastRound && s.header.TimeMs-unobserved.Period.EndMs > s.parameters.EpochMs
	})
}

// countUnobservedMs returns the unobserved time from startMs up to endMs.
func (s *State) countUnobservedMs(startMs, endMs int64) (unobservedMs int64) {
	for _, unobserved := range s.header.UnobservedPeriods {
		if overlapStartMs, overlapEndMs := max(startMs, unobserved.Period.StartMs), min(endMs, unobserved.Period.EndMs); overlapStartMs < overlapEndMs {
			unobservedMs += overlapEndMs - overlapStartMs
		}
	}
	return unobservedMs
}

// reportService ignores a stream that the signer or the relay is not on, because the publisher's routes may be older
// than the ledger's, or, after a restore, newer.
func (s *State) reportService(signer identity.PublicKey, records []*apiv1.ServiceRecord) error {
	if err := s.checkPublisher(signer); err != nil && !s.awaitsReportOfReplacedKey(signer) {
		return err
	}
	if err := checkBatchSize("records", len(records)); err != nil {
		return err
	}
	for _, record := range records {
		for _, streamID := range record.StreamIds {
			if served := lookUp(s.streams, streamID); served != nil && s.isServiceWitness(served, signer) {
				s.creditService(served, record)
			}
		}
	}
	return nil
}

func (s *State) creditService(served *stream, record *apiv1.ServiceRecord) {
	s.creditEndedService(served, record)
	position := slices.Index(served.Record.RelayIds, record.RelayId)
	if position < 0 || record.RelayId == 0 {
		return
	}
	startMs, endMs := max(record.Period.GetStartMs(), served.getCreditedUntil(position)), min(record.Period.GetEndMs(), s.getUnobservedEndMs())
	if s.creditUnobservedTime(served, record.RelayId, startMs, endMs, nil) {
		s.keepSkippedService(served, record.RelayId, served.getCreditedUntil(position), startMs, served.getPrice())
		served.setCreditedUntil(position, endMs)
	}
}

// creditUnobservedTime reports whether there is any from startMs up to endMs. A nil price is the current one.
func (s *State) creditUnobservedTime(served *stream, relayID uint32, startMs, endMs int64, price *statepb.Price) bool {
	if s.countUnobservedMs(startMs, endMs) == 0 {
		return false
	}
	r := lookUp(s.relays, relayID)
	if s.rules.pricesServiceByEpoch {
		startMs = s.creditSettledEpochs(served, r, startMs, endMs, price)
	}
	s.creditCurrentEpoch(served, r, startMs, endMs, price)
	return true
}

func (s *State) creditCurrentEpoch(served *stream, r *relay, startMs, endMs int64, price *statepb.Price) {
	if servedMs := s.countUnobservedMs(startMs, endMs); servedMs > 0 {
		served.addEndedPeriod(r.Record.Id, servedMs, price)
		served.ReportedServiceMs += servedMs
		s.recordReportedService(s.ensureSponsorPay(r, served.Record.SponsorId), startMs, endMs)
	}
}

func (t *stream) getCreditedUntil(position int) int64 {
	if position < len(t.CreditedUntilMs) {
		return t.CreditedUntilMs[position]
	}
	return 0
}

func (t *stream) setCreditedUntil(position int, timeMs int64) {
	t.CreditedUntilMs = resizeList(t.CreditedUntilMs, len(t.Record.RelayIds))
	t.CreditedUntilMs[position] = timeMs
}
