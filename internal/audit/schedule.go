package audit

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// outageRun consecutive failures show an outage, in contrast to single late messages.
	outageRun = 3
	// After an outage the samples only watch for the next, which a window of outageWindowFactor shows as well, sooner
	// and for fewer messages.
	outageWindowFactor = 0.25
	// recentSampleCount covers the samples that open while a failure waits for the stream's deadline.
	recentSampleCount = 48
)

// scheduleRule parameterizes a schedule.
type scheduleRule struct {
	// initialSampleCount samples are fast whatever their results.
	initialSampleCount int
	// minFastPeriod is the least time for which sampling is fast after a miss.
	minFastPeriod time.Duration
	// witnessCount is the number of samples after a failure that have a witness.
	witnessCount int
}

// schedule is the part of a samplingPolicy that peers, screening seats and jurors share. It follows the episodes of
// loss and the outages, and selects each sample's variant.
type schedule struct {
	rule        scheduleRule
	epochLength time.Duration
	startedAt   protocol.Timestamp
	// rate is the result of getRate, which a policy updates with each sample.
	rate float64

	openedCount int
	// missCount counts at most one miss in a sample. failureCount counts only witnessed failures.
	missCount, failureCount, unwitnessedFailureCount int
	// The current episode of loss began at episodeStartAt. Its last miss was recorded at lastMissAt.
	episodeStartAt, lastMissAt protocol.Timestamp
	// lastFailureAt and lastServedAt are opening times.
	lastFailureAt, lastServedAt protocol.Timestamp
	// recent ascends by opening time, because results arrive out of order.
	recent []recentSample
	// outageStartAt is the start of the last run of failures, and outageEndAt that run's last failure.
	outageStartAt, outageEndAt protocol.Timestamp
	// lateCount is the number of single failures since that run. witnessCredit further samples have a witness.
	lateCount     int
	witnessCredit int
	// emptyRun counts consecutive windows without a message.
	emptyRun int
}

type recentSample struct {
	openedAt  protocol.Timestamp
	isFailure bool
}

func newSchedule(rule scheduleRule, epochLength time.Duration, now protocol.Timestamp) schedule {
	return schedule{rule: rule, epochLength: epochLength, startedAt: now, episodeStartAt: now}
}

func (s *schedule) getRate() float64 { return s.rate }

func (s *schedule) getElapsedEpochs(instant protocol.Timestamp) float64 {
	return countEpochs(s.startedAt, instant, s.epochLength)
}

// getDecayingRate returns the rate that takes sampleCount samples in the time that the audit has run so far. It sees
// the first recurrence of a periodic fault equally well at any period.
func (s *schedule) getDecayingRate(now protocol.Timestamp, sampleCount float64) float64 {
	return sampleCount / max(1e-9, s.getElapsedEpochs(now))
}

// isLosing reports whether an episode of loss may still last. The longer it has lasted, the longer a pause that it
// survives: random loss then rarely ends it, and a short period of total loss ends it soon.
func (s *schedule) isLosing(now protocol.Timestamp) bool {
	return s.openedCount < s.rule.initialSampleCount ||
		now.Sub(s.lastMissAt) < max(s.rule.minFastPeriod, scaleDuration(s.lastMissAt.Sub(s.episodeStartAt), 0.6))
}

// isFailing reports whether no sample was served since the last failure.
func (s *schedule) isFailing() bool { return s.lastFailureAt > s.lastServedAt }

// hasJustFailed reports whether an outage may have begun.
func (s *schedule) hasJustFailed(now protocol.Timestamp) bool {
	return s.isFailing() && now.Sub(s.lastFailureAt) < s.epochLength/40
}

// isInOutage reports whether the latest samples are a run of failures.
func (s *schedule) isInOutage() bool { return s.outageEndAt > s.lastServedAt }

// expectsOutage reports whether the accused's last faults were an outage, rather than loss or late messages.
func (s *schedule) expectsOutage() bool {
	return s.outageEndAt > 0 && s.lateCount == 0 && s.lastMissAt.Sub(s.outageEndAt) < s.epochLength/20
}

