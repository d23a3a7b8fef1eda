package cli

import (
	"errors"
	"iter"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/output"
)

type sponsorStatementCommand struct {
	sponsorSelector
	periodFlags
	listFlags
	Stream   string `placeholder:"NAME" help:"List only this stream."`
	ByStream bool   `help:"List one line for each stream, with its sums over the period."`
}

func (c *sponsorStatementCommand) Run(s *session) (err error) {
	request := &apiv1.ListStatementLinesRequest{}
	if c.Stream != "" {
		stream, err := c.findStream(s, c.Stream)
		if err != nil {
			return err
		}
		request.StreamId = stream.Id
	} else {
		sponsorID, err := c.findSponsorID(s)
		if err != nil {
			return err
		}
		if request.SponsorId = uint32(sponsorID); sponsorID == 0 {
			return newUsageError("a statement needs --sponsor, --sponsor-key or --stream")
		}
	}
	if _, request.Epochs, err = c.resolvePeriod(s); err != nil {
		return err
	}
	if c.ByStream {
		return c.printStreamSums(s, listStatementPages(s, request))
	}
	return c.printList(s, describeStatementLines(listStatementPages(s, request)))
}

// listStatementPages yields pages whose columns have equal lengths.
func listStatementPages(s *session, request *apiv1.ListStatementLinesRequest) iter.Seq2[*apiv1.StatementColumns, error] {
	return func(yield func(*apiv1.StatementColumns, error) bool) {
		reportProgress := s.newProgressReporter()
		for page, err := range listPages(s, (*client.Client).ListStatementColumns, request) {
			if count := len(page.GetEpochs()); count > 0 {
				reportProgress("listing epoch %d", page.Epochs[0])
				if count > min(len(page.StreamIds), len(page.StreamNames), len(page.Amounts), len(page.Shortfalls), len(page.DepositsAfter), len(page.PaidRelayCounts)) {
					err = errors.New("the ledger node sent statement columns of different lengths")
				}
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// describeStatementLines reuses one record, because a day at full scale has millions of lines.
func describeStatementLines(pages iter.Seq2[*apiv1.StatementColumns, error]) iter.Seq2[output.Record, error] {
	return func(yield func(output.Record, error) bool) {
		var record output.Record
		for page, err := range pages {
			if err != nil {
				yield(nil, err)
				return
			}
			for index, epoch := range page.Epochs {
				record = record[:0].Add("epoch", epoch).
					Add("stream_id", page.StreamIds[index]).
					Add("stream_name", page.StreamNames[index]).
					Add("amount", page.Amounts[index]).
					Add("shortfall", page.Shortfalls[index]).
					Add("deposit_after", page.DepositsAfter[index]).
					Add("paid_relay_count", page.PaidRelayCounts[index])
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

func (c *sponsorStatementCommand) printStreamSums(s *session, pages iter.Seq2[*apiv1.StatementColumns, error]) error {
	type streamSum struct {
		name                          string
		epochCount, amount, shortfall uint64
	}
	sums := map[uint32]streamSum{}
	for page, err := range pages {
		if err != nil {
			return err
		}
		for index := range page.Epochs {
			id := page.StreamIds[index]
			sum := sums[id]
			sums[id] = streamSum{page.StreamNames[index], sum.epochCount + 1, sum.amount + page.Amounts[index], sum.shortfall + page.Shortfalls[index]}
		}
	}
	return c.printList(s, output.IterateRecords(describeAll(slices.Sorted(maps.Keys(sums)), func(id uint32) output.Record {
		sum := sums[id]
		return output.NewRecord("stream_id", id).Add("stream_name", sum.name).Add("epoch_count", sum.epochCount).Add("amount", sum.amount).Add("shortfall", sum.shortfall)
	})))
}
