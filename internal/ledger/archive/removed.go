package archive

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// Selector names those removed records that have one value in one field. The zero value names all.
type Selector struct{ digest []byte }

func newSelector(field string, value []byte) Selector {
	digest := sha256.Sum256(slices.Concat([]byte(field), []byte{0}, value))
	return Selector{digest[:16]}
}

// SelectNodeKey names the relays that had key as their last node key.
func SelectNodeKey(key []byte) Selector { return newSelector("node key", key) }

// SelectOwner names the relays of an owner.
func SelectOwner(key []byte) Selector { return newSelector("owner", key) }

// SelectSponsor names the streams of a sponsor.
func SelectSponsor(id uint32) Selector { return newSelector("sponsor", fmt.Append(nil, id)) }

// SelectName names the streams of any sponsor that had name.
func SelectName(name string) Selector { return newSelector("name", []byte(name)) }

func (s Selector) encodeKey(id uint64) []byte {
	return slices.Concat(encodeKey(removedIndexTable), s.digest, encodeNumbers(id))
}

func (w *recordWriter) addRemovedRecords(removed *apiv1.RecordsRemoved) {
	addRecord := func(records table, id uint32, record marshaler, selectors ...Selector) {
		w.setMessage(encodeKey(records, uint64(id)), record)
		for _, selector := range selectors {
			w.set(selector.encodeKey(uint64(id)), nil)
		}
	}
	for _, relay := range removed.Relays {
		addRecord(removedRelayTable, relay.Id, relay, SelectNodeKey(relay.NodeKey), SelectOwner(relay.OwnerKey))
	}
	lastRoutes := map[uint32]*apiv1.StreamRoute{}
	for _, route := range removed.LastRoutes {
		lastRoutes[route.StreamId] = route
	}
	for _, stream := range removed.Streams {
		stream = stream.CloneVT()
		stream.LastRoute = lastRoutes[stream.Id]
		addRecord(removedStreamTable, stream.Id, stream, SelectSponsor(stream.SponsorId), SelectName(stream.Settings.GetName()))
	}
}

// VisitRemovedRelays visits the selected relays that have left the live state, by ascending ID from firstID on, until visit
// returns false.
func (a *Archive) VisitRemovedRelays(selector Selector, firstID uint64, visit func(*apiv1.Relay) bool) error {
	return visitRemoved(a, removedRelayTable, selector, firstID, visit)
}

// VisitRemovedStreams is VisitRemovedRelays for streams, each with its last route.
func (a *Archive) VisitRemovedStreams(selector Selector, firstID uint64, visit func(*apiv1.Stream) bool) error {
	return visitRemoved(a, removedStreamTable, selector, firstID, visit)
}

func visitRemoved[Record any, Pointer interface {
	*Record
	UnmarshalVT([]byte) error
}](a *Archive, records table, selector Selector, firstID uint64, visit func(Pointer) bool) error {
	first, last := encodeKey(records, firstID), encodeKey(records, math.MaxUint64)
	if selector.digest != nil {
		first, last = selector.encodeKey(firstID), selector.encodeKey(math.MaxUint64)
	}
	return a.scan(first, last, ascending, func(key, value []byte) (_ bool, err error) {
		if selector.digest != nil {
			if value, err = a.getValue(encodeKey(records, decodeNumber(key, len(key)/8-1))); err != nil {
				return false, err
			}
		}
		record := Pointer(new(Record))
		err = record.UnmarshalVT(value)
		return err == nil && visit(record), err
	})
}
