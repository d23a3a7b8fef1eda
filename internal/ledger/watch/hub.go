// Package watch turns changes of the ledger state into filtered, resumable updates for thousands of watchers.
//
// Nothing is queued for a watcher. The hub stamps each record with the version of its last change and wakes the
// watchers that the change concerns; a woken watcher compares its selection with those stamps. A slow watcher
// therefore costs no memory, and a resumption on another node is the same comparison.
package watch

import (
	"slices"
	"sort"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// maxTargetedStreams is the number of changed streams above which waking every watcher costs less than
	// finding the affected ones.
	maxTargetedStreams = 1024
	// closedCaseCapacity holds minutes of verdicts under a flag storm; a watcher needs one for milliseconds.
	closedCaseCapacity = 4096
	// maxTimelinePoints lets a watcher resume for two hours at 2 s rounds. A later one receives everything anew.
	maxTimelinePoints = 4096
)

// timelinePoint says that the ledger time changed to time at version.
type timelinePoint struct {
	version uint64
	time    protocol.Timestamp
}

// Hub tracks changes and watchers. The lock given to NewHub guards the state and the hub's versions together.
type Hub struct {
	stateLock sync.Locker

	// Guarded by the state's lock.
	state   *state.State
	version uint64
	// timeline starts at the last Reset or later, and ascends. Only a version that it covers can be resumed.
	timeline        []timelinePoint
	membersVersion  uint64
	leavingMembers  []*apiv1.LedgerMember
	resetVersion    uint64
	relayVersions   versionTable[protocol.RelayID]
	streamVersions  versionTable[protocol.StreamID]
	sponsorVersions versionTable[protocol.SponsorID]
	cases           caseIndex
	epoch           protocol.Epoch

	closedCases *lru.Cache[protocol.CaseID, *apiv1.Case]
	watchers    registry
}

// NewHub returns a hub that reads the state while holding readLock. Call Reset before anything else.
func NewHub(readLock sync.Locker) *Hub {
	closedCases, _ := lru.New[protocol.CaseID, *apiv1.Case](closedCaseCapacity) // Fails only for a size below 1.
	return &Hub{stateLock: readLock, closedCases: closedCases}
}

// Reset makes current the watched state. A version is positive, grows with every change, and names the same state
// on every node. The caller holds the state's write lock.
func (h *Hub) Reset(current *state.State, version uint64) {
	h.state, h.version, h.resetVersion, h.membersVersion = current, version, version, 0
	h.timeline = []timelinePoint{{version: version, time: current.GetTime()}}
	h.relayVersions, h.streamVersions, h.sponsorVersions = nil, nil, nil
	h.cases = newCaseIndex(current.GetCourt().ListCases())
	h.watchers.wakeAll()
}

// Record notes the changes that led to the present state, at version, and wakes the watchers that they concern. The caller holds the
// state's write lock.
func (h *Hub) Record(version uint64, changes *state.Changes, events []*apiv1.Event) {
	h.version = version
	if now := h.state.GetTime(); now != h.timeline[len(h.timeline)-1].time {
		h.timeline = append(h.timeline[max(0, len(h.timeline)+1-maxTimelinePoints):], timelinePoint{version: version, time: now})
	}
	for _, id := range changes.Relays {
		h.relayVersions.set(id, version)
	}
	for _, id := range changes.Streams {
		h.streamVersions.set(id, version)
	}
	for _, id := range changes.Sponsors {
		h.sponsorVersions.set(id, version)
		for _, stream := range h.state.GetStreamIDsOfSponsor(id) { // A sponsor's record is sent with its routes.
			h.streamVersions.set(stream, version)
		}
	}
	for _, id := range changes.Cases {
		for _, relayID := range h.cases.update(id, h.state.GetCourt().GetCase(id), version) {
			h.wakeRelay(uint32(relayID))
		}
	}
	if changes.LedgerMembers {
		h.membersVersion = version
	}
	for _, event := range events {
		if closed := event.GetCaseClosed(); closed != nil {
			h.closedCases.Add(protocol.CaseID(closed.Id), closed)
		}
		for _, removed := range event.GetRecordsRemoved().GetRelays() {
			delete(h.relayVersions, protocol.RelayID(removed.Id))
		}
		for _, removed := range event.GetRecordsRemoved().GetStreams() {
			delete(h.streamVersions, protocol.StreamID(removed.Id))
		}
	}

	epochChanged := h.epoch != h.state.GetEpoch()
	h.epoch = h.state.GetEpoch()
	switch {
	case h.watchers.getCount() == 0:
	case epochChanged || changes.LedgerMembers || len(changes.Sponsors) > 0 || len(changes.Streams) > maxTargetedStreams:
		h.watchers.wakeAll()
	default:
		h.wakeAffected(changes)
	}
}

// SetLeavingMembers follows Reset or Record with the removed members that watchers must still contact. The caller holds the
// state's write lock.
func (h *Hub) SetLeavingMembers(members []*apiv1.LedgerMember) {
	if !slices.EqualFunc(h.leavingMembers, members, (*apiv1.LedgerMember).EqualVT) {
		h.leavingMembers, h.membersVersion = members, h.version
		h.watchers.wakeAll()
	}
}

// canResume reports whether the hub knows every change since the state that had version at time. The time exposes
// a version of another history, which a restore from backup has discarded.
func (h *Hub) canResume(version uint64, time protocol.Timestamp) bool {
	index := sort.Search(len(h.timeline), func(index int) bool { return h.timeline[index].version > version }) - 1
	return index >= 0 && version <= h.version && h.timeline[index].time == time
}

// wakeAffected relies on changes.Relays naming each relay that lost a position.
func (h *Hub) wakeAffected(changes *state.Changes) {
	for _, id := range changes.Relays {
		h.wakeRelay(uint32(id))
	}
	for _, id := range changes.Streams {
		stream := h.state.GetStream(id)
		sponsor := h.state.GetSponsor(protocol.SponsorID(stream.GetSponsorId()))
		h.wakeKey(stream.GetSettings().GetPublisherKey())
		h.wakeKey(stream.GetPreviousPublisherKey())
		h.wakeKey(sponsor.GetKey())
		h.wakeKey(sponsor.GetServices().GetServiceKey())
		for _, relayID := range stream.GetRelayIds() {
			h.wakeRelay(relayID)
		}
	}
}

func (h *Hub) wakeRelay(id uint32) {
	relay := h.state.GetRelay(protocol.RelayID(id))
	h.wakeKey(relay.GetNodeKey())
	h.wakeKey(relay.GetPreviousNodeKey())
}

func (h *Hub) wakeKey(key []byte) {
	if len(key) == len(identity.PublicKey{}) {
		h.watchers.wake(identity.PublicKey(key))
	}
}

// versionTable maps an ID to the version of its last change; 0 means no change since the last Reset.
type versionTable[ID ~uint32] map[ID]uint64

func (t *versionTable[ID]) set(id ID, version uint64) {
	if *t == nil {
		*t = versionTable[ID]{}
	}
	(*t)[id] = version
}

func (t versionTable[ID]) get(id ID) uint64 { return t[id] }
