package watch

import (
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// maxRoutesPerPart bounds one hold of the state's lock to about a millisecond.
	maxRoutesPerPart = 256
	// maxPartBytes is the size of routes and sponsors at which a part ends. One of each can have 800 KB more.
	maxPartBytes = 512 << 10
)

// Watcher produces the updates of one filter. One goroutine uses it.
type Watcher struct {
	hub    *Hub
	filter *apiv1.WatchFilter
	key    identity.PublicKey
	woken  chan struct{}

	// version and time name the state that the caller holds.
	version uint64
	time    protocol.Timestamp
	// sent is the selection that the caller holds; nil before the first update.
	sent         *selection
	sentSponsors map[protocol.SponsorID]uint64
	// interrupted lists, until the first update is sent, the updates of which the caller has kept routes.
	interrupted []*apiv1.InterruptedUpdate
}

// selection is what a filter selects at one version. Both lists ascend.
type selection struct {
	relayID   protocol.RelayID
	sponsorID protocol.SponsorID
	streamIDs []protocol.StreamID
	caseIDs   []protocol.CaseID
}

// Open registers a watcher whose caller holds request.KnownVersion. Close it after use.
func (h *Hub) Open(request *apiv1.WatchRequest) (*Watcher, error) {
	filter := request.GetFilter()
	if filter.GetShardIndex() >= max(filter.GetShardCount(), 1) {
		return nil, fmt.Errorf("filter.shard_index is %d, expected less than shard_count %d", filter.ShardIndex, filter.ShardCount)
	}
	watcher := &Watcher{hub: h, filter: filter, woken: make(chan struct{}, 1), interrupted: slices.Clone(request.GetInterruptedUpdates())}
	watcher.version, watcher.time = request.GetKnownVersion(), protocol.Timestamp(request.GetKnownTimeMs())
	if filter.GetRole() != nil {
		var err error
		key := slices.Concat(filter.GetRelayNodeKey(), filter.GetSponsorKey(), filter.GetPublisherKey())
		if watcher.key, err = identity.NewPublicKey(key); err != nil {
			return nil, fmt.Errorf("filter: %w", err)
		}
	}
	h.watchers.add(watcher)
	return watcher, nil
}

// Close unregisters the watcher.
func (w *Watcher) Close() { w.hub.watchers.remove(w) }

// Woken receives a value after a change that may concern the watcher.
func (w *Watcher) Woken() <-chan struct{} { return w.woken }

func (w *Watcher) wake() {
	select {
	case w.woken <- struct{}{}:
	default:
	}
}

// SendUpdate passes send the parts of one update, which is a heartbeat when nothing changed. send is called without
// the state's lock. After an error, only Close may be called.
func (w *Watcher) SendUpdate(send func(*apiv1.WatchUpdate) error) error {
	w.hub.stateLock.Lock()
	part, pendingStreamIDs := w.beginUpdate()
	for {
		// A route in a later part may be newer than the update's version. The next update then sends it again.
		count := w.addRoutes(part, pendingStreamIDs[:min(len(pendingStreamIDs), maxRoutesPerPart)])
		w.hub.stateLock.Unlock()

		pendingStreamIDs = pendingStreamIDs[count:]
		part.Continues = len(pendingStreamIDs) > 0
		if err := send(part); err != nil || len(pendingStreamIDs) == 0 {
			w.interrupted = nil
			return err
		}
		part = &apiv1.WatchUpdate{}
		w.hub.stateLock.Lock()
	}
}

// beginUpdate returns an update without routes, and the streams whose routes it needs.
func (w *Watcher) beginUpdate() (*apiv1.WatchUpdate, []protocol.StreamID) {
	hub, current := w.hub, w.getSelection()
	update := &apiv1.WatchUpdate{Version: hub.version, Status: hub.state.GetStatus()}
	// A changed sponsor may have given its service key away, or gained this one, and then the versions of its
	// streams do not tell what the caller holds.
	update.ReplacesAll = !hub.canResume(w.version, w.time) || (w.filter.GetSponsorKey() != nil && w.hasSponsorChanged(current)) ||
		w.mayHoldReplacedRelay(current)
	w.interrupted = slices.DeleteFunc(w.interrupted, func(earlier *apiv1.InterruptedUpdate) bool {
		return update.ReplacesAll && !earlier.GetReplacesAll() || !hub.canResume(earlier.GetVersion(), protocol.Timestamp(earlier.GetTimeMs()))
	})
	known := w.version
	isStale := func(version uint64) bool { return update.ReplacesAll || version > known }

	if isStale(hub.membersVersion) {
		update.Members = rpc.ListContacts(hub.state.GetLedgerMembers(), hub.leavingMembers)
	}
	if isStale(hub.relayVersions.get(current.relayID)) {
		update.Relay = hub.state.GetRelay(current.relayID)
	}
	if update.ReplacesAll || w.sent == nil {
		w.sentSponsors = map[protocol.SponsorID]uint64{}
	}
	w.addSponsor(update, current.sponsorID)
	for _, id := range current.caseIDs {
		// A changed relay may have gained this node key, and with it cases that have not changed.
		if isStale(hub.cases.cases[id].version) || update.Relay != nil && (w.sent == nil || w.sent.relayID != current.relayID) {
			update.Cases = append(update.Cases, hub.state.GetCase(id))
		}
	}
	var staleStreamIDs []protocol.StreamID
	for _, id := range current.streamIDs {
		if isStale(hub.streamVersions.get(id)) {
			staleStreamIDs = append(staleStreamIDs, id)
		}
	}

	switch {
	case update.ReplacesAll:
	case w.sent == nil:
		update.Selection = &apiv1.Selection{
			StreamIds: subtract[uint32](current.streamIDs, nil),
			CaseIds:   subtract[uint64](current.caseIDs, nil),
		}
	default:
		w.addRemovals(update, current)
	}
	w.version, w.time, w.sent = hub.version, hub.state.GetTime(), current
	return update, staleStreamIDs
}

