package evidence

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// Evidence counts from the horizon on, which follows the ledger time by a grace and never moves back. A gap is a time for
// which the members' sightings may be incomplete. It asks the publishers for reports, and holds the horizon back meanwhile.

func (s *Rules) BeginSeal(nowMs int64) {
	if s.header.LaunchTimeMs == 0 || nowMs <= s.header.LaunchTimeMs {
		return
	}
	// A shared outage may be one of the ledger's API. It shows a grace after its start, which the horizon has not passed.
	isSharedOutage := s.header.LastOutageRound != 0 && s.header.LastOutageRound+1 == s.header.SealedRound
	if s.header.RulesVersion >= 5 {
		var maxRoundCount uint64
		maxRoundCount, isSharedOutage = s.ledger.FindSharedOutage()
		s.pauseGaps(maxRoundCount)
	}
	if isSharedOutage && s.getGapEndMs() <= s.header.TimeMs {
		s.addGap(s.header.HorizonMs, s.header.TimeMs+s.parameters.EpochMs/2, nowMs)
	}
	if startMs, isOutage := s.FindOutage(nowMs); isOutage {
		s.RecordOutage(startMs, nowMs)
	}
}

// pauseGaps counts this round toward the expiry of no gap, because the publishers may be cut off too. maxRoundCount bounds that
// for each gap, or repeated outages would hold the horizon, and with it the refunds, back for ever.
func (s *Rules) pauseGaps(maxRoundCount uint64) {
	for _, gap := range s.header.EvidenceGaps {
		if gap.PausedRoundCount < maxRoundCount {
			gap.PausedRoundCount, gap.LastRound = gap.PausedRoundCount+1, gap.LastRound+1
		}
	}
}

// RecordOutage precedes the state's listing of the time from startMs up to endMs as unobserved. The relays have a grace to reconnect.
func (s *Rules) RecordOutage(startMs, endMs int64) {
	s.addGap(startMs, endMs+s.graceMs, endMs)
	endMs = min(endMs, s.getEpochStartMs(s.header.Epoch))
	if max(s.header.RulesVersion, s.header.NextRulesVersion) >= 5 { // An earlier call has corrected the time that is already listed.
		startMs = max(startMs, s.ledger.GetUnobservedEndMs())
	}
	for r := range s.ledger.IterateRelays() {
		if !r.IsTracked() || r.Record.Absent {
			continue
		}
		// The last settlement has listed the outage's start as undecided, if that lies in its epoch.
		r.CarriedUnpaidMs -= set(r.ServingTime).Subtract(r.SettledTime).Subtract(r.CreditedTime).CountWithin(startMs, endMs)
		if r.HeardRound == r.ContactRound { // Once for each silence, or late rounds would hide it.
			s.ledger.RestartGrace(r)
		}
	}
}

// getOutages returns the listed unobserved time.
func (s *Rules) getOutages() (outages set) {
	for _, outage := range s.header.UnobservedPeriods {
		outages = outages.Add(outage.Period.StartMs, outage.Period.EndMs)
	}
	return outages
}

func (s *Rules) getGapEndMs() int64 {
	if gaps := s.header.EvidenceGaps; len(gaps) > 0 {
		return gaps[len(gaps)-1].Period.EndMs
	}
	return 0
}

// addGap lists the gap until the ledger has run for one and a half epochs and a grace after it.
func (s *Rules) addGap(startMs, endMs, nowMs int64) {
	if startMs = max(startMs, s.getGapEndMs(), s.header.LaunchTimeMs); startMs < endMs {
		s.header.EvidenceGaps = append(s.header.EvidenceGaps, &statepb.UnobservedPeriod{
			Period:    &apiv1.Period{StartMs: startMs, EndMs: endMs},
			LastRound: s.header.SealedRound + s.ledger.CountRounds(max(0, endMs-nowMs)+s.parameters.EpochMs*3/2+s.graceMs),
		})
	}
}

// FindOutage disregards a stop of all nodes that is short enough for sightings to cover it. The nodes lose their reports of
// the last seal's slot and the one before it. So an outage starts with the last seal's slot, which those would cover. It
// continues the previous outage if no whole slot lies between that one and the lost reports.
func (s *Rules) FindOutage(nowMs int64) (startMs int64, isOutage bool) {
	startMs, _ = s.getSlots().Find(s.header.TimeMs)
	lostFromMs, _ := s.getSlots().Find(startMs - 1)
	if reportedFromMs, _ := s.getSlots().Find(lostFromMs - 1); s.ledger.GetUnobservedEndMs() > max(0, reportedFromMs) {
		startMs = min(startMs, s.ledger.GetUnobservedEndMs())
	}
	return startMs, nowMs-s.header.TimeMs-s.parameters.RoundMs > s.intervalMs
}

func (s *Rules) AdvanceTime(timeMs int64) {
	s.header.TimeMs = max(s.header.TimeMs, timeMs)
	openFromMs := s.header.TimeMs
	if gaps := s.header.EvidenceGaps; len(gaps) > 0 {
		openFromMs = min(openFromMs, gaps[0].Period.StartMs)
	}
	s.header.HorizonMs = max(s.header.HorizonMs, openFromMs-s.graceMs-2*s.parameters.RoundMs)
}

func (s *Rules) EndSeal() {
	// The second condition disregards the rounds that only catch up with an outage.
	s.header.EvidenceGaps = slices.DeleteFunc(s.header.EvidenceGaps, func(gap *statepb.UnobservedPeriod) bool {
		return s.header.SealedRound > gap.LastRound && s.header.TimeMs-gap.Period.EndMs > s.parameters.EpochMs
	})
	s.header.OpenSlots = slices.DeleteFunc(s.header.OpenSlots, func(slot *statepb.OpenSlot) bool {
		_, endMs := s.getSlots().Find(slot.StartMs)
		return endMs <= s.header.HorizonMs
	})
}

func (s *Rules) ListReportablePeriods() (periods []*apiv1.Period) {
	var gaps set
	for _, gap := range s.header.EvidenceGaps {
		gaps = gaps.Add(gap.Period.StartMs, gap.Period.EndMs)
	}
	for startMs, endMs := range gaps.IterateIntervals() {
		periods = append(periods, &apiv1.Period{StartMs: startMs, EndMs: endMs})
	}
	return periods
}
