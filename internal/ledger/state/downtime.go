package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func (r *relay) getService() court.Service {
	switch status := r.Record.Status; {
	case !r.IsTracked():
		return court.ServiceEnded
	case status == statusSuspended, r.Record.Absent && status != statusMaintenance:
		return court.ServiceDown
	case len(r.assignments) == 0:
		return court.ServicePaused
	}
	return court.ServiceActive
}

func (s *State) openAvailabilityCase(r *relay, firstAbsentAtMs int64, absentRounds uint64) {
	// The court rejects only a relay that is ejected or withdrawn, and r is neither.
	_, _ = s.court.OpenAvailabilityCase(r.getID(), &apiv1.AbsenceEvidence{
		FirstAbsentAtMs: firstAbsentAtMs,
		LastAbsentAtMs:  s.header.TimeMs,
		AbsentMs:        int64(absentRounds) * s.parameters.RoundMs,
	})
	s.applyCourtEffects()
}

func (s courtRules2) getRestartRounds() uint64 {
	return s.countRounds(rules.GetExcusedRestart(protocol.GetEpochLength(s.parameters)).Milliseconds())
}

func (s courtRules2) startAbsence(r *relay) {
	r.AbsenceLimitRound = s.header.SealedRound + s.getRestartRounds()
}

func (courtRules2) endAbsence(r *relay) { r.AbsenceLimitRound = 0 }

// reviewAbsences asks a jury to reach each relay that is absent for longer than a restart, and again every epoch. The
// absence itself proves nothing, because the relay may be cut off from the ledger alone. Under rules 4 it opens no case.
func (s courtRules2) reviewAbsences() {
	if s.header.Epoch == 0 {
		return
	}
	s.recordSharedOutage()
	s.removeDormantMembers()
	if s.rules.version >= 4 {
		s.suspendSubstitutedRelays()
		return
	}
	if s.isSharedOutage() || !s.court.AcceptsDowntimeCharges() {
		return
	}
	for _, relayID := range slices.Concat(s.absentRelays.getSorted(), s.leavingRelays.getSorted()) {
		if r := lookUp(s.relays, relayID); r.Record.Absent && !s.isDormant(r) && s.header.SealedRound >= r.AbsenceLimitRound && !s.hasSharedOutage(r, s.parameters.EpochMs/4) {
			r.AbsenceLimitRound = s.header.SealedRound + s.countRounds(s.parameters.EpochMs)
			s.openAvailabilityCase(r, r.HeardAtMs, s.header.SealedRound-r.ContactRound)
		}
	}
}

// recordSharedOutage excuses every relay while several with more stake than may collude are absent or down. Those that
// stay absent for rules.WindowEpochs then excuse only one another, or dead stake would end every ejection for downtime.
func (s courtRules2) recordSharedOutage() {
	var downRelays []*relay
	for _, relayID := range sortUnique(append(s.court.ListDownRelays(), s.absentRelays.getSorted()...)) {
		if r := lookUp(s.relays, relayID); r.isMember() {
			downRelays = append(downRelays, r)
		}
	}
	if !s.exceedsColludingStake(downRelays) {
		return
	}
	if s.exceedsColludingStake(slices.DeleteFunc(slices.Clone(downRelays), s.excusesOnlyItsGroup)) {
		s.header.LastOutageRound, s.header.LastOutageAtMs = s.header.SealedRound, s.header.TimeMs
	}
	for _, relayID := range s.leavingRelays.getSorted() {
		if r := lookUp(s.relays, relayID); r.Record.Absent {
			downRelays = append(downRelays, r)
		}
	}
	for _, r := range downRelays {
		if s.rules.exemptsLongAbsences && !r.Record.Absent && !s.isSharedOutage() {
			continue // Only the absent belong to the group of dead stake.
		}
		if s.hasSharedOutage(r, rules.WindowEpochs*s.parameters.EpochMs) {
			r.SharedOutageAtMs = s.header.TimeMs
		} else if s.isSharedOutage() {
			if r.SharedOutageAtMs = s.header.TimeMs; s.rules.exemptsLongAbsences {
				r.SharedOutageStartRound = s.header.SealedRound
			}
		}
	}
}

// excusesOnlyItsGroup reports whether the relay is long absent. Under rules 3 a return shorter than rules.WindowEpochs
// does not restart that time, or one keepalive in each window would excuse every relay for ever.
func (s *State) excusesOnlyItsGroup(r *relay) bool {
	windowMs := rules.WindowEpochs * s.parameters.EpochMs
	return s.isLongAbsent(r) || s.rules.exemptsLongAbsences && r.Record.Absent && s.hasSharedOutage(r, windowMs) &&
		s.header.SealedRound-r.SharedOutageStartRound > s.countRounds(windowMs)
}

