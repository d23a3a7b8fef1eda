package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
)

// Withdrawn relays and refunded streams leave the live state, so that its size does not depend on the network's age. An event
// hands their last records to the archive.

const (
	// RemovalRulesVersion is the first version of the rules that removes records.
	RemovalRulesVersion = 4
	// minRetention is also how old the read may be on which a sponsor bases the creation of a stream.
	minRetention = 30 * time.Minute
	// maxRemovedBytes bounds the relays in the event, and the streams. The rest wait for the next epoch.
	maxRemovedBytes = 16 << 20
	// A sponsor keeps minReleasedKeys publisher keys without a stream, and one more for each streamsPerReleasedKey live streams.
	minReleasedKeys, streamsPerReleasedKey = 64, 16
)

// removeEndedRecords runs in each seal before its draw. It acts once in the second half of each epoch, away from the settlement,
// and only while no pending draw can name a record.
func (s *State) removeEndedRecords() {
	header := s.header
	if s.rules.version < RemovalRulesVersion || header.RemovalEpoch >= header.Epoch || header.PendingDraw != nil ||
		2*(int64(s.GetNextEpochEnd())-header.TimeMs) > s.parameters.EpochMs {
		return
	}
	header.RemovalEpoch = header.Epoch
	removed := new(apiv1.RecordsRemoved)
	s.removeStreams(removed)
	s.removeRelays(removed)
	s.removePublishers()
	if len(removed.Streams)+len(removed.Relays) > 0 {
		header.LastRelayId, header.LastStreamId = s.relays.lastID, s.streams.lastID
		s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_RecordsRemoved{RecordsRemoved: removed}})
	}
}

// dateClosedStreams runs at the activation of rules 4. Earlier rules do not record when a stream was closed.
func (s *State) dateClosedStreams() {
	for _, closed := range s.streams.elements {
		if !closed.isOpen() {
			closed.ClosedAtMs = s.header.TimeMs
		}
	}
}

// getRetentionMs returns how long a stream stays after its closure: while a subscriber can ask for its last grant, or a
// publisher can still end its run.
func (s *State) getRetentionMs(closed *stream) int64 {
	retentionMs := max(minRetention, genesis.GetMaxLeaseDuration(protocol.GetEpochLength(s.parameters))).Milliseconds()
	for _, run := range closed.RunLog.GetRuns() {
		if !runlog.IsFinished(run) {
			retentionMs = max(retentionMs, run.MaxOfflineMs)
		}
	}
	return retentionMs
}

func (s *State) removeStreams(removed *apiv1.RecordsRemoved) {
	isRemoved, size := map[protocol.StreamID]bool{}, 0
	var kept []*stream
	for _, closed := range s.streams.elements {
		if closed.isLive() {
			continue
		}
		if size > maxRemovedBytes || s.header.TimeMs-closed.ClosedAtMs < s.getRetentionMs(closed) {
			kept = append(kept, closed)
			continue
		}
		record, route := s.GetStream(closed.getID()), s.GetLastRoute(closed.getID())
		if removed.Streams, size = append(removed.Streams, record), size+record.SizeVT()+route.SizeVT(); route != nil {
			removed.LastRoutes = append(removed.LastRoutes, route)
		}
		numbers := lookUp(s.sponsors, record.SponsorId).changeNumbers
		isRemoved[closed.getID()], numbers.RemovedClosure = true, max(numbers.RemovedClosure, closed.ClosureChangeNumber)
	}
	if len(isRemoved) > 0 {
		s.unindexStreams(removed.Streams, isRemoved, kept)
	}
}

