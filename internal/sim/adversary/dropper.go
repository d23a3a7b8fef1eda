package adversary

import (
	"math/rand/v2"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// burstRateRatio is the multiple of its mean rate above which burst_only drops from a stream.
const burstRateRatio = 2

// IsBurst reports whether burst_only drops from a stream that runs at rateRatio times its mean rate.
func IsBurst(rateRatio float64) bool { return rateRatio > burstRateRatio }

// Dropper is the Policy of one relay with a [[dropper]] strategy.
//
// A strategy that may drop only some deliveries drops enough of them to reach drop_fraction of all that it owes.
type Dropper struct {
	config      scenario.Dropper
	start       time.Duration
	epochLength time.Duration
	seed        workload.Seed
	random      *rand.Rand

	// eligible marks the deliveries that the strategy may drop.
	eligible            windowCounter
	streamProbabilities map[protocol.StreamID]float64
	isAccused           bool
	wasAccused          bool
}

// NewDropper returns a policy that forwards everything before start.
func NewDropper(config scenario.Dropper, start, epochLength time.Duration, seed workload.Seed) *Dropper {
	return &Dropper{
		config: config, start: start, epochLength: epochLength,
		seed: seed, random: seed.NewRandom(), eligible: newWindowCounter(epochLength),
	}
}

// SetStreams implements Policy.
func (d *Dropper) SetStreams(streams []StreamLoad) {
	if d.config.Strategy == scenario.StrategyStreamSelective {
		d.streamProbabilities = selectQuietStreams(streams, d.config.DropFraction)
	}
}

// SetAccused tells the dropper whether a case is open against it.
func (d *Dropper) SetAccused(now time.Duration, isAccused bool) {
	d.isAccused = isAccused
	d.wasAccused = d.wasAccused || (isAccused && now >= d.start)
}

// DecideDelivery implements Policy.
func (d *Dropper) DecideDelivery(delivery Delivery) Action {
	isEligible := d.isEligible(delivery)
	if !delivery.IsSynthetic && !delivery.IsRecognized {
		d.eligible.recordDelivery(delivery.Now, isEligible)
	}
	if delivery.Now < d.start || !isEligible {
		return Forward
	}
	switch d.config.Strategy {
	case scenario.StrategyFakeOutage:
		return selectAction(d.isInOffPhase(delivery.Now), Conceal)
	case scenario.StrategyJoinAndLeave:
		return Drop
	case scenario.StrategySubscriberSelective:
		// Nothing that it sends to these subscribers, heartbeats included, proves that a message is missing.
		return selectAction(isSubscriberSelected(d.seed, delivery.SubscriberID, d.config.DropFraction), Conceal)
	}
	// A synthetic frame earns nothing when it is dropped, and can count against the relay.
	if delivery.IsSynthetic {
		return Forward
	}
	switch d.config.Strategy {
	case scenario.StrategyOnOff:
		return selectAction(d.isInOffPhase(delivery.Now), Drop)
	case scenario.StrategyStreamSelective:
		return selectAction(d.random.Float64() < d.streamProbabilities[delivery.Stream], Drop)
	}
	if d.random.Float64()*d.eligible.marked >= d.config.DropFraction*max(1, d.eligible.total) {
		return Forward
	}
	switch d.config.Strategy {
	case scenario.StrategyLate:
		return Delay
	case scenario.StrategyCorrupt:
		return []Action{Alter, Forge, Replay}[d.random.IntN(3)]
	case scenario.StrategyAuditAware:
		return Conceal
	default:
		return Drop
	}
}

func (d *Dropper) isEligible(delivery Delivery) bool {
	switch d.config.Strategy {
	case scenario.StrategyBurstOnly:
		return IsBurst(delivery.RateRatio)
	case scenario.StrategyOldSubscriptions:
		return delivery.Now-delivery.SubscribedAt > d.config.SubscriptionAgeS.Duration()
	case scenario.StrategyAuditAware:
		return !delivery.IsRecognized
	case scenario.StrategyCaseAware:
		return !d.isAccused
	default:
		return true
	}
}

// isInOffPhase reports whether now is in the first drop_fraction of a period.
func (d *Dropper) isInOffPhase(now time.Duration) bool {
	period := d.config.PeriodS.Duration()
	return now >= d.start && (period == 0 || float64((now-d.start)%period) < d.config.DropFraction*float64(period))
}

// GetAvailability returns how the dropper treats its connections. Half of the fake_outage droppers refuse them and
// half declare stalls. Once it is accused, join_and_leave refuses them, so that no juror sees the loss.
func (d *Dropper) GetAvailability(now time.Duration) Availability {
	switch {
	case d.config.Strategy == scenario.StrategyFakeOutage && d.isInOffPhase(now):
		if d.seed.GetUniform() < 0.5 {
			return Refusing
		}
		return Stalled
	case d.config.Strategy == scenario.StrategyJoinAndLeave && d.wasAccused:
		return Refusing
	default:
		return Available
	}
}

// ShouldLeave reports whether the dropper submits LeaveRelay now: when it is accused, or early enough that it
// is unlikely to be. It withdraws its stake as soon as the ledger allows.
func (d *Dropper) ShouldLeave(now time.Duration) bool {
	return d.config.Strategy == scenario.StrategyJoinAndLeave && (d.wasAccused || now >= d.start+d.epochLength/10)
}

// ShouldPadReceipts reports whether the dropper answers a probe with a clean receipt from a subscriber of its own.
func (d *Dropper) ShouldPadReceipts(now time.Duration) bool {
	return d.config.Strategy == scenario.StrategyReceiptPadding && now >= d.start
}

func selectAction(isSelected bool, action Action) Action {
	if isSelected {
		return action
	}
	return Forward
}
