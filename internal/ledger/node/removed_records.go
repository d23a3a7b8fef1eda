package node

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Under rules 4, withdrawn relays and refunded streams leave the live state for the archive. A query reads the state first,
// so it misses no record that moves meanwhile.

// queryRemoved returns nil without waiting for the archive if that can hold no removed record.
func queryRemoved[Response any](ctx context.Context, s *service, query func(*archive.Archive) (*Response, error)) (*Response, error) {
	if s.ledger.summary.Load().status.RulesVersion < state.RemovalRulesVersion {
		return nil, nil
	}
	return queryArchive(ctx, s, query)
}

// recoverNotFound replaces an answer of not_found with the result of find, if that has one.
func recoverNotFound[Record any](
	ctx context.Context, s *service, live *Record, liveErr error, find func(*archive.Archive) (*Record, error),
) (*Record, error) {
	if connect.CodeOf(liveErr) != connect.CodeNotFound {
		return live, liveErr
	}
	if removed, err := queryRemoved(ctx, s, find); removed != nil || err != nil {
		return removed, err
	}
	return nil, liveErr
}

// findRemovedRelay returns the newest of several with one node key.
func findRemovedRelay(events *archive.Archive, request *apiv1.GetRelayRequest) (found *apiv1.Relay, _ error) {
	var selector archive.Selector
	isByKey := request.GetNodeKey() != nil
	if isByKey {
		selector = archive.SelectNodeKey(request.GetNodeKey())
	}
	err := events.VisitRemovedRelays(selector, uint64(request.GetId()), func(relay *apiv1.Relay) bool {
		if isByKey || relay.Id == request.GetId() {
			found = relay
		}
		return isByKey
	})
	return found, err
}

// findRemovedStream returns the newest of a sponsor's streams with one name.
func findRemovedStream(events *archive.Archive, request *apiv1.GetStreamRequest) (found *apiv1.Stream, ambiguousErr error) {
	var selector archive.Selector
	isByName := request.Id == 0 && request.Name != ""
	if isByName {
		selector = archive.SelectName(request.Name)
	}
	err := events.VisitRemovedStreams(selector, uint64(request.Id), func(stream *apiv1.Stream) bool {
		if stream.Id == request.Id || isByName && cmp.Or(request.SponsorId, stream.SponsorId) == stream.SponsorId {
			if found != nil && found.SponsorId != stream.SponsorId {
				ambiguousErr = newAmbiguousNameError(found.Id, stream.Id, request.Name)
			}
			found = stream
		}
		return isByName
	})
	return found, cmp.Or(err, ambiguousErr)
}

// findNewestOfName takes the refunded stream that has a name in the live state, which may have outlasted a newer one there.
func (s *service) findNewestOfName(ctx context.Context, live *apiv1.Stream) (*apiv1.Stream, error) {
	removed, err := queryRemoved(ctx, s, func(events *archive.Archive) (*apiv1.Stream, error) {
		return findRemovedStream(events, &apiv1.GetStreamRequest{SponsorId: live.SponsorId, Name: live.Settings.GetName()})
	})
	if err != nil || removed.GetId() > live.Id {
		return removed, err
	}
	return live, nil
}

// getStreamNames returns the name of each of ids.
func (s *service) getStreamNames(ctx context.Context, ids []uint32) ([]string, error) {
	names := make([]string, len(ids))
	s.ledger.read(func(ledger *state.State) {
		for index, id := range ids {
			names[index] = ledger.GetStreamName(protocol.StreamID(id))
		}
	})
	if !slices.Contains(names, "") {
		return names, nil
	}
	_, err := queryRemoved(ctx, s, func(events *archive.Archive) (*struct{}, error) {
		for index, id := range ids {
			if names[index] == "" {
				stream, err := findRemovedStream(events, &apiv1.GetStreamRequest{Id: id})
				if names[index] = stream.GetSettings().GetName(); err != nil {
					return nil, err
				}
			}
		}
		return nil, nil
	})
	return names, err
}

// recordPage is a page of a list.
type recordPage[Record any] struct {
	records    []Record
	nextToken  string
	totalCount uint32
}

