package cli

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type caseCommands struct {
	List    caseListCommand    `cmd:"" help:"List open or closed cases, newest first."`
	Show    caseShowCommand    `cmd:"" help:"Show a case's stage or verdict, its accusations, and what it cost each party."`
	Explain caseExplainCommand `cmd:"" help:"Show a case's evidence, panels and votes, and recompute each draw."`
	Prove   caseProveCommand   `cmd:"" help:"Write a small file with which 'verify' checks a closed case's draws and votes offline."`
}

type caseListCommand struct {
	listFlags
	Closed  bool               `help:"List closed cases in place of open ones."`
	Relay   uint32             `xor:"accused" placeholder:"ID" help:"List only cases against this relay."`
	Owner   identity.PublicKey `xor:"accused" placeholder:"PUBLIC_KEY" help:"List only cases against this owner's relays."`
	Verdict string             `enum:",acquitted,dismissed,expired,unpaid,suspended,ejected,ejected_and_slashed" default:"" placeholder:"VERDICT" help:"List only closed cases that ended as acquitted, dismissed, expired, unpaid, suspended, ejected (with or without a slash) or ejected_and_slashed."`
	Limit   uint32             `default:"1000" help:"Most cases to list; 0 lists all."`
}

func (c *caseListCommand) Run(s *session) error {
	if c.Owner != (identity.PublicKey{}) {
		return c.printFleetCases(s)
	}
	if err := s.checkRelayFilter(c.Relay); err != nil {
		return err
	}
	return c.printList(s, expandItems(c.listCases(s, c.Relay), func(listed *apiv1.Case) []output.Record { return []output.Record{describeCase(listed)} }))
}

// listCases yields up to Limit cases. accusedID 0 is no filter.
func (c *caseListCommand) listCases(s *session, accusedID uint32) iter.Seq2[*apiv1.Case, error] {
	request := &apiv1.ListCasesRequest{
		Closed: c.Closed || c.Verdict != "", AccusedId: accusedID, Verdict: apiv1.Verdict(apiv1.Verdict_value["VERDICT_"+strings.ToUpper(c.Verdict)]),
	}
	return func(yield func(*apiv1.Case, error) bool) {
		var listedCount uint32
		for listed, err := range listItems(s, (*client.Client).ListCases, request, (*apiv1.ListCasesResponse).GetCases) {
			if listedCount++; !yield(listed, err) || listedCount == c.Limit {
				return
			}
		}
	}
}

func (c *caseListCommand) printFleetCases(s *session) error {
	relays, err := listRelaysEverOwned(s, c.Owner)
	if err != nil {
		return err
	}
	cases, err := collectItems(concatenateItems(relays, func(accused *apiv1.Relay) iter.Seq2[*apiv1.Case, error] { return c.listCases(s, accused.Id) }))
	if err != nil {
		return err
	}
	slices.SortFunc(cases, func(left, right *apiv1.Case) int { return cmp.Compare(right.Id, left.Id) })
	if c.Limit != 0 {
		cases = cases[:min(len(cases), int(c.Limit))]
	}
	return c.printList(s, output.IterateRecords(describeAll(cases, describeCase)))
}

// describeCase pools the jurors' samples, which the accusers cannot influence. A sample covers many messages, so
// the ratio of the two counts is not the relay's loss.
func describeCase(described *apiv1.Case) output.Record {
	var sampleCount, missCount uint64
	for _, panel := range described.Panels {
		for _, vote := range panel.Votes {
			sampleCount += uint64(vote.Ballot.GetSamples().GetSampleCount())
			missCount += uint64(vote.Ballot.GetSamples().GetMissCount())
		}
	}
	return output.NewRecord("id", described.Id).
		Add("accused_id", described.AccusedId).
		Add("charge", described.Charge).
		Add("status", described.Status).
		Add("verdict", described.Verdict).
		Add("opened_at", output.ConvertTime(described.OpenedAtMs)).
		Add("juror_sample_count", sampleCount).
		Add("juror_samples_with_misses", missCount).
		Add("slashed_amount", described.SlashedAmount)
}
