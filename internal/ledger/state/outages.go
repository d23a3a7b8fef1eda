package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// sharedOutagePercent is the colluders' largest share of stake: more absent stake must include honest relays.
	sharedOutagePercent = 15
	// restartMs is added to a permitted outage for process start and reconnection.
	restartMs = 5000
)

// getPermittedOutageRounds is the length of one permitted outage, an epoch, plus a quarter and restartMs of margin.
func (s *State) getPermittedOutageRounds() uint64 {
	return s.countRounds(s.parameters.EpochMs*5/4 + restartMs)
}

// startOutage starts to count an absence against the relay. Absence before the launch, in maintenance or after
// leaving does not count.
func (s *State) startOutage(r *relay) {
	r.Outages = slices.DeleteFunc(r.Outages, func(outage *statepb.Outage) bool { return outage.EndRound == 0 })
	if s.header.Epoch > 0 && r.isMember() {
		r.Outages = append(r.Outages, &statepb.Outage{StartRound: s.header.SealedRound, StartedAtMs: s.header.TimeMs})
		r.AbsenceLimitRound = s.header.SealedRound + s.getPermittedOutageRounds()
	}
}

// endOutage opens an availability case when the relay's recent outages are more than one permitted outage and one
// restart can explain.
func (s *State) endOutage(r *relay) {
	r.AbsenceLimitRound = 0
	// One outage in three epochs is permitted, so two such outages never both start within 2.75 epochs.
	windowRounds := s.countRounds(s.parameters.EpochMs * 11 / 4)
	r.Outages = slices.DeleteFunc(r.Outages, func(outage *statepb.Outage) bool {
		return s.header.SealedRound-outage.StartRound > windowRounds || outage.StartRound <= s.header.LastOutageRound ||
			outage.EndRound == 0 && !r.isMember()
	})
	if len(r.Outages) == 0 || r.Outages[len(r.Outages)-1].EndRound != 0 {
		return
	}
	r.Outages[len(r.Outages)-1].EndRound = s.header.SealedRound
	absentRounds, isExplained := explainOutages(r.Outages, s.getPermittedOutageRounds())
	if !isExplained && absentRounds > windowRounds/10 {
		s.openAvailabilityCase(r, r.Outages[0].StartedAtMs, absentRounds)
		r.Outages = nil
	}
}

// explainOutages returns the total length of outages, and whether all but one of them lie within one period of
// permittedRounds.
func explainOutages(outages []*statepb.Outage, permittedRounds uint64) (absentRounds uint64, isExplained bool) {
	for _, outage := range outages {
		absentRounds += outage.EndRound - outage.StartRound
	}
	last := len(outages) - 1
	return absentRounds, last < 2 ||
		outages[last].EndRound-outages[1].StartRound <= permittedRounds ||
		outages[last-1].EndRound-outages[0].StartRound <= permittedRounds
}

// watchAbsences maintains the shared-outage guard, and opens a case against each relay that has been absent for
// longer than one permitted outage since the last shared outage.
func (s *State) watchAbsences() {
	if s.totals.absentStake > uint64(protocol.Amount(s.totals.memberStake).Scale(sharedOutagePercent, 100)) {
		s.header.LastOutageRound, s.header.LastOutageAtMs = s.header.SealedRound, s.header.TimeMs
	}
	permittedRounds := s.getPermittedOutageRounds()
	if s.header.LastOutageRound != 0 && s.header.SealedRound-s.header.LastOutageRound < permittedRounds {
		return
	}
	for _, relayID := range s.absentRelays.getSorted() {
		r := lookUp(s.relays, relayID)
		if len(r.Outages) > 0 && r.AbsenceLimitRound != 0 && s.header.SealedRound >= r.AbsenceLimitRound {
			r.AbsenceLimitRound = s.header.SealedRound + permittedRounds
			current := r.Outages[len(r.Outages)-1]
			s.openAvailabilityCase(r, current.StartedAtMs, s.header.SealedRound-current.StartRound)
		}
	}
}

func (s *State) openAvailabilityCase(r *relay, firstAbsentAtMs int64, absentRounds uint64) {
	// The court rejects only a relay that is ejected or withdrawn, and r is a member.
	_, _ = s.court.OpenAvailabilityCase(r.getID(), &apiv1.AbsenceEvidence{
		FirstAbsentAtMs: firstAbsentAtMs,
		LastAbsentAtMs:  s.header.TimeMs,
		AbsentMs:        int64(absentRounds) * s.parameters.RoundMs,
	})
}

// isSharedOutage stays true for a quarter epoch after the absent stake falls, which covers a flapping partition.
func (s *State) isSharedOutage() bool {
	lastRound := s.header.LastOutageRound
	return lastRound != 0 && s.header.SealedRound-lastRound <= s.countRounds(s.parameters.EpochMs/4)
}

// sealCourtRound runs in each seal, after the settlements and after silent relays became absent.
func (s *State) sealCourtRound() {
	s.watchAbsences()
	s.endNotices()
	s.court.SealRound(s.GetSealedRound(), s.GetTime())
}
