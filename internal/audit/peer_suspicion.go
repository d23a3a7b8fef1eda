package audit

import (
	"math"
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// The loss score is divided by the suspect's reporters over reportersPerLossDivisor, within the two limits.
	reportersPerLossDivisor        = 10
	minLossDivisor, maxLossDivisor = 0.2, 3
	// mediumLossWeight is the weight of a report that an honest relay causes seldom; see getPeerLossWeight.
	mediumLossWeight = 0.4
	// maxStaggeredReporters is the audience above which enough peers reach their thresholds.
	maxStaggeredReporters = 50
	// corroboratedLossScore takes strong reports from two or three sources.
	corroboratedLossScore = 2.5
	// A check waits staggerEpochFraction for each multiple of its probability that the threshold lacks.
	staggerEpochFraction = 0.15
	// outageCheckCount peers would start a check if each subscriber's report of unavailability reached an honest one.
	// All but one in restartDiscount of them stop when the first sample fails too.
	outageCheckCount = 40
	restartDiscount  = 4
	// repeatedOutageWeight multiplies a report of unavailability that comes too late for the first one's outage.
	repeatedOutageWeight = 8
)

// suspect is what a PeerMonitor knows about one reported relay.
//
// Hundreds of peers hear about one dropper, each once or twice, and a few checks are enough. Each peer therefore
// draws a secret threshold, and divides its scores by the number of reports that the suspect's audience sends to all.
type suspect struct {
	id          protocol.RelayID
	epochLength time.Duration
	// The scores decay over an epoch, and cover the reports since the last check.
	lossScore, outageScore decayingCount
	// threshold is uniform in (0, 1], or 0 before the first of these reports.
	threshold float64
	sources   map[uint64]struct{}
	// claimsCutOff is true once one of them claimed a stale head, and claimsRepeatedOutage once a credible one came
	// too late for the outage of an earlier report.
	claimsCutOff, claimsRepeatedOutage bool
	// claimsOnlyGaps is true while all of them show short gaps among delivered messages, as steady loss causes.
	claimsOnlyGaps bool
	cleanChecks    decayingCount
	// firstOutageAt is the first of the recent reports of unavailability.
	firstOutageAt, lastReportAt protocol.Timestamp
	// subscriberCount and reporterCount are 0 until the AuditTarget has been read. See countReporters.
	subscriberCount, reporterCount float64

	// dueAt is when a queued suspect may be checked; 0 when it is not queued. eligibleAt is the earliest next dueAt.
	dueAt, eligibleAt protocol.Timestamp
	// isSelected is true from SelectSuspect until the selection ends.
	isSelected bool
	expense    *checkExpense
	audit      *Audit
	// check is the policy of the last check, and earlierMisses what it saw when it asked for another.
	check         *checkPolicy
	earlierMisses faultSpan
}

// getPeerLossWeight is 1 or more for a report that an honest relay hardly ever causes. A single gap is far more often an
// honest relay's than a dropper's, and counts only when few messages came with it.
func getPeerLossWeight(report Report) float64 {
	switch isHeavy := report.getLossFraction() > heavyLossFraction; {
	case report.isCutOff():
		return 2 // Only the subscribers that are cut off report.
	case isHeavy && report.MissedCount > 2:
		return 1
	case report.MissedCount > maxSteadyMissCount, report.MissedCount > 2 && report.getLossFraction() > 2*HonestLossFraction,
		isHeavy && report.MissedCount == 2, report.MissedCount == 1 && report.ReceivedCount == 0:
		return mediumLossWeight
	case isHeavy:
		return 0.03
	default:
		return 0.002
	}
}

