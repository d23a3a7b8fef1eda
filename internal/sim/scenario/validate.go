package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// Limits of a scenario. They keep a plan's time and memory bounded.
const (
	// MaxPayloadBytes is the largest message payload.
	MaxPayloadBytes = 16 << 10
	// MaxFloodedCapacity is the largest relays.capacity that one machine's source ports let a flood exceed.
	MaxFloodedCapacity = 3000

	maxLedgerReplicas = 7
	maxSites          = 32
	maxRelays         = 100_000
	maxStreams        = 1_000_000
	maxSubscribers    = 50_000_000
	maxConnections    = 1_000_000
	maxPhantoms       = 5000
	maxStreamRelays   = 64
	maxRepetitions    = 10_000
	maxDurationS      = 7 * 24 * 3600
	maxAmount         = 1_000_000_000
)

// validator collects the problems of one table under the table's name.
type validator struct {
	prefix   string
	stated   table
	problems *[]error
}

func (v validator) enterTable(name string) validator {
	return validator{prefix: name + ".", stated: v.stated.getTable(name), problems: v.problems}
}

func (v validator) enterElement(name string, index int) validator {
	prefix := fmt.Sprintf("%s[%d].", name, index)
	return validator{prefix: prefix, stated: v.stated.getElement(name, index), problems: v.problems}
}

func (v validator) checkCondition(isValid bool, key, format string, arguments ...any) {
	if !isValid {
		*v.problems = append(*v.problems, fmt.Errorf("%s%s %s", v.prefix, key, fmt.Sprintf(format, arguments...)))
	}
}

func (v validator) requireKey(key string) {
	v.checkCondition(v.stated.hasKey(key), key, "is required")
}

// checkRange also rejects NaN.
func checkRange[T ~int | ~int64 | ~float64](v validator, key string, value, minimum, maximum T) {
	v.checkCondition(value >= minimum && value <= maximum, key, "is %v, expected %v to %v", value, minimum, maximum)
}

func checkChoice[T comparable](v validator, key string, value T, choices ...T) {
	v.checkCondition(slices.Contains(choices, value), key, "is %#v, expected one of %v", value, choices)
}

func (s *Scenario) validate(root table) error {
	v := validator{stated: root, problems: new([]error)}
	v.requireKey("name")
	v.requireKey("seed")
	v.enterTable("run").requireKey("duration_s")
	v.enterTable("relays").requireKey("count")
	v.enterTable("subscribers").requireKey("count")
	v.checkCondition(len(s.Tiers) > 0, "stream_tier", "is required")
	if len(*v.problems) > 0 {
		return errors.Join(*v.problems...)
	}
	s.validateRun(v.enterTable("run"))
	s.validateNetwork(v.enterTable("network"))
	s.validateRelays(v.enterTable("relays"), v.enterTable("churn"))
	s.validateSubscribers(v.enterTable("subscribers"))
	s.validateSponsors(v.enterTable("sponsors"))
	for index := range s.Tiers {
		s.validateTier(v.enterElement("stream_tier", index), index)
	}
	checkRange(v, "stream_tier.count, summed,", s.CountStreams(), 1, maxStreams)
	s.validateCartel(v.enterTable("cartel"))
	s.validateDroppers(v)
	for index, event := range s.Events {
		s.validateEvent(v.enterElement("event", index), event)
	}
	for index, phase := range s.Phases {
		element := v.enterElement("phase", index)
		element.requireKey("name")
		checkRange(element, "at_s", phase.AtS, 0, s.Run.DurationS-1)
		element.checkCondition(index == 0 || phase.AtS >= s.Phases[index-1].AtS+1, "at_s",
			"is %v, expected at least 1 s after the previous phase", phase.AtS)
	}
	return errors.Join(*v.problems...)
}

