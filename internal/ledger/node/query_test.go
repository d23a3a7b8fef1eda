package node_test

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/verifier"
)

func TestStateQueries(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{})
	ledger, ctx := n.Client, n.NewContext()

	t.Run("records by key and name", func(t *testing.T) {
		relay, err := ledger.GetRelayByNodeKey(ctx, n.relays[2].NodeKey.Public())
		require.NoError(t, err)
		require.EqualValues(t, 3, relay.Id)
		sponsor, err := ledger.GetSponsorByKey(ctx, n.sponsor.ServiceKey.Public())
		require.NoError(t, err)
		byName, err := ledger.GetSponsorByName(ctx, "Acme Feeds")
		require.NoError(t, err)
		require.True(t, sponsor.EqualVT(byName))
		route, err := ledger.GetStreamRoute(ctx, 2)
		require.NoError(t, err)
		target, err := ledger.GetAuditTarget(ctx, protocol.RelayID(route.Relays[0].RelayId))
		require.NoError(t, err)
		require.NotEmpty(t, target.Streams)
	})
	t.Run("unknown records", func(t *testing.T) {
		for _, err := range []error{
			getError(ledger.GetRelay(ctx, 0)), getError(ledger.GetRelay(ctx, 99)), getError(ledger.GetSponsor(ctx, 99)),
			getError(ledger.GetStream(ctx, 99)), getError(ledger.GetStreamByName(ctx, 0, "missing")), getError(ledger.GetCase(ctx, 99)),
			getError(ledger.GetAuditTarget(ctx, 99)), getError(ledger.GetMembership(ctx, 1<<40)), getError(ledger.GetInclusionProof(ctx, 1<<40)),
			getError(ledger.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: 1 << 40, IncludeCharges: true})),
			getError(ledger.ListEarnings(ctx, &apiv1.ListEarningsRequest{RelayId: 99})),
			getError(ledger.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{StreamId: 99})),
		} {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	})
	t.Run("invalid requests", func(t *testing.T) {
		for _, err := range []error{
			getError(ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{OwnerKey: []byte{1}})),
			getError(ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{Page: &apiv1.Page{Token: "x"}})),
			getError(ledger.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{})),
			getError(ledger.ListEarnings(ctx, &apiv1.ListEarningsRequest{RelayIds: []uint32{1, 2, 1}})),
			getError(ledger.Search(ctx, &apiv1.SearchRequest{Query: " "})),
			ledger.Watch(ctx, &apiv1.WatchRequest{Filter: &apiv1.WatchFilter{ShardIndex: 2, ShardCount: 2}}, nil),
			ledger.Watch(ctx, &apiv1.WatchRequest{Filter: &apiv1.WatchFilter{Role: &apiv1.WatchFilter_SponsorKey{SponsorKey: []byte{1}}}}, nil),
			ledger.WatchEvents(ctx, &apiv1.WatchEventsRequest{FirstSequence: 1 << 40}, nil),
			n.NewClient(identity.PrivateKey{}).KeepAlive(ctx),
		} {
			require.ErrorIs(t, err, client.ErrInvalidRequest)
		}
	})
	t.Run("pages and filters", func(t *testing.T) {
		first, err := ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{Page: &apiv1.Page{Size: 4}})
		require.NoError(t, err)
		require.EqualValues(t, relayCount, first.TotalCount)
		second, err := ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{Page: &apiv1.Page{Size: 4, Token: first.NextPageToken}})
		require.NoError(t, err)
		require.Equal(t, []uint32{1, 2, 3, 4, 5, 6}, getIDs(slices.Concat(first.Relays, second.Relays)))
		require.Empty(t, second.NextPageToken)
		owned, err := ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{OwnerKey: n.relays[1].OwnerKey.Public().Bytes()})
		require.NoError(t, err)
		require.Equal(t, []uint32{2}, getIDs(owned.Relays))
		for runwayLimit, expectedCount := range map[uint32]int{0: streamCount, 10: 0, 2000: streamCount} {
			for page, err := range client.IteratePages(ctx, ledger.ListStreams, &apiv1.ListStreamsRequest{RunwayBelowEpochs: runwayLimit}) {
				require.NoError(t, err)
				require.Len(t, page.Streams, expectedCount)
			}
		}
	})
	t.Run("search", func(t *testing.T) {
		search := func(query string) *apiv1.SearchResponse {
			response, err := ledger.Search(ctx, &apiv1.SearchRequest{Query: query})
			require.NoError(t, err)
			return response
		}
		require.Len(t, search("QUOTES").Streams, streamCount)
		require.Len(t, search(" acme ").Sponsors, 1)
		require.Equal(t, []uint32{4}, getIDs(search(n.relays[3].NodeKey.Public().String()[:12]).Relays))
		require.Equal(t, []uint32{5}, getIDs(search("#5").Relays))
	})
	t.Run("ambiguous stream name", func(t *testing.T) {
		other := n.AddSponsor("Other", "127.0.0.1:9")
		id := n.AddStream(other, &apiv1.StreamSettings{Name: "Quotes-1", PublisherKey: other.Key.Public().Bytes(), RelayCount: 5, PayPerEpoch: 5, DeadlineMs: 1000})
		require.ErrorIs(t, getError(ledger.GetStreamByName(ctx, 0, "Quotes-1")), client.ErrInvalidRequest)
		stream, err := ledger.GetStreamByName(ctx, other.ID, "Quotes-1")
		require.NoError(t, err)
		require.EqualValues(t, id, stream.Id)
	})
}