func (s *suspect) addReport(now protocol.Timestamp, report Report, credibility float64, random *rand.Rand) {
	if s.threshold == 0 {
		s.threshold, s.sources, s.claimsOnlyGaps = 1-random.Float64(), map[uint64]struct{}{}, true
	}
	if len(s.sources) < maxSourcesPerSuspect {
		s.sources[report.Source] = struct{}{}
	}
	s.lastReportAt, s.claimsCutOff = now, s.claimsCutOff || report.isCutOff()
	s.claimsOnlyGaps = s.claimsOnlyGaps && !report.Unavailable && report.showsShortGaps()
	if !report.Unavailable || report.isCutOff() {
		s.lossScore.add(now, s.epochLength, credibility*getPeerLossWeight(report))
		return
	}
	if s.firstOutageAt == 0 || now.Sub(s.firstOutageAt) > 2*s.epochLength {
		s.firstOutageAt = now
	}
	// A restart causes all of its reports at once.
	if now.Sub(s.firstOutageAt) > max(s.epochLength/20, 3*time.Second) {
		s.claimsRepeatedOutage = s.claimsRepeatedOutage || credibility > 0.25
		credibility *= repeatedOutageWeight
	}
	s.outageScore.add(now, s.epochLength, credibility)
}

// addOwnLoss makes the suspect need another check.
func (s *suspect) addOwnLoss(now protocol.Timestamp) {
	s.threshold, s.sources, s.lastReportAt = math.SmallestNonzeroFloat32, map[uint64]struct{}{}, now
	s.lossScore.add(now, s.epochLength, 1)
	s.earlierMisses = s.check.misses
}

func (s *suspect) resetScores() {
	s.lossScore, s.outageScore, s.threshold, s.sources, s.claimsCutOff = decayingCount{}, decayingCount{}, 0, nil, false
	s.claimsOnlyGaps, s.claimsRepeatedOutage = false, false
	s.earlierMisses = faultSpan{}
}

func (s *suspect) setAudience(target *apiv1.AuditTarget) {
	s.subscriberCount, s.reporterCount = countSubscribers(target), countReporters(target)
}

// getProbabilities returns the probabilities with which the reports of loss and of unavailability start a check.
func (s *suspect) getProbabilities(now protocol.Timestamp) (loss, outage float64) {
	discount := math.Pow(2, -min(3, s.cleanChecks.getValue(now, penaltyEpochCount*s.epochLength)))
	loss = s.lossScore.getValue(now, s.epochLength) / min(max(minLossDivisor, s.reporterCount/reportersPerLossDivisor), maxLossDivisor)
	outage = s.outageScore.getValue(now, s.epochLength) / max(2, s.subscriberCount/outageCheckCount)
	return discount * loss, discount * outage
}

func (s *suspect) getRank(now protocol.Timestamp) float64 {
	loss, outage := s.getProbabilities(now)
	return loss + outage/restartDiscount
}

func (s *suspect) claimsLoss(now protocol.Timestamp) bool {
	loss, outage := s.getProbabilities(now)
	return loss > outage/restartDiscount
}

// getCheckTime returns when the reports justify a check, or Never. Strong reports of loss that leave a peer below
// its threshold only delay its check, which then adds backing to a case that is still without a jury.
func (s *suspect) getCheckTime() protocol.Timestamp {
	loss, outage := s.getProbabilities(s.lastReportAt)
	switch shortfall := s.threshold / (loss + outage); {
	case s.threshold == 0:
		return Never
	case shortfall <= 1:
		return s.lastReportAt
	case shortfall <= maxLossDivisor && s.lossScore.value >= mediumLossWeight && s.reporterCount <= maxStaggeredReporters:
		return s.lossScore.updatedAt.Add(scaleDuration(s.epochLength, (shortfall-1)*staggerEpochFraction))
	default:
		return Never
	}
}

// getUrgency classifies the check that the suspect needs.
func (s *suspect) getUrgency(now protocol.Timestamp) urgency {
	switch {
	case s.lossScore.getValue(now, s.epochLength) >= corroboratedLossScore, s.claimsRepeatedOutage:
		return urgencyCorroborated
	case s.claimsLoss(now):
		return urgencyLoss
	default:
		return urgencyOutage
	}
}

// needsOutageCheck reports whether a check continues when the suspect is down, as every relay is when it restarts.
func (s *suspect) needsOutageCheck(now protocol.Timestamp) bool { return s.getRank(now) >= s.threshold }