// recordList is a filtered list of relays or streams.
type recordList[Record interface{ GetId() uint32 }] struct {
	listLive func(ledger *state.State, selected orderedPage) recordPage[Record]
	// visitRemoved visits the removed matches from firstID on. It is nil for a filter that selects no removed record.
	visitRemoved func(events *archive.Archive, firstID uint64, visit func(Record) bool) error
	// getFinalKey takes a withdrawn relay or a refunded stream.
	getFinalKey func(Record) sortKey
}

func (l recordList[Record]) getPage(ctx context.Context, s *service, selected orderedPage) (*recordPage[Record], error) {
	var sortsRemoved bool
	live, err := scanState(ctx, s, func(ledger *state.State) (*recordPage[Record], error) {
		if sortsRemoved = selected.isSorted && l.visitRemoved != nil && ledger.GetRulesVersion() >= figures.HistoryOnlyRulesVersion; sortsRemoved {
			return new(l.listLive(ledger, orderedPage{idPage: idPage{Page: archive.Page{Size: math.MaxInt}}})), nil
		}
		return new(l.listLive(ledger, selected)), nil
	})
	switch {
	case err == nil && sortsRemoved:
		return queryArchive(ctx, s, func(events *archive.Archive) (*recordPage[Record], error) {
			return l.sortWithRemoved(events, selected, live.records)
		})
	case err == nil && l.visitRemoved != nil && !selected.isSorted:
		return l.mergeRemoved(ctx, s, selected, *live)
	}
	return live, err
}

// sortWithRemoved takes every live match. Of the removed ones it keeps only the keys, and reads those of the page again.
func (l recordList[Record]) sortWithRemoved(events *archive.Archive, selected orderedPage, live []Record) (*recordPage[Record], error) {
	keys, records := map[uint32]sortKey{}, map[uint32]Record{}
	for _, record := range live {
		keys[record.GetId()], records[record.GetId()] = l.getFinalKey(record), record
	}
	err := l.visitRemoved(events, 0, func(record Record) bool { keys[record.GetId()] = l.getFinalKey(record); return true })
	ids, nextToken, totalCount := cutOrderedPage(selected, maps.Keys(keys), func(id uint32) sortKey { return keys[id] })
	for _, id := range ids {
		if _, isLive := records[id]; !isLive && err == nil {
			err = l.visitRemoved(events, uint64(id), func(record Record) bool { records[id] = record; return false })
		}
	}
	return &recordPage[Record]{getRecords(ids, func(id uint32) Record { return records[id] }), nextToken, totalCount}, err
}

// mergeRemoved adds the removed matches to a page by ascending ID.
func (l recordList[Record]) mergeRemoved(ctx context.Context, s *service, selected orderedPage, live recordPage[Record]) (*recordPage[Record], error) {
	merged, err := queryRemoved(ctx, s, func(events *archive.Archive) (*recordPage[Record], error) {
		var removed recordPage[Record]
		err := l.visitRemoved(events, selected.getFirstID(), func(record Record) bool {
			if removed.totalCount++; uint64(record.GetId()) >= selected.Cursor && len(removed.records) <= selected.Size {
				removed.records = append(removed.records, record)
			}
			return selected.totalCount == 0 || len(removed.records) <= selected.Size
		})
		return new(mergePages(selected.idPage, live, removed)), err
	})
	return cmp.Or(merged, &live), err
}

// mergePages takes one removed record more than the page holds, in place of their token.
func mergePages[Record interface{ GetId() uint32 }](selected idPage, live, removed recordPage[Record]) recordPage[Record] {
	records := slices.Concat(live.records, removed.records)
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.GetId(), b.GetId()) })
	records = slices.CompactFunc(records, func(a, b Record) bool { return a.GetId() == b.GetId() })
	merged := recordPage[Record]{records: records[:min(len(records), selected.Size)], totalCount: cmp.Or(selected.totalCount, live.totalCount+removed.totalCount)}
	if (len(records) > selected.Size || live.nextToken != "") && len(records) > 0 {
		merged.nextToken = formatIDToken(merged.records[len(merged.records)-1].GetId()+1, merged.totalCount)
	}
	return merged
}
