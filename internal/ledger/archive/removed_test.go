package archive_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
)

func TestRemovedRecordsAreFoundByEachSelector(t *testing.T) {
	removed := &apiv1.RecordsRemoved{LastRoutes: []*apiv1.StreamRoute{{StreamId: 3}}}
	for id := uint32(1); id <= 6; id++ {
		removed.Relays = append(removed.Relays, &apiv1.Relay{Id: id, NodeKey: []byte{byte(id)}, OwnerKey: []byte{byte(id % 2)}})
		removed.Streams = append(removed.Streams, &apiv1.Stream{Id: id, SponsorId: 1 + id%2, Settings: &apiv1.StreamSettings{Name: string(rune('a' + id%3))}})
	}
	history := &memoryHistory{events: []*apiv1.Event{{Kind: &apiv1.Event_RecordsRemoved{RecordsRemoved: removed}}}}
	index, closeIndex := openArchive(t, vfs.NewMem(), history)
	defer closeIndex()
	index.Enqueue(0, history.getRecordCount())
	require.NoError(t, index.WaitUntilCurrent(t.Context()))
	listRelayIDs := func(selector archive.Selector, firstID uint64) (ids []uint32) {
		require.NoError(t, index.VisitRemovedRelays(selector, firstID, func(relay *apiv1.Relay) bool {
			ids = append(ids, relay.Id)
			return true
		}))
		return ids
	}
	listStreamIDs := func(selector archive.Selector) (ids []uint32) {
		require.NoError(t, index.VisitRemovedStreams(selector, 0, func(stream *apiv1.Stream) bool {
			require.Equal(t, stream.Id == 3, stream.LastRoute != nil)
			ids = append(ids, stream.Id)
			return true
		}))
		return ids
	}
	require.Equal(t, []uint32{5, 6}, listRelayIDs(archive.Selector{}, 5))
	require.Equal(t, []uint32{1}, listRelayIDs(archive.SelectNodeKey([]byte{1}), 0))
	require.Equal(t, []uint32{3, 5}, listRelayIDs(archive.SelectOwner([]byte{1}), 2))
	require.Equal(t, []uint32{2, 4, 6}, listStreamIDs(archive.SelectSponsor(1)))
	require.Equal(t, []uint32{3, 6}, listStreamIDs(archive.SelectName("a")))
}
