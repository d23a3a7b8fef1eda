package cli

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
)

var errEventCountReached = errors.New("--count events were printed")

type eventsCommand struct {
	Follow bool     `required:"" help:"Wait for further events. 'case list' and 'epoch list' print past ones and exit."`
	After  *uint64  `placeholder:"SEQUENCE" help:"Resume after the event with this sequence; 0 replays the history. By default only new events are printed."`
	Kind   []string `enum:"verdict,settlement,case_opened,relay_changed" default:"verdict,settlement" help:"Kinds to print: verdict, settlement, case_opened or relay_changed."`
	Count  uint64   `placeholder:"COUNT" help:"Exit after this many events."`
}

// Run prints each event once and in order, across failovers.
func (c *eventsCommand) Run(s *session) error {
	request := new(apiv1.WatchEventsRequest)
	if c.After != nil {
		request.FirstSequence = max(*c.After, *c.After+1) // The ledger refuses the largest value.
	}
	if _, err := s.getNetwork(); err != nil { // The watch would retry a wrong address without a timeout.
		return err
	}
	lines := json.NewEncoder(s.streams.Output)
	var printedCount uint64
	err := s.ledger.WatchEvents(s.ctx, request, func(sequence uint64, event *apiv1.Event) error {
		kind, fields := describeEvent(event)
		if !slices.Contains(c.Kind, kind) {
			return nil
		}
		if err := lines.Encode(append(output.NewRecord("sequence", sequence).Add("time", output.ConvertExactTime(event.TimeMs)).Add("kind", kind), fields...)); err != nil {
			return err
		}
		if printedCount++; printedCount == c.Count {
			return errEventCountReached
		}
		return nil
	})
	if errors.Is(err, errEventCountReached) || errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// describeEvent returns an empty kind for an event that the command never prints.
func describeEvent(event *apiv1.Event) (kind string, fields output.Record) {
	switch event := event.Kind.(type) {
	case *apiv1.Event_CaseClosed:
		return "verdict", describeCase(event.CaseClosed)
	case *apiv1.Event_CaseOpened:
		return "case_opened", describeCase(event.CaseOpened)
	case *apiv1.Event_RelayChanged:
		return "relay_changed", describeRelay(event.RelayChanged)
	case *apiv1.Event_EpochSettled:
		settlement := event.EpochSettled
		return "settlement", output.NewRecord("epoch", settlement.Epoch).
			Add("end", output.ConvertExactTime(settlement.EpochEndMs)).
			Add("total_paid", settlement.TotalPaid).
			Add("deliveries", settlement.DeliveriesPerEpoch).
			Add("unobserved_ms", settlement.UnobservedMs)
	}
	return "", nil
}
