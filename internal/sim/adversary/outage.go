package adversary

import (
	"time"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// OutageConfig describes the faults for which an honest relay must never be ejected. Times are in epochs.
type OutageConfig struct {
	// SentinelLoss is the share of the sentinel's subscriptions that a bad path refuses, at all times.
	SentinelLoss float64
	// The outage lasts for Length, and starts again every PromiseEpochCount epochs.
	Length float64
	// Loss is the share of the subscriptions that the outage fails, or with FlapCount the share of its time.
	Loss float64
	// FlapCount is the number of times that the outage fails everybody.
	FlapCount int
	// Variant is scenario.VariantSilence, VariantRefuse or VariantStall.
	Variant scenario.Variant
	// RestartAfter is the time from the start of each outage to a restart of the process, or 0 for none.
	RestartAfter float64
}

// Outage is the Policy of an honest relay with an OutageConfig. Outside of the outage it is silent toward as many
// subscribers as its allowance permits, which is the loss that counts most toward a confirmation.
type Outage struct {
	config      OutageConfig
	seed        workload.Seed
	start       time.Duration
	epochLength time.Duration
}

// NewOutage returns a policy whose first outage starts within two epochs.
func NewOutage(config OutageConfig, epochLength time.Duration, seed workload.Seed) *Outage {
	return &Outage{config: config, seed: seed, epochLength: epochLength, start: time.Duration(2 * seed.GetUniform() * float64(epochLength))}
}

// GetRestartTime returns when the process first restarts, or workload.Never.
func (o *Outage) GetRestartTime() time.Duration {
	if o.config.RestartAfter == 0 {
		return workload.Never
	}
	return o.start + time.Duration(o.config.RestartAfter*float64(o.epochLength))
}

// SetStreams implements Policy.
func (*Outage) SetStreams([]StreamLoad) {}

// OpenSubscription implements Policy.
func (*Outage) OpenSubscription(*Subscription) {}

func (o *Outage) isFailing(now time.Duration, subscription *Subscription) bool {
	length := time.Duration(o.config.Length * float64(o.epochLength))
	elapsed := (now - o.start) % (PromiseEpochCount * o.epochLength)
	switch {
	case now < o.start || elapsed >= length:
		return false
	case o.config.FlapCount > 0:
		period := length / time.Duration(o.config.FlapCount)
		return float64(elapsed%period) < o.config.Loss*float64(period)
	}
	return isSubscriberSelected(o.seed.DeriveNamed("outage"), subscription, o.config.Loss)
}

// GetAvailability implements Policy.
func (o *Outage) GetAvailability(now time.Duration, subscription *Subscription) Availability {
	switch isFailing := o.isFailing(now, subscription); {
	case subscription.Client == ClientSentinel && isSubscriberSelected(o.seed.DeriveNamed("path"), subscription, o.config.SentinelLoss),
		isFailing && o.config.Variant == scenario.VariantRefuse:
		return Refusing
	case isFailing && o.config.Variant == scenario.VariantStall:
		return Stalled
	}
	return Available
}

// DecideDelivery implements Policy. A connection does not outlive its silence, so nothing is skipped.
func (o *Outage) DecideDelivery(subscription *Subscription, delivery Delivery) Action {
	switch {
	case delivery.Now >= 0 && (o.isFailing(delivery.Now, subscription) || isSubscriberSelected(o.seed, subscription, MaxHonestLossRate)):
		subscription.isConcealing = true
		return Conceal
	case subscription.isConcealing:
		subscription.isConcealing = false
		return Disconnect
	}
	return Forward
}
