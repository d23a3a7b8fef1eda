package adversary

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// resetsPerEpoch is the rate of scenario.LossResets on each connection.
	resetsPerEpoch = 10
	// minOutagesPerEpoch and maxOutageLength shape scenario.LossShortOutages.
	minOutagesPerEpoch = 6
	maxOutageLength    = 900 * time.Millisecond
	// minBurstPause is the silence of a stream after which scenario.LossBurstStart takes a batch for a burst's first.
	minBurstPause = time.Second
)

// LinkConfig describes the loss of an honest relay.
type LinkConfig struct {
	Pattern  scenario.LossPattern
	LossRate float64
	// BurstLength is the mean number of consecutive losses of scenario.LossIndependent.
	BurstLength   float64
	EpochDuration time.Duration
}

// NewLinkConfig returns the loss that config gives an ordinary honest relay, or one with a poor link.
func NewLinkConfig(config *scenario.Scenario, isLossy bool) LinkConfig {
	link := LinkConfig{Pattern: scenario.LossIndependent, LossRate: config.Relays.LossRate, BurstLength: 1, EpochDuration: config.Run.EpochS.Duration()}
	if isLossy {
		link.Pattern, link.LossRate, link.BurstLength = config.Relays.LossyPattern, config.Relays.LossyLossRate, config.Relays.LossyBurstLength
	}
	return link
}

// Link is the Policy of an honest relay. It never exceeds the greater of LossRate and MaxHonestLossRate of the
// messages of the last epoch.
type Link struct {
	config LinkConfig
	seed   workload.Seed
	random *rand.Rand

	lost                windowCounter
	streamProbabilities map[protocol.StreamID]float64
	isInBurst           bool
	nextBurstAt         time.Duration
	activities          map[protocol.StreamID]streamActivity
}

type streamActivity struct{ burstStartedAt, lastBatchAt time.Duration }

// NewLink returns the policy for config.
func NewLink(config LinkConfig, seed workload.Seed) *Link {
	if patterns := scenario.ListLossPatterns(); config.Pattern == scenario.LossMixed {
		config.Pattern = patterns[seed.DeriveNamed("pattern").NewRandom().IntN(len(patterns))]
	}
	return &Link{
		activities: map[protocol.StreamID]streamActivity{},
		config:     config, seed: seed, random: seed.NewRandom(), lost: newWindowCounter(config.EpochDuration),
		nextBurstAt: time.Duration(seed.GetUniform() * float64(config.EpochDuration)),
	}
}

// SetStreams implements Policy.
func (l *Link) SetStreams(streams []StreamLoad) {
	if l.config.Pattern == scenario.LossOneStream {
		l.streamProbabilities = selectStreams(streams, l.config.LossRate, quietestFirst)
	}
}

// OpenSubscription implements Policy. An honest relay keeps nothing about a subscription.
func (l *Link) OpenSubscription(*Subscription) {}

// GetAvailability implements Policy. A whole number of short outages fits an epoch, so every window has the same downtime.
func (l *Link) GetAvailability(now time.Duration, _ *Subscription) Availability {
	if l.config.Pattern != scenario.LossShortOutages || now < 0 {
		return Available
	}
	outageCount := max(minOutagesPerEpoch, math.Ceil(l.config.LossRate*float64(l.config.EpochDuration)/float64(maxOutageLength)))
	if _, position := math.Modf(l.seed.GetUniform() + outageCount*float64(now)/float64(l.config.EpochDuration)); position < l.config.LossRate {
		return Refusing
	}
	return Available
}

// DecideDelivery implements Policy. A lost batch is an undeclared skip, the form of loss that counts most against a relay.
func (l *Link) DecideDelivery(subscription *Subscription, delivery Delivery) Action {
	switch {
	case l.config.Pattern == scenario.LossResets:
		return selectAction(delivery.Now >= 0 && delivery.Now-subscription.OpenedAt >= l.config.EpochDuration/resetsPerEpoch, Reset)
	case delivery.Kind != FrameBatch || l.config.Pattern == scenario.LossShortOutages:
		return Forward
	}
	l.lost.advanceTo(delivery.Now)
	isLost := l.selectDelivery(subscription, delivery) && l.hasAllowance(delivery, max(l.config.LossRate, MaxHonestLossRate))
	l.lost.recordMessages(delivery, isLost)
	return selectAction(isLost, Drop)
}

// GetNextBurstTime returns when the next burst of scenario.LossOneBurst starts. For other patterns it means nothing.
func (l *Link) GetNextBurstTime() time.Duration { return l.nextBurstAt }

func (l *Link) hasAllowance(delivery Delivery, lossRate float64) bool {
	count := float64(delivery.MessageCount)
	return l.lost.marked+count <= lossRate*(l.lost.total+count)
}

func (l *Link) selectDelivery(subscription *Subscription, delivery Delivery) bool {
	switch l.config.Pattern {
	case scenario.LossOneBurst:
		if delivery.Now < l.nextBurstAt {
			return false
		}
		if l.hasAllowance(delivery, l.config.LossRate) {
			return true
		}
		// The next burst starts when all of this one has left the window.
		l.nextBurstAt = delivery.Now + l.config.EpochDuration + 2*l.lost.slotDuration
		return false
	case scenario.LossOneStream:
		return l.random.Float64() < l.streamProbabilities[subscription.Stream]
	case scenario.LossOneSubscriber:
		return isSubscriberSelected(l.seed, subscription, l.config.LossRate)
	case scenario.LossBurstStart:
		activity := l.activities[subscription.Stream]
		if delivery.Now-activity.lastBatchAt >= minBurstPause {
			activity.burstStartedAt = delivery.Now
		}
		activity.lastBatchAt = delivery.Now
		l.activities[subscription.Stream] = activity
		// The copies of one batch leave within a millisecond.
		return delivery.Now-activity.burstStartedAt < time.Millisecond && l.hasAllowance(delivery, l.config.LossRate)
	default:
		// A two-state Markov chain whose stationary loss is LossRate and whose mean run is BurstLength.
		burstLength := max(1, l.config.BurstLength)
		if l.isInBurst {
			l.isInBurst = l.random.Float64() >= 1/burstLength
		} else {
			l.isInBurst = l.random.Float64()*(1-l.config.LossRate)*burstLength < l.config.LossRate
		}
		return l.isInBurst
	}
}
