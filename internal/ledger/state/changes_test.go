package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func launchRules2Network(t *testing.T, relayCount int, orders ...*apiv1.StreamOrder) *statetest.Network {
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, 2), relayCount, orders...)
	t.Cleanup(func() { require.Equal(t, network.GetHash(), forkNetwork(t, network).GetHash()) })
	return network
}

func newUpdates(updates ...*apiv1.StreamUpdate) *apiv1.UpdateStreams {
	return &apiv1.UpdateStreams{Updates: updates}
}

func TestPayAndRelayCountChangeAtTheEndOfTheEpoch(t *testing.T) {
	network := launchRules2Network(t, 10, newOrder("quotes", 5, 3000, 100_000))
	holderIDs := network.GetStream(1).RelayIds
	reportAudience(network, 1, 7)
	network.AdvanceTime(epochLength / 2)
	network.MustSubmit(sponsor, newUpdates(&apiv1.StreamUpdate{StreamId: 1, PayPerEpoch: new(uint64(30)), DeadlineMs: new(int64(500))}))
	network.MustSubmit(sponsor, newUpdates(&apiv1.StreamUpdate{StreamId: 1, RelayCount: new(uint32(3))}))
	require.EqualValues(t, 500, network.GetStreamRoute(1).DeadlineMs)
	network.AdvanceEpochs(1)
	require.EqualValues(t, 3000, getLastSettlement(network).TotalPaid, "time served keeps its price")
	require.Equal(t, holderIDs[:3], network.GetStream(1).RelayIds)
	require.Equal(t, []uint32{11, 12, 12}, network.GetStream(1).SubscriberCounts)

	network.MustSubmit(sponsor, newUpdates(&apiv1.StreamUpdate{StreamId: 1, RelayCount: new(uint32(8))}))
	network.AdvanceEpochs(1)
	require.EqualValues(t, 30, getLastSettlement(network).TotalPaid)
	require.Len(t, network.GetStream(1).RelayIds, 8)
	require.NotContains(t, network.GetStream(1).RelayIds, uint32(0))
}

func TestInvalidUpdateChangesNoStream(t *testing.T) {
	network := launchRules2Network(t, 5, newOrder("quotes", 5, 500, 5000), newOrder("scores", 5, 500, 5000))
	valid, before := &apiv1.StreamUpdate{StreamId: 1, DeadlineMs: new(int64(500))}, encodeRecords(network, sponsor)
	for reason, invalid := range map[string]*apiv1.StreamUpdate{
		"relay_count is 0":   {StreamId: 2, RelayCount: new(uint32(0))},
		"pay_per_epoch is 0": {StreamId: 2, PayPerEpoch: new(uint64(0))},
		"publisher_key":      {StreamId: 2, PublisherKey: []byte{}},
		"does not exist":     {StreamId: 3},
		"listed twice":       valid,
	} {
		require.Contains(t, network.Submit(sponsor, newUpdates(valid, invalid)).RejectionReason, reason)
	}
	require.Equal(t, transaction.Unauthorized, network.Submit(admitSecondSponsor(network), newUpdates(valid)).RejectionCode)
	require.Equal(t, before, encodeRecords(network, sponsor))
}

func TestReplacedPublisherKeyLosesItsRightsAndStaysItsSponsors(t *testing.T) {
	network, nextKey := launchRules2Network(t, 5, newOrder("quotes", 5, 500, 5000)), statetest.DeriveKey("next")
	network.MustSubmit(sponsor, newUpdates(&apiv1.StreamUpdate{StreamId: 1, PublisherKey: nextKey.Public().Bytes()}))
	route := network.GetStreamRoute(1)
	require.Equal(t, [][]byte{nextKey.Public().Bytes(), publisher.Public().Bytes()}, [][]byte{route.PublisherKey, route.PreviousPublisherKey})
	network = forkNetwork(t, network)
	report := &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{9}}
	require.NotZero(t, network.Submit(publisher, report).RejectionCode)
	network.MustSubmit(nextKey, report)
	creation := &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("quotes", 5, 100, 0)}}
	require.Equal(t, transaction.Conflict, network.Submit(admitSecondSponsor(network), creation).RejectionCode)
}

