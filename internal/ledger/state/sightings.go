package state

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/evidence"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/protocol"
)

// SightingsRulesVersion is the first version of the rules in which presence needs the signed reports of two members.
const SightingsRulesVersion = 4

// NewSightings returns the report that a member heard from relayIDs in the slot that contains timeMs. It leaves out unknown
// and withdrawn relays.
func (s *State) NewSightings(timeMs int64, relayIDs []protocol.RelayID) *apiv1.Sightings {
	heard := make([]*statepb.RelayState, 0, len(relayIDs))
	for _, relayID := range relayIDs {
		if r := lookUp(s.relays, relayID); r != nil {
			heard = append(heard, r.RelayState)
		}
	}
	return evidence.NewSightings(timeMs, heard)
}

// IsSightingMissed reports whether the relay lacks the sighting of the slot before that of now, half a slot after it was due. A
// report that waits for the end of its slot could then be lost too, and with it the relay's pay.
func (s *State) IsSightingMissed(relayID protocol.RelayID, now protocol.Timestamp) bool {
	r := lookUp(s.relays, relayID)
	return s.rules.version >= SightingsRulesVersion && r != nil && r.IsTracked() && int64(now) > timeset.Set(r.CoveredTime).GetEnd()+s.getPresenceIntervalMs()/2
}

// RecordSightings applies a member's report, whose signature the caller has checked. After an error nothing has changed.
func (s *State) RecordSightings(memberID protocol.ReplicaID, report *apiv1.Sightings) (Outcome, error) {
	err := s.applySightings(uint64(memberID), report)
	return s.takeOutcome(), err
}

func (s *State) applySightings(memberID uint64, report *apiv1.Sightings) error {
	rules, hasSightings := s.pay.(*evidence.Rules)
	if !hasSightings {
		return fmt.Errorf("sightings need rules %d, rules %d are in force", SightingsRulesVersion, s.rules.version)
	}
	sighting, err := rules.RecordSightings(memberID, report)
	heardAtMs := min(sighting.SlotEndMs, s.header.TimeMs)
	if err != nil || s.header.TimeMs-heardAtMs > s.getGraceMs() { // A late sighting pays, but says nothing about the present.
		return err
	}
	for _, seen := range sighting.Relays {
		if seen.IsTracked() && heardAtMs >= min(seen.HeardAtMs, s.header.TimeMs) {
			s.recordSighting(lookUp(s.relays, seen.Record.Id), heardAtMs, sighting.CoveredFromMs)
		}
	}
	return nil
}

func (s *State) recordSighting(r *relay, heardAtMs, coveredFromMs int64) {
	s.closeExemptPeriod(r)
	s.recordContact(r, heardAtMs)
	returnedAtMs := s.header.TimeMs
	if r.Record.Absent {
		returnedAtMs = min(max(coveredFromMs, r.Court.GetUnpaidSinceMs()), returnedAtMs)
		s.markPresent(r, returnedAtMs)
		s.reclaimPositions(r)
	}
	s.endContact(r, s.header.SealedRound, returnedAtMs)
}
