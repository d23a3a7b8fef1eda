package state

import (
	"cmp"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// A relay that sends no keepalives claims no pay and is replaced, so after an epoch its absence harms nobody. Under rules 3
// only that epoch counts toward an ejection, and the excused outage covers it. Shorter and repeated outages count in full.
// Under rules 5 no part of a long absence counts, unless it soon follows another: the relay may have used its excused outage
// just before it lost its machine.

// getCountedAbsenceMs is at least the grace, because a running relay can be silent for longer than a very short epoch.
func (s *State) getCountedAbsenceMs() int64 { return max(s.parameters.EpochMs, s.getGraceMs()) }

// isAbsentFor counts rounds, so a ledger outage adds nothing.
func (s *State) isAbsentFor(r *relay, durationMs int64) bool {
	return r.Record.Absent && s.header.SealedRound-r.ContactRound > s.countRounds(durationMs)
}

// isDormant reports whether no jury needs to try the relay: it gets no streams or pay, and its downtime is exempt.
func (s *State) isDormant(r *relay) bool {
	status := r.Record.Status
	isOffStreams := status == statusSuspended || status == statusUnbonding || status == statusActive && s.rules.version >= 4
	return s.rules.exemptsLongAbsences && isOffStreams && s.isAbsentFor(r, s.getCountedAbsenceMs())
}

// getOpenExemptPeriod returns the exempt part of the relay's present silence, or nil.
func (s *State) getOpenExemptPeriod(r *relay) *apiv1.DowntimePeriod {
	if !s.rules.exemptsLongAbsences || s.header.TimeMs-r.HeardAtMs <= s.getCountedAbsenceMs() || r.HeardAtMs == 0 {
		return nil
	}
	return &apiv1.DowntimePeriod{StartedAtMs: cmp.Or(s.getExemptibleSinceMs(r), r.HeardAtMs+s.getCountedAbsenceMs()), EndedAtMs: math.MaxInt64}
}

// getExemptibleSinceMs returns the time from which the relay's downtime is exempt if no keepalive follows for an epoch, or 0. That
// needs as much time since the last long absence as lies between excused outages, or a dropper could be absent for each follow-up jury.
func (s *State) getExemptibleSinceMs(r *relay) int64 {
	earliestMs := r.HeardAtMs - (rules.WindowEpochs-1)*s.parameters.EpochMs
	isRecent := func(period *apiv1.DowntimePeriod) bool { return period.EndedAtMs > earliestMs }
	if s.rules.version < 5 || r.HeardAtMs == 0 || slices.ContainsFunc(r.Court.GetExemptPeriods(), isRecent) {
		return 0
	}
	return r.HeardAtMs - s.getPresenceIntervalMs() // HeardAtMs is the end of the interval in which the last keepalive arrived.
}

func (s *State) listExemptPeriods(r *relay) []*apiv1.DowntimePeriod {
	periods := r.Court.GetExemptPeriods()
	if open := s.getOpenExemptPeriod(r); open != nil {
		return append(slices.Clip(periods), open)
	}
	return periods
}

// closeExemptPeriod precedes the record of a keepalive. The period includes a restart, in which the relay reconnects.
func (s *State) closeExemptPeriod(r *relay) {
	closed := s.getOpenExemptPeriod(r)
	if closed == nil {
		return
	}
	epochLength := protocol.GetEpochLength(s.parameters)
	closed.EndedAtMs = s.header.TimeMs + rules.GetExcusedRestart(epochLength).Milliseconds()
	// A jury can report downtime up to a window after it, and its record lasts for another.
	stored, oldestMs := r.EnsureCourtState(), s.header.TimeMs-2*court.GetDowntimeWindow(s.rules.version, epochLength).Milliseconds()
	stored.ExemptPeriods = append(slices.DeleteFunc(stored.ExemptPeriods, func(period *apiv1.DowntimePeriod) bool { return period.EndedAtMs < oldestMs }), closed)
}

// suspendSubstitutedRelays replaces, under rules 4, the juries that tried to reach an absent relay. It takes no stream
// from one that may be cut off from the ledger alone, and the next keepalive ends the suspension.
func (s *State) suspendSubstitutedRelays() {
	for _, relayID := range s.absentRelays.getSorted() {
		if r := lookUp(s.relays, relayID); r.Record.Status == statusActive && len(r.assignments) == 0 && s.isDormant(r) && !r.AwaitsFirstKeepalive {
			s.mutateRelay(r, func() { r.Record.Status = statusSuspended })
		}
	}
}

// removeDormantMembers takes relays that stay dormant out of the jury pool until they return, or their seats, which never
// vote, would accumulate. Those of a shared outage stay, because their removal would raise the colluders' share.
func (s *State) removeDormantMembers() {
	windowMs := rules.WindowEpochs * s.parameters.EpochMs
	for _, relayID := range s.absentRelays.getSorted() {
		r := lookUp(s.relays, relayID)
		if isRemoved := r.NeverSeen && s.rules.version >= 5; !isRemoved && s.isDormant(r) && s.isAbsentFor(r, windowMs) && !s.hasSharedOutage(r, windowMs) {
			s.mutateRelay(r, func() { r.NeverSeen = true })
		}
	}
}

// listDormantRelaysAsAbsent runs at the activation of rules 5. Rules 4 take those relays out of absentRelays.
func (s *State) listDormantRelaysAsAbsent() {
	for _, r := range s.relays.elements {
		if s.isListedAsAbsent(r) {
			s.absentRelays.add(r.getID())
		}
	}
}
