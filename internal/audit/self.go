package audit

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// journal/self-check.md has the ablations of these numbers.
const (
	// selfSampleInterval does not scale with the epoch, which keeps the cost constant. After a loss, rapid samples are
	// rapidSelfInterval apart.
	selfSampleInterval, rapidSelfInterval = 12 * time.Second, 160 * time.Millisecond
	// selfLossEpochs is the memory of the estimate: the time in which the ejected loss uses up the allowance.
	selfLossEpochs = rules.AllowedLoss / rules.EjectedLoss
	// maxSelfLoss separates the allowed loss from the ejected one. The estimate exceeds it before the allowance is used up.
	maxSelfLoss = 0.03
)

var selfPolicy = policy{baseRate: 1, ticketCount: 1}

// selfWindow replaces the fresh class. It is long, because a sample's connection costs as much CPU time as its 32 batches.
var selfWindow = windowClass{meanMessages: 32, maxEpochs: 0.2}

// Self is the Core with which a relay samples itself. It has no budget, and submits nothing. The driver gives it tickets
// without controls, so only relay faults count as loss. The driver also ignores FetchTarget, and instead sends TargetFetched
// whenever it has read the relay's target.
type Self struct {
	engine
	target    *apiv1.AuditTarget
	lossRatio decayingRate
	// firstSkipAt is the time of the first of the recent skips.
	firstSkipAt time.Time
	// The next sample opens intervalFactor mean intervals after openedAt.
	openedAt       time.Time
	intervalFactor float64
}

// SelfSampled is the Action by which Self passes on each result. No event answers it.
type SelfSampled struct {
	// LossRatio estimates the share of the relay's recent deliveries that it skipped or altered.
	LossRatio float64
	// IsExcessive marks a skip that leaves LossRatio above maxSelfLoss, and that is too late to belong to one allowed burst.
	IsExcessive bool
}

func (SelfSampled) isAction() {}

// NewSelf returns a Core that waits for its first TargetFetched.
func NewSelf(config Config) *Self {
	s := &Self{engine: engine{config: config, judgeSample: func(time.Time, *suspect, *Sample) {}}}
	s.fitBudget = s.setSampleRate
	return s
}

// GetWakeTime implements Core.
func (s *Self) GetWakeTime() time.Time { return s.getWakeTime() }

// Step implements Core.
func (s *Self) Step(now time.Time, event Event) []Action {
	fetched, isTarget := event.(TargetFetched)
	if isTarget {
		s.target, event = fetched.Target, Tick{}
	}
	// The engine ends an audit after three epochs without loss.
	if s.applyEvent(now, event); s.target != nil && (isTarget || len(s.suspects) == 0) {
		s.applyOwnTarget(now)
	}
	switch event := event.(type) {
	case SampleProgressed:
		s.addSample(now, event.sample)
	case SampleEnded:
		s.addSample(now, event.Sample)
	}
	if audited := s.suspects[s.config.Self]; audited != nil && audited.focus.sampler.samplesPerS > 0 {
		s.scheduleOpening(now, audited)
	}
	return s.actions
}

// scheduleOpening replaces the engine's Poisson times, which hide a sample from its target but leave long gaps.
func (s *Self) scheduleOpening(now time.Time, audited *suspect) {
	if slices.ContainsFunc(s.actions, func(action Action) bool { _, isOpening := action.(FetchTickets); return isOpening }) {
		s.openedAt, s.intervalFactor = now, 0.5+s.config.Random.Float64()
	}
	dueAt := s.openedAt.Add(scaleDuration(time.Second, s.intervalFactor/audited.focus.sampler.samplesPerS))
	audited.opensAtWake, audited.wakeAt = true, now.Add(max(dueAt.Sub(now), minWindow))
}

func (s *Self) applyOwnTarget(now time.Time) {
	audited := s.suspects[s.config.Self]
	if audited == nil {
		audited = s.addSuspect(now, s.config.Self, &selfPolicy, newBudget(math.MaxInt64))
	}
	audited.requestedAt = now
	s.applyTarget(now, TargetFetched{Relay: s.config.Self, Target: s.target})
}

// addSample weighs a loss by the sample's exposure, so neither the sampling rate nor overlapping samples bias the estimate.
func (s *Self) addSample(now time.Time, sample *Sample) {
	audited, counted := s.suspects[s.config.Self], Sample{loss: sample.counted.loss}
	lostCount := max(0, sample.getLoss(classRelay)-counted.getLoss(classRelay))
	weight := 1 / sample.exposure
	if !s.hasRecentLoss(now) {
		s.firstSkipAt = now
	} else if sample.sampler.index == freshSampler {
		// The rapid samples take over as their windows fill. A skip shows one message later.
		rapid := audited.samplers[rapidSampler].getWindow(sample.Stream, s.config.EpochLength)
		weight *= min(1, max(0, 1+1/max(1, rapid.meanMessages)-now.Sub(s.firstSkipAt).Seconds()/rapid.duration.Seconds()))
	}
	s.lossRatio.addEvents(now, lostCount*weight/max(1, sample.sampler.suspect.deliveries), selfLossEpochs, s.config.EpochLength)
	s.setSampleRate(now, audited)
	s.scheduleSuspect(now, audited)
	isAfterBurst := sample.openedAt.Sub(s.firstSkipAt) > scaleDuration(s.config.EpochLength, rules.AllowedLoss)
	s.actions = append(s.actions, SelfSampled{LossRatio: min(1, s.lossRatio.perEpoch), IsExcessive: lostCount > 0 && s.lossRatio.perEpoch > maxSelfLoss && isAfterBurst})
}

func (s *Self) hasRecentLoss(now time.Time) bool {
	return s.lossRatio.getRate(now, selfLossEpochs, s.config.EpochLength) > rules.AllowedLoss/10
}

// setSampleRate takes no sample of a relay that owes no delivery.
func (s *Self) setSampleRate(now time.Time, audited *suspect) {
	used, sampleCount := &audited.samplers[freshSampler], s.config.EpochLength.Seconds()/selfSampleInterval.Seconds()
	if !slices.ContainsFunc(s.target.GetStreams(), hasDeliveries) {
		sampleCount = 0
	} else if s.hasRecentLoss(now) {
		used, sampleCount = &audited.samplers[rapidSampler], s.config.EpochLength.Seconds()/rapidSelfInterval.Seconds()
	}
	audited.focus.sampler, audited.focus.messagesPerEpoch = used, sampleCount*used.meanCost.messages
}

func hasDeliveries(stream *apiv1.AuditStream) bool {
	return stream.GetMessagesPerEpoch() > 0 && stream.GetSubscriberCount() > 0
}
