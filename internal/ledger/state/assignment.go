package state

import (
	"cmp"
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
)

func getMoveLimit(positionCount uint64) uint64 {
	return max(positionCount/(positionsPerEpochMove*reviewsPerEpoch), minMovesPerReview)
}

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
			draw.MoveLimit = getMoveLimit(s.totals.positionCount)
		}
	}
	builder := s.newDrawBuilder(draw)
	builder.limitReservations(s.liveStreams)
	if isReview || retriesStarved {
		draw.Streams = collectInParallel(s.liveStreams, func(group []*stream) []*statepb.DrawStream { return builder.listStreams(group, isReplaced) })
		return
	}
	var vacantStreams []*stream
	for _, streamID := range s.vacantStreams.getSorted() {
		vacantStreams = append(vacantStreams, lookUp(s.streams, streamID))
	}
	draw.Streams = builder.listStreams(vacantStreams, isReplaced)
}

// needsSubstitute lets a restart pass without moving any subscriber.
func (s *State) needsSubstitute(r *relay) bool {
	return r.Record.Absent && s.header.SealedRound-r.HeardRound > s.countRounds(s.parameters.EpochMs/4+s.getGraceMs())
}

// listCandidates counts every subscription as reserved; limitReservations corrects that.
func (s *State) listCandidates() []*statepb.DrawCandidate {
	candidates, storage := make([]*statepb.DrawCandidate, 0, len(s.pool)), make([]statepb.DrawCandidate, len(s.pool))
	for r := range iteratePrefetched(s.pool, prefetchRelays) {
		listed := &storage[len(candidates)]
		listed.RelayId, listed.Stake = r.Record.Id, r.getQualifyingStake()
		listed.Capacity = uint64(protocol.GetRelayCapacity(r.Record.Capacity))
		listed.Pay, listed.PositionCount = r.assignedLoad.pay, uint64(len(r.assignments))
		listed.SubscriptionCount, listed.ReservedSubscriptionCount = r.assignedLoad.subscriptionCount, r.assignedLoad.subscriptionCount
		listed.UnderAudit = s.isUnderAudit(r)
		candidates = append(candidates, listed)
	}
	slices.SortStableFunc(candidates, func(left, right *statepb.DrawCandidate) int { return cmp.Compare(right.Stake, left.Stake) })
	return candidates
}

// drawBuilder completes a PendingDraw that has its candidates.
type drawBuilder struct {
	draw                    *statepb.PendingDraw
	relays                  *table[relay]
	candidatesByRow         []*statepb.DrawCandidate
	totalCapacity, totalPay uint64
}

func (s *State) newDrawBuilder(draw *statepb.PendingDraw) *drawBuilder {
	builder := &drawBuilder{draw: draw, relays: s.relays, candidatesByRow: make([]*statepb.DrawCandidate, len(s.relays.elements)+1), totalPay: s.totals.positionPay}
	for _, listed := range draw.Candidates {
		builder.candidatesByRow[s.relays.findRow(listed.RelayId)] = listed
		builder.totalCapacity += listed.Capacity
	}
	return builder
}

// getReservedCount lets a stream reserve no more of the pool's capacity than its share of the pay. Otherwise a sponsor
// could take a relay's income, at no cost, by reporting an audience that fills it.
func (b *drawBuilder) getReservedCount(load positionLoad) uint64 {
	return min(load.subscriptionCount, scaleSaturating(b.totalCapacity, load.pay, b.totalPay))
}

// limitReservations subtracts from each candidate the subscriptions that its streams cannot reserve.
func (b *drawBuilder) limitReservations(streams []*stream) {
	getExcessCount := func(t *stream) uint64 { return t.positionLoad.subscriptionCount - b.getReservedCount(t.positionLoad) }
	for _, current := range selectInParallel(streams, func(t *stream) bool { return getExcessCount(t) > 0 }) {
		excessCount := getExcessCount(current)
		for _, relayID := range current.Record.RelayIds {
			if holder := b.candidatesByRow[b.relays.findRow(relayID)]; holder != nil {
				holder.ReservedSubscriptionCount -= excessCount
			}
		}
	}
}

// listStreams returns those of streams that the draw may change.
func (b *drawBuilder) listStreams(streams []*stream, isReplaced map[uint32]bool) []*statepb.DrawStream {
	// A rebalancing draw copies every open stream, so its copies share two backing arrays.
	var storage []statepb.DrawStream
	var relayIDs []uint32
	if b.draw.MoveLimit > 0 {
		positionCount := 0
		for current := range iteratePrefetched(streams, prefetchStreams) {
			positionCount += len(current.Record.RelayIds)
		}
		storage, relayIDs = make([]statepb.DrawStream, 0, len(streams)), make([]uint32, 0, positionCount)
	}
	for current := range iteratePrefetched(streams, prefetchStreams) {
		record, load := current.Record, current.positionLoad
		var openPositions uint64
		for position, relayID := range record.RelayIds {
			if relayID == 0 || len(isReplaced) > 0 && isReplaced[relayID] && b.candidatesByRow[b.relays.findRow(relayID)] == nil {
				openPositions |= 1 << position
			}
		}
		if openPositions != 0 || b.draw.MoveLimit > 0 && current.isOpen() {
			firstIndex := len(relayIDs)
			relayIDs = append(relayIDs, record.RelayIds...)
			storage = append(storage, statepb.DrawStream{
				StreamId: record.Id, MinRelayStake: record.Settings.MinRelayStake,
				RelayIds: slices.Clip(relayIDs[firstIndex:]), OpenPositions: openPositions,
				Pay: load.pay, SubscriptionCount: load.subscriptionCount, ReservedSubscriptionCount: b.getReservedCount(load),
			})
		}
	}
	listed := make([]*statepb.DrawStream, len(storage))
	for index := range storage {
		listed[index] = &storage[index]
	}
	return listed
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
