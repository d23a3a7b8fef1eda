package cli

import (
	"bytes"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/output"
	"github.com/streamjury/streamjury/internal/protocol"
)

var verdictExplanations = map[apiv1.Verdict]string{
	apiv1.Verdict_VERDICT_UNSPECIFIED:         "The case is open. The relay keeps its streams, and its pay is held until the verdict.",
	apiv1.Verdict_VERDICT_ACQUITTED:           "A majority of seats found the relay innocent. It lost nothing.",
	apiv1.Verdict_VERDICT_DISMISSED:           "The screening panel saw no fault, so no jury was drawn. The relay lost nothing.",
	apiv1.Verdict_VERDICT_EXPIRED:             "The case was never admitted, or no panel reached a majority in time. The relay lost nothing.",
	apiv1.Verdict_VERDICT_SUSPENDED:           "A majority of seats found the relay unavailable. It is unpaid until it returns, and keeps its stake.",
	apiv1.Verdict_VERDICT_EJECTED:             "The jury ejected the relay, which forfeits its held pay and its bond. No majority saw loss first-hand, so it keeps its stake.",
	apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED: "The jury ejected the relay for dropping. It forfeits its held pay, its bond and the slashed amount.",
}

type caseExplainCommand struct {
	ID     uint64 `arg:"" help:"ID of the case."`
	Export string `placeholder:"FILE" help:"Verify this export and take the case from it, with no trust in any ledger node."`
	genesisHashFlag
}

// caseFile is a case with the membership of each epoch that its panels were drawn from.
type caseFile struct {
	record      *apiv1.Case
	memberships map[uint64]*apiv1.Membership
}

func (c *caseExplainCommand) Run(s *session) error {
	load, source := c.queryCase, "ledger node"
	if c.Export != "" {
		load, source = c.replayCase, "verified export"
	}
	file, err := load(s)
	if err != nil {
		return err
	}
	explained, err := file.explainCase()
	if err != nil {
		return err
	}
	return s.printRecord(explained.Add("source", source))
}

func (c *caseExplainCommand) queryCase(s *session) (*caseFile, error) {
	record, err := query(s, (*client.Client).GetCase, protocol.CaseID(c.ID))
	if err != nil {
		return nil, err
	}
	file := &caseFile{record, make(map[uint64]*apiv1.Membership)}
	for _, panel := range record.Panels {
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
	_, _, err := c.verifyExport(s, c.Export, func(_ uint64, event *apiv1.Event) {
		if frozen := event.GetMembershipFrozen(); len(frozen.GetRelayIds()) > 0 && file.record.GetClosedAtMs() == 0 {
			if file.record == nil {
				clear(file.memberships)
			}
			file.memberships[frozen.Epoch] = frozen
		}
		for _, changed := range []*apiv1.Case{event.GetCaseOpened(), event.GetPanelDrawn(), event.GetCaseClosed()} {
			if changed != nil && changed.Id == c.ID {
				file.record = changed
			}
		}
	})
	if err == nil && file.record == nil {
		err = fmt.Errorf("%w: export %s has no case %d", client.ErrNotFound, c.Export, c.ID)
	}
	return file, err
}

func (f *caseFile) explainCase() (output.Record, error) {
	var evidence, panels, votes []output.Record
	for _, flag := range f.record.Flags {
		evidence = append(evidence, describeEvidence(fmt.Sprint("relay ", flag.FlaggerId), flag.FiledAtMs,
			flag.Accusation.GetCharge(), flag.Accusation.GetSamples()).Add("deposit", flag.Deposit))
	}
	for _, filed := range f.record.SentinelEvidence {
		evidence = append(evidence, describeEvidence(fmt.Sprint("sentinel of sponsor ", filed.SponsorId), filed.FiledAtMs,
			filed.Record.GetCharge(), filed.Record.GetSamples()).Add("deposit", nil))
	}
	for index, panel := range f.record.Panels {
		if err := f.checkDraw(index, panel); err != nil {
			return nil, fmt.Errorf("panel %d of case %d: %w", index, f.record.Id, err)
		}
		panels = append(panels, describePanel(index, panel))
		votes = append(votes, describeSeats(index, panel)...)
	}
	explained := describeCase(f.record).
		Add("forfeited_bond", f.record.ForfeitedBond).
		Add("closed_at", output.ConvertTime(f.record.ClosedAtMs)).
		Add("shared_outage", f.record.SharedOutage).
		Add("recorded_absence_ms", omitZero(uint64(f.record.AbsenceEvidence.GetAbsentMs()))).
		Add("explanation", verdictExplanations[f.record.Verdict])
	return explained.Add("evidence", evidence).Add("panels", panels).Add("seats", votes), nil
}

// checkDraw recomputes a panel's seats from its randomness and the frozen membership.
func (f *caseFile) checkDraw(index int, panel *apiv1.Panel) error {
	if len(panel.Seats) == 0 {
		return nil
	}
	pool, err := sortition.NewPool(f.memberships[panel.MembershipEpoch])
	if err != nil {
		return err
	}
	if hash := pool.GetHash(); !bytes.Equal(hash[:], panel.MembershipHash) {
		return fmt.Errorf("membership_hash is %x, but the membership of epoch %d hashes to %s", panel.MembershipHash, panel.MembershipEpoch, hash)
	}
	randomness, err := protocol.NewHash(panel.Randomness)
	if err != nil {
		return err
	}
	if seats := pool.DrawSeats(randomness, protocol.CaseID(f.record.Id), index, len(panel.Seats)); !slices.Equal(seats, panel.Seats) {
		return fmt.Errorf("recorded seats are %v, but the draw gives %v", panel.Seats, seats)
	}
	return nil
}

func describeEvidence(accuser string, filedAtMs int64, charge apiv1.Charge, samples *apiv1.SampleSummary) output.Record {
	return addSamples(output.NewRecord("accuser", accuser).Add("filed_at", output.ConvertTime(filedAtMs)).Add("charge", charge), samples)
}

func addSamples(record output.Record, samples *apiv1.SampleSummary) output.Record {
	return record.Add("sample_count", samples.GetSampleCount()).
		Add("miss_count", samples.GetMissCount()).
		Add("unavailable_count", samples.GetUnavailableCount())
}

func describePanel(index int, panel *apiv1.Panel) output.Record {
	tally := court.CountVotes(panel)
	return output.NewRecord("panel", index).
		Add("kind", panel.Kind).
		Add("beacon_round", panel.BeaconRound).
		Add("membership_epoch", panel.MembershipEpoch).
		Add("draw_recomputed", len(panel.Seats) > 0).
		Add("guilty", tally.Guilty).
		Add("observed_loss", tally.ObservedLoss).
		Add("unavailable", tally.Unavailable+tally.ChronicallyUnavailable).
		Add("innocent", tally.Innocent).
		Add("no_finding", tally.Abstaining+tally.Pending).
		Add("randomness", panel.Randomness)
}

// describeSeats lists every seat, with its holder's vote if there is one. A relay may hold several seats.
func describeSeats(index int, panel *apiv1.Panel) []output.Record {
	ballots := make(map[uint32]*apiv1.CastVote)
	for _, vote := range panel.Votes {
		ballots[vote.JurorId] = vote.Ballot
	}
	records := make([]output.Record, len(panel.Seats))
	for seat, jurorID := range panel.Seats {
		ballot := ballots[jurorID]
		records[seat] = addSamples(output.NewRecord("panel", index).Add("seat", seat).Add("relay_id", jurorID).
			Add("finding", ballot.GetFinding()).Add("observed_loss", ballot.GetObservedLoss()), ballot.GetSamples())
	}
	return records
}