func (w *Watcher) hasSponsorChanged(current *selection) bool {
	if w.sent == nil && current.sponsorID == 0 || w.sent != nil && w.sent.sponsorID != current.sponsorID {
		return true
	}
	return w.hub.sponsorVersions.get(current.sponsorID) > w.version
}

// mayHoldReplacedRelay reports whether the caller may hold the record of a relay that no longer has its node key.
func (w *Watcher) mayHoldReplacedRelay(current *selection) bool {
	return w.filter.GetRelayNodeKey() != nil && current.relayID == 0 && (w.sent == nil || w.sent.relayID != 0)
}

func (w *Watcher) getSelection() *selection {
	ledger, selected := w.hub.state, &selection{}
	switch w.filter.GetRole().(type) {
	case *apiv1.WatchFilter_RelayNodeKey:
		selected.relayID = ledger.GetRelayIDByNodeKey(w.key)
		selected.streamIDs = ledger.GetStreamIDsOfRelay(selected.relayID)
		selected.caseIDs = slices.Clone(w.hub.cases.idsByRelay[selected.relayID])
	case *apiv1.WatchFilter_SponsorKey:
		selected.sponsorID = ledger.GetSponsorIDByKey(w.key)
		selected.streamIDs = ledger.GetStreamIDsOfSponsor(selected.sponsorID)
	case *apiv1.WatchFilter_PublisherKey:
		selected.streamIDs = ledger.GetStreamIDsOfPublisher(w.key)
	}
	selected.streamIDs = slices.DeleteFunc(selected.streamIDs, func(id protocol.StreamID) bool {
		return uint32(id)%max(w.filter.ShardCount, 1) != w.filter.ShardIndex
	})
	return selected
}

func (w *Watcher) addRemovals(update *apiv1.WatchUpdate, current *selection) {
	update.RemovedStreamIds = subtract[uint32](w.sent.streamIDs, current.streamIDs)
	for _, id := range subtract[uint64](w.sent.caseIDs, current.caseIDs) {
		if closed, isClosed := w.hub.closedCases.Peek(protocol.CaseID(id)); isClosed {
			update.Cases = append(update.Cases, closed)
		} else {
			update.RemovedCaseIds = append(update.RemovedCaseIds, id)
		}
	}
}

// addRoutes returns the number of streamIDs that it has added, which is at least 1 unless there is none.
func (w *Watcher) addRoutes(update *apiv1.WatchUpdate, streamIDs []protocol.StreamID) int {
	size := 0
	for index, id := range streamIDs {
		if size >= maxPartBytes {
			return index
		}
		route := w.hub.state.GetStreamRoute(id)
		if route == nil { // The stream is closed.
			update.RemovedStreamIds = append(update.RemovedStreamIds, uint32(id))
			continue
		}
		if w.filter.GetSponsorKey() == nil {
			// The sponsor's record has the list. A copy in each route would let any sponsor exhaust a relay's memory.
			route.IssuerAddresses = nil
		}
		if size += w.addSponsor(update, protocol.SponsorID(route.SponsorId)); w.hasKeptRoute(id) {
			update.KeptStreamIds = append(update.KeptStreamIds, uint32(id))
		} else {
			update.Routes, size = append(update.Routes, route), size+route.SizeVT()
		}
	}
	return len(streamIDs)
}

// hasKeptRoute takes ascending IDs, and reports whether an interrupted update has given the caller the current route.
func (w *Watcher) hasKeptRoute(id protocol.StreamID) bool {
	for len(w.interrupted) > 0 && w.interrupted[0].LastStreamId < uint32(id) {
		w.interrupted = w.interrupted[1:]
	}
	return len(w.interrupted) > 0 && max(w.hub.streamVersions.get(id), w.hub.resetVersion) <= w.interrupted[0].Version
}

// addSponsor adds the sponsor unless the caller holds its current record, and returns the added bytes. The hub stamps
// all streams of a changed sponsor, so every watcher that needs the new record comes here.
func (w *Watcher) addSponsor(update *apiv1.WatchUpdate, id protocol.SponsorID) (size int) {
	if version := max(w.hub.sponsorVersions.get(id), w.hub.resetVersion); id != 0 && version > w.sentSponsors[id] {
		sponsor := w.hub.state.GetSponsor(id)
		update.Sponsors, size = append(update.Sponsors, sponsor), sponsor.SizeVT()
		w.sentSponsors[id] = version
	}
	return size
}

// subtract returns the elements of the ascending list minuend that the ascending list subtrahend lacks.
func subtract[WireID, ID ~uint32 | ~uint64](minuend, subtrahend []ID) (difference []WireID) {
	for _, id := range minuend {
		for len(subtrahend) > 0 && subtrahend[0] < id {
			subtrahend = subtrahend[1:]
		}
		if len(subtrahend) == 0 || subtrahend[0] != id {
			difference = append(difference, WireID(id))
		}
	}
	return difference
}
