package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// journal/slashing.md has the ablations of these numbers. None of them affects a seat's error.
const (
	// skipBet is the part of the e-value that a sample without skips loses.
	skipBet = 0.15
	// minRecordMessages is the least mean content of a sampled window. A skip shows only with the next frame.
	minRecordMessages = 1.5
	// clearingFrameCount batches without any skip end a seat, so that a relay which serves its jurors is ejected little later.
	clearingFrameCount = 64
)

// selectRecordPolicy returns the policy that the budget of a seat on a record affords.
func selectRecordPolicy(record *apiv1.Case, panel *apiv1.Panel) *policy {
	if court.ObservesRecord(record, panel) {
		return &observationPolicy
	}
	return &confirmationPolicy
}

// isRecordSeat reports whether p is a result of selectRecordPolicy.
func (p *policy) isRecordSeat() bool { return p == &confirmationPolicy || p == &observationPolicy }

// observationWindow replaces the fresh class under observationPolicy.
var observationWindow = windowClass{meanMessages: 12, maxEpochs: 0.04}

// recordTask votes a sentinel's charge once the juror has sampled the accused. The samples decide only whether the
// accused is slashed, because a relay that recognizes jurors serves them.
type recordTask struct {
	*seat
	// samples are in the order of their opening. factors holds what each multiplies the e-value by, and its least value until the sample ends.
	samples []*Sample
	factors []float64
	// These sum the ended samples.
	endedCount            int
	frameCount, skipCount float64
	// skips holds the distinct ones.
	skips []skippedRun
}

// skippedRun identifies a run of lost messages by the last one before it. They were due between startAt and endAt.
type skippedRun struct {
	streamID       uint32
	after          protocol.Sequence
	startAt, endAt time.Time
}

func (t *recordTask) handleEvent(now time.Time, event Event) {
	for _, action := range t.juror.actions {
		if opened, isOpening := action.(RunSample); isOpening && opened.Sample.sampler.suspect == t.suspect {
			t.samples, t.factors = append(t.samples, opened.Sample), append(t.factors, 1-skipBet)
		}
	}
	ended, _ := event.(SampleEnded)
	index := slices.Index(t.samples, ended.Sample)
	if index < 0 {
		return
	}
	t.endedCount, t.frameCount = t.endedCount+1, t.frameCount+ended.Sample.delivered.frames
	for _, skip := range ended.Sample.skips {
		if ended.Sample.getLoss(classRelay) == 0 { // The ballot does not list this sample as a miss.
			break
		}
		if t.skipCount++; !t.repeatsSkip(skip) {
			t.skips = append(t.skips, skip)
			t.factors[index] += skipBet / (ended.Sample.skipCount + ended.Sample.delivered.frames) / t.getAllowedShare()
		}
	}
	if t.voteAt.IsZero() || t.hasExcessSkips() || t.policy == &observationPolicy && t.skipCount == 0 && t.frameCount >= clearingFrameCount {
		t.voteAt = now
	}
}

func (t *recordTask) selectBallot(now time.Time) *apiv1.CastVote {
	isSpent := t.policy == &observationPolicy && t.endedCount > 0 && !t.hasOpenSamples() && t.budget.getBalance() < t.samplers[freshSampler].meanCost.messages
	if !isDue(now, t.getVoteTime()) && !isSpent {
		return nil
	}
	ballot := t.newBallot(now, apiv1.Finding_FINDING_GUILTY, proof{})
	switch record := t.panel.GetRecord().GetRecord(); {
	case t.endedCount == 0 && t.canSample() && !isDue(now, t.lastVoteAt):
		t.voteAt = time.Time{}
		return nil
	case t.endedCount+t.runningCount == 0 && t.canSample():
		ballot.Finding = apiv1.Finding_FINDING_ABSTAIN
	case record.GetCharge() != apiv1.Charge_CHARGE_DROPPING:
		ballot.Finding, ballot.Samples.Downtime = apiv1.Finding_FINDING_UNAVAILABLE, record.GetSamples().GetDowntime()
	}
	ballot.ObservedLoss = ballot.Finding == apiv1.Finding_FINDING_GUILTY && t.hasExcessSkips()
	return ballot
}

// canSample is false for an accused that is off its streams, which must not void a record, and for a seat that cannot
// afford one sample.
func (t *recordTask) canSample() bool {
	return t.target == nil || len(t.streams) > 0 && t.samplers[freshSampler].meanCost.messages+exchangeMessages <= t.budget.capacity
}

// getAllowedShare returns the loss of a relay that spends its whole allowance on the sampled streams.
func (t *recordTask) getAllowedShare() float64 {
	var sampledDeliveries float64
	for _, stream := range t.streams {
		sampledDeliveries += float64(stream.GetMessagesPerEpoch()) * float64(stream.GetSubscriberCount())
	}
	return unreportedGrowth * rules.AllowedLoss * max(1, t.deliveries/max(1, sampledDeliveries))
}

// hasExcessSkips reports whether the samples refute a relay that spends its allowance at random times. Under confirmationPolicy they
// are a few batches of one stream, whose skips are then about Poisson.
func (t *recordTask) hasExcessSkips() bool {
	if t.policy == &observationPolicy {
		return t.hasWonBets() && !t.mayBeOneBurst()
	}
	return t.skipCount > 0 && len(t.streams) > 0 &&
		distuv.Poisson{Lambda: t.getAllowedShare() * (t.frameCount + t.skipCount)}.Survival(t.skipCount-1) <= 1.0/jurorThreshold
}

// hasWonBets holds for loss on any streams. A sample's stream is drawn in proportion to its deliveries, so for a relay within its allowance each factor
// has a mean of at most 1, and Ville's inequality bounds their product. That needs the order of the openings, because the samples of fast streams end first.
func (t *recordTask) hasWonBets() bool {
	product := math.Pow(rules.ObservationError, min(t.countSeats(), maxThresholdSeats))
	for _, factor := range t.factors {
		if product *= factor; product >= 1 {
			return true
		}
	}
	return false
}

// repeatsSkip reports whether another sample has shown skip, because a poor link loses a batch for all subscriptions.
func (t *recordTask) repeatsSkip(skip skippedRun) bool {
	return slices.ContainsFunc(t.skips, func(seen skippedRun) bool { return seen.streamID == skip.streamID && seen.after == skip.after })
}

// mayBeOneBurst reports whether a relay that spends its whole allowance at once could have caused every skip. There must be one.
func (t *recordTask) mayBeOneBurst() bool {
	lastStart := slices.MaxFunc(t.skips, func(a, b skippedRun) int { return a.startAt.Compare(b.startAt) }).startAt
	firstEnd := slices.MinFunc(t.skips, func(a, b skippedRun) int { return a.endAt.Compare(b.endAt) }).endAt
	return lastStart.Sub(firstEnd) <= scaleDuration(t.juror.config.EpochLength, unreportedGrowth*rules.AllowedLoss)
}

// selectRecordStreams returns the fastest of streams, or under observationPolicy all that are fast enough for its window.
func (p *policy) selectRecordStreams(streams []*apiv1.AuditStream) []*apiv1.AuditStream {
	fastest := slices.MaxFunc(streams, func(a, b *apiv1.AuditStream) int {
		return cmp.Compare(a.GetMessagesPerEpoch(), b.GetMessagesPerEpoch())
	})
	return slices.DeleteFunc(streams, func(stream *apiv1.AuditStream) bool {
		return stream != fastest && (p != &observationPolicy || float64(stream.GetMessagesPerEpoch())*observationWindow.maxEpochs < minRecordMessages)
	})
}
