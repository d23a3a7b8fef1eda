package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/statementtest"
	"github.com/streamjury/streamjury/internal/protocol"
)

type rows []map[string]any

func (f *fixture) queryRows(command string) (listed rows) {
	require.NoError(f.t, json.Unmarshal([]byte(f.mustRun(strings.Fields(command+" --json")...)), &listed))
	return listed
}

func (r rows) selectRows(column string, value any) (selected rows) {
	for _, row := range r {
		if row[column] == value {
			selected = append(selected, row)
		}
	}
	return selected
}

func (r rows) getColumn(column string) (values []any) {
	for _, row := range r {
		values = append(values, row[column])
	}
	return values
}

func (r rows) sumColumn(column string) (sum int64) {
	for _, value := range r.getColumn(column) {
		sum += int64(value.(float64))
	}
	return sum
}

// incompleteLedger omits the first line of each page of movements.
type incompleteLedger struct{ *client.Client }

func (l incompleteLedger) ListMovements(ctx context.Context, request *apiv1.ListMovementsRequest) (*apiv1.ListMovementsResponse, error) {
	page, err := l.Client.ListMovements(ctx, request)
	if len(page.GetMovements()) > 0 {
		page.Movements = page.Movements[1:]
	}
	return page, err
}

func TestBooksAgreeAfterWithholdingAnEjectionAndARefund(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{EpochLength: 8 * time.Second})
	nodeKeys, sponsor, owner := f.startRelays(5), f.sponsor.Public().String(), f.AdminKey.Public().String()
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "5000", "--funding", "500000")
	f.Launch()
	f.WaitForEpoch(2)
	f.submit(f.service, &apiv1.WithholdPay{Epoch: 1, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
		Claims: []*apiv1.WithholdingClaim{{RelayId: 3, LossMs: 1_000_000, DeliveryLossMs: 1_000_000, ReceiptCount: 7}}})
	for range 2 { // One report from each of two sentinels.
		f.submit(f.service, &apiv1.ReportDeliveryQuality{Epoch: 1, Relays: []*apiv1.DeliveryQuality{
			{RelayId: 1, SampleCount: 50}, {RelayId: 2, SampleCount: 50, FailedSampleCount: 6},
			{RelayId: 3, SampleCount: 50, ComplaintCount: 9}, {RelayId: 4, SampleCount: 50, ComplaintCount: 1},
		}})
	}
	caseID := f.convictRelay(2, nodeKeys)
	f.mustRun("stream", "close", "quotes")
	f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 1))

	accountCount, err := statementtest.ReconcileAccounts(f.NewContext(), f.Client, f.Genesis)
	require.NoError(t, err)
	require.Equal(t, 2, accountCount)
	_, err = statementtest.ReconcileAccounts(f.NewContext(), incompleteLedger{f.Client}, f.Genesis)
	require.ErrorContains(t, err, "but the lines give")
	require.EqualValues(t, f.queryObject("account", "balance", sponsor)["balance"],
		f.queryRows("account movements "+sponsor).selectRows("holding", "balance").sumColumn("amount"))

	earnings, sponsorBooks := f.queryRows("relay earnings --owner "+owner), f.queryRows("account statement "+sponsor)
	require.Equal(t, earnings.sumColumn("pay"), -sponsorBooks.selectRows("item", "charge").sumColumn("amount"))
	require.Equal(t, earnings.sumColumn("pay"), f.queryRows("sponsor statement --by-stream").sumColumn("amount"))
	require.Equal(t, 500_000-earnings.sumColumn("pay"), sponsorBooks.selectRows("holding", "balance").selectRows("item", "refund").sumColumn("amount"))
	require.Equal(t, earnings.sumColumn("withheld"), sponsorBooks.selectRows("item", "withheld_from_relays").sumColumn("amount"))
	require.Equal(t, earnings.sumColumn("withheld"), -f.queryRows("account movements --withheld "+sponsor).sumColumn("amount"))
	require.Equal(t, earnings.sumColumn("amount"), f.queryRows("relay earnings --by-stream --owner "+owner).sumColumn("amount"))
	require.Positive(t, earnings.sumColumn("seat_fees"))
	require.Equal(t, earnings.sumColumn("seat_fees"), f.queryRows("account statement "+owner).selectRows("item", "seat_fee").sumColumn("amount"))
	require.Contains(t, earnings.selectRows("relay_id", 3.0)[0]["reasons"], "withheld by sponsor 1 on 7 receipts")
	require.Zero(t, earnings.selectRows("relay_id", 2.0).sumColumn("amount"))
	require.EqualValues(t, f.queryObject("case", "show", caseID)["forfeited_pay"], earnings.sumColumn("forfeited"))
	ejections := f.queryRows("case list --verdict ejected")
	require.Equal(t, []any{"ejected_and_slashed"}, ejections.getColumn("verdict"))
	require.NotContains(t, ejections[0], "juror_miss_percent")
	require.Equal(t, 25*ejections.sumColumn("juror_sample_count")/200, ejections.sumColumn("juror_samples_with_misses"))
	reasons := earnings.selectRows("relay_id", 2.0).getColumn("reasons")
	require.Contains(t, fmt.Sprint(reasons), "ejected and slashed in this epoch")
	require.NotContains(t, reasons, "no paid position")

	firstEnd := time.UnixMilli(f.GetStatus().LaunchTimeMs).Add(8 * time.Second).Format(time.RFC3339Nano)
	for _, period := range []string{" --to-epoch 1", " --from 2020-01 --to " + firstEnd} {
		expected := earnings.selectRows("epoch", 1.0).sumColumn("pay")
		require.Equal(t, expected, f.queryRows("sponsor statement"+period).sumColumn("amount"))
		require.Equal(t, expected, -f.queryRows("account statement "+sponsor+period).selectRows("item", "charge").sumColumn("amount"))
	}
	require.Empty(t, f.queryRows("sponsor statement --to 2020-01-31"))

	quality := f.queryRows("relay quality --all --to-epoch 1")
	require.Equal(t, []any{"clean", "failing", "disputed", "complaints", "unsampled"}, quality.getColumn("assessment"))
	require.EqualValues(t, 400, quality.sumColumn("sample_count"))
	require.Equal(t, quality[2:3], f.queryRows("relay quality --relay-id 3 --complaints"))
}

