package cli

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

type statusCommand struct{}

func (*statusCommand) Run(s *session) error {
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	standing, err := query(s, (*client.Client).GetNetworkStanding, 0)
	if err != nil {
		return err
	}
	status := network.Status
	var epochEndMs int64
	if status.LaunchTimeMs != 0 {
		epochEndMs = figures.NewCalendar(network).GetEndMs(status.Epoch)
	}
	record := output.NewRecord("name", network.Name).
		Add("genesis_hash", s.ledger.NetworkID()).
		Add("rules_version", max(status.RulesVersion, 1)).
		Add("next_rules_version", omitZero(status.NextRulesVersion)).
		Add("rules_warning", describeOutdatedRules(status)).
		Add("admin_key", status.AdminKey).
		Add("ledger_time", output.ConvertTime(status.TimeMs)).
		Add("launch_time", output.ConvertExactTime(status.LaunchTimeMs)).
		Add("epoch", status.Epoch).
		Add("epoch_end", output.ConvertExactTime(epochEndMs)).
		Add("settled_epoch", status.SettledEpoch).
		Add("revealed_round", status.RevealedRound).
		Add("active_relay_count", status.ActiveRelayCount).
		Add("absent_relay_count", status.AbsentRelayCount).
		Add("total_stake", status.TotalStake).
		Add("open_stream_count", status.OpenStreamCount).
		Add("open_case_count", status.OpenCaseCount).
		Add("shared_outage", status.SharedOutage).
		Add("members", describeAll(network.Members, describeMember))
	return s.printRecord(append(record, describeStanding(standing, status.ActiveRelayCount)...))
}

// describeOutdatedRules returns "" once the newest rules are in force or scheduled.
func describeOutdatedRules(status *apiv1.NetworkStatus) string {
	if max(status.RulesVersion, status.NextRulesVersion) >= state.MaxRulesVersion {
		return ""
	}
	return fmt.Sprintf("rules %d have known faults; upgrade every ledger node, then run: streamjury admin activate-rules %d",
		max(status.RulesVersion, 1), state.MaxRulesVersion)
}

func describeStanding(standing *apiv1.NetworkStanding, relayCount uint32) output.Record {
	var warning string
	if figures.HasTooLittleTraffic(standing) {
		warning = "too little traffic to pay for audits: a dropper may not be ejected within three epochs"
	} else if figures.IsTooSmallForPathFaults(standing, relayCount) {
		warning = fmt.Sprintf("below %d deliveries per epoch or %d relays, a relay that is silent or late, or drops only in bursts or for some subscribers, may not be ejected within three epochs",
			rules.MinPathFaultDeliveries, rules.MinPathFaultRelayCount)
	}
	return output.NewRecord("healthy_stream_count", standing.HealthyStreamCount).
		Add("deliveries_per_epoch", standing.DeliveriesPerEpoch).
		Add("deliveries_reported_at", output.ConvertTime(standing.DeliveriesReportedAtMs)).
		Add("unconfirmed_deliveries_per_epoch", standing.UnconfirmedDeliveriesPerEpoch).
		Add("unconfirmed_deliveries_reported_at", output.ConvertTime(standing.UnconfirmedDeliveriesReportedAtMs)).
		Add("subscriber_count", standing.SubscriberCount).
		Add("unconfirmed_subscriber_count", standing.UnconfirmedSubscriberCount).
		Add("unconfirmed_subscribers_reported_at", output.ConvertTime(standing.UnconfirmedSubscribersReportedAtMs)).
		Add("pay_per_epoch", standing.PayPerEpoch).
		Add("covered_pay_percent", figures.GetCoveredPercent(standing)).
		Add("min_audited_deliveries_per_epoch", standing.MinAuditedDeliveriesPerEpoch).
		Add("audit_warning", warning).
		Add("stream_problems", describeAll(standing.Problems, func(count *apiv1.ProblemCount) output.Record {
			return append(output.NewRecord("stream_count", count.StreamCount), describeProblem(count.Problem)...)
		}))
}
