package audit

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// A report's weight stands for how much likelier a dropper is to cause it than an honest relay. An ordinary loss
// report about a relay with referenceDeliveries or fewer per epoch weighs 1.
const (
	referenceDeliveries = 30_000.0
	// departureWeight is for sustained loss, and cutOffWeight for a stale head.
	departureWeight = 20
	cutOffWeight    = 200
	// A loss with no delivery weighs 1 for each deliveriesPerWeight that a subscriber receives in an epoch.
	deliveriesPerWeight = 50
	// Every restart makes all subscribers report an outage, so outageWeight is multiplied only by the square root of
	// their number, up to maxOutageReports.
	outageWeight     = 20
	maxOutageReports = 25.0
	// Each recent episode of such reports after the first multiplies it by episodeFactor, up to maxEpisodeCount times.
	episodeFactor   = 8
	maxEpisodeCount = 2
	// A relay with fewer effective subscribers than referenceReporters causes fewer reports, so each weighs more.
	referenceReporters = 20
	// unreportedSuspicion is the suspicion of a relay with one effective subscriber, which may never report. Each
	// further one multiplies it by silenceProbability.
	unreportedSuspicion = 40
	silenceProbability  = 0.6
	// suspicionEpochFraction is the time constant with which suspicion decays.
	suspicionEpochFraction = 0.5
)

// watchedRelay is what a Sentinel knows about one relay.
type watchedRelay struct {
	id                                    protocol.RelayID
	lossWeight, outageCount, episodeCount decayingCount
	// faultSeenAt is when samples last showed sustained loss or a recurring outage.
	faultSeenAt protocol.Timestamp
	// sources made the reports since an audit last discredited them.
	sources map[uint64]struct{}
	// minLossAge is the youngest subscription among those of them that claim loss.
	minLossAge time.Duration
	// hasCutOff is true when one of them claims a stale head.
	hasCutOff bool

	// These come from the last AuditTarget, and are 0 before the first.
	owedDeliveries, subscriberCount, reporterCount float64
	lookedUpAt                                     protocol.Timestamp
	// surveyAt is the time of the next look-up without a report, or 0.
	surveyAt protocol.Timestamp

	// isSelected is true from the time that the relay is queued until its selection ends.
	isSelected bool
	eligibleAt protocol.Timestamp
	// policy is nil unless an audit runs. credit is what the next audit starts with.
	policy *sentinelPolicy
	credit float64
	// availability is the test of the last audit that ended without a record.
	availability *availabilityTest
	// reportedUntil ends the time in which the credit that reports bought is spent quickly.
	reportedUntil protocol.Timestamp
	// agedCost is the estimated cost of recent aged tests, and lastAge the age of the latest.
	agedCost decayingCount
	lastAge  time.Duration
}

func getSuspicionTimeConstant(epochLength time.Duration) time.Duration {
	return scaleDuration(epochLength, suspicionEpochFraction)
}

func (r *watchedRelay) addReport(now protocol.Timestamp, epochLength time.Duration, report Report, credibility float64) {
	timeConstant := getSuspicionTimeConstant(epochLength)
	switch {
	case report.isCutOff():
		r.lossWeight.add(now, timeConstant, credibility*cutOffWeight)
	case report.Unavailable:
		// A restart causes one episode of reports. Later episodes are a sign of recurring outages, or of lateness.
		if r.outageCount.add(now, timeConstant, credibility); credibility > minReportCredibility && now.Sub(r.episodeCount.updatedAt) > epochLength/10 {
			r.episodeCount.add(now, epochLength, 1)
		}
	case report.isSustained() && report.MissedCount > 2:
		r.lossWeight.add(now, timeConstant, credibility*departureWeight)
	case report.isSustained():
		// A loss with no delivery since the last report is ordinary only where subscribers receive few messages.
		weight := min(max(report.getWeight(), r.owedDeliveries/max(1, r.subscriberCount)/deliveriesPerWeight), departureWeight)
		r.lossWeight.add(now, timeConstant, credibility*weight)
	default:
		r.lossWeight.add(now, timeConstant, credibility*report.getWeight()/max(1, r.owedDeliveries/referenceDeliveries))
	}
	if r.sources == nil {
		r.sources, r.minLossAge, r.hasCutOff = map[uint64]struct{}{}, math.MaxInt64, false
	}
	if len(r.sources) < maxSourcesPerSuspect {
		r.sources[report.Source] = struct{}{}
	}
	if report.MissedCount > 0 {
		r.minLossAge, r.hasCutOff = min(r.minLossAge, report.SubscriptionAge), r.hasCutOff || report.Unavailable
	}
}

func (r *watchedRelay) setTarget(now protocol.Timestamp, target *apiv1.AuditTarget) {
	r.owedDeliveries, r.subscriberCount, r.reporterCount, r.lookedUpAt = GetOwedDeliveries(target), countSubscribers(target), countReporters(target), now
}

func (r *watchedRelay) getReportFactor() float64 {
	if r.reporterCount == 0 {
		return 1
	}
	return max(1, referenceReporters/r.reporterCount)
}

// getLossSuspicion is the part of the suspicion that reports of loss cause.
func (r *watchedRelay) getLossSuspicion(now protocol.Timestamp, epochLength time.Duration) float64 {
	return r.getReportFactor() * r.lossWeight.getValue(now, getSuspicionTimeConstant(epochLength))
}

// getSuspicion is proportional to the odds that the relay drops.
func (r *watchedRelay) getSuspicion(now protocol.Timestamp, epochLength time.Duration) float64 {
	timeConstant := getSuspicionTimeConstant(epochLength)
	outageCount := r.outageCount.getValue(now, timeConstant)
	suspicion := r.getLossSuspicion(now, epochLength) +
		outageWeight*math.Pow(episodeFactor, min(max(0, r.episodeCount.getValue(now, epochLength)-1), maxEpisodeCount))*min(outageCount, math.Sqrt(min(outageCount, maxOutageReports)))
	if r.reporterCount > 0 {
		suspicion += unreportedSuspicion * math.Pow(silenceProbability, r.reporterCount-1)
	}
	return suspicion
}

// isConcealmentLikely reports whether subscribers claim a stale head or an outage, which a stale head can cause.
func (r *watchedRelay) isConcealmentLikely(now protocol.Timestamp, epochLength time.Duration) bool {
	return r.hasCutOff || r.outageCount.getValue(now, getSuspicionTimeConstant(epochLength)) > 0.5
}
