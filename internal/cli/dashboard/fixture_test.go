package dashboard_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/dashboard"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Streams 1 and 2 and sponsor 2 have these names.
const (
	markupStreamName  = `<img src=x onerror="document.title='injected'">`
	markupSponsorName = `</title><script>document.title='injected'</script>`
	longStreamName    = "marketdata/europe/equities/consolidated_order_book_level_2_with_auction_imbalances_and_indicative_prices" +
		"_of_all_regulated_markets_and_multilateral_trading_facilities_during_continuous_trading"
	ejectedRelayID = 7
	// Subscribers complain about this relay, and withhold its pay, while its samples are clean.
	disputedRelayID = 2
)

// pagePaths has every page and filter.
var pagePaths = []string{
	"/", "/streams", "/streams?sort=id&page=51", "/streams?status=open&runway=6", "/streams?sponsor=1", "/streams?relay=2", "/streams/1", "/streams/2",
	"/relays", "/relays?status=ejected", "/relays/2", "/relays/7", "/relays/2/epochs", "/relays?sort=stake&order=descending",
	"/quality", "/quality?epoch=1&assessment=disputed", "/streams?unhealthy=true", "/settlements/1?sort=amount&order=descending",
	"/sponsors", "/sponsors/1", "/sponsors/2",
	"/cases", "/cases?status=waiting", "/cases?status=closed&verdict=ejected_and_slashed", "/cases/1",
	"/settlements", "/settlements?page=1", "/settlements/1", "/settlements/1?page=50",
	"/settlements/1/streams?sponsor=1", "/settlements/2/streams?sponsor=2", "/settlements/2/relays/2", "/streams/1/epochs",
	"/ledger", "/search", "/search?q=1", "/search?q=IMG", "/search?q=no+such+name",
}

type scale struct {
	nodeCount, relayCount, streamCount int
	epochLength                        time.Duration
	settledEpochCount                  protocol.Epoch
}

var smallScale = scale{nodeCount: 3, relayCount: 60, streamCount: 120, epochLength: 4 * time.Second, settledEpochCount: 2}

// fixture is a dashboard of a running ledger with funded streams, present relays, settlements and a conviction.
type fixture struct {
	*ledgertest.Cluster
	t       testing.TB
	url     string
	sponsor ledgertest.Sponsor
	// disputedEpoch is the epoch of the reports about disputedRelayID.
	disputedEpoch uint64
	// nodeKeys and stopKeepAlives have relay id at index id - 1.
	nodeKeys       []identity.PrivateKey
	stopKeepAlives []context.CancelFunc
}

func startFixture(t testing.TB, size scale) *fixture {
	f := &fixture{t: t, Cluster: ledgertest.Start(t, ledgertest.Config{
		NodeCount: size.nodeCount, EpochLength: size.epochLength,
		AdjustNode: func(_ protocol.ReplicaID, config *node.Config) { config.Limits.TransactionsPerSecond = 1_000_000 },
	})}
	f.sponsor = f.AddSponsor("Acme Market Data", "issuer.invalid:7500")
	f.AddSponsor(markupSponsorName, "issuer.invalid:7501")
	f.joinRelays(size.relayCount)
	f.createStreams(size.streamCount)
	f.waitForAssignment()
	f.Launch()
	f.WaitForEpoch(2)
	f.reportLoss()
	f.convictRelay()
	for epoch := range size.settledEpochCount {
		f.WaitForEpoch(epoch + 2)
	}
	f.url = startDashboard(t, dashboard.Config{Client: f.Client})
	return f
}

func startDashboard(t testing.TB, config dashboard.Config) (url string) {
	var err error
	config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var running errgroup.Group
	running.Go(func() error { return dashboard.Run(t.Context(), config) })
	t.Cleanup(func() { require.NoError(t, running.Wait()) })
	return "http://" + config.Listener.Addr().String()
}

func (f *fixture) joinRelays(count int) {
	f.nodeKeys = make([]identity.PrivateKey, count)
	ctx := f.NewContext()
	var joins errgroup.Group
	joins.SetLimit(200)
	for index := range count {
		joins.Go(func() error {
			nodeKey, address := identity.GenerateKey(), fmt.Sprintf("relay-%d.invalid:7600", index)
			stake := protocol.Amount(5000 + 60_000/(index%60+1))
			acknowledgement, err := f.Client.Submit(ctx, f.AdminKey, f.Client.NewJoinRelay(f.AdminKey.Public(), nodeKey, address, stake))
			if err == nil {
				f.nodeKeys[acknowledgement.Result.Ids[0]-1] = nodeKey
			}
			return err
		})
	}
	require.NoError(f.t, joins.Wait())
	var keepers sync.WaitGroup
	for _, nodeKey := range f.nodeKeys {
		relayClient := f.NewClient(nodeKey)
		relayContext, cancel := context.WithCancel(f.t.Context())
		f.stopKeepAlives = append(f.stopKeepAlives, cancel)
		keepers.Go(func() { sendKeepAlives(relayContext, relayClient) })
	}
	f.t.Cleanup(keepers.Wait)
}

func sendKeepAlives(ctx context.Context, relayClient *client.Client) {
	for retry.Sleep(ctx, retry.AddJitter(genesis.GetPresenceInterval(relayClient.Genesis().Parameters))) == nil {
		_ = relayClient.KeepAlive(ctx) // A lost keepalive only costs the relay some pay.
	}
}

