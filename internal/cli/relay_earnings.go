package cli

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/figures"
)

const (
	// maxRelaysPerCall is the number of relays whose earnings a node stores together.
	maxRelaysPerCall = 32
	// maxBufferedEarnings, about 10 MB, bounds a group of several relays.
	maxBufferedEarnings = 1 << 15
)

type relayEarningsCommand struct {
	fleetSelector
	periodFlags
	listFlags
	ByStream bool `help:"List one line for each stream, fee and deduction of each epoch."`
}

func (c *relayEarningsCommand) Run(s *session) error {
	relays, err := c.listRelays(s)
	if err != nil {
		return err
	}
	epochs, epochCount, err := c.resolveEpochs(s)
	if err != nil {
		return err
	}
	earnings := listEarnings(s, relays, epochCount, &apiv1.ListEarningsRequest{Epochs: epochs, IncludeStreams: c.ByStream, IncludeReductions: !c.ByStream, IncludeUnpaid: true})
	if c.ByStream {
		return c.printList(s, expandItems(earnings, itemizeEarning))
	}
	return c.printList(s, expandItems(earnings, describeEarning))
}

// listEarnings yields the earnings by relay and epoch. relays ascend by ID. A node lists several relays by page of epochs, so
// each group is sorted in memory.
func listEarnings(s *session, relays []*apiv1.Relay, epochCount uint64, template *apiv1.ListEarningsRequest) iter.Seq2[*apiv1.Earning, error] {
	groupSize := int(min(max(maxBufferedEarnings/max(epochCount, 1), 1), maxRelaysPerCall))
	groups := concatenateItems(slices.Collect(slices.Chunk(relays, groupSize)), func(group []*apiv1.Relay) iter.Seq2[[]*apiv1.Earning, error] {
		request := template.CloneVT()
		for _, relay := range group {
			request.RelayIds = append(request.RelayIds, relay.Id)
		}
		if len(group) == 1 { // A node of an earlier release knows only this form.
			request.RelayId, request.RelayIds = group[0].Id, nil
		}
		earnings, err := collectItems(listItems(s, (*client.Client).ListEarnings, request, (*apiv1.ListEarningsResponse).GetEarnings))
		slices.SortStableFunc(earnings, func(a, b *apiv1.Earning) int { return cmp.Compare(a.Payment.GetRelayId(), b.Payment.GetRelayId()) })
		return func(yield func([]*apiv1.Earning, error) bool) { yield(earnings, err) }
	})
	return expandItems(groups, func(earnings []*apiv1.Earning) []*apiv1.Earning { return earnings })
}

func describeEarning(earning *apiv1.Earning) []output.Record {
	return []output.Record{output.NewRecord("epoch", earning.Epoch).
		Add("amount", earning.NetAmount).
		Add("held_for_case", earning.Payment.GetHeld()).
		Add("unpaid_ms", earning.Payment.GetUnpaidMs()).
		Add("relay_id", earning.Payment.GetRelayId()).
		Add("stream_count", earning.PayingStreamCount).
		Add("pay", earning.Payment.GetAmount()).
		Add("seat_fees", earning.SeatFees).
		Add("flag_rewards", earning.FlagRewards).
		Add("withheld", earning.WithheldAmount).
		Add("downtime_deduction", earning.DowntimeAmount).
		Add("forfeited", earning.ForfeitedAmount).
		Add("reasons", strings.Join(figures.ExplainEarning(earning), "; ")).
		Add("undecided_ms", earning.Payment.GetUndecidedMs()).
		Add("carried_unpaid_ms", earning.Payment.GetCarriedUnpaidMs()).
		Add("court_levy", earning.CourtLevy)}
}

// itemizeEarning returns lines that add up to the net amount.
func itemizeEarning(earning *apiv1.Earning) (records []output.Record) {
	addLine := func(streamID uint32, amount int64, item apiv1.MovementKind) {
		if amount != 0 {
			records = append(records, output.NewRecord("epoch", earning.Epoch).Add("stream_id", omitZero(streamID)).Add("amount", amount).
				Add("item", item).Add("relay_id", earning.Payment.GetRelayId()))
		}
	}
	unlistedPay := int64(earning.Payment.GetAmount()) // An abridged settlement names no stream.
	for index := range min(len(earning.StreamIds), len(earning.StreamAmounts)) {
		addLine(earning.StreamIds[index], int64(earning.StreamAmounts[index]), apiv1.MovementKind_MOVEMENT_KIND_PAY)
		unlistedPay -= int64(earning.StreamAmounts[index])
	}
	addLine(0, unlistedPay, apiv1.MovementKind_MOVEMENT_KIND_PAY)
	addLine(0, int64(earning.SeatFees), apiv1.MovementKind_MOVEMENT_KIND_SEAT_FEE)
	addLine(0, int64(earning.FlagRewards), apiv1.MovementKind_MOVEMENT_KIND_FLAG_REWARD)
	addLine(0, -int64(earning.WithheldAmount), apiv1.MovementKind_MOVEMENT_KIND_PAY_WITHHOLDING)
	addLine(0, -int64(earning.DowntimeAmount), apiv1.MovementKind_MOVEMENT_KIND_DOWNTIME_DEDUCTION)
	addLine(0, -int64(earning.CourtLevy), apiv1.MovementKind_MOVEMENT_KIND_COURT_LEVY)
	addLine(0, -int64(earning.ForfeitedAmount), apiv1.MovementKind_MOVEMENT_KIND_PAY_FORFEIT)
	return records
}