// prepareVariant gives the sample a witness, a cross-check or a short window.
func (s *schedule) prepareVariant(audit *Audit, request *SampleRequest) {
	// When only a witness has seen a failure, it may be a stale head, which a cross-check proves to be a miss.
	isOnlyWitnessed, fraction := s.unwitnessedFailureCount == 0, witnessedFraction
	switch {
	case s.isFailing() && !isOnlyWitnessed:
		fraction = 1
	case audit.concealedCount > 0:
		fraction = 0
	case s.expectsOutage() && !isOnlyWitnessed:
		fraction, request.windowFactor = 0, outageWindowFactor
	case s.witnessCredit > 0 && !isOnlyWitnessed:
		fraction = 1
	case s.witnessCredit > 0:
		fraction = 0.5
	case s.emptyRun >= emptyRunLimit:
		fraction = emptyWitnessedFraction
	}
	request.Witnessed = audit.random.Float64() < fraction
	request.CrossChecked = !request.Witnessed && request.windowFactor == 1 && (audit.needsCrossCheck() || (s.failureCount > 0 && isOnlyWitnessed))
	s.openedCount, s.witnessCredit = s.openedCount+1, max(0, s.witnessCredit-1)
}

func (s *schedule) recordOutcome(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	switch result.Outcome {
	case OutcomeMissed:
		if pause := now.Sub(max(s.lastMissAt, s.startedAt)); pause > max(s.epochLength/10, s.lastMissAt.Sub(s.episodeStartAt)) {
			s.episodeStartAt = now
		}
		s.missCount, s.lastMissAt, s.emptyRun, s.witnessCredit = s.missCount+1, now, 0, s.witnessCredit/2
		s.recordAvailability(request.OpenedAt, false)
	case OutcomeUnavailable:
		if request.Witnessed {
			s.failureCount++
		} else {
			s.unwitnessedFailureCount++
		}
		s.witnessCredit = s.rule.witnessCount
		s.recordAvailability(request.OpenedAt, true)
	case OutcomeServed:
		if s.emptyRun++; result.DeliveredCount > 0 {
			s.emptyRun = 0
		}
		// An empty window does not end an outage that only a witness can see.
		if result.DeliveredCount > 0 || s.unwitnessedFailureCount > 0 {
			s.recordAvailability(request.OpenedAt, false)
		}
	case OutcomeInconclusive:
	}
}

// recordAvailability inserts a sample into recent, and classifies a failure by the run that it is part of.
func (s *schedule) recordAvailability(openedAt protocol.Timestamp, isFailure bool) {
	if len(s.recent) == recentSampleCount {
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	first, _ := slices.BinarySearchFunc(s.recent, openedAt, func(sample recentSample, target protocol.Timestamp) int { return cmp.Compare(sample.openedAt, target) })
	s.recent = slices.Insert(s.recent, first, recentSample{openedAt: openedAt, isFailure: isFailure})
	if !isFailure {
		s.lastServedAt = max(s.lastServedAt, openedAt)
		return
	}
	s.lastFailureAt = max(s.lastFailureAt, openedAt)
	last := first
	for first > 0 && s.recent[first-1].isFailure {
		first--
	}
	for last+1 < len(s.recent) && s.recent[last+1].isFailure {
		last++
	}
	switch isAfterOutage := openedAt.Sub(s.outageEndAt) > s.epochLength/20; {
	case last-first+1 >= outageRun:
		if (isAfterOutage && first > 0) || s.outageEndAt == 0 {
			s.outageStartAt = s.recent[first].openedAt
		}
		s.outageEndAt, s.lateCount = max(s.outageEndAt, s.recent[last].openedAt), 0
	case isAfterOutage && !s.isFailing():
		s.lateCount++
	}
}

func (s *schedule) discardFailures() {
	s.failureCount, s.unwitnessedFailureCount, s.lastFailureAt, s.outageEndAt, s.recent = 0, 0, 0, 0, nil
}

func (s *schedule) completeSummary(summary *apiv1.SampleSummary) {
	summary.MissCount, summary.UnavailableCount = uint32(s.missCount), uint32(s.failureCount)
}
