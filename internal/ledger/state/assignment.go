package state

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// An assignment has three steps: a seal copies its inputs into a PendingDraw, planAssignments computes the result from
// that copy and the round's randomness, and the reveal applies it. Whoever learns the randomness before the reveal
// therefore cannot change who wins a position.
const (
	// A review is a draw that also replaces absent relays, retries starved streams and rebalances.
	reviewsPerEpoch = 10
	// Each move reconnects subscribers. An eighth of the positions in each epoch evens out, within six epochs, a pool
	// that has grown fourfold.
	positionsPerEpochMove = 8
	minMovesPerReview     = 4
	// maxPayFractionBits is the precision of a position's pay, where the supply leaves that many bits.
	maxPayFractionBits = 16
)

// prepareDraw runs at the end of a seal.
func (s *State) prepareDraw() {
	isReview := s.header.Epoch > 0 && s.header.SealedRound >= s.header.NextReviewRound
	retriesStarved := s.header.PoolGrew && len(s.starvedStreams) > 0
	if s.header.PendingDraw != nil || !isReview && !retriesStarved && len(s.vacantStreams) == 0 {
		return
	}
	draw := &statepb.PendingDraw{Round: s.header.SealedRound, Candidates: s.listCandidates(), PositionCount: s.totals.positionCount}
	s.header.PendingDraw, s.header.PoolGrew = draw, false
	isReplaced := map[uint32]bool{}
	if isReview {
		s.header.NextReviewRound = s.header.SealedRound + s.countRounds(s.parameters.EpochMs/reviewsPerEpoch)
		for _, relayID := range append(s.absentRelays.getSorted(), s.leavingRelays.getSorted()...) {
			if s.needsSubstitute(lookUp(s.relays, relayID)) {
				isReplaced[uint32(relayID)] = true
			}
		}
		if !s.awaitsServiceReports() {
			draw.MoveLimit = max(s.totals.positionCount/(positionsPerEpochMove*reviewsPerEpoch), minMovesPerReview)
		}
	}
	s.addDrawStreams(draw, isReplaced, isReview || retriesStarved)
}

// needsSubstitute lets a restart pass without moving any subscriber.
func (s *State) needsSubstitute(r *relay) bool {
	return r.Record.Absent && s.header.SealedRound-r.HeardRound > s.countRounds(s.parameters.EpochMs/4+s.getGraceMs())
}

func (s *State) listCandidates() []*statepb.DrawCandidate {
	candidates := make([]*statepb.DrawCandidate, len(s.pool))
	for index, r := range s.pool {
		candidates[index] = &statepb.DrawCandidate{
			RelayId:    r.Record.Id,
			Stake:      r.getQualifyingStake(),
			Capacity:   uint64(protocol.GetRelayCapacity(r.Record.Capacity)),
			UnderAudit: s.isUnderAudit(r),
		}
	}
	slices.SortStableFunc(candidates, func(left, right *statepb.DrawCandidate) int { return cmp.Compare(right.Stake, left.Stake) })
	return candidates
}

// addDrawStreams sums the load of each candidate, and lists the streams that the draw may change.
func (s *State) addDrawStreams(draw *statepb.PendingDraw, isReplaced map[uint32]bool, includesStarved bool) {
	var totalCapacity, totalPay uint64
	candidatesByID := make([]*statepb.DrawCandidate, len(s.relays)+1)
	for _, candidate := range draw.Candidates {
		candidatesByID[candidate.RelayId] = candidate
		totalCapacity += candidate.Capacity
	}
	// Deposits add up to at most the supply, so no sum of pay overflows.
	fractionBits := min(maxPayFractionBits, bits.LeadingZeros64(s.supply)-1)
	for _, current := range s.liveStreams {
		totalPay += current.getPositionPay(fractionBits) * uint64(len(current.Record.RelayIds))
	}
	for _, current := range s.liveStreams {
		record, pay, subscriptionCount := current.Record, current.getPositionPay(fractionBits), current.getPositionSubscriptionCount()
		// A stream reserves no more of the pool's capacity than its share of the pay. Otherwise a sponsor could take a
		// relay's income, at no cost, by reporting an audience that fills it.
		reservedCount := min(subscriptionCount, scaleSaturating(totalCapacity, pay, totalPay))
		var openPositions uint64
		for position, relayID := range record.RelayIds {
			if holder := candidatesByID[relayID]; holder != nil {
				holder.Pay += pay
				holder.SubscriptionCount += subscriptionCount
				holder.ReservedSubscriptionCount += reservedCount
				holder.PositionCount++
			} else if isReplaced[relayID] || relayID == 0 && (includesStarved || !current.Starved) {
				openPositions |= 1 << position
			}
		}
		if openPositions != 0 || draw.MoveLimit > 0 && current.isOpen() {
			draw.Streams = append(draw.Streams, &statepb.DrawStream{
				StreamId: record.Id, MinRelayStake: record.Settings.MinRelayStake,
				RelayIds: slices.Clone(record.RelayIds), OpenPositions: openPositions,
				Pay: pay, SubscriptionCount: subscriptionCount, ReservedSubscriptionCount: reservedCount,
			})
		}
	}
}

// getPositionPay returns, in fixed point, the pay of one position for one epoch that the deposit covers.
func (t *stream) getPositionPay(fractionBits int) uint64 {
	return min(t.Record.Settings.PayPerEpoch, t.Record.Deposit) << fractionBits / uint64(t.Record.Settings.RelayCount)
}

// getPositionSubscriptionCount takes the largest audience, because a vacant or full position understates the demand.
func (t *stream) getPositionSubscriptionCount() uint64 {
	if len(t.Record.SubscriberCounts) == 0 {
		return 0
	}
	return uint64(slices.Max(t.Record.SubscriberCounts))
}

// completeDraw runs in each reveal.
func (s *State) completeDraw(source drawSource) {
	draw := s.header.PendingDraw
	if draw.GetRound() != s.header.RevealedRound {
		return
	}
	s.header.PendingDraw = nil
	for _, planned := range planAssignments(draw, source) {
		s.applyAssignment(planned)
	}
}

// applyAssignment skips an assignment that an entry since the seal has made impossible or needless.
func (s *State) applyAssignment(planned plannedAssignment) {
	assigned := lookUp(s.streams, planned.streamID)
	if relayIDs := assigned.Record.RelayIds; planned.position >= len(relayIDs) || relayIDs[planned.position] != planned.holderID {
		return
	}
	holder, recipient := lookUp(s.relays, planned.holderID), lookUp(s.relays, planned.recipientID)
	if recipient == nil {
		if holder == nil {
			assigned.Starved = true
			s.indexVacancies(assigned)
		}
		return
	}
	isEligible := s.isAssignable(recipient) && recipient.getQualifyingStake() >= assigned.Record.Settings.MinRelayStake
	if !isEligible || assigned.hasRelay(recipient) {
		return
	}
	if holder != nil && !planned.isMove {
		if !holder.Record.Absent {
			return
		}
		reservePosition(assigned, uint32(planned.position), holder)
		holder.addFormerPosition(assignment{assigned.getID(), uint32(planned.position)})
	}
	s.assignPosition(assigned, planned.position, recipient)
}
