package scenario

import (
	"cmp"
	"slices"
)

// EventKind names a scheduled change of load or a fault.
type EventKind string

// The event kinds.
const (
	EventRateChange       EventKind = "rate_change"
	EventAudienceChange   EventKind = "audience_change"
	EventLedgerCrash      EventKind = "ledger_crash"
	EventLedgerPause      EventKind = "ledger_pause"
	EventLedgerOutage     EventKind = "ledger_outage"
	EventLedgerWipe       EventKind = "ledger_wipe"
	EventLedgerRollback   EventKind = "ledger_rollback"
	EventPartition        EventKind = "partition"
	EventTopUp            EventKind = "top_up"
	EventRelayOutage      EventKind = "relay_outage"
	EventRelayPause       EventKind = "relay_pause"
	EventRelayIsolation   EventKind = "relay_isolation"
	EventConnectionReset  EventKind = "connection_reset"
	EventRollingRestart   EventKind = "rolling_restart"
	EventPublisherRestart EventKind = "publisher_restart"
	EventSponsorRestart   EventKind = "sponsor_restart"
)

// LedgerTarget selects the ledger nodes that a fault hits.
type LedgerTarget string

// The ledger targets. The follower is the member after the leader.
const (
	TargetLeader            LedgerTarget = "leader"
	TargetFollower          LedgerTarget = "follower"
	TargetLeaderAndFollower LedgerTarget = "leader_and_follower"
)

// Party is the kind of process from which relay_isolation cuts a relay off.
type Party string

// The parties.
const (
	PartyLedger Party = "ledger"
	// PartySponsor is the issuers and the sentinels.
	PartySponsor Party = "sponsor"
	PartyPeers   Party = "peers"
	// PartyAll also includes publishers and subscribers.
	PartyAll Party = "all"
)

// AllSites is the value of Event.Site when the event names no site.
const AllSites = -1

// Event is one [[event]] table. eventKeys lists the keys that each kind accepts.
type Event struct {
	Kind      EventKind `toml:"kind"`
	AtS       Seconds   `toml:"at_s"`
	DurationS Seconds   `toml:"duration_s"`
	IntervalS Seconds   `toml:"interval_s"`
	EndS      Seconds   `toml:"end_s"`

	// Tier is empty for all tiers.
	Tier           string  `toml:"tier"`
	StreamFraction float64 `toml:"stream_fraction"`
	Factor         float64 `toml:"factor"`
	RampS          Seconds `toml:"ramp_s"`

	Target       LedgerTarget `toml:"target"`
	LoseUnsynced bool         `toml:"lose_unsynced"`
	AfterAck     bool         `toml:"after_ack"`
	// BackupAgeS is the age of the disk copy that ledger_rollback restores.
	BackupAgeS Seconds `toml:"backup_age_s"`

	MinoritySites []int `toml:"minority_sites"`
	OneWay        bool  `toml:"one_way"`
	IsolatedFrom  Party `toml:"isolated_from"`

	Site          int     `toml:"site"`
	EpochsOfPay   float64 `toml:"epochs_of_pay"`
	RelayFraction float64 `toml:"relay_fraction"`
	// ProcessFraction is the fraction of publisher or sponsor processes that restart.
	ProcessFraction float64 `toml:"process_fraction"`
	// DowntimeS is how long each relay of a rolling restart stays down.
	DowntimeS Seconds `toml:"downtime_s"`
}

// eventKeys holds each kind's keys other than kind, at_s, interval_s and end_s.
var eventKeys = map[EventKind][]string{
	EventRateChange:       {"duration_s", "tier", "stream_fraction", "factor", "ramp_s"},
	EventAudienceChange:   {"duration_s", "tier", "stream_fraction", "factor", "ramp_s"},
	EventLedgerCrash:      {"duration_s", "target", "lose_unsynced", "after_ack"},
	EventLedgerPause:      {"duration_s", "target", "after_ack"},
	EventLedgerOutage:     {"duration_s", "lose_unsynced", "after_ack"},
	EventLedgerWipe:       {"duration_s", "target", "after_ack"},
	EventLedgerRollback:   {"duration_s", "target", "after_ack", "backup_age_s"},
	EventPartition:        {"duration_s", "minority_sites", "one_way"},
	EventTopUp:            {"site", "epochs_of_pay"},
	EventRelayOutage:      {"duration_s", "site", "relay_fraction"},
	EventRelayPause:       {"duration_s", "site", "relay_fraction"},
	EventRelayIsolation:   {"duration_s", "site", "relay_fraction", "isolated_from", "one_way"},
	EventConnectionReset:  {"site", "relay_fraction"},
	EventRollingRestart:   {"duration_s", "site", "relay_fraction", "downtime_s"},
	EventPublisherRestart: {"duration_s", "site", "process_fraction"},
	EventSponsorRestart:   {"duration_s", "site", "process_fraction"},
}

// ListOccurrences returns the events of the given kinds in time order, with each repetition as an event of its own.
func (s *Scenario) ListOccurrences(kinds ...EventKind) []Event {
	var occurrences []Event
	for _, event := range s.Events {
		if !slices.Contains(kinds, event.Kind) {
			continue
		}
		occurrence := event
		occurrence.IntervalS, occurrence.EndS = 0, 0
		occurrences = append(occurrences, occurrence)
		if event.IntervalS == 0 {
			continue
		}
		for occurrence.AtS += event.IntervalS; occurrence.AtS < event.EndS; occurrence.AtS += event.IntervalS {
			occurrences = append(occurrences, occurrence)
		}
	}
	slices.SortStableFunc(occurrences, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	return occurrences
}