func (s *Scenario) validateRun(v validator) {
	checkRange(v, "duration_s", s.Run.DurationS, 1, maxDurationS)
	checkRange(v, "epoch_s", s.Run.EpochS, 5, 3600)
	checkChoice(v, "ledger_replicas", s.Run.LedgerReplicas, 1, 3, 5, maxLedgerReplicas)
	checkRange(v, "jury_size", s.Run.JurySize, 1, 255)
	checkRange(v, "warmup_s", s.Run.WarmupS, 0, 600)
	checkRange(v, "setup_timeout_s", s.Run.SetupTimeoutS, 1, 3600)
	checkRange(v, "batch_interval_ms", s.Run.BatchIntervalMs, 0, 100)
}

func (s *Scenario) validateNetwork(v validator) {
	v.checkCondition(len(s.Network.SiteShares) <= maxSites, "site_shares", "has %d sites, limit is %d",
		len(s.Network.SiteShares), maxSites)
	sum := 0.0
	for _, share := range s.Network.SiteShares {
		checkRange(v, "site_shares", share, 0, 1)
		sum += share
	}
	v.checkCondition(math.Abs(sum-1) <= 0.02, "site_shares", "sum to %v, expected 1", sum)
	v.checkCondition(!v.stated.hasKey("ledger_sites") || len(s.Network.LedgerSites) == s.Run.LedgerReplicas,
		"ledger_sites", "has %d entries, expected run.ledger_replicas = %d", len(s.Network.LedgerSites), s.Run.LedgerReplicas)
	for _, site := range s.Network.LedgerSites {
		checkRange(v, "ledger_sites", site, 0, len(s.Network.SiteShares)-1)
	}
	checkRange(v, "site_rtt_ms", s.Network.SiteRTTMs, 0, 2000)
	checkRange(v, "clock_skew_ms", s.Network.ClockSkewMs, 0, 60_000)
}

func (s *Scenario) validateRelays(v, churn validator) {
	checkRange(v, "count", s.Relays.Count, 1, maxRelays)
	checkRange(v, "stake_zipf_exponent", s.Relays.StakeZipfExponent, 0, 2)
	checkRange(v, "stake_min", s.Relays.StakeMin, 1, maxAmount)
	largestStake := float64(s.Relays.StakeMin) * math.Pow(float64(s.Relays.Count), s.Relays.StakeZipfExponent)
	v.checkCondition(!(largestStake > 1e14), "stake_zipf_exponent", "gives a largest stake of %g, limit is 1e14", largestStake)
	checkRange(v, "loss_rate", s.Relays.LossRate, 0, 0.5)
	checkRange(v, "lossy_fraction", s.Relays.LossyFraction, 0, 1)
	checkRange(v, "lossy_loss_rate", s.Relays.LossyLossRate, 0, 0.5)
	checkRange(v, "lossy_burst_length", s.Relays.LossyBurstLength, 1, 1e6)
	checkChoice(v, "lossy_pattern", s.Relays.LossyPattern, append(ListLossPatterns(), LossMixed)...)
	checkRange(v, "capacity", s.Relays.Capacity, 0, maxConnections)
	checkRange(churn, "leave_per_epoch", s.Churn.LeavePerEpoch, 0, 1)
	checkRange(churn, "join_per_epoch", s.Churn.JoinPerEpoch, 0, 1)
	checkRange(churn, "restart_per_epoch", s.Churn.RestartPerEpoch, 0, 1)
	checkRange(churn, "restart_downtime_s", s.Churn.RestartDowntimeS, 0, maxDurationS)
	joinCount := s.Churn.JoinPerEpoch * float64(s.Relays.Count) * float64(s.Run.DurationS/s.Run.EpochS)
	churn.checkCondition(!(joinCount > maxRelays), "join_per_epoch", "adds %.0f relays, limit is %d", joinCount, maxRelays)
}

