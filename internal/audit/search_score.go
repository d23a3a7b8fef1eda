package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// This file turns a sentinel's samples into the observations of the tests of search.go. Failures that have one cause are one observation.

// addSampleScore applies the part of a sample's result that it has not applied before.
func (s *suspect) addSampleScore(sample *Sample) {
	if sample.skipCount > 0 {
		s.hasPartialLoss = sample.delivered.frames > 0
	}
	if s.population == nil {
		return
	}
	index, epochLength, now := sample.sampler.index, sample.timing.EpochLength, sample.endedAt
	failedCount, servedCount := sample.skipCount-sample.counted.skipCount, sample.delivered.frames-sample.counted.frameCount
	isUnauthenticatedSkip := sample.isUnauthenticatedSkip()
	if isUnauthenticatedSkip {
		failedCount++
	}
	if index == freshSampler && s.isSteady { // Fresh samples carry the proof while the budget is low.
		s.addObservations(now, rapidSampler, failedCount, servedCount, epochLength)
	}
	if !sample.isProgress && sample.delivered.frames == 0 && !sample.hasLoss() { // The price stays bounded on a relay without traffic.
		servedCount = 1 / windowClasses[freshSampler].meanMessages
	}
	isLongSkip := index != rapidSampler && sample.skipCount > 0 && (sample.hasLongRun || sample.isOverdue)
	switch {
	case sample.isProgress && sample.isOverdue && !sample.counted.isOverdue: // Its class is not known yet.
		if s.hasOverdueSample, failedCount, servedCount = true, 1, 0; s.tests[index].score >= failureScore/2 {
			return
		}
	case sample.getDowntimeLoss() > 0 && !isUnauthenticatedSkip:
		if index == rapidSampler {
			s.addObservations(now, index, 0, sample.window.meanMessages, epochLength)
			index = freshSampler
		}
		t, isRefusal := &s.tests[index], sample.outage.fault == subscribercore.FaultDisconnected
		if !isRefusal || t.failureRun == 0 || t.score < 0 { // Refusals in a row are one outage, and so one observation.
			s.addObservations(now, index, 1, 0, epochLength)
		}
		t.failureRun, t.hasOutage, s.wasRefused = t.failureRun+1, true, isRefusal
		return
	case isLongSkip: // A poor link rarely causes one, so two confirm.
		s.hasConcealedSkip = s.hasConcealedSkip || index == freshSampler
		failedCount, servedCount = min(1, failedCount)*confirmingScore/2/failureScore, 0
	case s.countsBatches(index):
	case sample.isProgress:
		return
	default:
		lostCount := sample.getLoss(classRelay) + sample.getDowntimeLoss()
		failedCount, servedCount = lostCount/max(1, lostCount+sample.delivered.messages), min(1, max(servedCount, sample.delivered.frames))
	}
	if failedCount > 0 && sample.delivered.frames > 0 && !isLongSkip && !s.isSteady && s.tests[rapidSampler].refutations[allegesSkips].count > 0 {
		if now.Sub(s.partialLossAt) < typicalRoundTrip { // A poor link loses one batch for several subscriptions at once.
			failedCount = 0
		}
		s.partialLossAt = now
	}
	if t := &s.tests[index]; sample.delivered.frames > 0 {
		if index == freshSampler && t.failureRun >= minConclusiveCount && (s.wasRefused || s.outageEpochs > 0) { // The outage has ended, and explains its reports.
			t.isRunning, t.score, t.confirmedUntil, s.allegedShares[allegesOutage].perEpoch = false, 0, time.Time{}, 0
		}
		t.failureRun = 0
	}
	s.addObservations(now, index, failedCount, servedCount, epochLength)
}

// isUnauthenticatedSkip reports whether a sample's only downtime is a skip on a connection where anyone on the path could have caused it.
func (s *Sample) isUnauthenticatedSkip() bool {
	return s.UseWebSocket && s.getLoss(classPath) > 0 && s.delivered.frames > 0 && s.outage.fault == subscribercore.FaultNone && !s.pairing.hasLateFrame
}

// addObservations ends a test at its lower boundary. A failure starts one, and ends its stratum.
func (s *suspect) addObservations(now time.Time, index int, failedCount, servedCount float64, epochLength time.Duration) {
	t, limit := &s.tests[index], confirmingScore+refutingScore
	if !t.isRunning && failedCount == 0 {
		return
	} else if !t.isRunning {
		t.isRunning, t.score, t.epochs, t.hasOutage = true, 0, firstTestEpochs, false
	}
	if failedCount >= 1 && index == freshSampler { // The loss may have begun during the test.
		t.score = max(0, t.score)
	}
	if t.score += failureScore*failedCount - t.getServedScore()*servedCount; index == rapidSampler {
		// A proof of steady skips costs more. A run of clean samples is common among so many, and open ones hold back their clean frames.
		s.isSteady, limit = t.score >= limit || s.isSteady && t.score > 0, 2*limit+float64(s.runningCount)
	} else if failedCount > 0 && t.score >= confirmingScore-1e-9 {
		t.confirmedUntil = now.Add(epochLength / 2) // The loss may be periodic.
	}
	if failedCount > 0 && t.reportedShare > 0 {
		s.planTest(index, false, epochLength)
	}
	t.score = min(limit, max(-refutingScore, t.score))
	if t.score > -refutingScore || now.Before(t.confirmedUntil) {
		return
	}
	if t.isRunning, t.score = false, 0; t.hasOutage && t.alleged == allegesOutage { // The outage explains the reports.
		s.allegedShares[allegesOutage].perEpoch = 0
	} else {
		t.refutations[t.alleged] = refutations{min(5, t.refutations[t.alleged].getCount(now, epochLength)+1), now}
	}
	s.planTest(index, false, epochLength)
}

// detectOutage follows a failed sample. However many samples one total outage fails, it is one observation.
func (s *suspect) detectOutage(now time.Time, sample *Sample, epochLength time.Duration) {
	recent := s.samplers[freshSampler].history.estimateDowntime(classPath, now.Add(-epochLength), now, epochLength)
	spanEpochs := recent.getSpan().Seconds() / epochLength.Seconds() // One lost batch fails all samples that wait for it at once.
	isTotal := recent.failedCount >= minConclusiveCount*(1+recent.servedCount) && spanEpochs >= minOutageEpochs/2
	if s.outageEpochs = 0; isTotal && sample.sampler.index != agedSampler && 2*s.failedCounts[classRelay] < s.countFailed() {
		s.outageEpochs = max(spanEpochs, minOutageEpochs)
	}
}
