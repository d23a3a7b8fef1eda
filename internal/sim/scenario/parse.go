package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// MaxFileBytes bounds a scenario file.
const MaxFileBytes = 1 << 20

// Load reads and parses the scenario file at path.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes text, applies the defaults and validates the result. The error names every offending key.
func Parse(text []byte) (*Scenario, error) {
	if len(text) > MaxFileBytes {
		return nil, fmt.Errorf("file has %d bytes, limit is %d", len(text), MaxFileBytes)
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	scenario := new(Scenario)
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(scenario); err != nil {
		return nil, describeDecodeError(err)
	}
	var document map[string]any
	if err := toml.Unmarshal(text, &document); err != nil {
		return nil, describeDecodeError(err)
	}
	root := newTable(document)
	scenario.applyDefaults(root)
	if err := scenario.validate(root); err != nil {
		return nil, err
	}
	return scenario, nil
}

func describeDecodeError(err error) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		var problems []error
		for _, problem := range unknown.Errors {
			line, _ := problem.Position()
			problems = append(problems, fmt.Errorf("line %d: unknown key %s", line, strings.Join(problem.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	if syntax, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
		line, _ := syntax.Position()
		return fmt.Errorf("line %d: %w\n%s", line, err, syntax.String())
	}
	return err
}

// table holds the keys that a file states, which tells an omitted key from a zero value. Its keys are lower case,
// because the decoder matches keys in any letter case.
type table map[string]any

func newTable(value any) table {
	entries, _ := value.(map[string]any)
	result := make(table, len(entries))
	for key, entry := range entries {
		result[strings.ToLower(key)] = entry
	}
	return result
}

func (t table) hasKey(key string) bool {
	_, exists := t[key]
	return exists
}

func (t table) getTable(key string) table { return newTable(t[key]) }

func (t table) getElement(key string, index int) table {
	if elements, isArray := t[key].([]any); isArray && index < len(elements) {
		return newTable(elements[index])
	}
	return t.getTable(key)
}

func setDefault[T any](stated table, key string, field *T, value T) {
	if !stated.hasKey(key) {
		*field = value
	}
}

func (s *Scenario) applyDefaults(root table) {
	run := root.getTable("run")
	setDefault(run, "epoch_s", &s.Run.EpochS, 45)
	defaultReplicas := 5
	if len(s.Network.LedgerSites) > 0 {
		defaultReplicas = len(s.Network.LedgerSites)
	}
	setDefault(run, "ledger_replicas", &s.Run.LedgerReplicas, defaultReplicas)
	setDefault(run, "jury_size", &s.Run.JurySize, 21)
	setDefault(run, "warmup_s", &s.Run.WarmupS, Seconds(math.Ceil(float64(min(max(s.Run.EpochS/6, 4), 30)))))
	setDefault(run, "setup_timeout_s", &s.Run.SetupTimeoutS, 180)

	network := root.getTable("network")
	setDefault(network, "site_shares", &s.Network.SiteShares, []float64{1})
	if !network.hasKey("ledger_sites") {
		for index := range min(s.Run.LedgerReplicas, maxLedgerReplicas) {
			s.Network.LedgerSites = append(s.Network.LedgerSites, index%max(1, len(s.Network.SiteShares)))
		}
	}

	relays := root.getTable("relays")
	setDefault(relays, "stake_zipf_exponent", &s.Relays.StakeZipfExponent, 0.6)
	setDefault(relays, "stake_min", &s.Relays.StakeMin, 1000)
	setDefault(relays, "lossy_loss_rate", &s.Relays.LossyLossRate, 0.006)
	setDefault(relays, "lossy_burst_length", &s.Relays.LossyBurstLength, 1)
	setDefault(relays, "lossy_pattern", &s.Relays.LossyPattern, LossIndependent)

	setDefault(root.getTable("churn"), "restart_downtime_s", &s.Churn.RestartDowntimeS, 4)

	subscribers := root.getTable("subscribers")
	setDefault(subscribers, "lifetime_p99_s", &s.Subscribers.LifetimeP99S, 15*s.Subscribers.LifetimeMedianS)
	setDefault(subscribers, "slow_reads_per_s", &s.Subscribers.SlowReadsPerS, 5)

	sponsors := root.getTable("sponsors")
	setDefault(sponsors, "deposit_epochs", &s.Sponsors.DepositEpochs, float64(s.Run.DurationS/s.Run.EpochS)+3)
	setDefault(sponsors, "underfunded_epochs", &s.Sponsors.UnderfundedEpochs, 1.5)
	setDefault(sponsors, "sentinel", &s.Sponsors.Sentinel, true)

	for index := range s.Tiers {
		s.applyTierDefaults(index, root.getElement("stream_tier", index))
	}
	s.applyCartelDefaults(root)
	if s.Cartel.FloodsTargets {
		setDefault(relays, "capacity", &s.Relays.Capacity, MaxFloodedCapacity)
	}
	for index := range s.Droppers {
		s.applyDropperDefaults(&s.Droppers[index], root.getElement("dropper", index))
	}
	for index := range s.Events {
		s.applyEventDefaults(&s.Events[index], root.getElement("event", index))
	}
}

func (s *Scenario) applyTierDefaults(index int, stated table) {
	tier := &s.Tiers[index]
	setDefault(stated, "name", &tier.Name, fmt.Sprintf("tier%d", index))
	setDefault(stated, "count", &tier.Count, 10)
	setDefault(stated, "messages_per_s", &tier.MessagesPerS, 5)
	setDefault(stated, "subscribers_per_stream", &tier.SubscribersPerStream,
		float64(s.Subscribers.Count)/float64(max(1, tier.Count*len(s.Tiers))))
	setDefault(stated, "active_fraction", &tier.ActiveFraction, 1)
	setDefault(stated, "active_period_s", &tier.ActivePeriodS, 10)
	defaultRelaysMin := min(5, s.Relays.Count)
	if stated.hasKey("relays_max") {
		defaultRelaysMin = min(defaultRelaysMin, tier.RelaysMax)
	}
	setDefault(stated, "relays_min", &tier.RelaysMin, defaultRelaysMin)
	setDefault(stated, "relays_max", &tier.RelaysMax, max(tier.RelaysMin, min(9, s.Relays.Count)))
	setDefault(stated, "relay_pool", &tier.RelayPool, PoolAny)
	setDefault(stated, "size_median_bytes", &tier.SizeMedianBytes, 150)
	setDefault(stated, "size_p99_bytes", &tier.SizeP99Bytes, tier.SizeMedianBytes)
	setDefault(stated, "pay_per_epoch", &tier.PayPerEpoch, 1000)
	setDefault(stated, "deadline_s", &tier.DeadlineS, min(max(s.Run.EpochS/15, 2), 10))
}

func (s *Scenario) applyCartelDefaults(root table) {
	stated := root.getTable("cartel")
	if len(stated) > 0 {
		setDefault(stated, "stake_share", &s.Cartel.StakeShare, 0.15)
	}
	setDefault(stated, "relay_share", &s.Cartel.RelayShare, s.Cartel.StakeShare)
	setDefault(stated, "flags_end_s", &s.Cartel.FlagsEndS, max(s.Run.DurationS, s.Cartel.FlagsStartS))
	setDefault(stated, "votes", &s.Cartel.Votes, VotesCollude)
	setDefault(stated, "subscriber_placement", &s.Cartel.SubscriberPlacement, PlacementSpread)
	setDefault(stated, "flags_own_droppers", &s.Cartel.FlagsOwnDroppers, s.Cartel.FlagsPerMin > 0)
}

func (s *Scenario) applyDropperDefaults(dropper *Dropper, stated table) {
	setDefault(stated, "strategy", &dropper.Strategy, StrategyRandom)
	setDefault(stated, "count", &dropper.Count, 1)
	setDefault(stated, "selection", &dropper.Selection, SelectAny)
	defaultFraction, defaultPeriod := 0.1, s.Run.EpochS/3
	switch dropper.Strategy {
	case StrategyJoinAndLeave, StrategyFakeOutage, StrategyInvalidFrame, StrategyCloseOld:
		defaultFraction = 1
	case StrategyPerConnectionRuns:
		defaultPeriod = s.Run.EpochS
	}
	setDefault(stated, "drop_fraction", &dropper.DropFraction, defaultFraction)
	setDefault(stated, "start_max_s", &dropper.StartMaxS, dropper.StartMinS)
	setDefault(stated, "period_s", &dropper.PeriodS, defaultPeriod)
	setDefault(stated, "phantom_count", &dropper.PhantomCount, 2000)
	setDefault(stated, "subscription_age_s", &dropper.SubscriptionAgeS, s.Run.EpochS/5)
}

func (s *Scenario) applyEventDefaults(event *Event, stated table) {
	if event.Kind != EventTopUp && event.Kind != EventConnectionReset {
		defaultDuration := s.Run.EpochS / 4
		if event.Kind == EventRateChange || event.Kind == EventAudienceChange {
			defaultDuration = s.Run.DurationS
		}
		setDefault(stated, "duration_s", &event.DurationS, defaultDuration)
	}
	setDefault(stated, "end_s", &event.EndS, s.Run.DurationS)
	setDefault(stated, "stream_fraction", &event.StreamFraction, 1)
	setDefault(stated, "target", &event.Target, TargetLeader)
	setDefault(stated, "backup_age_s", &event.BackupAgeS, min(event.AtS, s.Run.EpochS))
	setDefault(stated, "site", &event.Site, AllSites)
	setDefault(stated, "epochs_of_pay", &event.EpochsOfPay, 1)
	setDefault(stated, "relay_fraction", &event.RelayFraction, 1)
	setDefault(stated, "process_fraction", &event.ProcessFraction, 1)
	setDefault(stated, "downtime_s", &event.DowntimeS, 2)
}
