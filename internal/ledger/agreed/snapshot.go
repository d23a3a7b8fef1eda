package agreed

import (
	"bytes"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Snapshot is the view at one point of the ledger's log. It is immutable: do not modify it or its records.
// A record that did not change keeps its pointer from one snapshot to the next.
type Snapshot struct {
	// Version is 0 until the view has heard from the ledger or loaded its cache.
	Version    uint64
	Parameters *apiv1.Parameters
	Status     *apiv1.NetworkStatus
	Members    []*apiv1.LedgerMember
	// Relay is the record of a relay filter's node key; nil before that key joins and for other filters.
	Relay    *apiv1.Relay
	Sponsors map[protocol.SponsorID]*apiv1.Sponsor
	Routes   map[protocol.StreamID]*apiv1.StreamRoute
	// Cases holds the open cases in which the relay is the accused, a flagger or seated on the current panel.
	Cases map[protocol.CaseID]*apiv1.Case
	// ClosedCases holds the latest of those cases that closed while the view was connected, oldest first.
	ClosedCases []*apiv1.Case

	// routesVersion changes whenever Routes does.
	routesVersion uint64
	superseded    chan struct{}
	// isCached is true for the content of the cache file.
	isCached bool
}

// maxClosedCases lets a consumer that skips snapshots still see its recent verdicts.
const maxClosedCases = 32

// NewSnapshot returns the state before the first update.
func NewSnapshot(parameters *apiv1.Parameters) *Snapshot {
	return &Snapshot{Parameters: parameters, Status: new(apiv1.NetworkStatus), superseded: make(chan struct{})}
}

// MarkCached must precede the snapshot's publication.
func (s *Snapshot) MarkCached() { s.isCached = true }

// MarkSuperseded closes Superseded.
func (s *Snapshot) MarkSuperseded() { close(s.superseded) }

// IsCached reports whether the snapshot is from the cache file, and the ledger has not answered since.
func (s *Snapshot) IsCached() bool { return s.isCached }

// IsCatchingUp reports whether the status is that of a seal which has stopped at an epoch's end inside an outage. The next seals
// continue from there, so its time says nothing about the present.
func (s *Snapshot) IsCatchingUp() bool {
	outages, timeMs := s.Status.GetUnobservedPeriods(), s.Status.GetTimeMs()
	return len(outages) > 0 && outages[len(outages)-1].GetEndMs() > timeMs && (timeMs-s.Status.GetLaunchTimeMs())%s.Parameters.GetEpochMs() == 0
}

// Superseded is closed once the view holds a newer snapshot, which may differ only in Status.
func (s *Snapshot) Superseded() <-chan struct{} { return s.superseded }

// DiffRoutes returns the routes that are new or different since previous, which may be nil, and the streams that
// left. It takes constant time when no route changed.
func (s *Snapshot) DiffRoutes(previous *Snapshot) (changed []*apiv1.StreamRoute, removed []protocol.StreamID) {
	if previous == nil {
		return slices.Collect(maps.Values(s.Routes)), nil
	}
	if previous.routesVersion == s.routesVersion {
		return nil, nil
	}
	for id, route := range s.Routes {
		if previous.Routes[id] != route {
			changed = append(changed, route)
		}
	}
	for id := range previous.Routes {
		if s.Routes[id] == nil {
			removed = append(removed, id)
		}
	}
	return changed, removed
}

// ApplyUpdate returns the snapshot that follows s, and whether anything besides the status and the cases changed.
func (s *Snapshot) ApplyUpdate(update *apiv1.WatchUpdate) (next *Snapshot, recordsChanged bool) {
	successor := *s
	next = &successor
	next.Version, next.isCached, next.superseded = update.Version, false, make(chan struct{})
	if update.Status != nil {
		next.Status = update.Status
	}
	if len(update.Members) > 0 {
		next.Members = update.Members
	}
	if (update.Relay != nil || update.ReplacesAll) && !update.Relay.EqualVT(s.Relay) {
		next.Relay = update.Relay
	}

	var sponsorsChanged, routesChanged bool
	next.Sponsors, sponsorsChanged = mergeRecords(s.Sponsors, update.Sponsors, (*apiv1.Sponsor).GetId,
		findRemoved(s.Sponsors, update, update.Sponsors, (*apiv1.Sponsor).GetId, nil, nil))
	next.Routes, routesChanged = mergeRecords(s.Routes, update.Routes, (*apiv1.StreamRoute).GetStreamId,
		findRemoved(s.Routes, update, update.Routes, (*apiv1.StreamRoute).GetStreamId, update.RemovedStreamIds, (*apiv1.Selection).GetStreamIds))
	if routesChanged {
		next.routesVersion++
	}

	removedCaseIDs := findRemoved(s.Cases, update, update.Cases, (*apiv1.Case).GetId, update.RemovedCaseIds, (*apiv1.Selection).GetCaseIds)
	var openCases []*apiv1.Case
	for _, record := range update.Cases {
		if record.Status != apiv1.CaseStatus_CASE_STATUS_CLOSED {
			openCases = append(openCases, record)
			continue
		}
		removedCaseIDs = append(removedCaseIDs, record.Id)
		next.ClosedCases = append(slices.Clip(next.ClosedCases[max(0, len(next.ClosedCases)+1-maxClosedCases):]), record)
	}
	next.Cases, _ = mergeRecords(s.Cases, openCases, (*apiv1.Case).GetId, removedCaseIDs)

	membersChanged := !slices.EqualFunc(s.Members, next.Members, (*apiv1.LedgerMember).EqualVT)
	return next, routesChanged || sponsorsChanged || membersChanged || next.Relay != s.Relay
}

// findRemoved returns the IDs in held that update removes: explicitly, by replacing everything, or by a selection
// that lacks them. getSelected is nil for a kind of record that selections do not cover.
func findRemoved[ID, WireID ~uint32 | ~uint64, Record any](
	held map[ID]Record, update *apiv1.WatchUpdate, updated []Record, getID func(Record) WireID,
	removed []WireID, getSelected func(*apiv1.Selection) []WireID,
) []WireID {
	kept := map[WireID]bool{}
	switch {
	case update.ReplacesAll:
		for _, record := range updated {
			kept[getID(record)] = true
		}
	case update.Selection != nil && getSelected != nil:
		for _, id := range getSelected(update.Selection) {
			kept[id] = true
		}
	default:
		return slices.Clip(removed)
	}
	missing := slices.Clip(removed)
	for id := range held {
		if !kept[WireID(id)] {
			missing = append(missing, WireID(id))
		}
	}
	return missing
}

// mergeRecords applies updated and removed to a copy of held. It returns held itself when nothing differs.
func mergeRecords[ID, WireID ~uint32 | ~uint64, Record interface{ EqualVT(Record) bool }](
	held map[ID]Record, updated []Record, getID func(Record) WireID, removed []WireID,
) (merged map[ID]Record, changed bool) {
	merged = held
	copyOnce := func() {
		if !changed {
			merged, changed = make(map[ID]Record, len(held)), true
			maps.Copy(merged, held)
		}
	}
	for _, record := range updated {
		if id := ID(getID(record)); !record.EqualVT(held[id]) {
			copyOnce()
			merged[id] = record
		}
	}
	for _, id := range removed {
		if _, isHeld := merged[ID(id)]; isHeld {
			copyOnce()
			delete(merged, ID(id))
		}
	}
	return merged, changed
}

// GetOwnSponsor returns the sponsor of a view with a sponsor filter, or nil until the ledger has admitted it.
func (s *Snapshot) GetOwnSponsor() *apiv1.Sponsor {
	for _, sponsor := range s.Sponsors {
		return sponsor
	}
	return nil
}

// HasSponsorKey reports whether key is the own key or the service key of the sponsor of GetOwnSponsor.
func (s *Snapshot) HasSponsorKey(key []byte) bool {
	sponsor := s.GetOwnSponsor()
	return bytes.Equal(sponsor.GetKey(), key) || bytes.Equal(sponsor.GetServices().GetServiceKey(), key)
}

// LacksEndorsement reports whether s is a sponsor's cache without an endorsement of serviceKey, which the ledger may have.
func (s *Snapshot) LacksEndorsement(serviceKey []byte) bool {
	services := s.GetOwnSponsor().GetServices()
	return s.isCached && services != nil && (len(services.Endorsement) == 0 || !s.HasSponsorKey(serviceKey))
}