func (s *Scenario) validateSubscribers(v validator) {
	checkRange(v, "count", s.Subscribers.Count, 0, maxSubscribers)
	checkRange(v, "arrival_s", s.Subscribers.ArrivalS, 0, s.Run.SetupTimeoutS)
	if s.Subscribers.LifetimeMedianS != 0 || s.Subscribers.LifetimeP99S != 0 {
		checkRange(v, "lifetime_median_s", s.Subscribers.LifetimeMedianS, 1, 1e9)
		checkRange(v, "lifetime_p99_s", s.Subscribers.LifetimeP99S, s.Subscribers.LifetimeMedianS, 1e11)
	}
	checkRange(v, "no_receipt_fraction", s.Subscribers.NoReceiptFraction, 0, 1)
	checkRange(v, "slow_fraction", s.Subscribers.SlowFraction, 0, 1)
	checkRange(v, "bad_link_fraction", s.Subscribers.BadLinkFraction, 0, 1)
	checkRange(v, "websocket_fraction", s.Subscribers.WebSocketFraction, 0, 1)
	checkRange(v, "billed_fraction", s.Subscribers.BilledFraction, 0, 1)
	checkRange(v, "slow_reads_per_s", s.Subscribers.SlowReadsPerS, 0, 1e6)
}

func (s *Scenario) validateSponsors(v validator) {
	checkRange(v, "deposit_epochs", s.Sponsors.DepositEpochs, 0, 200_000)
	checkRange(v, "underfunded_fraction", s.Sponsors.UnderfundedFraction, 0, 1)
	checkRange(v, "underfunded_epochs", s.Sponsors.UnderfundedEpochs, 0, 200_000)
	checkRange(v, "duplicate_request_fraction", s.Sponsors.DuplicateRequestFraction, 0, 1)
}

func (s *Scenario) validateTier(v validator, index int) {
	tier := s.Tiers[index]
	isRepeated := slices.ContainsFunc(s.Tiers[:index], func(other StreamTier) bool { return other.Name == tier.Name })
	v.checkCondition(!isRepeated, "name", "%q is used twice", tier.Name)
	v.checkCondition(len(tier.Name) >= 1 && len(tier.Name) <= 48, "name", "has %d bytes, expected 1 to 48", len(tier.Name))
	checkRange(v, "count", tier.Count, 0, maxStreams)
	checkRange(v, "messages_per_s", tier.MessagesPerS, 0, 1e6)
	checkRange(v, "subscribers_per_stream", tier.SubscribersPerStream, 0, float64(s.Subscribers.Count))
	checkRange(v, "lognormal_sigma", tier.LognormalSigma, 0, 5)
	checkRange(v, "active_fraction", tier.ActiveFraction, 0.0001, 1)
	checkRange(v, "active_period_s", tier.ActivePeriodS, 0.01, maxDurationS)
	checkChoice(v, "relay_pool", tier.RelayPool, PoolAny, PoolTopStakeQuartile)
	poolSize := s.Relays.Count
	if tier.RelayPool == PoolTopStakeQuartile {
		poolSize = (poolSize + 3) / 4
	}
	checkRange(v, "relays_min", tier.RelaysMin, 1, maxStreamRelays)
	v.checkCondition(tier.RelaysMin <= poolSize, "relays_min", "is %d, but the tier's pool has %d relays", tier.RelaysMin, poolSize)
	checkRange(v, "relays_max", tier.RelaysMax, tier.RelaysMin, maxStreamRelays)
	checkRange(v, "size_median_bytes", tier.SizeMedianBytes, 1, MaxPayloadBytes)
	checkRange(v, "size_p99_bytes", tier.SizeP99Bytes, tier.SizeMedianBytes, MaxPayloadBytes)
	checkRange(v, "pay_per_epoch", tier.PayPerEpoch, 0, maxAmount)
	checkRange(v, "deadline_s", tier.DeadlineS, 0.1, 600)
}

