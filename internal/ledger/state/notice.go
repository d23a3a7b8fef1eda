package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// automaticMaintenanceDivisor keeps a fault that many relays share from taking over a tenth of them off their streams.
const automaticMaintenanceDivisor = 10

func (s *State) setMaintenance(signer identity.PublicKey, request *apiv1.SetMaintenance) error {
	r := s.relaysByNodeKey[signer]
	if r == nil || r.Record.Id != request.GetRelayId() {
		var err error
		if r, err = s.authorizeOwner(signer, request.GetRelayId()); err != nil {
			return err
		}
	}
	if err := s.getCourtRules().checkMaintenance(r, request.Enabled); err != nil {
		return err
	}
	if request.IsAutomatic {
		if err := s.checkAutomaticMaintenance(r, request.Enabled); err != nil {
			return err
		}
	}
	if isAutomatic := request.IsAutomatic && request.Enabled; isAutomatic != r.Record.InAutomaticMaintenance {
		defer s.mutateRelay(r, func() { r.Record.InAutomaticMaintenance = isAutomatic })
	}
	switch {
	case request.Enabled == (r.Record.Status == statusMaintenance):
	case !request.Enabled && s.rules.keepsSuspensions && r.ResumeRound != 0 && r.Record.OpenCaseId != 0:
		s.mutateRelay(r, func() { r.Record.Status = statusSuspended })
		s.extendSuspension(r)
	case !request.Enabled:
		s.resumeRelay(r)
	default:
		if s.rules.keepsSuspensions && r.Record.Status != statusSuspended {
			r.ResumeRound = 0
		}
		s.pauseRelay(r, statusMaintenance)
	}
	return nil
}

func (s *State) checkAutomaticMaintenance(r *relay, isEnabled bool) error {
	activeCount := s.totals.activeRelayCount
	if s.rules.version >= 5 { // An absent relay can take no position over.
		activeCount = uint32(len(s.pool))
	}
	switch limit := activeCount / automaticMaintenanceDivisor; {
	case !isEnabled && !r.Record.InAutomaticMaintenance:
		return transaction.Reject(transaction.WrongState, "relay %d is not in an automatic maintenance", r.Record.Id)
	case isEnabled && r.Record.Status != statusActive:
		return rejectStatus(r)
	case isEnabled && s.totals.maintenanceRelayCount > limit:
		return transaction.Reject(transaction.LimitExceeded, "%d relays are in maintenance, expected at most %d", s.totals.maintenanceRelayCount, limit)
	}
	return nil
}

// extendSuspension leaves the time to order a jury, after a maintenance or an absence that interrupted a suspension.
func (s *State) extendSuspension(r *relay) {
	r.ResumeRound = max(r.ResumeRound, s.header.SealedRound+courtRules2{s}.getRestartRounds())
	s.court.RequestConnectionTest(r.getID())
}

// rejectMaintenance applies during an audit, because jurors can sample only a relay that is on its streams.
func rejectMaintenance(r *relay) error {
	return transaction.Reject(transaction.WrongState, "relay %d cannot start maintenance until case %d closes", r.Record.Id, r.Record.OpenCaseId)
}

// pauseRelay takes the relay off its streams and reserves its positions.
func (s *State) pauseRelay(r *relay, status apiv1.RelayStatus) {
	s.reservePositions(r)
	s.vacateAllPositions(r)
	s.mutateRelay(r, func() { r.Record.Status = status })
}

func (s *State) resumeRelay(r *relay) { s.resumeRelayAt(s.header.TimeMs, r) }

func (s *State) resumeRelayAt(timeMs int64, r *relay) {
	s.mutateRelayAt(timeMs, r, func() { r.Record.Status, r.ResumeRound, r.SuspendedWhilePresent = statusActive, 0, false })
	if r.Record.Absent {
		s.startOutage(r)
	}
	s.reclaimPositions(r)
}

// leaveRelay starts unbonding. A relay that is on streams serves a notice, in which its peers can
// still flag it for what it dropped just before.
func (s *State) leaveRelay(signer identity.PublicKey, request *apiv1.LeaveRelay) error {
	r, err := s.authorizeBondedOwner(signer, request.GetRelayId())
	if err != nil {
		return err
	}
	noticeMs, err := s.getCourtRules().startNotice(r)
	if err != nil {
		return err
	}
	s.mutateRelay(r, func() {
		r.Record.Status = statusUnbonding
		r.Record.NoticeEndsAtMs = s.header.TimeMs + noticeMs
		r.Record.WithdrawableEpoch = s.getWithdrawableEpoch(s.header.Epoch)
	})
	if s.header.Epoch == 0 || len(r.assignments) == 0 && r.Court.GetNoticeOwedMs() == 0 {
		s.endService(r, statusUnbonding)
	}
	return nil
}

// endService takes an unbonding or ejected relay off its streams for good and starts its unbonding period.
// Stake that is bonded before the launch is at no risk, so it needs no such period.
func (s *State) endService(r *relay, status apiv1.RelayStatus) {
	s.cancelReservations(r)
	s.vacateAllPositions(r)
	s.stopTrackingPresence(r)
	r.Record.WithdrawableEpoch, r.Outages = 0, nil
	if s.header.Epoch > 0 {
		r.Record.WithdrawableEpoch = s.getWithdrawableEpoch(s.header.Epoch)
	}
	s.mutateRelay(r, func() { r.Record.Status, r.Record.NoticeEndsAtMs = status, 0 })
}

// getWithdrawableEpoch takes the epoch in which a relay's service ends. Rules 1 and 2 count it as a whole one.
func (s *State) getWithdrawableEpoch(lastServedEpoch uint64) uint64 {
	if s.rules.countsWholeUnbondingPeriods {
		lastServedEpoch++
	}
	return lastServedEpoch + uint64(s.parameters.UnbondingEpochs)
}

// addWithdrawableEpoch corrects a copy of a relay's record, whose stored epoch disregards a running notice. That ends
// in the first seal from notice_ends_at_ms on.
func (s *State) addWithdrawableEpoch(record *apiv1.Relay) *apiv1.Relay {
	if record.NoticeEndsAtMs != 0 {
		lastServedEpoch := uint64((record.NoticeEndsAtMs+s.parameters.RoundMs-s.header.LaunchTimeMs)/s.parameters.EpochMs) + 1
		record.WithdrawableEpoch = s.getWithdrawableEpoch(lastServedEpoch)
	}
	return record
}
