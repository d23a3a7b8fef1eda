package cli

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

const epochPollInterval = 500 * time.Millisecond

type epochCommands struct {
	List epochListCommand `cmd:"" help:"List settled epochs."`
	Show epochShowCommand `cmd:"" help:"List the payments of one settled epoch."`
	Wait epochWaitCommand `cmd:"" help:"Wait until the current epoch is settled."`
}

type epochListCommand struct {
	periodFlags
	listFlags
}

func (c *epochListCommand) Run(s *session) error {
	_, epochs, err := c.resolvePeriod(s)
	if err != nil {
		return err
	}
	return c.printList(s, listRecords(s, (*client.Client).ListEpochSummaries, &apiv1.ListEpochSummariesRequest{Epochs: epochs},
		(*apiv1.ListEpochSummariesResponse).GetSummaries, func(summary *apiv1.EpochSummary) output.Record {
			var shortfall, streamCount any // A settlement that is abridged to no charges states neither.
			if !summary.Abridged || summary.ChargedStreamCount > 0 {
				shortfall, streamCount = summary.TotalShortfall, summary.ChargedStreamCount
			}
			return output.NewRecord("epoch", summary.Epoch).
				Add("end", output.ConvertExactTime(summary.EpochEndMs)).
				Add("total_paid", summary.TotalPaid).
				Add("total_shortfall", shortfall).
				Add("paid_relay_count", summary.PaidRelayCount).
				Add("charged_stream_count", streamCount).
				Add("closed_case_count", summary.ClosedCaseCount).
				Add("ejection_count", summary.EjectionCount).
				Add("deliveries", summary.DeliveriesPerEpoch).
				Add("unobserved_ms", summary.UnobservedMs)
		}))
}

type epochShowCommand struct {
	listFlags
	Epoch uint64 `arg:"" help:"A settled epoch."`
}

func (c *epochShowCommand) Run(s *session) error {
	settlement, err := query(s, (*client.Client).GetSettlement, &apiv1.GetSettlementRequest{Epoch: c.Epoch})
	if err != nil {
		return err
	}
	return c.printList(s, output.IterateRecords(describeAll(settlement.Payments, func(payment *apiv1.Payment) output.Record {
		return output.NewRecord("relay_id", payment.RelayId).Add("amount", payment.Amount).Add("held_for_case", payment.Held).Add("unpaid_ms", payment.UnpaidMs).
			Add("undecided_ms", payment.UndecidedMs).Add("carried_unpaid_ms", payment.CarriedUnpaidMs)
	})))
}

type epochWaitCommand struct {
	Count uint64 `default:"1" help:"Number of settlements to wait for."`
}

func (c *epochWaitCommand) Run(s *session) error {
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	if limit := math.MaxUint64 - network.Status.SettledEpoch; c.Count > limit {
		return newUsageError("--count is %d, limit is %d", c.Count, limit)
	}
	settledEpoch, err := s.waitForSettlement(network.Status.SettledEpoch + c.Count)
	if err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("settled_epoch", settledEpoch))
}

// waitForSettlement returns the last settled epoch once that is at least epoch.
func (s *session) waitForSettlement(epoch uint64) (uint64, error) {
	for {
		network, err := s.getNetwork()
		if settledEpoch := network.GetStatus().GetSettledEpoch(); err != nil || settledEpoch >= epoch {
			return settledEpoch, err
		}
		if err := retry.Sleep(s.ctx, epochPollInterval); err != nil {
			return 0, err
		}
	}
}
