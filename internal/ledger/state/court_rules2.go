package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// courtRules2 has its absence rules in downtime.go and its pay rules in held_pay.go.
type courtRules2 struct{ *State }

func (r *relay) ensurePenalties() *apiv1.RelayPenalties {
	if r.Record.Penalties == nil {
		r.Record.Penalties = new(apiv1.RelayPenalties)
	}
	return r.Record.Penalties
}

// getDepositLimit keeps half of the qualifying stake from being lost in flags, so there is always a stake to slash.
func (r *relay) getDepositLimit() uint64 {
	return r.getBondedStake() - min(r.getBondedStake(), r.getQualifyingStake()/2)
}

// isStreamPeer counts the accused's former positions, so that leaving them prevents no flag.
func (courtRules2) isStreamPeer(flagger, accused *relay) bool {
	return shareStream(flagger, accused) || slices.ContainsFunc(accused.FormerPositions, func(former *statepb.StreamPosition) bool {
		_, isShared := flagger.findAssignment(protocol.StreamID(former.StreamId))
		return isShared
	})
}

// hasAudit is false, under rules 3, for an active relay without streams, whose case waits for rebalancing to give it one.
func (s courtRules2) hasAudit(r *relay) bool {
	if s.rules.limitsWaitsForService && r.Record.Status == statusActive && r.getService() == court.ServicePaused {
		return false
	}
	open := s.getOpenCase(r)
	return court.IsSupported(open) || len(open.GetPanels()) > 0
}

// applyVerdict keeps a relay suspended only while juries fail to reach it. If the next jury waits for its budget, the
// relay returns with a keepalive after ResumeRound.
func (s courtRules2) applyVerdict(r *relay, verdict apiv1.Verdict, unreachableAtMs int64) {
	if verdict != apiv1.Verdict_VERDICT_SUSPENDED {
		if r.Record.Status == statusSuspended && !r.Record.Absent {
			s.resumeRelay(r)
		}
		return
	}
	if r.Record.Status == statusActive && !s.hasJustReturned(r, unreachableAtMs) {
		s.pauseRelay(r, statusSuspended)
	}
	r.ResumeRound = s.header.SealedRound + s.getRestartRounds()
	if s.rules.keepsSuspensions && r.Record.Status == statusSuspended && !r.Record.Absent {
		r.SuspendedWhilePresent = true
	}
}

// hasJustReturned reports whether unpaid time of the relay ended so recently that the votes can precede that or, under
// rules 3, covers the votes at unreachableAtMs. If it is still unreachable, the next verdict takes its pay.
func (s courtRules2) hasJustReturned(r *relay, unreachableAtMs int64) bool {
	periods := r.Court.GetUnpaidPeriods()
	if !s.pay.IsPaid(r.RelayState) || len(periods) == 0 {
		return false
	}
	last, votedAtMs := periods[len(periods)-1], s.header.TimeMs
	if s.rules.datesUnreachableVotes && unreachableAtMs >= last.StartedAtMs {
		votedAtMs = unreachableAtMs
	}
	return votedAtMs-last.EndedAtMs <= s.getGraceMs()
}

// checkMaintenance lets the owner of a relay that is down announce that, which stops further downtime from counting.
func (s courtRules2) checkMaintenance(r *relay, isEnabled bool) error {
	switch {
	case !r.IsBonded(), !isEnabled && r.Record.Status == statusSuspended:
		return rejectStatus(r)
	case isEnabled && r.getService() == court.ServiceActive && court.BlocksMaintenance(s.getOpenCase(r)):
		return rejectMaintenance(r)
	}
	return nil
}

// startNotice puts a paused relay with unreleased pay back on its streams, so that no exit avoids being sampled. A relay that
// is under audit gets the time of a jury. No later flag lengthens the notice, so the operator can rely on its end.
func (s courtRules2) startNotice(r *relay) (int64, error) {
	hasPayAtRisk := len(r.FormerPositions) > 0 && (r.Record.HeldPay > 0 || s.header.Epoch > 0 && s.pay.GetPaidMs(r.RelayState) > 0)
	if r.Record.Status != statusActive && hasPayAtRisk {
		if r.Record.Status == statusMaintenance && r.Record.Absent && !s.rules.limitsWaitsForService {
			return 0, transaction.Reject(transaction.WrongState, "relay %d is absent; start it, because it serves a notice before it leaves", r.Record.Id)
		}
		s.resumeRelay(r)
	}
	noticeMs := s.parameters.EpochMs / 2
	if s.hasAudit(r) {
		noticeMs = 2 * s.parameters.EpochMs
	}
	if len(r.assignments) > 0 || hasPayAtRisk {
		r.EnsureCourtState().NoticeOwedMs = noticeMs / 2
		r.Court.NoticeEndRound = s.header.SealedRound + s.countRounds(noticeMs)
	}
	return noticeMs, nil
}

// advanceNotice renews a notice of which the relay served less than half, or that ends while a jury's majority or a
// sentinel requires its service. It counts rounds, so a ledger outage serves no notice, and takes no time from a supported case.
func (s courtRules2) advanceNotice(r *relay) {
	stored := r.EnsureCourtState()
	if !r.Record.Absent {
		stored.NoticeOwedMs = max(0, stored.NoticeOwedMs-s.parameters.RoundMs)
	}
	switch {
	case s.cannotServeNotice(r):
		s.endService(r, statusUnbonding)
	case s.postponeNotice(r):
	case s.header.TimeMs < r.Record.NoticeEndsAtMs:
	case stored.NoticeOwedMs > 0 || court.RequiresService(s.getOpenCase(r)) || s.awaitsSentinelCase(r):
		s.mutateRelay(r, func() { r.Record.NoticeEndsAtMs = s.header.TimeMs + s.parameters.EpochMs/2 })
	default:
		s.endService(r, statusUnbonding)
	}
}

// postponeNotice reports whether a ledger outage has moved the end of a notice that a supported case needs.
func (s courtRules2) postponeNotice(r *relay) bool {
	if s.getUnobservedEndMs() < s.header.TimeMs || s.header.SealedRound >= r.Court.NoticeEndRound || !court.IsSupported(s.getOpenCase(r)) {
		return false
	}
	remainingMs := int64(r.Court.NoticeEndRound-s.header.SealedRound) * s.parameters.RoundMs
	s.mutateRelay(r, func() { r.Record.NoticeEndsAtMs = s.header.TimeMs + remainingMs })
	return true
}

// cannotServeNotice reports, under rules 3, whether a renewal would wait for service that never comes: the relay has no
// stream left, or has been absent for longer than any accusation takes. One that is proved to drop must return.
func (s courtRules2) cannotServeNotice(r *relay) bool {
	if !s.rules.limitsWaitsForService || s.header.TimeMs < r.Record.NoticeEndsAtMs {
		return false
	}
	return r.getService() == court.ServicePaused ||
		s.isAbsentFor(r, rules.WindowEpochs*s.parameters.EpochMs) && !court.HasConfirmedDropping(s.getOpenCase(r))
}

// awaitsSentinelCase gives a sentinel's accusation the time of a jury, also when it follows LeaveRelay. Colluders cannot
// obtain one, and the limit releases a relay that is cut off from the sponsor alone.
func (s courtRules2) awaitsSentinelCase(r *relay) bool {
	return len(s.getOpenCase(r).GetSentinelEvidence()) > 0 && s.header.SealedRound < r.Court.NoticeEndRound+s.countRounds(2*s.parameters.EpochMs)
}
