package cli

import "github.com/streamjury/streamjury/internal/output"

type statusCommand struct{}

func (*statusCommand) Run(s *session) error {
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	status := network.Status
	var epochEndMs int64
	if status.LaunchTimeMs != 0 {
		epochEndMs = status.LaunchTimeMs + int64(status.Epoch)*network.Parameters.EpochMs
	}
	return s.printRecord(output.NewRecord("name", network.Name).
		Add("genesis_hash", s.ledger.NetworkID()).
		Add("rules_version", max(status.RulesVersion, 1)).
		Add("next_rules_version", omitZero(status.NextRulesVersion)).
		Add("admin_key", status.AdminKey).
		Add("ledger_time", output.ConvertTime(status.TimeMs)).
		Add("launch_time", output.ConvertTime(status.LaunchTimeMs)).
		Add("epoch", status.Epoch).
		Add("epoch_end", output.ConvertTime(epochEndMs)).
		Add("settled_epoch", status.SettledEpoch).
		Add("revealed_round", status.RevealedRound).
		Add("active_relay_count", status.ActiveRelayCount).
		Add("absent_relay_count", status.AbsentRelayCount).
		Add("total_stake", status.TotalStake).
		Add("open_stream_count", status.OpenStreamCount).
		Add("deliveries_per_epoch", status.DeliveriesPerEpoch).
		Add("open_case_count", status.OpenCaseCount).
		Add("shared_outage", status.SharedOutage).
		Add("members", describeAll(network.Members, describeMember)))
}
