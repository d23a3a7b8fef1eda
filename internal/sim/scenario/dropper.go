package scenario

// Strategy names a dropper's behavior. scenarios/README.md describes each.
type Strategy string

// The dropper strategies.
const (
	StrategyRandom              Strategy = "random"
	StrategyBurstOnly           Strategy = "burst_only"
	StrategyOnOff               Strategy = "on_off"
	StrategyLate                Strategy = "late"
	StrategyCorrupt             Strategy = "corrupt"
	StrategyInvalidFrame        Strategy = "invalid_frame"
	StrategyStreamSelective     Strategy = "stream_selective"
	StrategyHotStreams          Strategy = "hot_streams"
	StrategySubscriberSelective Strategy = "subscriber_selective"
	StrategyPerConnectionRuns   Strategy = "per_connection_runs"
	StrategyWebSocketOnly       Strategy = "websocket_only"
	StrategyOldSubscriptions    Strategy = "old_subscriptions"
	StrategyCloseOld            Strategy = "close_old"
	StrategyAuditAware          Strategy = "audit_aware"
	StrategyCaseAware           Strategy = "case_aware"
	StrategySampleAware         Strategy = "sample_aware"
	StrategyReceiptPadding      Strategy = "receipt_padding"
	StrategyPhantomAudience     Strategy = "phantom_audience"
	StrategyFakeOutage          Strategy = "fake_outage"
	StrategyDeclaredGaps        Strategy = "declared_gaps"
	StrategyJoinAndLeave        Strategy = "join_and_leave"
)

// The strategies that were devised from the documentation alone, after the audit was built.
const (
	StrategyOldFeeds          Strategy = "old_feeds"
	StrategyUnsampledAges     Strategy = "unsampled_ages"
	StrategyEstablishedOnly   Strategy = "established_only"
	StrategyReportExhaustion  Strategy = "report_exhaustion"
	StrategyRotatingStreams   Strategy = "rotating_streams"
	StrategyMixedFaults       Strategy = "mixed_faults"
	StrategyBarelyLate        Strategy = "barely_late"
	StrategyStartSelective    Strategy = "start_selective"
	StrategyExcusedGaps       Strategy = "excused_gaps"
	StrategyOutageWhenAccused Strategy = "outage_when_accused"
	StrategyBriefMaintenance  Strategy = "brief_maintenance"
	StrategySentinelOnly      Strategy = "sentinel_only"
	StrategyPeersOnly         Strategy = "peers_only"
)

// ListUnlistedStrategies returns the strategies that the audit was not designed against.
func ListUnlistedStrategies() []Strategy {
	return []Strategy{
		StrategyOldFeeds, StrategyUnsampledAges, StrategyEstablishedOnly, StrategyReportExhaustion, StrategyRotatingStreams, StrategyMixedFaults,
		StrategyBarelyLate, StrategyExcusedGaps, StrategyOutageWhenAccused, StrategyBriefMaintenance, StrategySentinelOnly, StrategyPeersOnly,
		StrategyStartSelective,
	}
}

// ListStrategies returns the strategies that the audit was designed against.
func ListStrategies() []Strategy {
	return []Strategy{
		StrategyRandom, StrategyBurstOnly, StrategyOnOff, StrategyLate, StrategyCorrupt, StrategyInvalidFrame,
		StrategyStreamSelective, StrategyHotStreams, StrategySubscriberSelective, StrategyPerConnectionRuns,
		StrategyWebSocketOnly, StrategyOldSubscriptions, StrategyCloseOld, StrategyAuditAware, StrategyCaseAware,
		StrategySampleAware, StrategyReceiptPadding, StrategyPhantomAudience, StrategyFakeOutage, StrategyDeclaredGaps,
		StrategyJoinAndLeave,
	}
}

// Variant is one of the ways in which a strategy can be carried out.
type Variant string

