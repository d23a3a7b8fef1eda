package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

func (m *Monitor) getScoreTimeConstant() time.Duration {
	return scaleDuration(m.epochLength, scoreEpochFraction)
}

func (m *Monitor) getScore(now protocol.Timestamp, suspect *suspect) float64 {
	return suspect.score.getValue(now, m.getScoreTimeConstant())
}

func (m *Monitor) getCleanCount(now protocol.Timestamp, suspect *suspect) float64 {
	return suspect.cleanAudits.getValue(now, penaltyEpochCount*m.epochLength)
}

// getReportRank orders suspects by their reports.
func (m *Monitor) getReportRank(now protocol.Timestamp, suspect *suspect) float64 {
	// Any outage or overload causes many claims of unavailability, so they add less and less beyond the first two.
	outageCount := suspect.outageDepartures.getValue(now, m.epochLength)
	departureCount := suspect.departures.getValue(now, m.epochLength) - outageCount + min(outageCount, math.Sqrt(2*outageCount))
	lossScore := m.getScore(now, suspect) - suspect.unavailableScore.getValue(now, m.getScoreTimeConstant())
	return max(0, lossScore+departureRank*departureCount) / (1 + m.getCleanCount(now, suspect))
}

// isMostlyUnavailable reports whether most of the suspect's reports claim unavailability rather than loss.
func (m *Monitor) isMostlyUnavailable(now protocol.Timestamp, suspect *suspect) bool {
	return 2*suspect.unavailableScore.getValue(now, m.getScoreTimeConstant()) > m.getScore(now, suspect)
}

// AddReport adds report to the accused's score. It returns false for a source that reports too often or has
// proved wrong. A peer passes the other reports through its ForwardingFilter to the sentinel.
func (m *Monitor) AddReport(now protocol.Timestamp, report Report) bool {
	credibility := m.sources.admitReport(now, report)
	if credibility == 0 {
		return false
	}
	weight := credibility * report.getWeight()
	m.pruneSuspects(now)
	record := m.suspects[report.Accused]
	if record == nil {
		record = &suspect{}
		m.suspects[report.Accused] = record
	}
	if len(record.sources) == 0 {
		record.sources, record.minSubscriptionAge = map[uint64]struct{}{}, math.MaxInt64
	}
	if len(record.sources) < maxSourcesPerSuspect {
		record.sources[report.Source] = struct{}{}
	}
	if !report.Unavailable {
		record.minSubscriptionAge = min(record.minSubscriptionAge, report.SubscriptionAge)
	}
	record.score.add(now, m.getScoreTimeConstant(), weight)
	if report.isDeparture() {
		record.departures.add(now, m.epochLength, credibility)
	}
	if report.isCutOff() {
		record.cutOffs.add(now, m.getScoreTimeConstant(), credibility)
	}
	if report.Unavailable {
		record.outageDepartures.add(now, m.epochLength, credibility)
		record.unavailableScore.add(now, m.getScoreTimeConstant(), weight)
		if record.audit != nil && record.audit.availability.failureCount > 0 && weight > 0.5 {
			record.audit.availability.start(now) // The next outage has begun: return to the full rate.
		}
	}
	if report.isDeparture() && credibility > 0.5 {
		m.role.followDeparture(now, record)
	}
	m.role.addReport(now, record, report, credibility)
	m.queueSuspect(now, report.Accused, record)
	if record.isSelected || record.dueAt != 0 {
		record.peakRank = max(record.peakRank, m.getReportRank(now, record))
	}
	return credibility > 0.1
}
