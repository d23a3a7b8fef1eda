package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
)

// setMaintenance is refused during an audit, because jurors can audit only a relay that is on its streams.
func (s *State) setMaintenance(signer identity.PublicKey, request *apiv1.SetMaintenance) error {
	r := s.relaysByNodeKey[signer]
	if r == nil || r.Record.Id != request.GetRelayId() {
		var err error
		if r, err = s.authorizeOwner(signer, request.GetRelayId()); err != nil {
			return err
		}
	}
	switch status := r.Record.Status; {
	case status != statusActive && status != statusMaintenance:
		return rejectStatus(r)
	case request.Enabled == (status == statusMaintenance):
		return nil
	case !request.Enabled:
		s.resumeRelay(r)
	case s.isUnderAudit(r):
		return transaction.Reject(transaction.WrongState,
			"relay %d cannot start maintenance until case %d closes", r.Record.Id, r.Record.OpenCaseId)
	default:
		s.pauseRelay(r, statusMaintenance)
	}
	return nil
}

// pauseRelay takes the relay off its streams and reserves its positions.
func (s *State) pauseRelay(r *relay, status apiv1.RelayStatus) {
	s.reservePositions(r)
	s.vacateAllPositions(r)
	s.mutateRelay(r, func() { r.Record.Status = status })
}

func (s *State) resumeRelay(r *relay) {
	s.mutateRelay(r, func() { r.Record.Status, r.ResumeRound = statusActive, 0 })
	if r.Record.Absent {
		s.startOutage(r)
	}
	s.reclaimPositions(r)
}

// leaveRelay starts unbonding. A relay that is on streams serves half an epoch of notice, in which its peers can
// still flag it for what it dropped just before.
func (s *State) leaveRelay(signer identity.PublicKey, request *apiv1.LeaveRelay) error {
	r, err := s.authorizeOwner(signer, request.GetRelayId())
	if err != nil {
		return err
	}
	if !r.isBonded() {
		return rejectStatus(r)
	}
	s.mutateRelay(r, func() {
		r.Record.Status = statusUnbonding
		r.Record.NoticeEndsAtMs = s.header.TimeMs + s.parameters.EpochMs/2
		r.Record.WithdrawableEpoch = s.header.Epoch + uint64(s.parameters.UnbondingEpochs)
	})
	if s.header.Epoch == 0 || len(r.assignments) == 0 {
		s.endService(r, statusUnbonding)
	}
	return nil
}

func (s *State) endNotices() {
	for _, relayID := range s.leavingRelays.getSorted() {
		s.endNoticeIfDue(lookUp(s.relays, relayID))
	}
}

// endNoticeIfDue releases a leaving relay that has no open case and has served its notice or gone absent.
func (s *State) endNoticeIfDue(r *relay) {
	if endMs := r.Record.NoticeEndsAtMs; endMs != 0 && r.Record.OpenCaseId == 0 && (r.Record.Absent || s.header.TimeMs >= endMs) {
		s.endService(r, statusUnbonding)
	}
}

// endService takes an unbonding or ejected relay off its streams for good and starts its unbonding period.
// Stake that is bonded before the launch is at no risk, so it needs no such period.
func (s *State) endService(r *relay, status apiv1.RelayStatus) {
	s.cancelReservations(r)
	s.vacateAllPositions(r)
	s.stopTrackingPresence(r)
	r.Record.WithdrawableEpoch, r.Outages = 0, nil
	if s.header.Epoch > 0 {
		r.Record.WithdrawableEpoch = s.header.Epoch + uint64(s.parameters.UnbondingEpochs)
	}
	s.mutateRelay(r, func() { r.Record.Status, r.Record.NoticeEndsAtMs = status, 0 })
}
