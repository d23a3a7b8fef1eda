package evidence

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
)

// Activate converts the records of earlier rules, between two epochs or before the launch. Of the time so far, evidence
// can pay only openTenures.
func (s *Rules) Activate(openTenures []pay.OpenTenure) {
	nowMs, openTimes := s.header.TimeMs, map[uint32]set{}
	for _, open := range openTenures {
		if open.StreamID != 0 {
			addTenure(s.ledger.GetStream(open.StreamID), open.RelayID, open.Times, open.Price)
		}
		openTimes[open.RelayID] = open.Times.Union(openTimes[open.RelayID])
	}
	outages := s.getOutages()
	for _, outage := range s.header.UnobservedPeriods {
		s.header.EvidenceGaps = append(s.header.EvidenceGaps, outage.CloneVT())
	}
	for served := range s.ledger.IterateStreams() {
		for position := range served.PeriodStarts {
			served.PeriodStarts[position] = nowMs
		}
	}
	for r := range s.ledger.IterateRelays() {
		if r.Record.Status != apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN {
			s.activateRelay(r, openTimes[r.Record.Id], outages)
		}
	}
}

// activateRelay treats the last keepalive as a sighting.
func (s *Rules) activateRelay(r *relay, openTime, outages set) {
	past := timeset.New(0, s.header.TimeMs)
	covered := past.Subtract(openTime).Subtract(outages)
	for _, unpaid := range r.Court.GetUnpaidPeriods() {
		covered = covered.Subtract(timeset.New(unpaid.StartedAtMs, unpaid.EndedAtMs))
	}
	if sinceMs := r.Court.GetUnpaidSinceMs(); sinceMs != 0 {
		covered = covered.Clip(0, sinceMs)
	}
	if r.IsTracked() && !r.Record.Absent && !r.AwaitsFirstKeepalive {
		startMs, endMs := s.getSlots().Find(r.HeardAtMs - 1)
		startMs, endMs = s.getSlots().Widen(startMs-1, endMs+1)
		covered = covered.Add(max(0, startMs), endMs)
	}
	r.CoveredTime, r.SettledTime, r.ServingTime = covered, past.Subtract(openTime), past
	s.AddRelay(r)
	s.EndStatusChange(r, s.header.TimeMs)
}

// ActivateRules5 converts the records of rules 4, between two epochs or before the launch.
func (s *Rules) ActivateRules5() {
	outages := s.getOutages()
	for r := range s.ledger.IterateRelays() {
		r.CreditedTime = outages.Clip(0, s.getEpochStartMs(s.header.Epoch))
	}
}