// isLongAbsent reports whether the relay has been absent for rules.WindowEpochs, under rules 2 in a shared outage.
func (s *State) isLongAbsent(r *relay) bool {
	windowMs := rules.WindowEpochs * s.parameters.EpochMs
	return s.isAbsentFor(r, windowMs) && (s.rules.exemptsLongAbsences || s.hasSharedOutage(r, windowMs))
}

// hasSharedOutage reports whether the relay was down in a shared outage within maxAgeMs of observed time.
func (s *State) hasSharedOutage(r *relay, maxAgeMs int64) bool {
	return r.SharedOutageAtMs != 0 && s.header.TimeMs-r.SharedOutageAtMs-s.countUnobservedMs(r.SharedOutageAtMs, s.header.TimeMs) <= maxAgeMs
}

func sumStake(relays []*relay) (stake uint64) {
	for _, r := range relays {
		stake += r.Record.Stake
	}
	return stake
}

func (s *State) exceedsColludingStake(relays []*relay) bool {
	if s.rules.version >= 4 && len(relays) < rules.MinSharedOutageRelays {
		return false
	}
	return len(relays) > 1 && sumStake(relays) > uint64(protocol.Amount(s.totals.memberStake).Scale(rules.ColludingStakePercent, 100))
}

func (s courtRules2) recordService(r *relay, timeMs int64) {
	isPaid, sinceMs := r.IsServing() && !r.Record.Absent, r.Court.GetUnpaidSinceMs()
	if !isPaid && sinceMs == 0 {
		r.EnsureCourtState().UnpaidSinceMs = timeMs
		s.court.InterruptCase(r.getID())
	}
	if isPaid && sinceMs != 0 {
		r.AddUnpaidPeriod(sinceMs, timeMs)
		r.Court.UnpaidSinceMs = 0
	}
}

// deductDowntime takes the pay for proved downtime, less what is unpaid or unobserved. The share of the current epoch
// is deducted when that is settled.
func (s *State) deductDowntime(r *relay, caseID protocol.CaseID, period *apiv1.DowntimePeriod) {
	stored, downMs := r.EnsureCourtState(), period.DownMs-s.pay.CountUnpaidMs(r.RelayState, period)
	// Two sentinels, or a sentinel and a jury, can prove the same downtime.
	startMs := max(period.StartedAtMs, stored.DeductedUntilMs)
	if downMs <= 0 || startMs >= period.EndedAtMs {
		return
	}
	stored.DeductedUntilMs = min(period.EndedAtMs, s.header.TimeMs)
	s.ensureEpochPay(r)
	for _, earned := range stored.Epochs {
		firstEpoch, _ := s.getJoinedEpochs(earned.Epoch)
		epochStartMs := s.header.LaunchTimeMs + (int64(firstEpoch)-1)*s.parameters.EpochMs
		epochEndMs := s.header.LaunchTimeMs + int64(earned.Epoch)*s.parameters.EpochMs
		overlapMs := court.GetOverlapMs(period, max(startMs, epochStartMs), epochEndMs)
		if overlapMs == 0 {
			continue
		}
		if s.rules.deductsByCase && earned.Epoch >= s.header.Epoch && earned.DownMs > 0 && earned.CaseId != uint64(caseID) {
			earned.PendingDeductions = append(earned.PendingDeductions, &apiv1.PayDeduction{CaseId: earned.CaseId, DownMs: earned.DownMs})
		}
		earned.DownMs += int64(protocol.Amount(downMs).Scale(uint64(overlapMs), uint64(period.EndedAtMs-period.StartedAtMs)))
		if earned.CaseId = uint64(caseID); earned.Epoch < s.header.Epoch {
			s.settleDowntime(r, earned)
		}
	}
}

// settleDowntime raises the deduction from a settled epoch to its down_ms.
func (s *State) settleDowntime(r *relay, earned *apiv1.EpochPay) {
	if earned.DownMs == 0 || earned.PaidMs == 0 {
		return
	}
	for _, verdict := range append(earned.PendingDeductions, &apiv1.PayDeduction{CaseId: earned.CaseId, DownMs: earned.DownMs}) {
		earned.DownMs = verdict.DownMs
		cause := &apiv1.PayDeduction{CaseId: verdict.CaseId, DownMs: min(earned.DownMs, earned.PaidMs)}
		s.emitDeductions(s.raiseDeductions(r, earned, cause, earned.Sponsors...)...)
	}
	earned.PendingDeductions = nil
}