func TestRouteFollowsAReplacedServiceKey(t *testing.T) {
	network := launchRules2Network(t, 5, newOrder("quotes", 5, 500, 5000))
	services := &apiv1.SponsorServices{ServiceKey: unknownSigner.Public().Bytes(), Endorsement: []byte("endorsement")}
	for _, address := range []string{"a:1", "b:1"} {
		services.IssuerAddresses = append(services.IssuerAddresses, address)
		network.MustSubmit(sponsor, services)
	}
	route := network.GetStreamRoute(1)
	require.Equal(t, [][]byte{sponsor.Public().Bytes(), service.Public().Bytes(), services.Endorsement},
		[][]byte{route.SponsorKey, route.PreviousServiceKey, route.ServiceKeyEndorsement})
	require.Equal(t, services.IssuerAddresses, route.IssuerAddresses)
	services.Endorsement = make([]byte, 257)
	require.Equal(t, transaction.LimitExceeded, network.Submit(sponsor, services).RejectionCode)
}

func TestHeartbeatConfirmsEarlierReports(t *testing.T) {
	network := launchRules2Network(t, 5, newOrder("quotes", 5, 500, 5000))
	reportAudience(network, 1, 7)
	reportedAt := network.GetTime()
	network.AdvanceRound()
	network.MustSubmit(publisher, &apiv1.ReportPublishRates{})
	require.EqualValues(t, network.GetTime(), network.GetStream(1).RateReportedAtMs)
	require.EqualValues(t, reportedAt, network.GetStream(1).AudienceReportedAtMs)
	network.MustSubmit(service, &apiv1.ReportAudiences{})
	require.EqualValues(t, network.GetTime(), network.GetStream(1).AudienceReportedAtMs)
	require.Equal(t, transaction.Malformed, network.Submit(service, &apiv1.ReportAudiences{IssuerIndex: 1}).RejectionCode)
}

func TestStreamsCloseInBulkAndFreeTheirNames(t *testing.T) {
	network := launchRules2Network(t, 5, newOrder("quotes", 5, 500, 5000), newOrder("scores", 5, 500, 5000))
	require.Equal(t, transaction.NotFound, network.Submit(sponsor, &apiv1.CloseStreams{StreamIds: []uint32{1, 3}}).RejectionCode)
	require.Equal(t, []uint64{1, 2}, network.MustSubmit(sponsor, &apiv1.CloseStreams{StreamIds: []uint32{1, 2, 1}}))
	require.Equal(t, []uint64{3}, network.CreateStreams(newOrder("quotes", 3, 30, 1000)))
	network.AdvanceEpochs(1)
	require.EqualValues(t, 3, forkNetwork(t, network).GetStreamIDByName(1, "quotes"))
	require.EqualValues(t, statetest.InitialBalance-1000, network.GetBalance(sponsor.Public()))
}

func TestNodeKeyIsReplacedWithoutLeaving(t *testing.T) {
	network, nextKey := launchRules2Network(t, 1, newOrder("quotes", 1, 500, 5000)), statetest.DeriveKey("next")
	replacement := &apiv1.ReplaceNodeKey{RelayId: 1, NodeKey: nextKey.Public().Bytes()}
	require.Equal(t, transaction.BadSignature, network.Submit(owner, replacement).RejectionCode)
	replacement.NodeSignature = transaction.SignJoinProof(nextKey, network.GetNetworkID(), owner.Public())
	require.Equal(t, transaction.Unauthorized, network.Submit(statetest.DeriveNodeKey(1), replacement).RejectionCode)
	require.Equal(t, []protocol.StreamID{1}, network.ApplyTransaction(owner.Public(), network.NewBody(replacement)).Changes.Streams)
	require.Equal(t, replacement.NodeKey, network.GetStreamRoute(1).Relays[0].NodeKey)
	maintenance := &apiv1.SetMaintenance{RelayId: 1, Enabled: true}
	require.NotZero(t, network.Submit(statetest.DeriveNodeKey(1), maintenance).RejectionCode)
	network.MustSubmit(nextKey, maintenance)
}

