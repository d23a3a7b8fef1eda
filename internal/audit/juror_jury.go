package audit

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// maxThresholdSeats caps the power to which several seats raise a juror's thresholds. Four are far beyond P2's bound.
	maxThresholdSeats = 4
	// lateOversampling is the inverse of the share of the short windows of lateness that hold a batch, on bursty streams. Those
	// hold as many more messages, so the misses stay the same for as many more samples.
	lateOversampling = 1.6
)

// juryTask samples the accused. It votes guilty on a proof of skips, and unavailable on a count of misses of any kind.
type juryTask struct {
	*seat
	logThreshold float64
	// count is the zero value until the first target shows what a sample costs.
	count  missCount
	survey outageSurvey
	// Misses count from countsFrom to countsUntil, also after a restart of the juror or a ledger outage. A longer time
	// could hold two allowances.
	countsFrom, countsUntil time.Time
}

func newJuryTask(now time.Time, held *seat) *juryTask {
	epochLength, countsFrom := held.juror.config.EpochLength, time.UnixMilli(held.panel.GetCountsFromMs())
	t := &juryTask{
		seat: held, logThreshold: jurorPolicy.logThreshold * min(held.countSeats(), maxThresholdSeats),
		countsFrom: countsFrom, countsUntil: countsFrom.Add(epochLength),
	}
	hint := held.record.GetSamplingHint()
	if hint != nil && held.panel.GetSeatMessageBudget() <= rules.LeastCountingSeatMessages { // It could confirm no other loss.
		hint = &apiv1.SamplingHint{IsTotal: true, IsMostlyDown: true, IsSilent: hint.IsSilent, IsAged: hint.IsAged, SparesBackups: hint.SparesBackups, IsLate: hint.IsLate}
	}
	if drawnAtMs := held.panel.GetDrawnAtMs(); drawnAtMs != 0 && !hint.GetIsAged() { // Samples observe loss from the draw on.
		t.countsUntil = subscribercore.GetEarliest(t.countsUntil, time.UnixMilli(drawnAtMs).Add(epochLength))
	}
	if hint == nil {
		t.pacing = &seatPacing{duration: t.voteAt.Sub(now), endsAt: t.voteAt}
		return t
	}
	if t.focus.sampler = &t.samplers[freshSampler]; hint.GetIsAged() {
		t.focus.sampler = &t.samplers[agedSampler]
	}
	if !hint.IsMostlyDown {
		t.stratumTest.stratum = court.GetPathFaultRecord(held.record).GetStratum()
	}
	t.focus.sampler.setHint(hint, epochLength)
	t.focus.messagesPerEpoch = t.budget.capacity
	t.voteAt = t.countsUntil
	return t
}

func (t *juryTask) handleEvent(now time.Time, event Event) {
	switch event := event.(type) {
	case TargetFetched:
		if t.count.neededCount == 0 && len(t.streams) > 0 {
			t.startCount()
		}
	case verifiedSample:
		if !event.isProgress {
			t.count.addSample(event.Sample, 1-t.juror.config.Random.Float64())
			t.stratumTest.addSample(event.Sample)
		}
	}
	t.survey.handleEvent(now, t.seat, event)
}

// startCount precedes the first sample. A sample that is not brief observes at least two batches.
func (t *juryTask) startCount() {
	current := t.focus.sampler
	if current == nil {
		current = &t.samplers[freshSampler]
		t.fitSmallBudget(t.logThreshold, t.juror.config.EpochLength)
	}
	t.stratumTest.startTest(current)
	observedCount := t.budget.capacity / current.meanCost.messages
	if !current.hint.GetIsTotal() {
		observedCount *= 2
	} else if current.hint.GetIsLate() {
		observedCount /= lateOversampling
	}
	t.count = newMissCount(unreportedGrowth*rules.AllowedLoss*observedCount, t.countSeats())
	if current.hint.GetIsMostlyDown() { // Below this rate every failure is a miss, and a total loss takes longer to count.
		t.focus.messagesPerEpoch = max(t.focus.messagesPerEpoch, t.count.mean/rules.AllowedLoss*current.meanCost.messages)
	}
}

// listMisses leaves out the restart that the accused has announced.
func (t *juryTask) listMisses() []countedFailure {
	restartStart, restartEnd := rules.GetRestartPeriod(time.UnixMilli(t.panel.GetRestartedAtMs()), t.juror.config.EpochLength)
	return t.count.listMisses(t.allowances.largest[0]+t.allowances.unreported, func(at time.Time) bool {
		return !at.Before(t.countsFrom) && at.Before(t.countsUntil) && (at.Before(restartStart) || at.After(restartEnd))
	})
}

