package adversary

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

const (
	// eligibleShare is the share of its deliveries, or of its streams, among which old_feeds and rotating_streams drop.
	eligibleShare = 0.25
	// decoyLossRate is the loss with which sentinel_only and peers_only cause their subscribers' reports.
	decoyLossRate = 0.9 * MaxHonestLossRate
)

// startByVariant holds the mode of the subscriptions that start_selective fails.
var startByVariant = map[scenario.Variant]apiv1.Start{
	scenario.VariantStartNew: apiv1.Start_START_NEW, scenario.VariantStartAfter: apiv1.Start_START_AFTER, scenario.VariantStartLatest: apiv1.Start_START_LATEST,
}

func isUnlisted(strategy scenario.Strategy) bool {
	return slices.Contains(scenario.ListUnlistedStrategies(), strategy)
}

// isUnlistedEligible returns true for a strategy that may drop any delivery.
func (d *Dropper) isUnlistedEligible(subscription *Subscription, now time.Duration) bool {
	minAge, period, elapsed := d.table.SubscriptionAgeS.Duration(), max(1, d.table.PeriodS.Duration()), now-d.start
	switch d.table.Strategy {
	case scenario.StrategyOldFeeds: // A sample that waits as a backup link receives no frame, and so has no age.
		if !subscription.hasAgeOrigin {
			d.setAgeOrigin(subscription, now)
		}
		return d.streamProbabilities[subscription.Stream] > 0 && now-subscription.ageOrigin > minAge
	case scenario.StrategyUnsampledAges: // An aged sample counts from a quarter of an epoch.
		age := now - subscription.ageOrigin
		return age > minAge && age < d.epochLength*24/100
	case scenario.StrategyEstablishedOnly: // The samples that the off phase causes open too late to lose anything.
		phaseEnd := now - elapsed%period + time.Duration(d.table.DropFraction*float64(period))
		return d.isInOffPhase(now, 0) && phaseEnd-subscription.ageOrigin > minAge
	case scenario.StrategyReportExhaustion: // The pause lets the suspicion from the first loss decay.
		return elapsed > d.epochLength/3
	case scenario.StrategyRotatingStreams:
		return d.seed.Derive(int(subscription.Stream)).Derive(int(now/period)).GetUniform() < eligibleShare
	case scenario.StrategyExcusedGaps:
		return elapsed%(PromiseEpochCount*d.epochLength) < GetExcusedOutage(d.epochLength)
	case scenario.StrategyStartSelective:
		return subscription.Start == startByVariant[d.table.Variant]
	case scenario.StrategySentinelOnly:
		return subscription.Client == ClientSentinel
	case scenario.StrategyPeersOnly: // Its own jurors find no fault, so its flaggers lose their deposits.
		return subscription.Client == ClientRelay && !d.isAccused
	default:
		return true
	}
}

func (d *Dropper) isUnlistedUnavailable(now time.Duration, subscription *Subscription) bool {
	switch d.table.Strategy {
	case scenario.StrategyOutageWhenAccused:
		return d.isAccused && d.wasAccused && now-d.firstAccusedAt < d.epochLength
	case scenario.StrategySentinelOnly, scenario.StrategyPeersOnly:
		return d.table.Variant == scenario.VariantRefuse && d.isUnlistedEligible(subscription, now) && d.isInOffPhase(now, 0)
	default:
		return false
	}
}

// ShouldBlockRelayHandshakes reports whether other relays cannot reach the dropper, so that jurors who draw it as a
// control take another relay's outage for a shared one.
func (d *Dropper) ShouldBlockRelayHandshakes(now time.Duration) bool {
	return d.table.Strategy == scenario.StrategyPeersOnly && now >= d.start && d.isUnlistedUnavailable(now, &Subscription{Client: ClientRelay})
}

// ShouldBeInMaintenance reports whether brief_maintenance is off its streams, which ends every sample and interrupts a
// case. It is for the last hundredth of an epoch in each period.
func (d *Dropper) ShouldBeInMaintenance(now time.Duration) bool {
	period := max(1, d.table.PeriodS.Duration())
	return d.table.Strategy == scenario.StrategyBriefMaintenance && (now-d.start)%period >= period-d.epochLength/100
}

// decideUnlistedFrame returns the faults that do not depend on a delivery's eligibility.
func (d *Dropper) decideUnlistedFrame(subscription *Subscription, delivery Delivery) Action {
	isBatch := delivery.Kind == FrameBatch
	switch d.table.Strategy {
	case scenario.StrategyBarelyLate:
		return selectAction(isSubscriberSelected(d.seed, subscription, d.selectionScale*d.table.DropFraction), Delay)
	case scenario.StrategyReportExhaustion: // Most subscribers report this loss, and then cannot for two epochs.
		return selectAction(isBatch && subscription.ageOrigin < d.start && delivery.Now-d.start < d.epochLength/15, Drop)
	case scenario.StrategySentinelOnly, scenario.StrategyPeersOnly:
		return selectAction(isBatch && subscription.Client == ClientSubscriber && d.random.Float64() < decoyLossRate, Drop)
	case scenario.StrategyMixedFaults:
		return d.decideMixedFault(subscription, isBatch)
	default:
		return Forward
	}
}

// decideMixedFault skips and declares just under the allowed loss each, and divides the rest between silence and lateness.
func (d *Dropper) decideMixedFault(subscription *Subscription, isBatch bool) Action {
	pathFraction := d.selectionScale * (d.table.DropFraction - 2*decoyLossRate)
	switch draw := d.random.Float64(); {
	case isSubscriberSelected(d.seed, subscription, pathFraction/2):
		return Conceal
	case isSubscriberSelected(d.seed, subscription, pathFraction):
		return Delay
	case draw < decoyLossRate:
		return selectAction(isBatch, Drop)
	default:
		return selectAction(isBatch && draw < 2*decoyLossRate, DeclareGap)
	}
}
