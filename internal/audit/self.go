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
	// selfSampleInterval does not scale with the epoch, which keeps the cost constant. A recent loss divides it by selfSpeedUp.
	selfSampleInterval = 2500 * time.Millisecond
	selfSpeedUp        = 16
	// selfLossEpochs is the memory of the estimate: the time in which the ejected loss uses up the allowance.
	selfLossEpochs = rules.AllowedLoss / rules.EjectedLoss
	// maxSelfLoss separates the allowed loss from the ejected one. The estimate exceeds it before the allowance is used up.
	maxSelfLoss = 0.03
)

var selfPolicy = policy{baseRate: 1, ticketCount: 1}

// Self is the Core with which a relay samples itself. It has no budget, and submits nothing. The driver gives it tickets
// without controls, so only relay faults count as loss. The driver also ignores FetchTarget, and instead sends TargetFetched
// whenever it has read the relay's target.
type Self struct {
	engine
	target    *apiv1.AuditTarget
	lossRatio decayingRate
	// burstEndsBy is when a total loss would have used up the allowance, counted from the first of the recent skips.
	burstEndsBy time.Time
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
	return s.actions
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
	if !s.hasRecentLoss(now) {
		s.burstEndsBy = now.Add(scaleDuration(s.config.EpochLength, rules.AllowedLoss))
	}
	s.lossRatio.addEvents(now, lostCount/sample.exposure/max(1, sample.sampler.suspect.deliveries), selfLossEpochs, s.config.EpochLength)
	s.setSampleRate(now, audited)
	s.scheduleSuspect(now, audited)
	s.actions = append(s.actions, SelfSampled{
		LossRatio: min(1, s.lossRatio.perEpoch), IsExcessive: lostCount > 0 && s.lossRatio.perEpoch > maxSelfLoss && sample.openedAt.After(s.burstEndsBy),
	})
}

func (s *Self) hasRecentLoss(now time.Time) bool {
	return s.lossRatio.getRate(now, selfLossEpochs, s.config.EpochLength) > rules.AllowedLoss/10
}

// setSampleRate takes no sample of a relay that owes no delivery.
func (s *Self) setSampleRate(now time.Time, audited *suspect) {
	fresh, sampleCount := &audited.samplers[freshSampler], s.config.EpochLength.Seconds()/selfSampleInterval.Seconds()
	if !slices.ContainsFunc(s.target.GetStreams(), hasDeliveries) {
		sampleCount = 0
	} else if s.hasRecentLoss(now) {
		sampleCount *= selfSpeedUp
	}
	audited.focus.sampler, audited.focus.messagesPerEpoch = fresh, sampleCount*fresh.meanCost.messages
}

func hasDeliveries(stream *apiv1.AuditStream) bool {
	return stream.GetMessagesPerEpoch() > 0 && stream.GetSubscriberCount() > 0
}
