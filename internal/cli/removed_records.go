package cli

import (
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// A list includes the records that have left the live state only if it selects their final status. Commands that report the
// past use these functions.

// listWithRemoved returns each record once, by ascending ID. It lists the live records first, so it misses none that is
// removed between the two calls of list.
func listWithRemoved[Record interface{ GetId() uint32 }, Status ~int32](finalStatus Status, list func(Status) ([]Record, error)) ([]Record, error) {
	recordsByID := map[uint32]Record{}
	for _, status := range []Status{0, finalStatus} {
		records, err := list(status)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			recordsByID[record.GetId()] = record
		}
	}
	var sorted []Record
	for _, id := range slices.Sorted(maps.Keys(recordsByID)) {
		sorted = append(sorted, recordsByID[id])
	}
	return sorted, nil
}

// listOwnerRelays lists the relays of owner with status, or its live ones for status 0.
func listOwnerRelays(s *session, owner identity.PublicKey, status apiv1.RelayStatus) ([]*apiv1.Relay, error) {
	request := &apiv1.ListRelaysRequest{OwnerKey: owner.Bytes(), Status: status}
	return collectItems(listItems(s, (*client.Client).ListRelays, request, (*apiv1.ListRelaysResponse).GetRelays))
}

// ownedRelayLister refuses an owner without relays, whose empty list would read as an answer.
type ownedRelayLister func(s *session, owner identity.PublicKey) ([]*apiv1.Relay, error)

// listCurrentRelays lists removed relays only if owner has no live one.
func listCurrentRelays(s *session, owner identity.PublicKey) ([]*apiv1.Relay, error) {
	if live, err := listOwnerRelays(s, owner, apiv1.RelayStatus_RELAY_STATUS_UNSPECIFIED); len(live) > 0 || err != nil {
		return live, err
	}
	return listRelaysEverOwned(s, owner)
}

func listRelaysEverOwned(s *session, owner identity.PublicKey) ([]*apiv1.Relay, error) {
	relays, err := listWithRemoved(apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN, func(status apiv1.RelayStatus) ([]*apiv1.Relay, error) {
		return listOwnerRelays(s, owner, status)
	})
	if err == nil && len(relays) == 0 {
		err = fmt.Errorf("%w: owner %s has no relay", client.ErrNotFound, owner)
	}
	return relays, err
}

// listStreamsOfSameName returns each stream of named's sponsor that has had its name.
func listStreamsOfSameName(s *session, named *apiv1.Stream) ([]*apiv1.Stream, error) {
	return listWithRemoved(apiv1.StreamStatus_STREAM_STATUS_CLOSED, func(status apiv1.StreamStatus) ([]*apiv1.Stream, error) {
		request := &apiv1.ListStreamsRequest{SponsorId: named.SponsorId, Status: status}
		return collectItems(listItems(s, (*client.Client).ListStreams, request, func(page *apiv1.ListStreamsResponse) []*apiv1.Stream {
			return slices.DeleteFunc(page.Streams, func(stream *apiv1.Stream) bool { return stream.Settings.GetName() != named.Settings.GetName() })
		}))
	})
}
