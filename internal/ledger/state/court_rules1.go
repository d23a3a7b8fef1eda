package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// courtRules1 is frozen: every decision, its faults included, is in recorded histories.
type courtRules1 struct{ *State }

const (
	// sharedOutagePercent is the colluders' largest share of stake: more absent stake must include honest relays.
	sharedOutagePercent = 15
	// restartMs is added to a permitted outage for process start and reconnection.
	restartMs = 5000
)

// getPermittedOutageRounds is the length of one permitted outage, an epoch, plus a quarter and restartMs of margin.
func (s courtRules1) getPermittedOutageRounds() uint64 {
	return s.countRounds(s.parameters.EpochMs*5/4 + restartMs)
}

// startAbsence starts to count an absence against the relay. Absence before the launch, in maintenance or after
// leaving does not count.
func (s courtRules1) startAbsence(r *relay) {
	r.Outages = slices.DeleteFunc(r.Outages, func(outage *statepb.Outage) bool { return outage.EndRound == 0 })
	if s.header.Epoch > 0 && r.isMember() {
		r.Outages = append(r.Outages, &statepb.Outage{StartRound: s.header.SealedRound, StartedAtMs: s.header.TimeMs})
		r.AbsenceLimitRound = s.header.SealedRound + s.getPermittedOutageRounds()
	}
}

// endAbsence opens an availability case when the relay's recent outages are more than one permitted outage and one
// restart can explain.
func (s courtRules1) endAbsence(r *relay) {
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

// reviewAbsences maintains the shared-outage guard, and opens a case against each relay that has been absent for
// longer than one permitted outage since the last shared outage.
func (s courtRules1) reviewAbsences() {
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

func (courtRules1) recordService(*relay, int64) {}

func (courtRules1) isStreamPeer(flagger, accused *relay) bool { return shareStream(flagger, accused) }

func (s courtRules1) hasAudit(r *relay) bool {
	open := s.getOpenCase(r)
	return len(open.GetPanels()) > 0 || len(open.GetSentinelEvidence()) > 0 || open.GetAbsenceEvidence() != nil
}

func (s courtRules1) checkMaintenance(r *relay, isEnabled bool) error {
	switch status := r.Record.Status; {
	case status != statusActive && status != statusMaintenance:
		return rejectStatus(r)
	case isEnabled && status == statusActive && s.hasAudit(r):
		return rejectMaintenance(r)
	}
	return nil
}

func (s courtRules1) startNotice(*relay) (int64, error) { return s.parameters.EpochMs / 2, nil }

func (s courtRules1) advanceNotice(r *relay) {
	if endMs := r.Record.NoticeEndsAtMs; endMs != 0 && r.Record.OpenCaseId == 0 && (r.Record.Absent || s.header.TimeMs >= endMs) {
		s.endService(r, statusUnbonding)
	}
}

func (s courtRules1) applyVerdict(r *relay, verdict apiv1.Verdict, _ int64) {
	s.advanceNotice(r)
	if verdict == apiv1.Verdict_VERDICT_SUSPENDED && r.Record.Status == statusActive {
		s.pauseRelay(r, statusSuspended)
		r.ResumeRound = s.header.SealedRound + s.countRounds(s.parameters.EpochMs/4)
	}
}

func (s courtRules1) recordIncome(r *relay, amount uint64) {
	r.RecentPay[s.header.Epoch%collateralEpochs] = amount
}

func (courtRules1) holdsAllPay(r *relay) bool { return r.Record.OpenCaseId != 0 }

func (courtRules1) recordForfeitedDeposit(*relay, uint64) {}