// selectMisses returns the earliest misses that suffice, or nil. Until isLast it waits for a proof of skips if the case
// alleges them or they are the most, and for enough misses with a route, unless it has twice as many without one, and no other sample.
func (t *juryTask) selectMisses(misses []countedFailure, isLast bool) []countedFailure {
	routed := slices.DeleteFunc(slices.Clone(misses), func(miss countedFailure) bool { return miss.lacksRoute })
	skipped := slices.DeleteFunc(slices.Clone(misses), func(miss countedFailure) bool { return !miss.isSkip })
	switch neededCount := t.count.neededCount; {
	case neededCount == 0, len(misses) < neededCount, !isLast && (t.focus.sampler == nil || 2*len(skipped) > len(misses)):
		return nil
	case len(routed) >= neededCount:
		return routed[:neededCount]
	case isLast || len(routed) == 0 && t.countFailed() == t.sampleCount && len(misses) >= 2*neededCount:
		return misses[:neededCount]
	}
	return nil
}

func (t *juryTask) selectBallot(now time.Time) *apiv1.CastVote {
	epochLength := t.juror.config.EpochLength
	if found, isProved := t.findProof(now, classRelay, t.logThreshold, epochLength); isProved && found.class == classRelay {
		return t.newBallot(now, apiv1.Finding_FINDING_GUILTY, found)
	} else if !t.stalledAt.IsZero() { // The accused could not have announced a restart.
		return nil
	}
	isSpent := t.count.neededCount > 0 && t.focus.sampler != nil && t.budget.getBalance() < t.focus.sampler.meanCost.messages && !t.hasOpenSamples()
	// The least jury can confirm only a total loss, which a few served samples refute.
	isRefuted := t.panel.GetSeatMessageBudget() <= rules.LeastCountingSeatMessages && t.focus.sampler != nil && t.sampleCount >= minConclusiveCount && t.countFailed() == 0
	isLast, misses := isSpent || isRefuted || isDue(now, t.getEndTime()), t.listMisses()
	if selected := t.selectMisses(misses, isLast); selected != nil {
		return t.awaitAnnouncement(now, selected)
	}
	var restartEnd time.Time
	if restartedAtMs := t.panel.GetRestartedAtMs(); restartedAtMs != 0 && t.focus.sampler != nil { // No miss before that counts, but skips do.
		_, restartEnd = rules.GetRestartPeriod(time.UnixMilli(restartedAtMs), epochLength)
	}
	if t.pauseSamples(now, restartEnd); !isLast {
		t.voteAt = t.getEndTime()
		return nil
	}
	found, isSuspicious := t.findProof(now, classRelay, screeningPolicy.logThreshold, epochLength)
	isSuspicious = isSuspicious && found.class == classRelay && t.focus.sampler == nil
	return t.selectLastBallot(now, isSuspicious || len(misses) >= max(2, t.count.neededCount-1) || t.wasStalled && t.focus.sampler != nil)
}

// getEndTime returns when the seat stops opening samples. The proof of skips, unlike the count, may outlast an epoch.
func (t *juryTask) getEndTime() time.Time {
	end := t.countsUntil
	if t.pacing != nil {
		end = t.pacing.endsAt
	}
	return subscribercore.GetEarliest(end, t.lastVoteAt)
}

// pauseSamples opens no sample before end, and none of a seat with a hint after its count has ended.
func (t *juryTask) pauseSamples(now, end time.Time) {
	if t.focus.sampler != nil && isDue(now, t.countsUntil) {
		end = t.lastVoteAt
	}
	if !end.Equal(t.pausedUntil) {
		t.pausedUntil = end
		t.juror.scheduleSuspect(now, t.suspect)
	}
}

// awaitAnnouncement votes once an announcement of a restart could no longer remove one of the misses.
func (t *juryTask) awaitAnnouncement(now time.Time, misses []countedFailure) *apiv1.CastVote {
	epochLength, firstAt, lastAt := t.juror.config.EpochLength, misses[0].at, misses[len(misses)-1].at
	t.voteAt = now
	for _, miss := range misses {
		if miss.mayBeRestart && t.panel.GetRestartedAtMs() == 0 {
			t.voteAt = miss.at.Add(rules.GetExcusedRestart(epochLength) + reportDelay)
		}
	}
	if t.survey.isRunning && isDue(now, t.voteAt) {
		t.voteAt = time.Time{}
	}
	if !isDue(now, t.voteAt) {
		if isDue(now, t.lastVoteAt) {
			return t.newBallot(now, apiv1.Finding_FINDING_ABSTAIN, proof{})
		}
		t.pauseSamples(now, t.lastVoteAt)
		return nil
	}
	current := cmp.Or(t.focus.sampler, &t.samplers[freshSampler])
	found := proof{class: classPath, sampler: current, downtime: current.history.estimateDowntime(classPath, firstAt, lastAt, epochLength)}
	found.downtime.firstAt, found.downtime.lastAt = firstAt, lastAt
	ballot := t.newBallot(now, apiv1.Finding_FINDING_UNAVAILABLE, found)
	ballot.Samples.Downtime.LacksRoute = slices.ContainsFunc(misses, func(miss countedFailure) bool { return miss.lacksRoute })
	ballot.FollowsMoves = t.panel.GetMovedAtMs() != 0 // Rules 4 refuse the field, and record no move.
	ballot.Samples.MessageCount += uint32(exchangeMessages * t.survey.attemptCount)
	ballot.ControlCount, ballot.UnreachableControlCount = uint32(t.survey.worst.AttemptCount), uint32(t.survey.worst.FailedCount)
	return ballot
}