// createStreams funds every tenth stream for few epochs, and reports traffic for all.
func (f *fixture) createStreams(count int) {
	publisherKey := identity.GenerateKey()
	orders := make([]*apiv1.StreamOrder, count)
	for index := range orders {
		pay, fundedEpochCount := uint64(300+index%17*250), uint64(200+index%23*400)
		if index%10 == 1 {
			fundedEpochCount = uint64(1 + index%29)
		}
		orders[index] = &apiv1.StreamOrder{TotalFunding: pay * fundedEpochCount, Settings: &apiv1.StreamSettings{
			Name: fmt.Sprintf("quotes/venue-%d", index+1), PublisherKey: publisherKey.Public().Bytes(),
			RelayCount: uint32(5 + index%11), PayPerEpoch: pay, DeadlineMs: 2000,
		}}
	}
	orders[0].Settings.Name, orders[1].Settings.Name = markupStreamName, longStreamName
	for chunk := range slices.Chunk(orders, 1000) {
		rates, audiences := &apiv1.ReportPublishRates{}, &apiv1.ReportAudiences{}
		for index, id := range f.Submit(f.sponsor.Key, transaction.NewBody(&apiv1.CreateStreams{Streams: chunk})) {
			rates.StreamIds, rates.MessagesPerEpoch = append(rates.StreamIds, uint32(id)), append(rates.MessagesPerEpoch, 1+2000/id)
			counts := slices.Repeat([]uint32{uint32(3 + id%40)}, int(chunk[index].Settings.RelayCount))
			audiences.Audiences = append(audiences.Audiences, &apiv1.Audience{StreamId: uint32(id), SubscriberCounts: counts})
		}
		f.Submit(publisherKey, transaction.NewBody(rates))
		f.Submit(f.sponsor.ServiceKey, transaction.NewBody(audiences))
	}
}

func (f *fixture) waitForAssignment() {
	f.WaitUntil("every stream has its relays", func() bool {
		for page, err := range client.IteratePages(f.t.Context(), f.Client.ListStreams, &apiv1.ListStreamsRequest{}) {
			require.NoError(f.t, err)
			if slices.ContainsFunc(page.Streams, func(stream *apiv1.Stream) bool { return slices.Contains(stream.RelayIds, 0) }) {
				return false
			}
		}
		return true
	})
}

func (f *fixture) reportLoss() {
	f.disputedEpoch = f.GetStatus().SettledEpoch
	f.Submit(f.sponsor.ServiceKey, transaction.NewBody(&apiv1.ReportDeliveryQuality{Epoch: f.disputedEpoch, Relays: []*apiv1.DeliveryQuality{
		{RelayId: 1, SampleCount: 300},
		{RelayId: disputedRelayID, SampleCount: 400, ComplaintCount: 77},
		{RelayId: 3, SampleCount: 250, ComplaintCount: 12},
		{RelayId: ejectedRelayID, SampleCount: 1050, FailedSampleCount: 105, ComplaintCount: 61},
	}}))
	f.Submit(f.sponsor.ServiceKey, transaction.NewBody(&apiv1.WithholdPay{
		Epoch: f.disputedEpoch, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
		Claims: []*apiv1.WithholdingClaim{{RelayId: disputedRelayID, LossMs: 100_000_000, DeliveryLossMs: 100_000_000, ReceiptCount: 34}},
	}))
}

// convictRelay closes case 1 with an ejection.
func (f *fixture) convictRelay() {
	ctx, now := f.NewContext(), time.Now().UnixMilli()
	samples := &apiv1.SampleSummary{LogEvidenceMillis: 30_000, StartedAtMs: now - 94_000, EndedAtMs: now, SampleCount: 1050, MissCount: 105}
	f.Submit(f.sponsor.ServiceKey, transaction.NewBody(&apiv1.SentinelRecord{AccusedId: ejectedRelayID, Charge: apiv1.Charge_CHARGE_DROPPING, Samples: samples}))
	f.WaitUntil("case 1 closes", func() bool {
		record, err := f.Client.GetCase(ctx, 1)
		require.NoError(f.t, err)
		if record.Status == apiv1.CaseStatus_CASE_STATUS_VOTING {
			f.castVotes(ctx, record)
		}
		return record.Status == apiv1.CaseStatus_CASE_STATUS_CLOSED
	})
}

// castVotes votes for every juror of the current panel. The first seat dissents.
func (f *fixture) castVotes(ctx context.Context, record *apiv1.Case) {
	panelIndex, now := len(record.Panels)-1, time.Now().UnixMilli()
	seats := record.Panels[panelIndex].Seats
	var votes sync.WaitGroup
	for _, jurorID := range seats {
		ballot := &apiv1.CastVote{
			CaseId: record.Id, PanelIndex: uint32(panelIndex), Finding: apiv1.Finding_FINDING_GUILTY, ObservedLoss: true,
			Samples: &apiv1.SampleSummary{StartedAtMs: now - 8000, EndedAtMs: now, SampleCount: 50 + jurorID%20, MissCount: 3 + jurorID%5},
		}
		if jurorID == seats[0] {
			ballot.Finding, ballot.ObservedLoss, ballot.Samples = apiv1.Finding_FINDING_INNOCENT, false, nil
		}
		// The ledger rejects repeated votes and those after the verdict.
		votes.Go(func() { _, _ = f.Client.Submit(ctx, f.nodeKeys[jurorID-1], transaction.NewBody(ballot)) })
	}
	votes.Wait()
}

func fetchPage(t testing.TB, method, url string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}
