package cli

import (
	"errors"
	"iter"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol"
)

// linesPerRequest fills two of a node's pages, which is as far as a request runs ahead.
const linesPerRequest = 1 << 16

type sponsorStatementCommand struct {
	sponsorSelector
	periodFlags
	listFlags
	Stream   string `placeholder:"NAME" help:"List only the streams that have had this name."`
	ByStream bool   `help:"List one line for each stream, with its sums over the period."`
}

func (c *sponsorStatementCommand) Run(s *session) error {
	requests, err := c.buildRequests(s)
	if err != nil {
		return err
	}
	pages := listStatementPages(s, requests)
	if c.ByStream {
		return c.printStreamSums(s, pages)
	}
	return c.printList(s, describeStatementLines(pages))
}

// buildSponsorRequests divides the period into parts of about linesPerRequest lines, which a node can read concurrently.
func (c *sponsorStatementCommand) buildSponsorRequests(s *session) (requests []*apiv1.ListStatementLinesRequest, err error) {
	sponsorID, err := c.findSponsorID(s)
	if err != nil {
		return nil, err
	} else if sponsorID == 0 {
		return nil, newUsageError("a statement needs --sponsor, --sponsor-key or --stream")
	}
	epochs, epochCount, err := c.resolveEpochs(s)
	if err != nil {
		return nil, err
	}
	standing, err := query(s, (*client.Client).GetNetworkStanding, sponsorID)
	for step := max(linesPerRequest/uint64(max(standing.GetOpenStreamCount(), 1)), 1); epochCount > step; epochCount -= step {
		part := &apiv1.EpochRange{FirstEpoch: epochs.FirstEpoch, LastEpoch: epochs.FirstEpoch + step - 1}
		requests, epochs.FirstEpoch = append(requests, &apiv1.ListStatementLinesRequest{SponsorId: uint32(sponsorID), Epochs: part}), part.LastEpoch+1
	}
	return append(requests, &apiv1.ListStatementLinesRequest{SponsorId: uint32(sponsorID), Epochs: epochs}), err
}

// buildRequests returns the requests for the sponsor, or one for each of its streams of the selected name, oldest first.
func (c *sponsorStatementCommand) buildRequests(s *session) (requests []*apiv1.ListStatementLinesRequest, err error) {
	if c.Stream == "" {
		return c.buildSponsorRequests(s)
	}
	newest, err := c.findStream(s, c.Stream)
	if err != nil {
		return nil, err
	}
	_, epochs, err := c.resolvePeriod(s)
	if err != nil {
		return nil, err
	}
	streams, err := listStreamsOfSameName(s, newest)
	for _, stream := range streams {
		requests = append(requests, &apiv1.ListStatementLinesRequest{StreamId: stream.Id, Epochs: epochs})
	}
	return requests, err
}

// listStatementPages yields pages whose columns have equal lengths.
func listStatementPages(s *session, requests []*apiv1.ListStatementLinesRequest) iter.Seq2[*apiv1.StatementColumns, error] {
	return func(yield func(*apiv1.StatementColumns, error) bool) {
		reportProgress := s.newProgressReporter()
		for page, err := range concatenateItems(requests, func(request *apiv1.ListStatementLinesRequest) iter.Seq2[*apiv1.StatementColumns, error] {
			return listPages(s, (*client.Client).ListStatementColumns, request)
		}) {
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
				var paidRelayCount any // An abridged settlement names no relay.
				if page.PaidRelayCounts[index] > 0 || page.Amounts[index] == 0 {
					paidRelayCount = page.PaidRelayCounts[index]
				}
				record = record[:0].Add("epoch", epoch).
					Add("stream_id", page.StreamIds[index]).
					Add("stream_name", page.StreamNames[index]).
					Add("amount", page.Amounts[index]).
					Add("shortfall", page.Shortfalls[index]).
					Add("deposit_after", page.DepositsAfter[index]).
					Add("paid_relay_count", paidRelayCount)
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
			sums[id] = streamSum{page.StreamNames[index], sum.epochCount + 1, sum.amount + page.Amounts[index], protocol.AddSaturating(sum.shortfall, page.Shortfalls[index])}
		}
	}
	return c.printList(s, output.IterateRecords(describeAll(slices.Sorted(maps.Keys(sums)), func(id uint32) output.Record {
		sum := sums[id]
		return output.NewRecord("stream_id", id).Add("stream_name", sum.name).Add("epoch_count", sum.epochCount).Add("amount", sum.amount).Add("shortfall", sum.shortfall)
	})))
}
