package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// A sample or a handshake without a route may show a fault of the auditor. It supports an accusation and a suspension.
// A claim or a vote to eject uses only the others, which this file calls routed.

// maxConfirmingDials fit into the second half of the deadline.
const maxConfirmingDials = 4

// NewMissingRouteAccusation returns a sponsor's accusation of a relay to which attemptCount handshakes had no route.
func NewMissingRouteAccusation(accused protocol.RelayID, attemptCount uint32) *apiv1.TransactionBody {
	return &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SubmitSentinelRecord{SubmitSentinelRecord: &apiv1.SentinelRecord{
		AccusedId: uint32(accused), Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true,
		Samples: &apiv1.SampleSummary{SampleCount: attemptCount, UnavailableCount: attemptCount, Hint: &apiv1.SamplingHint{IsTotal: true, IsMostlyDown: true}},
	}}}
}

// retryMissingRoute follows a failed dial that was to confirm an outage. If the outage began with a route and this dial had
// none, the sample dials again before confirmAt. It lacks a route unless a later dial has one and fails too.
func (s *Sample) retryMissingRoute(now time.Time) {
	if s.outage.beganWithoutRoute {
		return
	}
	if s.awaitsRoutedDial, s.LacksRoute = s.LacksRoute, false; s.awaitsRoutedDial {
		s.outage.redialAt = now.Add(s.timing.Deadline / 2 / maxConfirmingDials)
	}
}

// getRoutedPeriod returns the part of the proof's downtime that routed samples show, or nil. The ledger dates its suspicion from it.
func (p proof) getRoutedPeriod(epochLength time.Duration) *apiv1.DowntimePeriod {
	routed := p.sampler.history.excludeMissingRoutes().estimateDowntime(p.class, p.downtime.firstAt, p.downtime.lastAt, epochLength)
	if routed.failedCount == 0 {
		return nil
	}
	return routed.encodePeriod()
}

// excludeMissingRoutes returns a copy without the failures that lacked a route. Their time counts as no downtime, and
// they split no outage.
func (h availabilityHistory) excludeMissingRoutes() (routed availabilityHistory) {
	for _, observed := range h {
		if !observed.lacksRoute {
			routed = append(routed, observed)
		} else if len(routed) > 0 {
			previous := &routed[len(routed)-1]
			previous.unknownAt = subscribercore.GetEarliest(previous.unknownAt, observed.at)
		}
	}
	return routed
}

// getRoutedView returns a copy of the sampler for estimates and replays.
func (s *sampler) getRoutedView() *sampler {
	routed := *s
	routed.history = s.history.excludeMissingRoutes()
	return &routed
}

// separateMissingRoutes follows each sample with downtime. Once the routed samples prove downtime, the seat keeps only those.
func (s *seat) separateMissingRoutes(now time.Time, sample *Sample, epochLength time.Duration) {
	w := &s.watch
	if !sample.LacksRoute {
		s.routedFailureAt = now
	}
	w.includesMissingRoutes = w.includesMissingRoutes || sample.LacksRoute && w.provingSampler == nil
	if w.includesMissingRoutes && !sample.LacksRoute {
		routed := sample.sampler.getRoutedView()
		if logValue := routed.replayEvidence(classPath, time.Time{}, 0); logValue >= s.logThreshold {
			w.includesMissingRoutes, w.isIntermittent, w.partitionEndsAt, s.pausedUntil = false, false, time.Time{}, time.Time{}
			estimate := routed.history.estimateDowntime(classPath, time.Time{}, now, epochLength)
			s.followProof(proof{sampler: sample.sampler, logValue: logValue, downtime: estimate}, epochLength)
		}
	}
	if s.lacksRoute && !w.includesMissingRoutes {
		sample.sampler.history = sample.sampler.history.excludeMissingRoutes()
	}
}

// applyRoutedHandshake takes a handshake without a route as inconclusive. Other handshakes may have used up the
// surveys, so the first routed outages get their own.
func (s *seat) applyRoutedHandshake(now time.Time, result HandshakeEnded, epochLength time.Duration) {
	routed := &s.routedReachability
	routed.hasControls, result.IsInconclusive = s.reachability.hasControls, result.IsInconclusive || result.LacksRoute
	routed.observeAttempt(now, result, epochLength)
	switch {
	case result.IsReachable:
		routed.outage, s.missingRouteCount = downtime{}, 0
	case result.LacksRoute:
		s.missingRouteCount++
	case result.IsControlReachable:
		s.missingRouteCount = 0
		if routed.extendOutage(now); routed.outage.failedCount == 1 && routed.surveyCount < minConclusiveCount {
			routed.surveyCount++
			s.reachability.needsSurvey = s.reachability.needsSurvey || s.lacksRoute && !s.isScreening()
		}
	}
}

// lacksEveryRoute needs more than a few handshakes in a row, which any rate of failed lookups soon produces.
func (s *seat) lacksEveryRoute(now time.Time, epochLength time.Duration) bool {
	return s.missingRouteCount >= minConclusiveCount && !s.hasRecentRoutedFailure(now, epochLength)
}

// hasRecentRoutedFailure does not count the time in which the seat's samples pause.
func (s *suspect) hasRecentRoutedFailure(now time.Time, epochLength time.Duration) bool {
	return !s.routedFailureAt.IsZero() && min(now.Sub(s.routedFailureAt), now.Sub(s.pausedUntil)) < rules.GetDowntimeWatch(epochLength)
}

// selectBallotEvidence returns a copy of the seat with only its routed evidence, if that proves downtime. It returns the
// seat itself otherwise, and while the accused has no route at all, unless the routed evidence ejects.
func (s *seat) selectBallotEvidence(now time.Time, epochLength time.Duration) *seat {
	if !s.lacksRoute {
		return s
	}
	routed := *s
	routed.isRoutedView = true
	routed.reachability.outage, routed.reachability.longestOutage = s.routedReachability.outage, s.routedReachability.longestOutage
	if s.watch.includesMissingRoutes {
		routed.watch = downtimeWatch{}
	}
	summary := routed.summarizeDowntime(now, epochLength)
	if summary == nil || s.lacksEveryRoute(now, epochLength) && !court.ExceedsExcuse(s.record, s.record.GetPriorDowntime(), summary, epochLength) {
		return s
	}
	return &routed
}

// awaitsRoutedProof reports whether routed samples have failed too, and more of them may still prove downtime.
func (s *seat) awaitsRoutedProof(now time.Time, epochLength time.Duration) bool {
	w := &s.watch
	return w.includesMissingRoutes && w.provingSampler != nil && !s.lacksEveryRoute(now, epochLength) &&
		slices.ContainsFunc(w.provingSampler.history, func(observed availability) bool { return observed.failure != nil && !observed.lacksRoute })
}