// The variants.
const (
	// VariantSkip omits batches and forwards the heartbeats, which prove the omission.
	VariantSkip Variant = "skip"
	// VariantAllFrames omits heartbeats and probes as often as batches.
	VariantAllFrames Variant = "all_frames"
	// VariantSilence sends its victims nothing that proves an omission.
	VariantSilence Variant = "silence"
	VariantRefuse  Variant = "refuse"
	VariantRestart Variant = "restart"
	VariantStall   Variant = "stall"
	// VariantPeriodic delays each subscriber for a part of each period; VariantConstant always delays some subscribers.
	VariantPeriodic Variant = "periodic"
	VariantConstant Variant = "constant"
	// VariantConnectionAge serves a subscriber again when it redials; VariantKeyAge remembers its key.
	VariantConnectionAge Variant = "connection_age"
	VariantKeyAge        Variant = "key_age"
	// These name the start mode of the subscriptions whose batches are skipped.
	VariantStartNew    Variant = "start_new"
	VariantStartAfter  Variant = "start_after"
	VariantStartLatest Variant = "start_latest"

	VariantLeaveEarly         Variant = "leave_early"
	VariantLeaveFlagged       Variant = "leave_flagged"
	VariantMaintenanceEarly   Variant = "maintenance_early"
	VariantMaintenanceFlagged Variant = "maintenance_flagged"
)

// ListVariants returns nil for a strategy with only one form.
func (s Strategy) ListVariants() []Variant {
	switch s {
	case StrategyStreamSelective, StrategyHotStreams, StrategySubscriberSelective, StrategyOldSubscriptions,
		StrategyOldFeeds, StrategyUnsampledAges, StrategyEstablishedOnly, StrategyBriefMaintenance:
		return []Variant{VariantSkip, VariantSilence}
	case StrategySentinelOnly, StrategyPeersOnly:
		return []Variant{VariantSkip, VariantRefuse}
	case StrategyStartSelective:
		return []Variant{VariantStartNew, VariantStartAfter, VariantStartLatest}
	case StrategyRandom:
		return []Variant{VariantSkip, VariantAllFrames}
	case StrategyWebSocketOnly:
		return []Variant{VariantSkip, VariantSilence, VariantRefuse}
	case StrategyFakeOutage:
		return []Variant{VariantRefuse, VariantRestart, VariantStall}
	case StrategyLate:
		return []Variant{VariantPeriodic, VariantConstant}
	case StrategyCloseOld:
		return []Variant{VariantConnectionAge, VariantKeyAge}
	case StrategyJoinAndLeave:
		return []Variant{VariantLeaveEarly, VariantLeaveFlagged, VariantMaintenanceEarly, VariantMaintenanceFlagged}
	default:
		return nil
	}
}

// Selection is the set of relays from which droppers are drawn.
type Selection string

// The selections. Busiest and least busy are a tenth of the relays, by deliveries owed at traffic start.
const (
	SelectAny       Selection = "any"
	SelectBusiest   Selection = "busiest"
	SelectLeastBusy Selection = "least_busy"
	SelectCartel    Selection = "cartel"
)

// Dropper is one [[dropper]] table.
type Dropper struct {
	Strategy Strategy `toml:"strategy"`
	// Variant is empty when each dropper draws one of the strategy's variants.
	Variant      Variant   `toml:"variant"`
	Count        int       `toml:"count"`
	Selection    Selection `toml:"selection"`
	DropFraction float64   `toml:"drop_fraction"`
	StartMinS    Seconds   `toml:"start_min_s"`
	StartMaxS    Seconds   `toml:"start_max_s"`
	// PeriodS is the cycle length of on_off, fake_outage, per_connection_runs and late.
	PeriodS Seconds `toml:"period_s"`
	// SubscriptionAgeS is how long old_subscriptions and close_old serve each new subscription.
	SubscriptionAgeS Seconds `toml:"subscription_age_s"`
	// PhantomCount is the number of idle tickets that phantom_audience holds.
	PhantomCount int `toml:"phantom_count"`
	// RecognizesRelays serves peers and jurors perfectly. RecognizesAuditors serves them and the sentinel.
	RecognizesRelays   bool `toml:"recognizes_relays"`
	RecognizesAuditors bool `toml:"recognizes_auditors"`
}
