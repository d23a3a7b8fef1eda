package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const callRepeats = 5

var errFirstUpdate = errors.New("received the first update")

// measureCalls times each API call with its most expensive arguments, while every relay keeps watching.
func (b *benchmark) measureCalls(ctx context.Context) error {
	ledger, largest := b.ledger, &apiv1.Page{Size: rpc.MaxPageSize}
	watch := func(filter *apiv1.WatchFilter) error {
		err := ledger.Watch(ctx, &apiv1.WatchRequest{Filter: filter}, func(*apiv1.WatchUpdate) error { return errFirstUpdate })
		if errors.Is(err, errFirstUpdate) {
			return nil
		}
		return err
	}
	calls := []struct {
		name string
		call func() error
	}{
		{"Submit", func() error {
			return b.submit(ctx, b.sponsor, transaction.NewBody(&apiv1.TopUpStream{StreamId: 1, Amount: 1}))
		}},
		{"GetNetwork", func() error { return getError(ledger.GetNetwork(ctx)) }},
		{"GetRelay", func() error { return getError(ledger.GetRelay(ctx, 1)) }},
		{"GetStream by name", func() error { return getError(ledger.GetStreamByName(ctx, 0, "stream-1")) }},
		{"GetAuditTarget", func() error { return getError(ledger.GetAuditTarget(ctx, 1)) }},
		{"ListRelays, filtered", func() error {
			return getError(ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{Page: largest, Status: apiv1.RelayStatus_RELAY_STATUS_ACTIVE}))
		}},
		{"ListStreams, filtered", func() error {
			return getError(ledger.ListStreams(ctx, &apiv1.ListStreamsRequest{Page: largest, RunwayBelowEpochs: 2 * fundedEpochs}))
		}},
		{"ListStreams, every page", func() (err error) {
			for _, err = range client.IteratePages(ctx, ledger.ListStreams, &apiv1.ListStreamsRequest{}) {
			}
			return err
		}},
		{"ListCases", func() error { return getError(ledger.ListCases(ctx, &apiv1.ListCasesRequest{Page: largest})) }},
		{"Search, no match", func() error { return getError(ledger.Search(ctx, &apiv1.SearchRequest{Query: "0123456789"})) }},
		{"GetMembership", func() error { return getError(ledger.GetMembership(ctx, 1)) }},
		{"GetSettlement with charges", func() error {
			return getError(ledger.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: 1, IncludeCharges: true}))
		}},
		{"ListEpochSummaries", func() error {
			return getError(ledger.ListEpochSummaries(ctx, &apiv1.ListEpochSummariesRequest{Page: largest}))
		}},
		{"ListEarnings with streams", func() error {
			return getError(ledger.ListEarnings(ctx, &apiv1.ListEarningsRequest{Page: largest, RelayId: 1, IncludeStreams: true}))
		}},
		{"ListStatementLines", func() error {
			return getError(ledger.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{Page: largest, SponsorId: 1}))
		}},
		{"GetInclusionProof", func() error { return getError(ledger.GetInclusionProof(ctx, 100)) }},
		{"Watch, a relay's first update", func() error { return watch(view.NewRelayFilter(b.relays[0].node.Public())) }},
		{"Watch, the sponsor's first update", func() error { return watch(view.NewSponsorFilter(b.sponsor.Public())) }},
		{"Backup", func() error { return ledger.Backup(ctx, io.Discard) }},
	}
	for _, measured := range calls {
		durations := make([]time.Duration, callRepeats)
		for index := range durations {
			start := time.Now()
			if err := measured.call(); err != nil {
				return fmt.Errorf("%s: %w", measured.name, err)
			}
			durations[index] = time.Since(start)
		}
		slices.Sort(durations)
		fmt.Printf("%-36s median %7.1f ms   max %7.1f ms\n", measured.name, durations[callRepeats/2].Seconds()*1e3, durations[callRepeats-1].Seconds()*1e3)
	}
	return nil
}

func getError[Response any](_ Response, err error) error { return err }
