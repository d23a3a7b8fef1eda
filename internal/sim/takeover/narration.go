package takeover

import (
	"context"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
)

const pollInterval = 200 * time.Millisecond

// followCases prints each change of the relay's newest case, until one ejects it.
func (t *takeover) followCases(ctx context.Context) error {
	var printedID uint64
	var printedStage string
	for retry.Sleep(ctx, pollInterval) == nil {
		record, err := t.findNewestCase(ctx)
		if err != nil {
			return err
		}
		if record == nil || record.Id < printedID {
			continue
		}
		if record.Id != printedID {
			printedID, printedStage = record.Id, ""
			t.printLine("Case %d accuses relay %d (sentinel records: %d, flags by peers: %d): %s/cases/%[1]d",
				record.Id, t.RelayID, len(record.SentinelEvidence), len(record.Flags), t.devnet.DashboardURL)
		}
		if stage := describeStage(record); stage != printedStage {
			printedStage = stage
			t.printLine("%s", stage)
		}
		if court.IsEjection(record.Verdict) {
			return t.printOutcome(ctx, protocol.CaseID(record.Id))
		}
	}
	return ctx.Err()
}

// findNewestCase returns nil for a relay that was never accused.
func (t *takeover) findNewestCase(ctx context.Context) (*apiv1.Case, error) {
	for _, isClosed := range []bool{false, true} {
		listed, err := t.ledger.ListCases(ctx, &apiv1.ListCasesRequest{AccusedId: uint32(t.RelayID), Closed: isClosed, Page: &apiv1.Page{Size: 1}})
		if err != nil {
			return nil, err
		}
		if len(listed.Cases) > 0 {
			return listed.Cases[0], nil
		}
	}
	return nil, nil
}

func describeStage(record *apiv1.Case) string {
	if record.Status != apiv1.CaseStatus_CASE_STATUS_VOTING {
		return court.ExplainCase(record)
	}
	panel := court.GetCurrentPanel(record)
	tally := court.CountVotes(panel)
	return fmt.Sprintf("A panel of %d seats votes: %d guilty, %d unavailable, %d innocent, %d pending.",
		len(panel.Seats), tally.Guilty, tally.Unavailable+tally.ChronicallyUnavailable, tally.Innocent, tally.Pending)
}

func (t *takeover) printOutcome(ctx context.Context, id protocol.CaseID) error {
	loss, err := t.ledger.GetCaseLoss(ctx, id)
	if err == nil {
		t.printLine("Case %d has cost relay %d a total of %d. The subscribers received %d messages, with %d gaps.",
			id, t.RelayID, loss.Total, t.counts.messageCount.Load(), t.counts.gapCount.Load())
	}
	return err
}
