package state

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
)

// hasOneCounter is true under rules 4: one issuer counts all of a sponsor's subscribers, so each report is a whole audience.
func (s *State) hasOneCounter() bool { return s.rules.version >= 4 }

// recordAudience replaces the audience of an open stream or, under rules 3, one issuer's part of it.
func (s *State) recordAudience(reported *stream, issuerIndex uint32, audience *apiv1.Audience) {
	report := &apiv1.IssuerAudience{
		IssuerIndex: issuerIndex, ReportedAtMs: s.getReportTimeMs(), SubscriberCounts: slices.Clone(audience.SubscriberCounts),
		UnweightedCount: audience.UnweightedCount, WebsocketPercent: audience.WebsocketPercent, CoveredPercent: audience.CoveredPercent,
	}
	home, others := s.splitAudience(reported.Record)
	if s.hasOneCounter() {
		others, reported.Record.UnweightedCoveredCounts = nil, slices.Clone(audience.UnweightedCoveredCounts)
	}
	if !s.rules.sumsIssuerAudiences || s.hasOneCounter() || issuerIndex == home.IssuerIndex {
		home, reported.Record.AudienceReportedAtMs = report, report.ReportedAtMs
	} else {
		others = append(slices.DeleteFunc(others, func(other *apiv1.IssuerAudience) bool { return other.IssuerIndex == issuerIndex }), report)
	}
	s.setAudience(reported, home, others)
}

// expireAudiences sums the reports of a stream again, because some may no longer be current.
func (s *State) expireAudiences(reported *stream) {
	if len(reported.Record.IssuerAudiences) > 0 {
		home, others := s.splitAudience(reported.Record)
		s.setAudience(reported, home, others)
	}
}

func (s *State) splitAudience(record *apiv1.Stream) (home *apiv1.IssuerAudience, others []*apiv1.IssuerAudience) {
	issuerCount := len(lookUp(s.sponsors, record.SponsorId).Services.GetIssuerAddresses())
	return protocol.SplitAudience(record, record.Id%uint32(max(1, issuerCount)))
}

// reassignAudiences precedes a change to issuerCount issuers, and changes no sum. A report stays with its issuer, or goes
// to the stream's new home if that issuer is removed.
func (s *State) reassignAudiences(owner *sponsor, issuerCount uint32) {
	if !s.rules.sumsIssuerAudiences || s.hasOneCounter() || issuerCount == 0 || int(issuerCount) == len(owner.Services.GetIssuerAddresses()) {
		return
	}
	for _, id := range owner.streamIDs {
		record := lookUp(s.streams, id).Record
		if len(record.SubscriberCounts) == 0 {
			continue
		}
		previousHome, others := s.splitAudience(record)
		var home *apiv1.IssuerAudience
		record.IssuerAudiences = nil
		for _, report := range append(others, previousHome.CloneVT()) {
			switch {
			case len(report.SubscriberCounts) == 0:
			case report.IssuerIndex < issuerCount && report.IssuerIndex != record.Id%issuerCount:
				record.IssuerAudiences = append(record.IssuerAudiences, report)
			case home == nil:
				home = report
			default:
				home = mergeAudiences(home, report, addCounts)
			}
		}
		if home != nil {
			home.IssuerIndex, home.WebsocketPercent = record.Id%issuerCount, record.WebsocketPercent
			record.IssuerAudiences = append(record.IssuerAudiences, home)
		}
	}
}

// getAudienceTimeMs returns when the issuer of report last sent or confirmed it.
func (s *State) getAudienceTimeMs(record *apiv1.Stream, report *apiv1.IssuerAudience) int64 {
	if heartbeatsMs := lookUp(s.sponsors, record.SponsorId).IssuerHeartbeatsMs; report.IssuerIndex < uint32(len(heartbeatsMs)) {
		return max(report.ReportedAtMs, heartbeatsMs[report.IssuerIndex])
	}
	return report.ReportedAtMs
}

// setAudience sums the current reports. The subscribers of an issuer that has stopped move to the others, so an expired
// report of the home issuer is only a lower bound until its leases have ended, and any other is deleted.
func (s *State) setAudience(reported *stream, home *apiv1.IssuerAudience, others []*apiv1.IssuerAudience) {
	record := reported.Record
	isCurrent := func(report *apiv1.IssuerAudience) bool { return s.isReportCurrent(s.getAudienceTimeMs(record, report)) }
	others = slices.DeleteFunc(others, func(other *apiv1.IssuerAudience) bool {
		return !isCurrent(other) || sumCounts(other.SubscriberCounts) == 0 && other.UnweightedCount == 0
	})
	total := home
	if record.IssuerAudiences = nil; len(others) > 0 {
		record.IssuerAudiences, total = append(others, home), others[0].CloneVT()
		for _, other := range others[1:] {
			total = mergeAudiences(total, other, addCounts)
		}
		if isCurrent(home) {
			total = mergeAudiences(total, home, addCounts)
		} else if s.header.TimeMs-s.getAudienceTimeMs(record, home) <= genesis.GetMaxLeaseDuration(protocol.GetEpochLength(s.parameters)).Milliseconds() {
			total = mergeAudiences(total, home, func(left, right uint32) uint32 { return max(left, right) })
		}
		total.WebsocketPercent = averageWebSocketPercent(record.IssuerAudiences)
	}
	record.UnweightedSubscriberCount, record.WebsocketPercent, record.CoveredPercent = total.UnweightedCount, total.WebsocketPercent, total.CoveredPercent
	s.setTraffic(reported, record.MessagesPerEpoch, total.SubscriberCounts)
}

// mergeAudiences modifies neither argument. right has as many positions as left, or none.
func mergeAudiences(left, right *apiv1.IssuerAudience, mergeCounts func(uint32, uint32) uint32) *apiv1.IssuerAudience {
	merged := &apiv1.IssuerAudience{
		SubscriberCounts: slices.Clone(left.SubscriberCounts), UnweightedCount: mergeCounts(left.UnweightedCount, right.UnweightedCount),
		CoveredPercent: min(100, mergeCounts(left.CoveredPercent, right.CoveredPercent)),
	}
	for position, count := range right.SubscriberCounts {
		merged.SubscriberCounts[position] = mergeCounts(merged.SubscriberCounts[position], count)
	}
	return merged
}

func averageWebSocketPercent(reports []*apiv1.IssuerAudience) uint32 {
	var totalCount, weightedSum uint64
	for _, report := range reports {
		count := sumCounts(report.SubscriberCounts)
		totalCount, weightedSum = totalCount+count, weightedSum+count*uint64(report.WebsocketPercent)
	}
	return uint32(weightedSum / max(1, totalCount))
}

func addCounts(left, right uint32) uint32 { return left + min(right, math.MaxUint32-left) }

func sumCounts(counts []uint32) (totalCount uint64) {
	for _, count := range counts {
		totalCount += uint64(count)
	}
	return totalCount
}
