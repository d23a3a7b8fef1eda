package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/legacy"
	"github.com/streamjury/streamjury/internal/protocol"
)

// RecordPresence is for a simulation without ledger nodes: all of them have heard from relayIDs at the ledger's time.
func (s *State) RecordPresence(relayIDs []protocol.RelayID) Outcome {
	if s.rules.version < SightingsRulesVersion {
		return s.RecordDatedPresence(relayIDs, nil)
	}
	report := s.NewSightings(s.header.TimeMs, relayIDs)
	for _, member := range s.listKeyHolders() {
		_ = s.applySightings(member.Id, report) // A repeat within the slot adds nothing.
	}
	return s.takeOutcome()
}

// RecordDatedPresence applies one node's report under rules 1 to 3. It ignores unknown relays.
func (s *State) RecordDatedPresence(relayIDs []protocol.RelayID, reported *apiv1.ReportDate, downtimes ...*apiv1.ReportedDowntime) Outcome {
	heard := make([]*relay, 0, len(relayIDs))
	for _, relayID := range relayIDs {
		if r := lookUp(s.relays, relayID); r != nil {
			heard = append(heard, r)
		}
	}
	if rules, isLegacy := s.pay.(*legacy.Rules); isLegacy {
		rules.RecordPresence(iterateRelayStates(heard), reported, downtimes)
	}
	return s.takeOutcome()
}

// RecordInterruption notes a change of the ledger's leader, which loses keepalives under rules 1 to 3.
func (s *State) RecordInterruption() {
	if rules, isLegacy := s.pay.(*legacy.Rules); isLegacy {
		rules.RecordInterruption()
	}
}

// IsPresenceOverdue reports whether the relay is absent, or has gone unreported for longer than one interval between
// keepalives and one between a node's reports explain.
func (s *State) IsPresenceOverdue(relayID protocol.RelayID) bool {
	r := lookUp(s.relays, relayID)
	return r != nil && r.IsTracked() &&
		(r.Record.Absent || s.header.TimeMs-r.HeardAtMs > 2*s.getPresenceIntervalMs()+s.parameters.RoundMs)
}

func (s *State) recordContact(r *relay, heardAtMs int64) {
	r.ContactRound, r.HeardAtMs = s.header.SealedRound, heardAtMs
	s.restartGrace(r)
}

func (s *State) restartGrace(r *relay) {
	r.HeardRound = s.header.SealedRound
	if r.presence == nil {
		r.presence = s.presentRelays.PushBack(r)
	} else {
		s.presentRelays.MoveToBack(r.presence)
	}
}

// markPresent marks the relay as present from returnedAtMs on.
func (s *State) markPresent(r *relay, returnedAtMs int64) {
	s.mutateRelayAt(returnedAtMs, r, func() { r.Record.Absent, r.NeverSeen = false, false })
	if r.SuspendedWhilePresent && r.Record.OpenCaseId != 0 {
		s.extendSuspension(r)
	} else {
		r.ResumeRound = 0
	}
	s.endOutage(r)
}

// endContact follows the record of a keepalive that arrived in round. A suspension ends when the absence does, at returnedAtMs.
func (s *State) endContact(r *relay, round uint64, returnedAtMs int64) {
	r.AwaitsFirstKeepalive = false
	if r.Record.Status == statusSuspended && round >= r.ResumeRound {
		s.resumeRelayAt(returnedAtMs, r)
	}
}

func (s *State) stopTrackingPresence(r *relay) {
	if r.presence != nil {
		s.presentRelays.Remove(r.presence)
		r.presence = nil
	}
}

// markAbsentRelays counts silence in rounds, so that a ledger outage makes no relay absent.
func (s *State) markAbsentRelays() {
	graceRounds := s.countRounds(s.getGraceMs())
	var silentIDs []protocol.RelayID
	for oldest := s.presentRelays.Front(); oldest != nil; oldest = s.presentRelays.Front() {
		r := oldest.Value.(*relay)
		if s.header.SealedRound-r.HeardRound <= graceRounds {
			break
		}
		s.stopTrackingPresence(r)
		silentIDs = append(silentIDs, r.getID())
	}
	slices.Sort(silentIDs)
	for _, relayID := range silentIDs {
		r := lookUp(s.relays, relayID)
		s.mutateRelayAt(s.pay.EndPaidSilence(r.RelayState), r, func() { r.Record.Absent, r.NeverSeen = true, r.AwaitsFirstKeepalive })
		s.startOutage(r)
	}
}

func (s *State) getGraceMs() int64 { return genesis.GetPresenceGrace(s.parameters).Milliseconds() }

func (s *State) getPresenceIntervalMs() int64 {
	return genesis.GetPresenceInterval(s.parameters).Milliseconds()
}

// countRounds returns the number of rounds that last at least durationMs.
func (s *State) countRounds(durationMs int64) uint64 {
	return uint64((durationMs + s.parameters.RoundMs - 1) / s.parameters.RoundMs)
}