func (s *Scenario) validateCartel(v validator) {
	cartel := s.Cartel
	checkRange(v, "stake_share", cartel.StakeShare, 0, 0.9)
	checkRange(v, "relay_share", cartel.RelayShare, 0, 0.9)
	checkRange(v, "flags_per_min", cartel.FlagsPerMin, 0, 1e6)
	checkRange(v, "flags_start_s", cartel.FlagsStartS, 0, maxDurationS)
	checkRange(v, "flags_end_s", cartel.FlagsEndS, cartel.FlagsStartS, maxDurationS)
	checkRange(v, "flag_target_count", cartel.FlagTargetCount, 0, s.Relays.Count-s.CountCartelRelays())
	checkChoice(v, "votes", cartel.Votes, VotesCollude, VotesAbstain)
	checkRange(v, "subscriber_share", cartel.SubscriberShare, 0, 10)
	checkRange(v, "subscriber_stream_count", cartel.SubscriberStreamCount, 0, s.CountStreams())
	checkRange(v, "billed_fraction", cartel.BilledFraction, 0, 1)
	checkChoice(v, "subscriber_placement", cartel.SubscriberPlacement, PlacementSpread, PlacementHotStreams, PlacementChase)
	v.checkCondition(cartel.SubscriberPlacement != PlacementChase || cartel.FlagTargetCount > 0, "subscriber_placement", "%q needs a flag_target_count above 0", PlacementChase)
	v.checkCondition(!cartel.FloodsTargets || cartel.FlagTargetCount > 0 && cartel.StakeShare > 0, "floods_targets", "needs a flag_target_count and a stake_share above 0")
	v.checkCondition(!cartel.FloodsTargets || s.Relays.Capacity > 0 && s.Relays.Capacity <= MaxFloodedCapacity, "floods_targets",
		"needs a relays.capacity of 1 to %d, which the flood can exceed", MaxFloodedCapacity)
	checkRange(v, "forgeries_per_min", cartel.ForgeriesPerMin, 0, 1e6)
	v.checkCondition(cartel.StakeShare > 0 || cartel.FlagsPerMin == 0, "flags_per_min", "needs a stake_share above 0")
	v.checkCondition(cartel.StakeShare > 0 || cartel.ForgeriesPerMin == 0, "forgeries_per_min", "needs a stake_share above 0")
	v.checkCondition(s.CountCartelRelays() < s.Relays.Count || s.Relays.Count < 1, "relay_share", "leaves no honest relay")
}

func (s *Scenario) validateDroppers(root validator) {
	cartelCount, otherCount := 0, 0
	for index, dropper := range s.Droppers {
		v := root.enterElement("dropper", index)
		checkChoice(v, "strategy", dropper.Strategy, append(ListStrategies(), ListUnlistedStrategies()...)...)
		if dropper.Variant != "" {
			checkChoice(v, "variant", dropper.Variant, dropper.Strategy.ListVariants()...)
		}
		v.checkCondition(dropper.Strategy != StrategyWebSocketOnly || s.Subscribers.WebSocketFraction > 0, "strategy",
			"%q needs a subscribers.websocket_fraction above 0", StrategyWebSocketOnly)
		checkRange(v, "phantom_count", dropper.PhantomCount, 0, maxPhantoms)
		checkRange(v, "count", dropper.Count, 0, s.Relays.Count)
		checkChoice(v, "selection", dropper.Selection, SelectAny, SelectBusiest, SelectLeastBusy, SelectCartel)
		checkRange(v, "drop_fraction", dropper.DropFraction, 0.0001, 1)
		checkRange(v, "start_min_s", dropper.StartMinS, 0, s.Run.DurationS)
		checkRange(v, "start_max_s", dropper.StartMaxS, dropper.StartMinS, s.Run.DurationS)
		checkRange(v, "period_s", dropper.PeriodS, 0.01, maxDurationS)
		checkRange(v, "subscription_age_s", dropper.SubscriptionAgeS, 0, maxDurationS)
		if dropper.Selection == SelectCartel {
			cartelCount += dropper.Count
		} else {
			otherCount += dropper.Count
		}
	}
	root.checkCondition(cartelCount <= s.CountCartelRelays(), "dropper.count",
		"sums to %d for selection \"cartel\", but the cartel has %d relays", cartelCount, s.CountCartelRelays())
	root.checkCondition(otherCount == 0 || otherCount < s.Relays.Count-s.CountCartelRelays(), "dropper.count",
		"sums to %d outside the cartel, which leaves no honest relay", otherCount)
}

