package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// A late seal can show an outage: the ledger was down, or was restored from a backup, or its clock jumped. That time is
// unobserved. It is no relay's absence, and the publishers report who served in it.

// getUnobservedEndMs returns 0 when there is no recent unobserved period. The result is after the ledger time while
// seals catch up with a long outage.
func (s *State) getUnobservedEndMs() int64 {
	if periods := s.header.UnobservedPeriods; len(periods) > 0 {
		return periods[len(periods)-1].GetPeriod().GetEndMs()
	}
	return 0
}

// recordUnobservedTime runs before the ledger time advances towards nowMs.
func (s *State) recordUnobservedTime(nowMs int64) {
	startMs, isOutage := s.header.TimeMs, true
	if s.getUnobservedEndMs() <= s.header.TimeMs {
		startMs, isOutage = s.pay.FindOutage(nowMs)
		isOutage = isOutage && s.header.LaunchTimeMs != 0 && nowMs > s.header.LaunchTimeMs
	}
	if isOutage {
		s.listUnobservedTime(startMs, nowMs)
	}
}

// listUnobservedTime extends the last period if that ends after the ledger time, or already reaches endMs.
func (s *State) listUnobservedTime(startMs, endMs int64) {
	header := s.header
	if s.getUnobservedEndMs() <= header.TimeMs && s.getUnobservedEndMs() < endMs {
		period := &apiv1.Period{StartMs: max(startMs, s.getUnobservedEndMs(), header.LaunchTimeMs)}
		header.UnobservedPeriods = append(header.UnobservedPeriods, &statepb.UnobservedPeriod{Period: period})
	}
	last := header.UnobservedPeriods[len(header.UnobservedPeriods)-1]
	last.Period.EndMs, last.LastRound = max(last.Period.EndMs, endMs), header.SealedRound+s.countRounds(2*s.getServiceReportDelayMs()+s.parameters.EpochMs)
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
			served := lookUp(s.streams, streamID)
			if served == nil {
				continue
			}
			if endMs := s.findReportableEnd(served, signer); endMs >= record.Period.GetEndMs() && endMs != 0 {
				s.pay.RecordService(served.StreamState, record)
			} else if endMs != 0 {
				period := &apiv1.Period{StartMs: record.Period.StartMs, EndMs: endMs}
				s.pay.RecordService(served.StreamState, &apiv1.ServiceRecord{RelayId: record.RelayId, Period: period})
			}
		}
	}
	return nil
}
