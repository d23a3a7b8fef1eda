package state

import (
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// From rules 5 on, pay finds a shared outage from the sightings alone. The court's rules for one limit its excuses, and would
// leave served time unpaid.

// maxIsolationEpochs bounds an outage of most of the stake, a day by default. Publishers keep their service for as long.
const maxIsolationEpochs = 144

// findSightingOutage implements pay.Ledger.FindSharedOutage. Stake that stays absent is dead after rules.WindowEpochs, unless it is
// the majority: then the ledger may be the one that is cut off, and waits while reports can pay that stake.
func (s *State) findSightingOutage() (maxRoundCount uint64, isOutage bool) {
	unsighted := s.listUnsightedRelays()
	keepRecent := func(epochCount int64) {
		maxRoundCount = s.countRounds(epochCount * s.parameters.EpochMs)
		unsighted = slices.DeleteFunc(unsighted, func(r *relay) bool { return s.header.SealedRound-r.ContactRound > maxRoundCount })
	}
	keepRecent(maxIsolationEpochs)
	dormantStake := sumStake(slices.DeleteFunc(slices.Clone(unsighted), (*relay).isMember))
	if sumStake(unsighted) > (s.totals.memberStake+dormantStake)/2 && s.hasReportableTime(unsighted) {
		return maxRoundCount, true
	}
	if keepRecent(rules.WindowEpochs); s.exceedsColludingStake(unsighted) {
		return maxRoundCount, true
	}
	return 0, false
}

// hasReportableTime reports whether one of unsighted holds a position, or has held one after its last sighting and the horizon.
// Relays that stop after their streams have closed have neither.
func (s *State) hasReportableTime(unsighted []*relay) bool {
	if slices.ContainsFunc(unsighted, func(r *relay) bool { return len(r.assignments) > 0 }) {
		return true
	}
	paidUntilMs := make(map[uint32]int64, len(unsighted))
	for _, r := range unsighted {
		paidUntilMs[r.Record.Id] = max(timeset.Set(r.CoveredTime).GetEnd(), s.header.HorizonMs)
	}
	return slices.ContainsFunc(s.liveStreams, func(served *stream) bool {
		return slices.ContainsFunc(served.Tenures, func(ended *statepb.Tenure) bool {
			untilMs, isUnsighted := paidUntilMs[ended.RelayId]
			return isUnsighted && timeset.Set(ended.Times).GetEnd() > untilMs
		})
	})
}

// listUnsightedRelays returns the absent members, and those whose next sighting may leave a slot uncovered, which is so a little earlier.
// It includes relays that have left the jury pool for their absence.
func (s *State) listUnsightedRelays() (unsighted []*relay) {
	for _, relayID := range s.absentRelays.getSorted() {
		unsighted = append(unsighted, lookUp(s.relays, relayID))
	}
	reachMs := 2 * s.getPresenceIntervalMs() // A sighting covers its slot and the one before it.
	for element := s.presentRelays.Front(); element != nil; element = element.Next() {
		r := element.Value.(*relay)
		if s.header.SealedRound-r.HeardRound < s.countRounds(reachMs) {
			break
		}
		if s.header.TimeMs+2*s.parameters.RoundMs >= timeset.Set(r.CoveredTime).GetEnd()+reachMs {
			unsighted = append(unsighted, r)
		}
	}
	return slices.DeleteFunc(unsighted, func(r *relay) bool { return !r.isMember() && !s.isListedAsAbsent(r) || r.AwaitsFirstKeepalive })
}
