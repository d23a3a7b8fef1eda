package cli

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

type caseShowCommand struct {
	ID uint64 `arg:"" help:"ID of the case."`
}

func (c *caseShowCommand) Run(s *session) error {
	file, err := queryCaseFile(s, c.ID)
	if err != nil {
		return err
	}
	return s.printRecord(file.summarizeCase())
}

// queryCaseFile loads no memberships.
func queryCaseFile(s *session, caseID uint64) (*caseFile, error) {
	network, err := s.getNetwork()
	if err != nil {
		return nil, err
	}
	file := &caseFile{parameters: network.Parameters.GetCourt(), timeMs: network.Status.GetTimeMs(), memberships: map[uint64]*apiv1.Membership{}}
	if file.record, err = query(s, (*client.Client).GetCase, protocol.CaseID(caseID)); err != nil {
		return nil, err
	}
	loss, err := query(s, (*client.Client).GetCaseLoss, protocol.CaseID(caseID))
	if err != nil {
		return nil, err
	}
	file.downtimePay = loss.DowntimePay
	file.accused, err = query(s, (*client.Client).GetRelay, protocol.RelayID(file.record.AccusedId))
	return file, err
}

func (f *caseFile) summarizeCase() output.Record {
	loss := figures.GetCaseLoss(f.record, f.accused, f.downtimePay)
	var downMs int64
	for _, panel := range f.record.Panels {
		downMs += panel.Downtime.GetDownMs()
	}
	return describeCase(f.record).
		Add("forfeited_bond", loss.ForfeitedBond).
		Add("forfeited_pay", loss.ForfeitedPay).
		Add("downtime_deduction", loss.DowntimePay).
		Add("total_forfeited", loss.Total).
		Add("unpaid_downtime_ms", omitZero(uint64(downMs))).
		Add("closed_at", output.ConvertTime(f.record.ClosedAtMs)).
		Add("rules_version", max(f.record.RulesVersion, 1)).
		Add("previous_case_id", omitZero(f.record.PreviousCaseId)).
		Add("shared_outage", f.record.SharedOutage).
		Add("recorded_absence_ms", omitZero(uint64(f.record.AbsenceEvidence.GetAbsentMs()))).
		Add("explanation", court.ExplainCase(f.record)).
		Add("evidence", f.describeAccusations()).
		Add("prior_downtime", describeAll(f.record.PriorDowntime, describeDowntime))
}

func (f *caseFile) describeAccusations() (records []output.Record) {
	for _, flag := range f.record.Flags {
		var forfeited, reward any
		if f.record.Status == apiv1.CaseStatus_CASE_STATUS_CLOSED {
			gain := court.GetFlagGain(f.parameters, f.record, flag)
			forfeited, reward = max(0, -gain), max(0, gain)
		}
		records = append(records, describeEvidence(fmt.Sprint("relay ", flag.FlaggerId), flag.FiledAtMs, flag.Accusation.GetCharge(), flag.Accusation.GetSamples()).
			Add("deposit", flag.Deposit).Add("forfeited", forfeited).Add("reward", reward))
	}
	for _, filed := range f.record.SentinelEvidence {
		accuser := fmt.Sprint("sentinel of sponsor ", filed.SponsorId)
		if filed.Record.GetHasPathFaults() {
			accuser += " (path faults)"
		}
		records = append(records, describeEvidence(accuser, filed.FiledAtMs, filed.Record.GetCharge(), filed.Record.GetSamples()).
			Add("deposit", nil).Add("forfeited", nil).Add("reward", nil))
	}
	return records
}

func describeDowntime(period *apiv1.DowntimePeriod) output.Record {
	return output.NewRecord("started_at", output.ConvertTime(period.StartedAtMs)).
		Add("ended_at", output.ConvertTime(period.EndedAtMs)).
		Add("down_ms", period.DownMs)
}
