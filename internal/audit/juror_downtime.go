package audit

import (
	"cmp"
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// failuresPerEpoch is twice what a proof needs, and leaves few gaps in the estimate of a long outage.
const failuresPerEpoch = 40.0

// downtimeWatch is what a seat has seen of the accused's downtime in samples.
type downtimeWatch struct {
	// provingSampler is the first whose evidence showed more downtime than the allowance.
	provingSampler *sampler
	logValue       float64
	// partitionEndsAt is set once the evidence has shown that without any two runs of failures. The accused can then be
	// honest only if it is cut off from some of its streams, and that is excused until this time.
	partitionEndsAt time.Time
	// isIntermittent is true once no outage, partition or restart explains the evidence.
	isIntermittent bool
	// includesMissingRoutes is true from a failure without a route until the other failures alone prove downtime.
	includesMissingRoutes bool
	// Of the sampleCount samples, failedCount had downtime, and servedCount others got a batch.
	sampleCount, failedCount, servedCount float64
}

func (w *downtimeWatch) addSample(sample *Sample) {
	if w.sampleCount++; sample.getDowntimeLoss() > 0 {
		w.failedCount++
	} else if sample.delivered.frames > 0 {
		w.servedCount++
	}
}

// testIntermittence follows each failure. Each of its proofs omits an honest relay's excused failures, so their errors
// together stay within that of one.
func (w *downtimeWatch) testIntermittence(logThreshold float64, epochLength time.Duration) {
	current := w.provingSampler
	if current == nil || w.isIntermittent {
		return
	}
	if w.partitionEndsAt.IsZero() {
		if current.replayEvidence(classPath, time.Time{}, excusedRunCount) < logThreshold {
			return
		}
		w.partitionEndsAt = current.history[len(current.history)-1].at.Add(rules.GetExcusedOutage(epochLength))
	}
	w.isIntermittent = current.replayWithoutPartition(classPath, time.Time{}) >= logThreshold ||
		current.replayEvidence(classPath, w.partitionEndsAt, excusedRunCount-1) >= logThreshold
}

// followHint gives all of the e-value's weight to the hinted samples. It must precede the seat's first sample.
func (s *seat) followHint(hint *apiv1.SamplingHint, epochLength time.Duration) {
	if s.focus.sampler = &s.samplers[freshSampler]; hint.GetIsAged() {
		s.focus.sampler = &s.samplers[agedSampler]
	}
	s.focus.sampler.setHint(hint, epochLength)
	// The pace starts from what the hint implies.
	s.watch.failedCount, s.watch.sampleCount = minConclusiveCount, minConclusiveCount
	if !hint.GetIsMostlyDown() {
		s.watch.sampleCount /= rules.EjectedLoss
		s.watch.servedCount = s.watch.sampleCount - s.watch.failedCount
	}
	if hint.GetIsAged() && !hint.GetSparesBackups() { // No feed starts earlier, so no test needs to.
		s.allowances.startedAt = s.allowances.startedAt.Add(scaleDuration(epochLength, windowClasses[agedSampler].ageEpochs))
	}
	weights := [measureCount]float64{measureAnchored: 0.5, measureOpening: 0.5}
	if hint.GetIsTotal() {
		weights = [measureCount]float64{measureOpening: 1}
	}
	s.focus.sampler.evidence = &evidence{weights: weights, isBrief: true}
}

// followProof confines the seat's further samples to the sampler that has proved downtime.
func (s *seat) followProof(found proof, epochLength time.Duration) {
	s.watch.provingSampler, s.watch.logValue, s.focus.sampler = found.sampler, found.logValue, found.sampler
	found.sampler.setHint(cmp.Or(found.sampler.hint, found.sampler.describeFailures(found.downtime)), epochLength)
}

// summarizeDowntime returns the summary of a ballot of downtime, or nil if neither samples nor handshakes prove any.
func (s *seat) summarizeDowntime(now time.Time, epochLength time.Duration) *apiv1.SampleSummary {
	w, found := &s.watch, proof{class: classPath, downtime: s.reachability.longestOutage}
	if w.provingSampler != nil {
		sampled := w.provingSampler.history.estimateDowntime(classPath, time.Time{}, now, epochLength)
		if w.isIntermittent || sampled.total >= found.downtime.total {
			found = proof{class: classPath, logValue: w.logValue, downtime: sampled, sampler: w.provingSampler}
		}
	}
	if found.downtime.failedCount == 0 {
		return nil
	}
	found.isIntermittent = w.isIntermittent
	return s.summarizeSamples(now, found)
}

// paceSamples spends the budget in one epoch, because a longer test is charged a second allowance. It spends less on a
// relay that is mostly down, and nothing while only time can complete a proof. Each failure postpones the vote.
func (s *seat) paceSamples(now time.Time, hasFailed bool, epochLength time.Duration) {
	w, share, failureCount := s.watch, 1.0, failuresPerEpoch
	age := scaleDuration(epochLength, windowClasses[s.focus.sampler.index].ageEpochs)
	if s.awaitsRoutedProof(now, epochLength) { // Failures without a route bring that proof no closer.
		failureCount, s.pausedUntil = math.Inf(1), time.Time{}
	} else if w.isIntermittent {
		s.pausedUntil = s.getNextUsefulTime(epochLength).Add(-age)
		share = min(share, s.budget.fill*epochLength.Seconds()/rules.GetDowntimeWatch(epochLength).Seconds())
	} else if s.focus.sampler.isEmphasizing {
		// Both proofs and the excuse between them must fit into the voting period.
		failureCount = math.Inf(1)
		if !w.partitionEndsAt.IsZero() {
			s.pausedUntil = w.partitionEndsAt.Add(-age)
		}
	} else if w.failedCount <= w.servedCount {
		failureCount *= max(1, s.budget.capacity.messages/rules.DowntimeSeatMessages) // A larger budget buys speed.
	}
	if s.failedCounts[classPath]+s.failedCounts[classDeclared] > 0 {
		share *= s.costs.getRateFactor()
	}
	s.focus.messagesPerEpoch, s.focus.samplesPerEpoch = share*s.budget.capacity.messages, failureCount*max(1, w.sampleCount)/w.failedCount
	if hasFailed {
		s.voteAt = now.Add(max(0, s.pausedUntil.Sub(now)) + age + rules.GetDowntimeWatch(epochLength))
	}
}

// getNextUsefulTime returns the time from which a failure adds to a proof of intermittent downtime. That needs one failure
// after the excused outage, and another more than a restart later.
func (s *seat) getNextUsefulTime(epochLength time.Duration) time.Time {
	excusedUntil := time.UnixMilli(s.record.GetSuspectedSinceMs()).Add(rules.GetExcusedOutage(epochLength))
	for _, observed := range s.watch.provingSampler.history {
		if observed.failure != nil && observed.at.After(excusedUntil) {
			return observed.at.Add(rules.GetExcusedRestart(epochLength))
		}
	}
	return excusedUntil
}

// isExhausted reports whether a seat that follows downtime can learn nothing more.
func (s *seat) isExhausted() bool {
	return s.focus.sampler != nil && s.runningCount+len(s.unverified) == 0 && s.reachability.outage.failedCount == 0 &&
		s.budget.fill < s.budget.getShare(s.focus.sampler.meanCost)
}

// hasLongOutage reports whether a verdict is due on an outage that is still excused. It suspends an unreachable relay, and
// records the outage's start, after which a few samples of any later jury can eject.
func (s *seat) hasLongOutage(summary *apiv1.SampleSummary, epochLength time.Duration) bool {
	watch := rules.GetDowntimeWatch(epochLength)
	return s.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_SAMPLE && s.reachability.outage.total >= watch ||
		len(s.record.GetPriorDowntime()) == 0 && s.watch.partitionEndsAt.IsZero() && summary.GetDowntime().GetDownMs() >= watch.Milliseconds()
}
