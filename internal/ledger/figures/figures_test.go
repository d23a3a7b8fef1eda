package figures_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const epochLength = 10 * time.Minute

// network has one stream on all of its five relays, with 1,000 messages an epoch and 15 subscribers.
type network struct{ *statetest.Network }

func newNetwork(t *testing.T, rulesVersion uint32, funding uint64) network {
	n := network{statetest.NewNetworkWithRules(t, epochLength, rulesVersion)}
	n.JoinRelays(5, 10_000)
	n.CreateStreams(statetest.NewOrder("quotes", 5, 600, funding))
	n.Launch()
	n.MustSubmit(statetest.Publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{1000}})
	n.MustSubmit(statetest.Service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: 1, SubscriberCounts: []uint32{1, 2, 3, 4, 5}}}})
	return n
}

func (n network) getStream() *apiv1.Stream { return figures.GetStream(n.State, 1) }

func (n network) getStanding() *apiv1.NetworkStanding {
	return figures.AssessNetwork(n.State, slices.Values([]protocol.StreamID{1, 2}))
}

func TestHealthShowsACrashedPublisherWithinAMinuteAndAClosedOneAtOnce(t *testing.T) {
	n := newNetwork(t, 4, 60_000)
	updateRun := func(update *apiv1.RunUpdate) {
		update.StreamId = 1
		n.MustSubmit(statetest.Publisher, &apiv1.UpdateRuns{Updates: []*apiv1.RunUpdate{update}})
	}
	requireHealthAfter := func(delay time.Duration, expected string) {
		t.Helper()
		n.AdvanceTime(delay)
		require.Equal(t, expected, figures.GetHealthName(n.getStream()))
	}
	n.AdvanceTime(30 * time.Second)
	updateRun(&apiv1.RunUpdate{Start: &apiv1.RunStart{Id: 1, Generation: uint64(wire.GetMinGeneration(n.GetTime().Time()))}})
	requireHealthAfter(45*time.Second, "healthy")
	requireHealthAfter(10*time.Second, "no_publisher")
	n.MustSubmit(statetest.Publisher, &apiv1.ReportPublishRates{})
	requireHealthAfter(45*time.Second, "healthy")
	updateRun(&apiv1.RunUpdate{Ends: []*apiv1.EndedRun{{Id: 1, End: &apiv1.RunEnd{}}}})
	require.Equal(t, "no_publisher", figures.GetHealthName(n.getStream()))
}

func TestTrafficEndsWithItsPublisherIssuerOrRelays(t *testing.T) {
	for health, c := range map[string]struct {
		stoppedRelayCount                        protocol.RelayID
		deliveries, unconfirmed, subscriberCount uint64
	}{
		"healthy":        {deliveries: 15_000, subscriberCount: 15},
		"no_publisher":   {subscriberCount: 15},
		"no_issuer":      {unconfirmed: 15_000},
		"no_relay":       {stoppedRelayCount: 5, subscriberCount: 15},
		"missing_relays": {stoppedRelayCount: 2, deliveries: 12_000, subscriberCount: 15},
	} {
		t.Run(health, func(t *testing.T) {
			n := newNetwork(t, 2, 60_000)
			var expectedReportedAtMs int64
			if c.unconfirmed > 0 {
				expectedReportedAtMs = int64(n.GetTime())
			}
			for _, id := range n.getStream().RelayIds[:c.stoppedRelayCount] {
				n.Silent[protocol.RelayID(id)] = true
			}
			for range genesis.ConfirmationsPerEpoch {
				if health != "no_publisher" {
					n.MustSubmit(statetest.Publisher, &apiv1.ReportPublishRates{})
				}
				if health != "no_issuer" {
					n.MustSubmit(statetest.Service, &apiv1.ReportAudiences{})
				}
				n.AdvanceTime(epochLength / genesis.ConfirmationsPerEpoch)
			}
			standing := n.getStanding()
			require.Equal(t, health, figures.GetHealthName(n.getStream()))
			require.Len(t, n.getStream().Standing.ServingPositions, 5-int(c.stoppedRelayCount))
			require.Equal(t, c.deliveries, standing.DeliveriesPerEpoch)
			require.Equal(t, c.unconfirmed, standing.UnconfirmedDeliveriesPerEpoch)
			require.Equal(t, expectedReportedAtMs, standing.UnconfirmedDeliveriesReportedAtMs)
			require.Equal(t, expectedReportedAtMs, standing.UnconfirmedSubscribersReportedAtMs)
			require.Equal(t, c.subscriberCount, standing.SubscriberCount)
			require.Equal(t, health == "healthy", standing.HealthyStreamCount == 1)
			require.Equal(t, c.deliveries, n.ListSettlements()[0].DeliveriesPerEpoch)
		})
	}
}

