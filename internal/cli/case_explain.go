package cli

import (
	"cmp"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/verifier"
)

type caseExplainCommand struct {
	ID     uint64 `arg:"" help:"ID of the case."`
	Export string `placeholder:"FILE" help:"Verify this export and take the case from it, with no trust in any ledger node."`
	genesisHashFlag
}

// caseFile is a case with its accused, and with the membership of each epoch that its panels were drawn from.
type caseFile struct {
	record     *apiv1.Case
	accused    *apiv1.Relay
	parameters *apiv1.CourtParameters
	// downtimePay is the sum of the deductions that name the case.
	downtimePay uint64
	// timeMs is the ledger time up to which the file is complete.
	timeMs      int64
	memberships map[uint64]*apiv1.Membership
}

func (c *caseExplainCommand) Run(s *session) error {
	load, source := c.queryCase, "ledger node"
	if c.Export != "" {
		load, source = c.replayCase, "verified export"
	} else if c.genesisHashFlag != (genesisHashFlag{}) {
		return newUsageError("--genesis-hash, --checkpoint and --extends need --export")
	}
	file, err := load(s)
	if err != nil {
		return err
	}
	explained, err := file.explainCase()
	if err != nil {
		return err
	}
	return s.printRecord(explained.Add("sample_definition", figures.SampleDefinition).Add("source", source).Add("as_of", output.ConvertTime(file.timeMs)))
}

func (c *caseExplainCommand) queryCase(s *session) (*caseFile, error) {
	file, err := queryCaseFile(s, c.ID)
	if err != nil {
		return nil, err
	}
	for _, panel := range file.record.Panels {
		if epoch := panel.MembershipEpoch; file.memberships[epoch] == nil {
			if file.memberships[epoch], err = query(s, (*client.Client).GetMembership, protocol.Epoch(epoch)); err != nil {
				return nil, err
			}
		}
	}
	return file, nil
}

// replayCase keeps only the memberships that the case can name, so its memory does not grow with the history.
func (c *caseExplainCommand) replayCase(s *session) (*caseFile, error) {
	file := &caseFile{memberships: make(map[uint64]*apiv1.Membership)}
	onEvent := func(_ uint64, event *apiv1.Event) {
		if frozen := event.GetMembershipFrozen(); len(frozen.GetRelayIds()) > 0 && file.record.GetClosedAtMs() == 0 {
			if file.record == nil {
				clear(file.memberships)
			}
			file.memberships[frozen.Epoch] = frozen
		}
		for _, deduction := range event.GetCourt().GetDeductions() {
			if deduction.CaseId == c.ID {
				file.downtimePay += deduction.Amount
			}
		}
		for _, changed := range []*apiv1.Case{event.GetCaseOpened(), event.GetCaseClosed()} {
			if changed != nil && changed.Id == c.ID {
				file.record = changed
			}
		}
	}
	// Flags and votes cause no event, so an open case is complete only in the state.
	onFinalState := func(final verifier.State) {
		file.record = cmp.Or(final.GetCase(protocol.CaseID(c.ID)), file.record)
		file.parameters = final.GetParameters().Court
		file.accused = final.GetRelay(protocol.RelayID(file.record.GetAccusedId()))
	}
	report, _, err := c.verifyExport(s, c.Export, verifier.Options{OnEvent: onEvent, OnFinalState: onFinalState})
	if err != nil {
		return nil, err
	}
	if file.record == nil {
		return nil, fmt.Errorf("%w: export %s ends at %s, and has no case %d",
			client.ErrNotFound, c.Export, report.LastCheckpoint.Time.Format(time.RFC3339), c.ID)
	}
	file.timeMs = report.LastCheckpoint.Time.UnixMilli()
	return file, nil
}

func (f *caseFile) explainCase() (output.Record, error) {
	var panels, votes []output.Record
	for index, panel := range f.record.Panels {
		if err := sortition.CheckDraw(f.memberships[panel.MembershipEpoch], protocol.CaseID(f.record.Id), index, panel); err != nil {
			return nil, fmt.Errorf("panel %d of case %d: %w", index, f.record.Id, err)
		}
		panels = append(panels, describePanel(index, panel))
		votes = append(votes, describeSeats(index, panel)...)
	}
	return f.summarizeCase().Add("panels", panels).Add("seats", votes), nil
}

func describeEvidence(accuser string, filedAtMs int64, charge apiv1.Charge, samples *apiv1.SampleSummary) output.Record {
	return addSamples(output.NewRecord("accuser", accuser).Add("filed_at", output.ConvertTime(filedAtMs)).Add("charge", charge), samples)
}

func addSamples(record output.Record, samples *apiv1.SampleSummary) output.Record {
	return record.Add("sample_count", samples.GetSampleCount()).
		Add("miss_count", samples.GetMissCount()).
		Add("unavailable_count", samples.GetUnavailableCount()).
		Add("down_ms", omitZero(uint64(samples.GetDowntime().GetDownMs())))
}

func describePanel(index int, panel *apiv1.Panel) output.Record {
	tally := court.CountVotes(panel)
	return output.NewRecord("panel", index).
		Add("kind", panel.Kind).
		Add("task", panel.Task).
		Add("beacon_round", panel.BeaconRound).
		Add("membership_epoch", panel.MembershipEpoch).
		Add("draw_recomputed", len(panel.Seats) > 0).
		Add("guilty", tally.Guilty).
		Add("observed_loss", tally.ObservedLoss).
		Add("unavailable", tally.Unavailable+tally.ChronicallyUnavailable).
		Add("unexcused", tally.ChronicallyUnavailable).
		Add("innocent", tally.Innocent).
		Add("no_finding", tally.Abstaining+tally.Pending).
		Add("interrupted", panel.IsInterrupted).
		Add("down_ms", omitZero(uint64(panel.Downtime.GetDownMs()))).
		Add("randomness", panel.Randomness)
}

// describeSeats lists every seat, numbered from 1, with its holder's vote if there is one. A relay may hold several seats.
func describeSeats(index int, panel *apiv1.Panel) []output.Record {
	ballots := make(map[uint32]*apiv1.CastVote)
	for _, vote := range panel.Votes {
		ballots[vote.JurorId] = vote.Ballot
	}
	records := make([]output.Record, len(panel.Seats))
	for seat, jurorID := range panel.Seats {
		ballot := ballots[jurorID]
		records[seat] = addSamples(output.NewRecord("panel", index).Add("seat", seat+1).Add("relay_id", jurorID).
			Add("finding", ballot.GetFinding()).Add("observed_loss", ballot.GetObservedLoss()), ballot.GetSamples())
	}
	return records
}