// unindexStreams leaves every index as a restore would build it. kept has the refunded streams that stay, by ascending ID.
func (s *State) unindexStreams(records []*apiv1.Stream, isRemoved map[protocol.StreamID]bool, kept []*stream) {
	hasRemovedID := func(id protocol.StreamID) bool { return isRemoved[id] }
	sponsorIDsByPublisher := map[identity.PublicKey]uint32{}
	for _, record := range records {
		sponsorIDsByPublisher[identity.PublicKey(record.Settings.PublisherKey)] = record.SponsorId
		if names := lookUp(s.sponsors, record.SponsorId).streamsByName; names[record.Settings.Name] == lookUp(s.streams, record.Id) {
			delete(names, record.Settings.Name)
		}
	}
	for _, closed := range slices.Backward(kept) {
		if names := lookUp(s.sponsors, closed.Record.SponsorId).streamsByName; names[closed.Record.Settings.Name] == nil {
			names[closed.Record.Settings.Name] = closed
		}
	}
	for key, sponsorID := range sponsorIDsByPublisher {
		if s.streamsByPublisher[key] = slices.DeleteFunc(s.streamsByPublisher[key], hasRemovedID); len(s.streamsByPublisher[key]) == 0 {
			s.releasePublisher(key, sponsorID)
		}
	}
	for _, owner := range s.sponsors.elements {
		owner.streamIDs = slices.DeleteFunc(owner.streamIDs, hasRemovedID)
	}
	for _, r := range s.relays.elements {
		r.FormerPositions = slices.DeleteFunc(r.FormerPositions, func(former *statepb.StreamPosition) bool { return isRemoved[protocol.StreamID(former.StreamId)] })
	}
	s.streams.remove(func(current *stream) bool { return isRemoved[current.getID()] })
}

// removePublishers forgets the oldest of a sponsor's released keys, but none that can still end a run or report service.
func (s *State) removePublishers() {
	released := map[uint32][]*statepb.PublisherRecord{}
	for key, record := range s.publishers {
		if s.streamsByPublisher[key] == nil && !s.awaitsReportOfReplacedKey(key) {
			released[record.SponsorId] = append(released[record.SponsorId], record)
		}
	}
	isRemoved := map[identity.PublicKey]bool{}
	for sponsorID, records := range released {
		slices.SortFunc(records, func(a, b *statepb.PublisherRecord) int {
			return cmp.Or(cmp.Compare(b.ReleaseEpoch, a.ReleaseEpoch), bytes.Compare(a.Key, b.Key))
		})
		for _, record := range records[min(len(records), minReleasedKeys+lookUp(s.sponsors, sponsorID).liveStreamCount/streamsPerReleasedKey):] {
			isRemoved[identity.PublicKey(record.Key)] = true
		}
	}
	for index := 0; index < len(s.streams.elements) && len(isRemoved) > 0; index++ {
		formerKeys := s.streams.elements[index].FormerPublisherKeys
		for _, key := range formerKeys[max(0, len(formerKeys)-1-protocol.MaxEarlierKeyCount):] {
			delete(isRemoved, identity.PublicKey(key))
		}
	}
	maps.DeleteFunc(s.publishers, func(key identity.PublicKey, _ *statepb.PublisherRecord) bool { return isRemoved[key] })
}

// removeRelays keeps those that late evidence or the court can still pay. It forgets the others' node keys.
func (s *State) removeRelays(removed *apiv1.RecordsRemoved) {
	isRemoved := map[uint32]bool{}
	for _, r := range s.relays.elements {
		// The settlement after a withdrawal clears the record of its pay.
		if r.Record.Status == statusWithdrawn && r.Court == nil {
			isRemoved[r.Record.Id] = true
		}
	}
	if len(isRemoved) == 0 {
		return
	}
	for _, relayID := range s.court.ListRelayIDs() {
		delete(isRemoved, relayID)
	}
	for _, live := range s.liveStreams {
		for _, ended := range live.Tenures {
			delete(isRemoved, ended.RelayId)
		}
		for _, report := range live.ReportedService {
			delete(isRemoved, report.RelayId)
		}
	}
	size := 0
	s.relays.remove(func(r *relay) bool {
		if !isRemoved[r.Record.Id] || size > maxRemovedBytes {
			return false
		}
		removed.Relays, size = append(removed.Relays, r.Record), size+r.Record.SizeVT()
		delete(s.relaysByNodeKey, identity.PublicKey(r.Record.NodeKey))
		for _, key := range r.RetiredNodeKeys {
			delete(s.retiredNodeKeys, identity.PublicKey(key))
		}
		return true
	})
	s.unindexOwners(removed.Relays)
}

func (s *State) unindexOwners(records []*apiv1.Relay) {
	owners := map[identity.PublicKey]bool{}
	for _, record := range records {
		owners[identity.PublicKey(record.OwnerKey)] = true
	}
	for owner := range owners {
		s.relaysByOwner[owner] = slices.DeleteFunc(s.relaysByOwner[owner], func(id protocol.RelayID) bool { return lookUp(s.relays, id) == nil })
		if len(s.relaysByOwner[owner]) == 0 {
			delete(s.relaysByOwner, owner)
			delete(s.stakedRelayCounts, owner)
		}
	}
}