func TestRules1ClaimNoCurrentTraffic(t *testing.T) {
	n := newNetwork(t, 1, 60_000)
	require.Equal(t, "unconfirmed", figures.GetHealthName(n.getStream()))
	require.Zero(t, n.getStanding().DeliveriesPerEpoch)
	require.EqualValues(t, 15_000, n.getStanding().UnconfirmedDeliveriesPerEpoch)
	require.Zero(t, n.getStanding().UnconfirmedDeliveriesReportedAtMs)
}

func TestEarningsNameTheEjection(t *testing.T) {
	for verdict, expected := range map[apiv1.Verdict]string{
		apiv1.Verdict_VERDICT_EJECTED:             "ejected in this epoch",
		apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED: "ejected and slashed in this epoch, so its pay stayed in the streams' deposits",
	} {
		earnings := []*apiv1.Earning{{Epoch: 1}, {Epoch: 2}, {Epoch: 3}}
		figures.MarkEjection(earnings, &apiv1.Case{Verdict: verdict, ClosedAtMs: 1150}, figures.Calendar{LaunchTimeMs: 1000, EpochMs: 100})
		for index, reason := range []string{"no paid position", expected, "ejected in an earlier epoch"} {
			require.Equal(t, []string{reason}, figures.ExplainEarning(earnings[index]))
		}
	}
}

func TestRunwayCountsDownToTheFirstShortfall(t *testing.T) {
	n := newNetwork(t, 2, 900)
	fundedUntilMs := n.getStream().Standing.FundedUntilMs
	require.EqualValues(t, n.GetTime().Add(15*time.Minute), fundedUntilMs)
	n.AdvanceTime(15*time.Minute - 8*time.Second)
	require.EqualValues(t, 8000, n.getStream().Standing.RunwayMs)
	require.Equal(t, fundedUntilMs, n.getStream().Standing.FundedUntilMs)
	require.Equal(t, "low_runway", figures.GetHealthName(n.getStream()))
	n.AdvanceTime(8 * time.Second)
	require.Equal(t, "unfunded", figures.GetHealthName(n.getStream()))
	n.AdvanceEpochs(1)
	require.EqualValues(t, 300, n.getStream().TotalShortfall)
}

func TestRunwayFollowsAChangeOfPayAndVacantTime(t *testing.T) {
	n := newNetwork(t, 2, 900)
	n.MustSubmit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PayPerEpoch: new(uint64(3000))}}})
	require.Equal(t, (11 * time.Minute).Milliseconds(), n.getStream().Standing.RunwayMs)

	n.AdvanceTime(epochLength / 4)
	vacant := statetest.NewOrder("vacant", 5, 600, 60)
	vacant.Settings.MinRelayStake = 1 << 40
	n.CreateStreams(vacant)
	n.AdvanceTime(epochLength / 4)
	require.Equal(t, time.Minute.Milliseconds(), figures.GetStream(n.State, 2).Standing.RunwayMs)
	require.Equal(t, "no_relay", figures.GetHealthName(figures.GetStream(n.State, 2)))
}

func TestNetworkStatesCoveredPayAndTooLittleTraffic(t *testing.T) {
	n := newNetwork(t, 2, 60_000)
	n.CreateStreams(statetest.NewOrder("billed", 1, 1800, 60_000))
	n.AdvanceRound()
	n.MustSubmit(statetest.Service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: 2, SubscriberCounts: []uint32{1}, CoveredPercent: 80}}})
	require.EqualValues(t, 60, figures.GetCoveredPercent(n.getStanding()))
	require.True(t, figures.HasTooLittleTraffic(n.getStanding()))
	n.MustSubmit(statetest.Publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{2}, MessagesPerEpoch: []uint64{n.getStanding().MinAuditedDeliveriesPerEpoch}})
	require.False(t, figures.HasTooLittleTraffic(n.getStanding()))
	require.True(t, figures.IsTooSmallForPathFaults(n.getStanding(), 6000))
	fullScale := &apiv1.NetworkStanding{DeliveriesPerEpoch: 180_000_000}
	require.False(t, figures.IsTooSmallForPathFaults(fullScale, 6000))
	require.True(t, figures.IsTooSmallForPathFaults(fullScale, 100))
}

func TestMoreRelaysNeedMoreTraffic(t *testing.T) {
	n := newNetwork(t, 2, 60_000)
	n.AdvanceRound()
	n.MustSubmit(statetest.Publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{210_000}})
	require.False(t, figures.HasTooLittleTraffic(n.getStanding()))
	n.JoinRelays(595, 10_000)
	require.True(t, figures.HasTooLittleTraffic(n.getStanding()), "3,150,000 deliveries on 600 relays")
}

func TestFillEpochsKeepsEpochsThatPaidNothing(t *testing.T) {
	paid := &apiv1.Earning{Epoch: 4}
	require.Equal(t, []*apiv1.Earning{nil, paid, nil, nil}, figures.FillEpochs([]*apiv1.Earning{{Epoch: 2}, paid}, 3, 6))
}