func TestHistoryQueriesAgreeWithOneAnother(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{})
	n.WaitForEpoch(2)
	ledger, ctx, firstEpoch := n.Client, n.NewContext(), &apiv1.EpochRange{FirstEpoch: 1, LastEpoch: 1}

	settlement, err := ledger.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: 1, IncludeCharges: true})
	require.NoError(t, err)
	require.NotZero(t, settlement.TotalPaid)
	require.Len(t, settlement.Charges, streamCount)
	summaries, err := ledger.ListEpochSummaries(ctx, &apiv1.ListEpochSummariesRequest{Epochs: firstEpoch})
	require.NoError(t, err)
	require.Equal(t, settlement.TotalPaid, summaries.Summaries[0].TotalPaid)
	membership, err := ledger.GetMembership(ctx, 1)
	require.NoError(t, err)
	require.Len(t, membership.RelayIds, relayCount)

	var charged, earned uint64
	statement, err := ledger.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{SponsorId: uint32(n.sponsor.ID), Epochs: firstEpoch})
	require.NoError(t, err)
	require.Equal(t, "Quotes-1", statement.Lines[0].StreamName)
	for _, line := range statement.Lines {
		charged += line.Charge.Amount
	}
	var relayIDs []uint32
	var separate apiv1.ListEarningsResponse
	for _, relay := range n.relays {
		response, err := ledger.ListEarnings(ctx, &apiv1.ListEarningsRequest{RelayId: uint32(relay.ID), Epochs: firstEpoch, IncludeStreams: true})
		require.NoError(t, err)
		relayIDs, separate.Earnings = append(relayIDs, uint32(relay.ID)), append(separate.Earnings, response.Earnings...)
		for _, earning := range response.Earnings {
			for _, amount := range earning.StreamAmounts {
				earned += amount
			}
		}
	}
	require.Equal(t, settlement.TotalPaid, charged)
	require.Equal(t, settlement.TotalPaid, earned)
	together, err := ledger.ListEarnings(ctx, &apiv1.ListEarningsRequest{RelayIds: relayIDs, Epochs: firstEpoch, IncludeStreams: true})
	require.NoError(t, err)
	require.True(t, separate.EqualVT(together), "%v differs from %v", together, &separate)
}

func TestCaseStaysVisibleWhenItCloses(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{})
	ledger, ctx := n.Client, n.NewContext()
	stream, err := ledger.GetStream(ctx, 1)
	require.NoError(t, err)
	flagger, accusedID := n.relays[stream.RelayIds[0]-1], stream.RelayIds[1]
	caseID := n.Submit(flagger.NodeKey, transaction.NewBody(&apiv1.FlagRelay{
		AccusedId: accusedID, Charge: apiv1.Charge_CHARGE_DROPPING, Samples: &apiv1.SampleSummary{},
	}))[0]
	open, err := ledger.ListCases(ctx, &apiv1.ListCasesRequest{AccusedId: accusedID})
	require.NoError(t, err)
	require.Len(t, open.Cases, 1)

	n.WaitUntil("the case closes, since no juror votes", func() bool {
		record, err := ledger.GetCase(ctx, protocol.CaseID(caseID))
		require.NoError(t, err)
		return record.Status == apiv1.CaseStatus_CASE_STATUS_CLOSED
	})
	closed, err := ledger.ListCases(ctx, &apiv1.ListCasesRequest{Closed: true, AccusedId: accusedID})
	require.NoError(t, err)
	require.Len(t, closed.Cases, 1)
	_, err = n.relayViews[accusedID-1].WaitUntil(ctx, func(snapshot *view.Snapshot) bool { return len(snapshot.ClosedCases) == 1 })
	require.NoError(t, err)
}

func TestAcknowledgementLeadsToAnInclusionProof(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	ledger, ctx := cluster.Client, cluster.NewContext()
	signed, err := ledger.Sign(cluster.AdminKey, ledgertest.NewTransfer(identity.GenerateKey().Public(), 1))
	require.NoError(t, err)
	acknowledgement, err := ledger.SubmitSigned(ctx, signed)
	require.NoError(t, err)
	proof, err := ledger.GetInclusionProof(ctx, acknowledgement.RecordIndex)
	require.NoError(t, err)
	network, err := ledger.GetNetwork(ctx)
	require.NoError(t, err)
	entry, _, err := verifier.VerifyInclusion(ledger.NetworkID(), hex.EncodeToString(network.BeaconPublicKey), proof)
	require.NoError(t, err)
	require.True(t, signed.EqualVT(entry.GetTransaction()))
}

func TestRelayIsAbsentUntilItSendsKeepAlives(t *testing.T) {
	t.Parallel()
	// The grace period counts rounds. Long ones keep it from depending on how fast the node signs.
	cluster := ledgertest.Start(t, ledgertest.Config{EpochLength: time.Minute})
	relay := cluster.AddRelay("relay.invalid:7000", relayStake)
	cluster.Launch()
	cluster.WaitUntil("the silent relay is absent", func() bool { return cluster.GetStatus().AbsentRelayCount == 1 })
	relayView := runView(t, view.Config{Client: cluster.NewClient(relay.NodeKey), Filter: view.NewRelayFilter(relay.NodeKey.Public())})
	_, err := relayView.WaitUntil(cluster.NewContext(), func(snapshot *view.Snapshot) bool { return !snapshot.Relay.Absent })
	require.NoError(t, err)
}

func getError[Response any](_ Response, err error) error { return err }

func getIDs(relays []*apiv1.Relay) (ids []uint32) {
	for _, relay := range relays {
		ids = append(ids, relay.Id)
	}
	return ids
}
