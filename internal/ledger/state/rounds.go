package state

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxEpochsPerSeal bounds the work and the events of one entry after a long ledger outage.
const maxEpochsPerSeal = 8

// SealRound seals the next beacon round and advances the ledger time to now; time never moves back. It settles
// each epoch that ends by now, in order. When more than maxEpochsPerSeal have ended, the time stops at the end of
// the last one settled and the following seals continue from there.
func (s *State) SealRound(now protocol.Timestamp) Outcome {
	// Until the first record with a time, the ledger's time is only the clock of the host that wrote the genesis.
	if s.rules.correctsGenesisTime && s.header.SealedRound == 0 && len(s.requests.locations) == 0 {
		s.header.TimeMs = max(0, min(s.header.TimeMs, int64(now)))
	}
	s.header.SealedRound++
	s.header.PendingReplacement = s.getPendingReplacement()
	if s.header.Epoch == 0 {
		s.activateScheduledRules()
	}
	s.pay.BeginSeal(int64(now))
	previousTimeMs := s.header.TimeMs
	isGapJudged := false
	for endedCount := 0; ; endedCount++ {
		// Rules 2 judge the rest of the gap again at each epoch's end, when every keepalive may look overdue.
		if s.rules.version == 2 || s.rules.version > 2 && !isGapJudged {
			s.recordUnobservedTime(int64(now))
			isGapJudged = true
		}
		epochEnd := s.GetNextEpochEnd()
		if epochEnd == 0 || now < epochEnd {
			s.recordOverload(int64(now))
			s.pay.AdvanceTime(int64(now))
			break
		}
		if endedCount == maxEpochsPerSeal || len(s.pendingMovements) > maxMovementsPerSeal {
			break
		}
		s.recordOverload(int64(epochEnd))
		s.pay.AdvanceTime(int64(epochEnd))
		s.pay.EndEpoch()
		s.endEpoch(now)
	}
	s.pay.EndSeal()
	s.renewFreeUnits(previousTimeMs)
	s.expireUnobservedPeriods()
	s.requests.removeExpired(s.header.TimeMs)
	s.dateSupersededRuns(now)
	s.markAbsentRelays()
	if s.rules.skipsCatchUpRounds && s.GetTime() < now {
		s.skipCourtRound()
	} else {
		s.sealCourtRound()
	}
	s.removeEndedRecords()
	s.rules.prepareAssignment(s)
	outcome := s.takeOutcome()
	abridgeSettlements(outcome.Events, s.rules.maxEventBytes)
	return outcome
}

// RevealRound applies the randomness of a sealed round: it seats the panels that wait for that round, fills vacant
// positions and rebalances. Rounds are revealed in order; any other round is an error and changes nothing.
func (s *State) RevealRound(round protocol.Round, randomness protocol.Hash) (Outcome, error) {
	if uint64(round) != s.header.RevealedRound+1 || uint64(round) > s.header.SealedRound {
		return Outcome{}, fmt.Errorf("cannot reveal round %d: revealed round is %d, sealed round is %d",
			round, s.header.RevealedRound, s.header.SealedRound)
	}
	s.header.RevealedRound++
	s.court.RevealRound(round, randomness)
	s.rules.completeAssignment(s, newDrawSource(randomness))
	return s.takeOutcome(), nil
}

// endEpoch runs with the ledger time at the end of the current epoch.
func (s *State) endEpoch(settledAt protocol.Timestamp) {
	var settlement *apiv1.Settlement
	var deductionEvents []*apiv1.Event
	if s.header.Epoch > 0 {
		firstEventIndex := len(s.pending.Events)
		settlement = s.settleEpoch(settledAt)
		deductionEvents = s.takeCourtEvents(firstEventIndex)
		s.updateJoinedEpochs()
	}
	s.header.Epoch++
	if settlement != nil {
		settlement.Status = s.getSettledStatus()
		s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_EpochSettled{EpochSettled: settlement}})
		// A reader learns of a payment before any deduction from it.
		s.pending.Events = append(s.pending.Events, deductionEvents...)
	}
	s.header.MoveCount = 0
	visitInParallel(s.relays.elements, func(_ int, r *relay) { r.PaidMs, r.UnpaidMs, r.CarriedUnpaidMs, r.load = 0, 0, 0, 0 })
	s.pay.StartEpoch()
	// Rules 2 pay reported service at the current price, so they change nothing during an outage of the ledger.
	appliesUpdates := s.rules.pricesServiceByEpoch || s.getUnobservedEndMs() < s.header.TimeMs
	resetStream := func(current *stream) {
		current.EndedPeriods, current.ReportedServiceMs, current.CarriedServiceMs = nil, 0, 0
		s.pay.StartStreamEpoch(current.StreamState)
	}
	// Before rules 4 the update of one stream can change another's time, so the order of all of them matters.
	for _, current := range selectInParallel(s.liveStreams, func(current *stream) bool {
		affectsOthers := s.rules.version < 4 || len(current.Record.IssuerAudiences) > 0 || current.hasDeferredSettings()
		if !affectsOthers {
			resetStream(current)
		}
		return affectsOthers
	}) {
		resetStream(current)
		s.expireAudiences(current)
		if s.rules.version < 4 { // Only rules 1 use the weights, but earlier snapshots store them.
			s.updateLoads(current)
		}
		if appliesUpdates {
			s.applyDeferredSettings(current)
		}
	}
	s.liveStreams = selectInParallel(s.liveStreams, (*stream).isLive)
	if s.rules.pricesServiceByEpoch {
		s.postponeUnobservedReductions()
	}
	if appliesUpdates {
		s.returnDueStakes()
		s.applyDueCapacities()
	}
	if s.header.Epoch == 1 {
		s.startAbsenceRules()
	}
	s.activateScheduledRules()
	s.freezeMembership()
}

// startAbsenceRules removes absent relays from the pool at the launch and gives each a whole permitted outage.
func (s *State) startAbsenceRules() {
	for _, r := range s.relays.elements {
		if r.Record.Absent {
			s.indexRelay(r, s.unindexRelay(r))
			s.startOutage(r)
		}
	}
}

func (s *State) freezeMembership() {
	membership := &apiv1.Membership{Epoch: s.header.Epoch}
	for _, r := range s.relays.elements {
		if r.isMember() && r.getBondedStake() > 0 {
			membership.RelayIds = append(membership.RelayIds, r.Record.Id)
			membership.Stakes = append(membership.Stakes, r.getBondedStake())
			if s.isLongAbsent(r) {
				membership.LongAbsentRelayIds = append(membership.LongAbsentRelayIds, r.Record.Id)
			}
		}
	}
	s.header.Membership = membership
	s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_MembershipFrozen{MembershipFrozen: membership.CloneVT()}})
	s.court.SetMembership(membership.CloneVT())
}
