package evidence

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
)

// A position's present tenure starts at its period_starts. Ended ones stay until a settlement finds them behind the horizon.

func (s *Rules) StartTenure(served *stream, position int, _ *relay) {
	served.PeriodStarts[position] = s.header.TimeMs
}

func (s *Rules) EndTenure(served *stream, position int, r *relay) {
	if s.header.Epoch > 0 {
		addTenure(served, r.Record.Id, timeset.New(served.PeriodStarts[position], s.header.TimeMs), served.GetPrice())
	}
}

func (s *Rules) EndPrice(served *stream) {
	for position, relayID := range served.Record.RelayIds {
		if r := s.ledger.GetRelay(relayID); r != nil {
			s.EndTenure(served, position, r)
			s.StartTenure(served, position, r)
		}
	}
}

// addTenure keeps one element for each relay and price, however often that relay leaves and returns.
func addTenure(served *stream, relayID uint32, times set, price *statepb.Price) {
	index := slices.IndexFunc(served.Tenures, func(ended *statepb.Tenure) bool { return ended.RelayId == relayID && ended.Price.EqualVT(price) })
	if index >= 0 {
		served.Tenures[index].Times = times.Union(served.Tenures[index].Times)
	} else if len(times) > 0 {
		served.Tenures = append(served.Tenures, &statepb.Tenure{RelayId: relayID, Times: times, Price: price})
	}
}

func (s *Rules) getHeldTime(served *stream, relayID uint32) (times set) {
	if position := slices.Index(served.Record.RelayIds, relayID); position >= 0 {
		times = timeset.New(served.PeriodStarts[position], s.header.TimeMs)
	}
	for _, ended := range served.Tenures {
		if ended.RelayId == relayID {
			times = times.Union(ended.Times)
		}
	}
	return times
}

// findReport returns nil when the publisher has reported no service of the relay.
func findReport(served *stream, relayID uint32) *statepb.ReportedService {
	for _, report := range served.ReportedService {
		if report.RelayId == relayID {
			return report
		}
	}
	return nil
}

// RecordService widens the period to whole slots, which bounds the number of stored intervals.
func (s *Rules) RecordService(served *stream, record *apiv1.ServiceRecord) {
	r, minTimeMs := s.ledger.GetRelay(record.RelayId), max(s.header.HorizonMs, s.header.LaunchTimeMs)
	startMs, endMs := max(record.Period.GetStartMs(), minTimeMs), min(record.Period.GetEndMs(), s.header.TimeMs)
	if r == nil || s.header.Epoch == 0 || startMs >= endMs || set(r.CoveredTime).CountWithin(startMs, endMs) == endMs-startMs {
		return
	}
	startMs, endMs = s.getSlots().Widen(startMs, endMs)
	times := s.getHeldTime(served, record.RelayId).Clip(max(startMs, minTimeMs), endMs).Subtract(r.CoveredTime).Subtract(r.SettledTime)
	if report := findReport(served, record.RelayId); report != nil {
		report.Times = times.Union(report.Times)
	} else if len(times) > 0 {
		served.ReportedService = append(served.ReportedService, &statepb.ReportedService{RelayId: record.RelayId, Times: times})
	}
}

func (s *Rules) CountServedMs(served *stream) (servedMs int64) {
	if s.header.Epoch == 0 {
		return 0
	}
	epochStartMs := s.getEpochStartMs(s.header.Epoch)
	for position, relayID := range served.Record.RelayIds {
		servedMs += set(s.ledger.GetRelay(relayID).GetCoveredTime()).CountWithin(max(served.PeriodStarts[position], epochStartMs), s.header.TimeMs)
	}
	for _, ended := range served.Tenures {
		for startMs, endMs := range set(ended.Times).IterateIntervals() {
			servedMs += set(s.ledger.GetRelay(ended.RelayId).CoveredTime).CountWithin(max(startMs, epochStartMs), endMs)
		}
	}
	for _, report := range served.ReportedService {
		servedMs += set(report.Times).Count() - set(report.SettledTimes).Count()
	}
	return servedMs
}