func (s *Scenario) validateEvent(v validator, event Event) {
	v.requireKey("at_s")
	keys, isKnown := eventKeys[event.Kind]
	if !isKnown {
		checkChoice(v, "kind", event.Kind, slices.Sorted(maps.Keys(eventKeys))...)
		return
	}
	for _, key := range slices.Sorted(maps.Keys(v.stated)) {
		isCommon := slices.Contains([]string{"kind", "at_s", "interval_s", "end_s"}, key)
		v.checkCondition(isCommon || slices.Contains(keys, key), key, "does not apply to kind %q", event.Kind)
	}
	checkRange(v, "at_s", event.AtS, 0, s.Run.DurationS)
	checkRange(v, "duration_s", event.DurationS, 0, maxDurationS)
	if v.stated.hasKey("interval_s") {
		checkRange(v, "end_s", event.EndS, event.AtS, maxDurationS)
		checkRange(v, "interval_s", event.IntervalS, max(0.1, (event.EndS-event.AtS)/maxRepetitions), maxDurationS)
	} else {
		v.checkCondition(!v.stated.hasKey("end_s"), "end_s", "needs interval_s")
	}
	hasTier := slices.ContainsFunc(s.Tiers, func(tier StreamTier) bool { return tier.Name == event.Tier })
	v.checkCondition(event.Tier == "" || hasTier, "tier", "%q is not the name of a stream_tier", event.Tier)
	checkRange(v, "stream_fraction", event.StreamFraction, 0, 1)
	checkRange(v, "factor", event.Factor, 0, 1000)
	checkRange(v, "ramp_s", event.RampS, 0, event.DurationS)
	checkChoice(v, "target", event.Target, TargetLeader, TargetFollower, TargetLeaderAndFollower)
	checkRange(v, "backup_age_s", event.BackupAgeS, 0, event.AtS)
	checkRange(v, "epochs_of_pay", event.EpochsOfPay, 0, 1000)
	checkRange(v, "relay_fraction", event.RelayFraction, 0, 1)
	checkRange(v, "process_fraction", event.ProcessFraction, 0, 1)
	checkRange(v, "downtime_s", event.DowntimeS, 0, maxDurationS)
	if v.stated.hasKey("site") {
		checkRange(v, "site", event.Site, 0, len(s.Network.SiteShares)-1)
	}
	switch event.Kind {
	case EventRateChange, EventAudienceChange:
		v.requireKey("factor")
	case EventRelayIsolation:
		checkChoice(v, "isolated_from", event.IsolatedFrom, PartyLedger, PartySponsor, PartyPeers, PartyAll)
	case EventPartition:
		v.checkCondition(len(event.MinoritySites) > 0, "minority_sites", "is required")
		for _, site := range event.MinoritySites {
			checkRange(v, "minority_sites", site, 0, len(s.Network.SiteShares)-1)
		}
		siteCount := len(slices.Compact(slices.Sorted(slices.Values(event.MinoritySites))))
		v.checkCondition(siteCount < len(s.Network.SiteShares), "minority_sites", "leaves no site on the other side")
	case EventLedgerWipe, EventLedgerRollback:
		targetCount := 1
		if event.Target == TargetLeaderAndFollower {
			targetCount = 2
		}
		v.checkCondition(2*targetCount < s.Run.LedgerReplicas, "target",
			"%q destroys data on a majority of %d ledger nodes", event.Target, s.Run.LedgerReplicas)
	}
}
