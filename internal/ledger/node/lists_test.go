package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestStreamsAreSortedPagedAndFoundAsUsersExpect(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	sponsor := cluster.AddSponsor("acme", "127.0.0.1:1")
	for _, name := range []string{"a", "b", "Zürich", "ΟΔΟΣ"} {
		cluster.AddStream(sponsor, &apiv1.StreamSettings{Name: name, PublisherKey: sponsor.Key.Public().Bytes(), RelayCount: 5, PayPerEpoch: 1, DeadlineMs: 5000})
	}
	listIDs := func(request *apiv1.ListStreamsRequest) (ids []uint32, nextToken string) {
		page, err := cluster.Client.ListStreams(cluster.NewContext(), request)
		require.NoError(t, err)
		for _, stream := range page.Streams {
			ids = append(ids, stream.Id)
		}
		return ids, page.NextPageToken
	}
	byName := &apiv1.ListStreamsRequest{Order: apiv1.StreamSort_STREAM_SORT_NAME, Status: apiv1.StreamStatus_STREAM_STATUS_OPEN, Page: &apiv1.Page{Size: 2}}
	_, byName.Page.Token = listIDs(byName)
	cluster.Submit(sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: 1}))
	ids, _ := listIDs(byName)
	require.Equal(t, []uint32{3, 4}, ids)

	for _, isDescending := range []bool{false, true} {
		ids, _ = listIDs(&apiv1.ListStreamsRequest{Order: apiv1.StreamSort_STREAM_SORT_RUNWAY, Descending: isDescending})
		require.EqualValues(t, 1, ids[3], "the closed stream comes last")
	}
	for _, query := range []string{"zu\u0308rich", "οδος"} {
		found, err := cluster.Client.Search(cluster.NewContext(), &apiv1.SearchRequest{Query: query})
		require.NoError(t, err)
		require.Len(t, found.Streams, 1, query)
	}
}

func TestPagesByAddressHoldEachRelayOnceAcrossAnUpdate(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	var relays []ledgertest.Relay
	for _, address := range []string{"127.0.0.2:1", "127.0.0.3:1", "127.0.0.4:1", "127.0.0.5:1"} {
		relays = append(relays, cluster.AddRelay(address, 1000))
	}
	request := &apiv1.ListRelaysRequest{Order: apiv1.RelaySort_RELAY_SORT_ADDRESS, Page: &apiv1.Page{Size: 2}}
	var listedIDs []uint32
	for listedIDs == nil || request.Page.Token != "" {
		page, err := cluster.Client.ListRelays(cluster.NewContext(), request)
		require.NoError(t, err)
		request.Page.Token = page.NextPageToken
		if listedIDs == nil {
			cluster.Submit(relays[0].OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: 1, Address: "127.0.0.9:1"}))
			cluster.Submit(relays[3].OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: 4, Address: "127.0.0.1:1"}))
		}
		for _, relay := range page.Relays {
			listedIDs = append(listedIDs, relay.Id)
		}
	}
	require.ElementsMatch(t, []uint32{1, 2, 3, 4}, listedIDs)
}
