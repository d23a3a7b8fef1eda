package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// launchWithThreeIssuers makes issuer 1 the home of stream 1.
func launchWithThreeIssuers(network *statetest.Network) *statetest.Network {
	populateAndLaunch(network, 5, newOrder("quotes", 2, 2*positionPay, 1<<40))
	network.MustSubmit(sponsor, &apiv1.SponsorServices{ServiceKey: service.Public().Bytes(), IssuerAddresses: []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}})
	return network
}

func reportIssuerAudience(network *statetest.Network, issuerIndex, countPerPosition, webSocketPercent uint32) {
	counts := slices.Repeat([]uint32{countPerPosition}, len(network.GetStream(1).RelayIds))
	network.MustSubmit(service, &apiv1.ReportAudiences{IssuerIndex: issuerIndex, Audiences: []*apiv1.Audience{
		{StreamId: 1, SubscriberCounts: counts, WebsocketPercent: webSocketPercent},
	}})
}

// advanceWithHeartbeats passes one epoch in which only the given issuers run.
func advanceWithHeartbeats(network *statetest.Network, issuerIndexes ...uint32) {
	for range 4 {
		for _, index := range issuerIndexes {
			network.MustSubmit(service, &apiv1.ReportAudiences{IssuerIndex: index})
		}
		network.AdvanceTime(epochLength / 4)
	}
}

func TestAudienceIsTheSumOfTheRunningIssuers(t *testing.T) {
	network := launchWithThreeIssuers(statetest.NewNetworkWithRules(t, epochLength, 3))
	requireCounts := func(expected ...uint32) {
		t.Helper()
		require.Equal(t, expected, network.GetStream(1).SubscriberCounts)
	}
	reportIssuerAudience(network, 0, 10, 100)
	requireCounts(10, 10)
	reportIssuerAudience(network, 1, 25, 0)
	reportIssuerAudience(network, 2, 5, 0)
	network = forkNetwork(t, network)
	advanceWithHeartbeats(network, 0, 1, 2)
	requireCounts(40, 40)
	require.EqualValues(t, 25, network.GetStream(1).WebsocketPercent)

	advanceWithHeartbeats(network, 0, 1)
	requireCounts(35, 35)
	advanceWithHeartbeats(network, 0)
	requireCounts(25, 25) // The home issuer's subscribers are moving to issuer 0.
	reportIssuerAudience(network, 0, 35, 0)
	requireCounts(35, 35)

	network.MustSubmit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, RelayCount: new(uint32(5))}}})
	advanceWithHeartbeats(network, 0)
	reportIssuerAudience(network, 1, 1, 0)
	requireCounts(15, 15, 15, 15, 15)
	reportIssuerAudience(network, 0, 0, 0)
	requireCounts(1, 1, 1, 1, 1)
	require.Empty(t, network.GetStream(1).IssuerAudiences)

	reportIssuerAudience(network, 0, 1, 0)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	network = forkNetwork(t, network)
	advanceWithHeartbeats(network, 0)
	require.Empty(t, network.GetStream(1).SubscriberCounts)
}

func TestAnotherIssuerConfirmsTheAudienceOfAStoppedHomeIssuer(t *testing.T) {
	network := launchWithThreeIssuers(statetest.NewNetworkWithRules(t, epochLength, 3))
	reportIssuerAudience(network, 1, 25, 0)
	reportIssuerAudience(network, 0, 10, 0)
	for range 4 {
		advanceWithHeartbeats(network, 0)
		require.True(t, network.ObserveStream(1).IsAudienceCurrent)
	}
	require.Equal(t, []uint32{10, 10}, network.GetStream(1).SubscriberCounts, "the home issuer's leases have ended")
}

func TestNewNumberOfIssuersKeepsTheAudience(t *testing.T) {
	network := launchWithThreeIssuers(statetest.NewNetworkWithRules(t, epochLength, 3))
	registerIssuers := func(addresses ...string) (home *apiv1.IssuerAudience) {
		network.MustSubmit(sponsor, &apiv1.SponsorServices{ServiceKey: service.Public().Bytes(), IssuerAddresses: addresses})
		home, _ = protocol.SplitAudience(network.GetStream(1), uint32(1%len(addresses)))
		return home
	}
	reportIssuerAudience(network, 1, 25, 0)
	reportIssuerAudience(network, 0, 10, 0)
	require.Equal(t, []uint32{35, 35}, registerIssuers("a.invalid:1").SubscriberCounts)
	advanceWithHeartbeats(network, 0)
	require.Empty(t, registerIssuers("a.invalid:1", "b.invalid:1").SubscriberCounts, "issuer 0 still has the subscribers")
	reportIssuerAudience(network, 1, 1, 0)
	require.Equal(t, []uint32{36, 36}, network.GetStream(1).SubscriberCounts)
}

func TestRules2KeepOnlyTheLastAudienceReport(t *testing.T) {
	network := launchWithThreeIssuers(statetest.NewNetworkWithRules(t, epochLength, 2))
	reportIssuerAudience(network, 1, 25, 0)
	reportIssuerAudience(network, 0, 10, 0)
	require.Equal(t, []uint32{10, 10}, network.GetStream(1).SubscriberCounts)
}

func TestBatchIDWithholdsOnceAcrossRelays(t *testing.T) {
	network := launchWithThreeIssuers(statetest.NewNetworkWithRules(t, epochLength, 3))
	network.AdvanceEpochs(2)
	lossMs, relayIDs := uint64(epochLength.Milliseconds()), network.GetStream(1).RelayIds
	for index, relayID := range relayIDs {
		network.MustSubmit(service, &apiv1.WithholdPay{Epoch: 2, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: []*apiv1.WithholdingClaim{
			{RelayId: relayID, OutageMs: lossMs, DeliveryLossMs: lossMs, ReceiptCount: 1},
		}})
		require.Equal(t, index == 0, network.GetRelay(protocol.RelayID(relayID)).Penalties.GetDeductedPay() > 0, "batch %d", index)
	}
}
