package state

import (
	"cmp"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Outcome is the effect of one ledger entry.
type Outcome struct {
	// Result is set for a transaction only.
	Result *apiv1.TransactionResult
	// Unchanged is true when a transaction did not change the state, and so stays out of the history: it is a repeat,
	// has expired, or is unpaid. A rejection is remembered, and so is a repeat's later expiry; both are changes.
	Unchanged bool
	Events    []*apiv1.Event
	Changes   Changes
}

// Changes names what a watcher must read again. Each list is ascending and has no duplicates.
type Changes struct {
	// Relays whose record or set of streams changed.
	Relays []protocol.RelayID
	// Streams whose route changed, or that opened or closed. Deposits and traffic reports do not count.
	Streams  []protocol.StreamID
	Cases    []protocol.CaseID
	Sponsors []protocol.SponsorID
	// LedgerMembers is true when GetLedgerMembers changed.
	LedgerMembers bool
}

func (s *State) takeOutcome() Outcome {
	courtChanges := s.court.TakeChanges()
	s.pending.Events = append(s.pending.Events, courtChanges.Events...)
	s.emitMovements()
	outcome := s.pending
	s.pending = Outcome{}
	changes := &outcome.Changes
	changes.Relays = sortUnique(changes.Relays)
	changes.Streams = sortUnique(changes.Streams)
	changes.Cases = courtChanges.CaseIDs
	return outcome
}

func (s *State) emitEvent(event *apiv1.Event) {
	event.TimeMs = s.header.TimeMs
	s.pending.Events = append(s.pending.Events, event)
}

// takeCourtEvents removes the pending court events from firstIndex on, and returns them.
func (s *State) takeCourtEvents(firstIndex int) (taken []*apiv1.Event) {
	kept := s.pending.Events[:firstIndex]
	for _, event := range s.pending.Events[firstIndex:] {
		if event.GetCourt() != nil {
			taken = append(taken, event)
		} else {
			kept = append(kept, event)
		}
	}
	s.pending.Events = kept
	return taken
}

func (s *State) markRelayChanged(r *relay) {
	s.pending.Changes.Relays = append(s.pending.Changes.Relays, r.getID())
}

func (s *State) markRouteChanged(changed *stream) {
	changed.Record.RouteVersion++
	s.pending.Changes.Streams = append(s.pending.Changes.Streams, changed.getID())
}

func sortUnique[ID cmp.Ordered](ids []ID) []ID {
	slices.Sort(ids)
	return slices.Compact(ids)
}

// idSet is a set that is only ever iterated in ascending order, which keeps replicas identical.
type idSet[ID cmp.Ordered] map[ID]struct{}

func (set idSet[ID]) add(id ID) { set[id] = struct{}{} }

func (set idSet[ID]) getSorted() []ID { return slices.Sorted(maps.Keys(set)) }