func TestStreamsWithoutRelaysAreListedAsSuchAndMostUrgentFirst(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	for index, funding := range []string{"9000", "10", "500"} {
		f.mustRun("stream", "create", fmt.Sprint("stream-", index+1), "--pay-per-epoch", "10", "--funding", funding)
	}
	f.submit(f.sponsor, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{1 << 30}})
	f.submit(f.service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: 1, SubscriberCounts: []uint32{1, 1, 1, 1, 1}}}})
	listed, status := f.queryRows("stream list --unhealthy"), f.queryObject("status")
	require.Equal(t, []any{1.0, 2.0, 3.0}, listed.selectRows("health", "no_relay").getColumn("id"))
	require.Zero(t, listed.sumColumn("serving_relay_count"))
	require.EqualValues(t, 0, status["deliveries_per_epoch"])
	require.Contains(t, status["audit_warning"], "too little traffic")

	for request, expectedIDs := range map[*apiv1.ListStreamsRequest][]uint32{
		{Order: apiv1.StreamSort_STREAM_SORT_URGENCY}:                   {2, 3, 1},
		{Order: apiv1.StreamSort_STREAM_SORT_DEPOSIT, Descending: true}: {1, 3, 2},
	} {
		request.Page = &apiv1.Page{Size: 1}
		for _, expectedID := range expectedIDs {
			page, err := f.Client.ListStreams(f.NewContext(), request)
			require.NoError(t, err)
			require.Equal(t, expectedID, page.Streams[0].Id)
			request.Page.Token = page.NextPageToken
		}
		require.Empty(t, request.Page.Token)
	}

	for period, expected := range map[string]string{
		"--from 01/02/2027": "is not a month", "--from 2027-02 --to 2027-01": "does not end after its start", "--to 2027-01 --to-epoch 3": "--to-epoch",
	} {
		require.Contains(t, f.run(strings.Fields("sponsor statement "+period)...).error, expected)
	}
}