func TestReducedStakeStaysAtRiskWhileItUnbonds(t *testing.T) {
	premium := newOrder("premium", 2, 1, 0)
	premium.Settings.MinRelayStake = largeStake
	network := launchRules2Network(t, 2, premium, newOrder("quotes", 2, 1, 0))
	require.Equal(t, transaction.InsufficientFunds, network.Submit(owner, &apiv1.ReduceStake{RelayId: 1, Amount: largeStake - 999}).RejectionCode)
	network.MustSubmit(owner, &apiv1.ReduceStake{RelayId: 1, Amount: largeStake - 1000})
	balance := network.GetBalance(owner.Public())
	network.AdvanceEpochs(4)
	require.Equal(t, []uint64{1000, largeStake}, network.GetMembership().Stakes)
	require.EqualValues(t, largeStake, network.GetRelay(1).Stake)
	require.Len(t, network.GetStreamIDsOfRelay(1), 2)
	network.AdvanceEpochs(1)
	require.Equal(t, balance+largeStake-1000, network.GetBalance(owner.Public()))
	require.Equal(t, []protocol.StreamID{2}, network.GetStreamIDsOfRelay(1))
}

func TestAdminKeyIsReplacedOnlyWithAProof(t *testing.T) {
	network, nextKey := statetest.NewNetworkWithRules(t, epochLength, 2), statetest.DeriveKey("next")
	replacement := &apiv1.ReplaceAdminKey{AdminKey: nextKey.Public().Bytes()}
	require.Equal(t, transaction.BadSignature, network.Submit(admin, replacement).RejectionCode)
	replacement.AdminSignature = transaction.SignAdminProof(nextKey, network.GetNetworkID(), admin.Public())
	require.Equal(t, transaction.Unauthorized, network.Submit(owner, replacement).RejectionCode)
	network.MustSubmit(admin, replacement)
	network = forkNetwork(t, network)
	admission := &apiv1.AdmitSponsor{SponsorKey: owner.Public().Bytes(), Name: "acme"}
	require.Equal(t, transaction.Unauthorized, network.Submit(admin, admission).RejectionCode)
	network.MustSubmit(nextKey, admission)
}

func submitAdmission(network *statetest.Network, key identity.PrivateKey, name string) *apiv1.TransactionResult {
	return network.Submit(admin, &apiv1.AdmitSponsor{SponsorKey: key.Public().Bytes(), Name: name})
}

func TestSimilarSponsorNamesAreOneName(t *testing.T) {
	for _, name := range []string{"SPONSOR", "sponsor ", "\u00a0Sponsor", "\uff53ponsor", "spon\u200bsor", " "} {
		requireFixedByRules2(t, func(_ *testing.T, network *statetest.Network) bool {
			return submitAdmission(network, owner, name).RejectionCode != 0
		})
	}
}

func TestUnusedAdmissionCanBeCorrected(t *testing.T) {
	network := statetest.NewNetworkWithRules(t, epochLength, 2)
	require.Equal(t, []uint64{2}, submitAdmission(network, unknownSigner, "amce").Ids)
	require.Equal(t, []uint64{2}, submitAdmission(network, owner, "amce").Ids)
	require.Equal(t, []uint64{2}, submitAdmission(network, owner, "acme").Ids)
	require.False(t, network.IsKnownSigner(unknownSigner.Public()))
	require.EqualValues(t, 2, network.GetSponsorIDByName("ACME "))
	require.Equal(t, transaction.Conflict, submitAdmission(network, owner, "sponsor").RejectionCode)
	require.Equal(t, transaction.Conflict, submitAdmission(network, sponsor, "renamed").RejectionCode)
}

func TestUncheckedUnknownRecipientIsRejected(t *testing.T) {
	requireFixedByRules2(t, func(_ *testing.T, network *statetest.Network) bool {
		unchecked := &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), Amount: 5}
		isRejected := network.Submit(owner, unchecked).RejectionCode == transaction.NotFound
		network.MustSubmit(owner, &apiv1.Transfer{RecipientKey: unchecked.RecipientKey, Amount: 5, RecipientChecked: true})
		network.MustSubmit(owner, unchecked)
		return isRejected
	})
}
