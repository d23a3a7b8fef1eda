package agreed

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// NewUpdate returns the update from s to the state of two members that have the same records.
func (s *Snapshot) NewUpdate(first, second *Snapshot, filter *apiv1.WatchFilter) *apiv1.WatchUpdate {
	update := &apiv1.WatchUpdate{Version: min(first.Version, second.Version), Status: mergeStatuses(s.Status, first.Status, second.Status)}
	if !hasSameRecords(s, first, filter) {
		update.ReplacesAll, update.Members, update.Relay = true, first.Members, first.Relay
		update.Sponsors = slices.Collect(maps.Values(first.selectSponsors(filter)))
		update.Routes, update.Cases = slices.Collect(maps.Values(first.Routes)), slices.Collect(maps.Values(first.Cases))
	}
	for _, closed := range first.ClosedCases {
		if !slices.ContainsFunc(s.ClosedCases, closed.EqualVT) && slices.ContainsFunc(second.ClosedCases, closed.EqualVT) {
			update.Cases = append(update.Cases, closed)
		}
	}
	return update
}

// ReduceUpdate changes an update that replaces everything into the equivalent one with only what differs from s, if there is one.
func (s *Snapshot) ReduceUpdate(update *apiv1.WatchUpdate) {
	if !update.ReplacesAll || s.Version == 0 || s.Relay != nil && update.Relay == nil ||
		len(findRemoved(s.Sponsors, update, update.Sponsors, (*apiv1.Sponsor).GetId, nil, nil)) > 0 {
		return
	}
	update.RemovedStreamIds = findRemoved(s.Routes, update, update.Routes, (*apiv1.StreamRoute).GetStreamId, nil, nil)
	update.RemovedCaseIds = findRemoved(s.Cases, update, update.Cases, (*apiv1.Case).GetId, nil, nil)
	update.Routes = slices.DeleteFunc(update.Routes, func(route *apiv1.StreamRoute) bool { return route.EqualVT(s.Routes[protocol.StreamID(route.StreamId)]) })
	update.Cases = slices.DeleteFunc(update.Cases, func(open *apiv1.Case) bool { return open.EqualVT(s.Cases[protocol.CaseID(open.Id)]) })
	update.ReplacesAll = false
}

// mergeStatuses combines the statuses of two members, which are rarely of the same round. A number is the median of the
// three values, and any other field changes only if the two agree. One member can thus hold a figure back, between its last value and the true one.
func mergeStatuses(previous, first, second *apiv1.NetworkStatus) *apiv1.NetworkStatus {
	merged := new(apiv1.NetworkStatus)
	fields := merged.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		statuses := []protoreflect.Message{first.ProtoReflect(), previous.ProtoReflect(), second.ProtoReflect()}
		switch statuses[0].Get(field).Interface().(type) {
		case int32, int64:
			slices.SortFunc(statuses, func(a, b protoreflect.Message) int { return cmp.Compare(a.Get(field).Int(), b.Get(field).Int()) })
		case uint32, uint64:
			slices.SortFunc(statuses, func(a, b protoreflect.Message) int { return cmp.Compare(a.Get(field).Uint(), b.Get(field).Uint()) })
		default:
			if statuses[0].Get(field).Equal(statuses[2].Get(field)) {
				statuses[1] = statuses[0]
			}
		}
		if statuses[1].Has(field) {
			merged.ProtoReflect().Set(field, statuses[1].Get(field))
		}
	}
	return merged
}
