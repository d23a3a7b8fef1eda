// Package evidence decides paid time under rules 4, as one function of signed evidence:
//
//	paid(relay, stream) = held(relay, stream) ∩ (covered(relay) ∪ reported(relay, stream))
//
// The ledger members' sightings give covered, and the stream's publisher gives reported. Evidence is only ever added, so
// its order does not matter. A settlement pays the difference to the last one. docs/ledger-rules.md has examples.
package evidence

import (
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
)

type (
	relay  = statepb.RelayState
	stream = statepb.StreamState
	set    = timeset.Set
)

// Rules implements pay.Rules, which documents its methods.
type Rules struct {
	ledger              pay.Ledger
	header              *statepb.StateHeader
	parameters          *apiv1.Parameters
	intervalMs, graceMs int64
	presenceIndex       presenceIndex
}

// New returns the rules for a ledger whose records are those of rules 4, or are about to be converted by Activate.
func New(ledger pay.Ledger) *Rules {
	parameters := ledger.GetParameters()
	s := &Rules{
		ledger: ledger, header: ledger.GetHeader(), parameters: parameters,
		intervalMs: genesis.GetPresenceInterval(parameters).Milliseconds(), graceMs: genesis.GetPresenceGrace(parameters).Milliseconds(),
	}
	for r := range ledger.IterateRelays() {
		s.presenceIndex.restore(r)
	}
	return s
}

func (s *Rules) getSlots() timeset.Slots {
	return timeset.NewSlots(s.parameters, s.header.LaunchTimeMs)
}

func (s *Rules) getEpochStartMs(epoch uint64) int64 {
	return s.header.LaunchTimeMs + (int64(epoch)-1)*s.parameters.EpochMs
}

func (s *Rules) AddRelay(r *relay) { s.presenceIndex.add(r) }

func (*Rules) BeginStatusChange(*relay, int64) {}

func (s *Rules) EndStatusChange(r *relay, timeMs int64) (effectiveMs int64) {
	r.TrackedTime = s.switchTime(r.TrackedTime, r.IsTracked(), timeMs)
	r.ServingTime = s.switchTime(r.ServingTime, r.IsServing(), timeMs)
	r.MaintenanceTime = s.switchTime(r.MaintenanceTime, r.Record.Status == apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE, timeMs)
	if r.Record.Status == apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN {
		s.presenceIndex.remove(r)
	}
	return timeMs
}

// switchTime returns times with or without everything from timeMs on.
func (s *Rules) switchTime(times set, isOn bool, timeMs int64) set {
	switch times = s.dropBeforeLaunch(times); {
	case isOn == (times.GetEnd() == timeset.Forever):
		return times
	case isOn:
		return times.Add(timeMs, timeset.Forever)
	}
	return times.Clip(0, timeMs)
}

// dropBeforeLaunch bounds times while no epoch ends.
func (s *Rules) dropBeforeLaunch(times set) set {
	if s.header.Epoch > 0 {
		return times
	}
	return times.DropBefore(s.header.HorizonMs)
}

func (s *Rules) EndPaidSilence(r *relay) (endMs int64) {
	return min(max(set(r.CoveredTime).GetEnd(), r.HeardAtMs), s.header.TimeMs)
}

func (*Rules) SumUndecidedMs(r *relay) int64 { return r.UndecidedMs }

func (*Rules) IsPaid(r *relay) bool { return r.IsServing() && !r.Record.Absent }

func (s *Rules) GetPaidMs(r *relay) int64 {
	return s.countPaidMs(r, s.getEpochStartMs(s.header.Epoch), s.header.TimeMs)
}

func (s *Rules) CountUnpaidMs(r *relay, period *apiv1.DowntimePeriod) int64 {
	return period.EndedAtMs - period.StartedAtMs - s.countPaidMs(r, period.StartedAtMs, period.EndedAtMs)
}

func (s *Rules) countPaidMs(r *relay, startMs, endMs int64) int64 {
	return set(r.CoveredTime).Intersect(r.ServingTime).CountWithin(startMs, min(endMs, s.header.TimeMs))
}

func (s *Rules) CheckInvariants() error {
	areValid := func(sets ...set) bool {
		return !slices.ContainsFunc(sets, func(times set) bool { return !times.IsValid() })
	}
	for r := range s.ledger.IterateRelays() {
		if !areValid(r.CoveredTime, r.SettledTime, r.TrackedTime, r.ServingTime, r.MaintenanceTime, r.CreditedTime) {
			return fmt.Errorf("relay %d has a malformed set of times", r.Record.Id)
		}
		if r.PresenceIndex != 0 && s.presenceIndex.find(r.PresenceIndex) != r {
			return fmt.Errorf("relay %d has presence_index %d, which is too large or another relay's", r.Record.Id, r.PresenceIndex)
		}
	}
	for checked := range s.ledger.IterateStreams() {
		for _, ended := range checked.Tenures {
			if s.ledger.GetRelay(ended.RelayId) == nil || !areValid(ended.Times) || ended.Price.GetRelayCount() == 0 {
				return fmt.Errorf("stream %d: tenure of relay %d has an unknown relay, malformed times or no price", checked.Record.Id, ended.RelayId)
			}
		}
		for _, report := range checked.ReportedService {
			if s.ledger.GetRelay(report.RelayId) == nil || !areValid(report.Times, report.SettledTimes) {
				return fmt.Errorf("stream %d: reported service of relay %d has an unknown relay or malformed times", checked.Record.Id, report.RelayId)
			}
		}
	}
	if slices.ContainsFunc(s.header.EvidenceGaps, func(gap *statepb.UnobservedPeriod) bool { return gap.Period == nil }) {
		return fmt.Errorf("one of %d evidence gaps has no period", len(s.header.EvidenceGaps))
	}
	return nil
}
