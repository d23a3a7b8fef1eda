package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// courtRules holds what differs between rules versions in how cases, absence and exits affect a relay.
type courtRules interface {
	// startAbsence and endAbsence follow each change of a relay's absence, and reviewAbsences runs in each seal.
	startAbsence(r *relay)
	endAbsence(r *relay)
	reviewAbsences()
	// recordService follows each change of a relay's status, notice or absence, which took effect at timeMs.
	recordService(r *relay, timeMs int64)

	isStreamPeer(flagger, accused *relay) bool
	// hasAudit reports whether auditors sample the relay's streams, or soon will.
	hasAudit(r *relay) bool
	// applyVerdict takes any verdict but an ejection.
	applyVerdict(r *relay, verdict apiv1.Verdict, unreachableAtMs int64)

	checkMaintenance(r *relay, isEnabled bool) error
	// startNotice is the last check of LeaveRelay. advanceNotice runs in each seal, for each relay that serves a notice.
	startNotice(r *relay) (noticeMs int64, err error)
	advanceNotice(r *relay)

	// recordIncome takes the relay's whole income of the epoch that is being settled.
	recordIncome(r *relay, amount uint64)
	holdsAllPay(r *relay) bool
	recordForfeitedDeposit(r *relay, amount uint64)
}

func (s *State) getCourtRules() courtRules {
	if s.GetRulesVersion() == 1 {
		return courtRules1{s}
	}
	return courtRules2{s}
}

func (s *State) startOutage(r *relay) { s.getCourtRules().startAbsence(r) }

func (s *State) endOutage(r *relay) { s.getCourtRules().endAbsence(r) }

func (s *State) noteServiceChange(r *relay, timeMs int64) { s.getCourtRules().recordService(r, timeMs) }

func (s *State) isUnderAudit(r *relay) bool { return s.getCourtRules().hasAudit(r) }

// sealCourtRound runs in each seal, after the settlements and after silent relays became absent.
func (s *State) sealCourtRound() {
	s.getCourtRules().reviewAbsences()
	for _, relayID := range s.leavingRelays.getSorted() {
		s.getCourtRules().advanceNotice(lookUp(s.relays, relayID))
	}
	s.court.SealRound(s.GetSealedRound(), s.GetTime())
	s.applyCourtEffects()
}

// skipCourtRound runs in a seal that ends before its entry's time. The next seal follows at once, so this one must
// shorten no case and no notice.
func (s *State) skipCourtRound() {
	for _, relayID := range s.leavingRelays.getSorted() {
		r := lookUp(s.relays, relayID)
		r.EnsureCourtState().NoticeEndRound++
		courtRules2{s}.postponeNotice(r)
	}
	s.court.SkipRound(s.GetSealedRound(), s.GetTime())
}

// activateCourtRules runs when rules 2 have been selected, at the genesis or between two epochs.
func (s *State) activateCourtRules() {
	s.court.ActivateRules2(s.header.Epoch > 0)
	s.applyCourtEffects()
	for _, r := range s.relays.elements {
		r.Outages = nil
		s.noteServiceChange(r, s.header.TimeMs)
	}
}

// activateCourtRules3 runs when rules 3 have been selected.
func (s *State) activateCourtRules3() {
	s.court.ActivateRules3()
	s.totals.sentinelDeliveries = 0
	for _, owner := range s.sponsors.elements {
		if s.hasSentinel(owner) {
			s.totals.sentinelDeliveries += owner.deliveriesPerEpoch
		}
	}
	for _, r := range s.relays.elements {
		if r.Record.Status == statusMaintenance {
			r.ResumeRound = 0
		}
		if r.SharedOutageAtMs != 0 {
			r.SharedOutageStartRound = s.header.SealedRound
		}
	}
}

// activateCourtRules4 runs when rules 4 have been selected.
func (s *State) activateCourtRules4() {
	s.court.ActivateRules4(s.header.Epoch > 0)
	s.applyCourtEffects()
}

// isSharedOutage stays true for a quarter epoch after the absent stake falls, which covers a flapping partition.
func (s *State) isSharedOutage() bool {
	lastRound := s.header.LastOutageRound
	return lastRound != 0 && s.header.SealedRound-lastRound <= s.countRounds(s.parameters.EpochMs/4)
}
