package state

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
)

// A seal that is over interruptionDelayMs late follows an interruption, also under the same leader.
const interruptionDelayMs = 2000

// RecordPresence is RecordDatedPresence for a report without a date.
func (s *State) RecordPresence(relayIDs []protocol.RelayID) Outcome {
	return s.RecordDatedPresence(relayIDs, nil)
}

// RecordDatedPresence notes that a ledger node heard from each of relayIDs. It ignores unknown and departed relays, and a
// report that is older than the grace.
func (s *State) RecordDatedPresence(relayIDs []protocol.RelayID, reported *apiv1.ReportDate, downtimes ...*apiv1.ReportedDowntime) Outcome {
	date := s.convertReportDate(reported)
	if s.hasGracePassed(date.heardAtMs, date.round) {
		return s.takeOutcome()
	}
	heard := make([]*relay, 0, len(relayIDs))
	for _, relayID := range relayIDs {
		if r := lookUp(s.relays, relayID); r != nil {
			heard = append(heard, r)
		}
	}
	downtimesByRelay := make(map[uint32]*apiv1.ReportedDowntime, len(downtimes))
	for _, downtime := range downtimes {
		downtimesByRelay[downtime.GetRelayId()] = downtime
	}
	for r := range iteratePrefetched(heard, prefetchRelays) {
		if !r.isTracked() || date.heardAtMs < min(r.HeardAtMs, s.header.TimeMs) {
			continue
		}
		s.closeExemptPeriod(r)
		date := s.addReportedDowntime(r, date, downtimesByRelay[r.Record.Id])
		s.creditEarlierUptimes(r, date.earlierUptimes)
		if r.Record.Absent {
			s.markPresent(r, date)
		} else if s.rules.decidesSilenceOnContact {
			s.decideSilence(r, date)
		}
		s.reclaimUptimes(r, date.stops)
		s.recordContact(r, date)
		if s.rules.decidesSilenceOnContact {
			s.header.LastContactAtMs, s.header.LastContactRound = s.header.TimeMs, s.header.SealedRound
		}
		r.AwaitsFirstKeepalive = false
		if r.Record.Status == statusSuspended && date.round >= r.ResumeRound {
			s.resumeRelay(r)
		}
	}
	return s.takeOutcome()
}

// IsPresenceOverdue reports whether the relay is absent, or has gone unreported for longer than one interval between
// keepalives and one between a node's reports explain.
func (s *State) IsPresenceOverdue(relayID protocol.RelayID) bool {
	r := lookUp(s.relays, relayID)
	return r != nil && r.isTracked() &&
		(r.Record.Absent || s.header.TimeMs-r.HeardAtMs > 2*s.getPresenceIntervalMs()+s.parameters.RoundMs)
}

func (s *State) recordContact(r *relay, date contactDate) {
	r.HeardRound, r.ContactRound, r.HeardAtMs = s.header.SealedRound, max(r.ContactRound, date.round), date.heardAtMs
	r.AwaitsContact = false
	if date.heardAtMs == s.header.TimeMs { // An interruption after a delayed report may still have lost the next keepalive.
		r.ExcusedUntilMs = 0
	}
	if r.presence == nil {
		r.presence = s.presentRelays.PushBack(r)
	} else {
		s.presentRelays.MoveToBack(r.presence)
	}
}

func (s *State) stopTrackingPresence(r *relay) {
	if r.presence != nil {
		s.presentRelays.Remove(r.presence)
		r.presence = nil
	}
}

// markPresent ends the unpaid time at the earliest time at which the keepalive can have arrived.
func (s *State) markPresent(r *relay, date contactDate) {
	returnedAtMs := s.scheduleReturn(r, date)
	s.decideExcusedTime(r, date)
	s.decideAbsentTime(r, returnedAtMs)
	r.advanceClock(returnedAtMs)
	s.mutateRelayAt(returnedAtMs, r, func() { r.Record.Absent, r.NeverSeen = false, false })
	if r.SuspendedWhilePresent && r.Record.OpenCaseId != 0 {
		s.extendSuspension(r)
	} else {
		r.ResumeRound = 0
	}
	s.endOutage(r)
	if s.rules.decidesSilenceOnContact { // An assignment advances the pay clock, which must not see the old silence.
		s.recordContact(r, date)
	}
	s.reclaimPositions(r)
}

// RecordInterruption gives present relays their whole grace period again, because the ledger may have refused or lost
// their keepalives. It skips a relay whose last contact precedes the median relay's by over an epoch and over a grace
// period of rounds: the ledger could evidently record keepalives, so its interruptions must not hide that absence.
func (s *State) RecordInterruption() {
	s.excuseDueKeepalives(s.header.TimeMs)
	present := make([]*relay, 0, s.presentRelays.Len())
	for element := s.presentRelays.Front(); element != nil; element = element.Next() {
		present = append(present, element.Value.(*relay))
	}
	if len(present) == 0 {
		return
	}
	slices.SortFunc(present, func(left, right *relay) int {
		return cmp.Or(cmp.Compare(left.ContactRound, right.ContactRound), cmp.Compare(left.HeardAtMs, right.HeardAtMs))
	})
	median, graceRounds := present[len(present)/2], s.countRounds(s.getGraceMs())
	for _, r := range present {
		if s.header.TimeMs-r.HeardAtMs > s.getGraceMs() {
			s.awaitContact(r)
		}
		if median.HeardAtMs-r.HeardAtMs <= s.parameters.EpochMs || median.ContactRound <= r.ContactRound+graceRounds {
			r.HeardRound = s.header.SealedRound
			s.presentRelays.MoveToBack(r.presence)
		}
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
		s.mutateRelayAt(s.endPaidSilence(r), r, func() { r.Record.Absent, r.NeverSeen = true, r.AwaitsFirstKeepalive })
		s.startOutage(r)
	}
}

// endPaidSilence returns the time from which the pay clock counts a relay that becomes absent as such.
func (s *State) endPaidSilence(r *relay) (endMs int64) {
	if s.rules.decidesSilenceOnContact {
		s.forfeitSilence(r, s.header.TimeMs)
		return r.ClockAtMs
	}
	// The unpaid time starts when the next keepalive was certainly missed, so it never exceeds the downtime.
	// The second bound keeps a ledger outage within the silence from counting.
	missedAtMs := max(s.getMissedKeepaliveMs(r), s.header.TimeMs-s.getGraceMs())
	return s.endPaidTime(r, min(missedAtMs, s.header.TimeMs))
}

// getMissedKeepaliveMs returns the time by which a running relay would have been heard again.
func (s *State) getMissedKeepaliveMs(r *relay) int64 { return s.getKeepaliveDeadlineMs(r.HeardAtMs) }

// getKeepaliveDeadlineMs returns the latest time of the keepalive that follows one at heardAtMs.
func (s *State) getKeepaliveDeadlineMs(heardAtMs int64) int64 {
	return heardAtMs + s.getPresenceIntervalMs() + s.parameters.RoundMs
}

func (s *State) getGraceMs() int64 { return genesis.GetPresenceGrace(s.parameters).Milliseconds() }

func (s *State) getPresenceIntervalMs() int64 {
	return genesis.GetPresenceInterval(s.parameters).Milliseconds()
}

// countRounds returns the number of rounds that last at least durationMs.
func (s *State) countRounds(durationMs int64) uint64 {
	return uint64((durationMs + s.parameters.RoundMs - 1) / s.parameters.RoundMs)
}
