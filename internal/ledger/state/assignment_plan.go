package state

import (
	"math"
	"slices"
	"sort"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// A relay's share of the pay is at most maxPayPercent of its share of the stake, and its share of the positions at
	// most maxPositionPercent. However 15% of the stake is split, it then gets under 40% of either.
	maxPayPercent      = 200
	maxPositionPercent = 250
	// maxCandidateCount bounds the further draws while no candidate is within its limits.
	maxCandidateCount = 8 * candidateCount
)

// plannedAssignment gives a position to recipientID, which is 0 when no relay can take it.
type plannedAssignment struct {
	streamID, holderID, recipientID uint32
	position                        int
	isMove                          bool
}

// candidate is an assignable relay during one draw.
type candidate struct {
	*statepb.DrawCandidate
	// weight is in proportion to the pay that the relay is due.
	weight        uint64
	positionLimit uint64
	streamIndexes []uint32 // Of its streams in assignmentPlanner.streams. Listed only for rebalancing.
}

type heldPosition struct {
	stream   *statepb.DrawStream
	position int
}

// fit ranks how well one more position suits a relay, best first.
type fit int

const (
	fitWithinLimits fit = iota
	fitOverPositionLimit
	// fitPartial means that the relay has capacity for some of the subscribers, which is better than a vacancy.
	fitPartial
	fitNone
)

type assignmentPlanner struct {
	source            drawSource
	streams           []*statepb.DrawStream
	candidates        []candidate
	cumulativeWeights []uint64
	assignments       []plannedAssignment
}

// planAssignments depends on its arguments alone. It modifies draw.
func planAssignments(draw *statepb.PendingDraw, source drawSource) []plannedAssignment {
	planner := newAssignmentPlanner(draw, source)
	// Placing the best-paid positions first evens out the pay best.
	unfilled := slices.DeleteFunc(slices.Clone(draw.Streams), func(listed *statepb.DrawStream) bool { return listed.OpenPositions == 0 })
	sort.SliceStable(unfilled, func(left, right int) bool { return unfilled[left].Pay > unfilled[right].Pay })
	for _, filled := range unfilled {
		planner.fillStream(filled)
	}
	if draw.MoveLimit > 0 && len(planner.candidates) > 1 {
		planner.rebalancePay(draw.MoveLimit)
	}
	return planner.assignments
}

func newAssignmentPlanner(draw *statepb.PendingDraw, source drawSource) *assignmentPlanner {
	count := len(draw.Candidates)
	planner := &assignmentPlanner{source: source, streams: draw.Streams, candidates: make([]candidate, count), cumulativeWeights: make([]uint64, count)}
	var totalStake, totalWeight uint64
	for _, listed := range draw.Candidates {
		totalStake += listed.Stake
	}
	level := findWeightLevel(draw.Candidates, scaleSaturating(totalStake, 100, maxPayPercent))
	// With fewer positions than relays, a relay of average stake may still hold one.
	positionQuota := max(draw.PositionCount, uint64(count)) * maxPositionPercent / 100
	for index, listed := range draw.Candidates {
		weight := getWeight(listed, level)
		totalWeight += weight
		planner.cumulativeWeights[index] = totalWeight
		planner.candidates[index] = candidate{DrawCandidate: listed, weight: weight, positionLimit: scaleSaturating(positionQuota, listed.Stake, totalStake)}
	}
	return planner
}

// getWeight returns level for every relay that has that much stake. A capacity below the default counts in proportion,
// or a relay could collect a full share from streams without subscribers. More capacity is free to claim, so it adds nothing.
func getWeight(listed *statepb.DrawCandidate, level uint64) uint64 {
	if listed.Capacity < protocol.DefaultRelayCapacity {
		level = scaleSaturating(level, listed.Capacity, protocol.DefaultRelayCapacity)
	}
	return max(1, min(listed.Stake, level))
}

// findWeightLevel returns the lowest level, and so the most equal weights, that add up to minTotalWeight.
func findWeightLevel(candidates []*statepb.DrawCandidate, minTotalWeight uint64) uint64 {
	low, high := uint64(1), uint64(math.MaxUint64)
	for low < high {
		middle, totalWeight := low+(high-low)/2, uint64(0)
		for _, listed := range candidates {
			if totalWeight += getWeight(listed, middle); totalWeight >= minTotalWeight {
				break
			}
		}
		if totalWeight >= minTotalWeight {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

func (p *assignmentPlanner) fillStream(filled *statepb.DrawStream) {
	eligibleCount := sort.Search(len(p.candidates), func(index int) bool { return p.candidates[index].Stake < filled.MinRelayStake })
	for position, holderID := range filled.RelayIds {
		if filled.OpenPositions&(1<<position) == 0 {
			continue
		}
		if recipient := p.drawRecipient(filled, eligibleCount); recipient != nil {
			p.addAssignment(heldPosition{filled, position}, recipient, false)
		} else {
			eligibleCount = 0
			p.assignments = append(p.assignments, plannedAssignment{streamID: filled.StreamId, position: position, holderID: holderID})
		}
	}
}

// drawRecipient returns the best of several draws from the first eligibleCount candidates, or nil.
func (p *assignmentPlanner) drawRecipient(filled *statepb.DrawStream, eligibleCount int) (best *candidate) {
	if eligibleCount == 0 {
		return nil
	}
	bestFit := fitNone
	considerCandidate := func(drawn *candidate) {
		if drawnFit := drawn.getFit(filled); drawnFit < bestFit ||
			drawnFit == bestFit && best != nil && drawn.getLoadWith(filled, bestFit).isBelow(best.getLoadWith(filled, bestFit)) {
			best, bestFit = drawn, drawnFit
		}
	}
	for drawCount := 0; drawCount < candidateCount || drawCount < maxCandidateCount && bestFit != fitWithinLimits; drawCount++ {
		considerCandidate(p.drawCandidate(eligibleCount))
	}
	if bestFit >= fitPartial {
		// The draws may all have hit the stream's own relays. A scan of more relays than it can have finds another.
		start := p.source.drawIndex(eligibleCount)
		for offset := range min(eligibleCount, 2*MaxRelayCount) {
			considerCandidate(&p.candidates[(start+offset)%eligibleCount])
		}
	}
	return best
}

// drawCandidate draws by weight from the first count candidates.
func (p *assignmentPlanner) drawCandidate(count int) *candidate {
	index, _ := slices.BinarySearch(p.cumulativeWeights[:count], p.source.drawNumber(p.cumulativeWeights[count-1])+1)
	return &p.candidates[index]
}

func (p *assignmentPlanner) addAssignment(assigned heldPosition, recipient *candidate, isMove bool) {
	listed := assigned.stream
	p.assignments = append(p.assignments, plannedAssignment{
		streamID: listed.StreamId, position: assigned.position, holderID: listed.RelayIds[assigned.position], recipientID: recipient.RelayId, isMove: isMove,
	})
	listed.RelayIds[assigned.position] = recipient.RelayId
	recipient.addLoad(listed, 1)
}

// addLoad counts one position for sign 1, and reverses that for sign -1 through two's complement arithmetic.
func (c *candidate) addLoad(held *statepb.DrawStream, sign int) {
	c.Pay += uint64(sign) * held.Pay
	c.SubscriptionCount += uint64(sign) * held.SubscriptionCount
	c.ReservedSubscriptionCount += uint64(sign) * held.ReservedSubscriptionCount
	c.PositionCount += uint64(sign)
}

// getUsedCapacity returns the subscriptions that compete with a position of listed. A stream that pays for its whole
// audience competes only with what other streams have reserved.
func (c *candidate) getUsedCapacity(listed *statepb.DrawStream) uint64 {
	if listed.ReservedSubscriptionCount == listed.SubscriptionCount {
		return c.ReservedSubscriptionCount
	}
	return c.SubscriptionCount
}

func (c *candidate) getFit(added *statepb.DrawStream) fit {
	freeCapacity := c.Capacity - min(c.Capacity, c.getUsedCapacity(added))
	switch {
	case c.Stake < added.MinRelayStake || slices.Contains(added.RelayIds, c.RelayId) || freeCapacity == 0 && added.SubscriptionCount > 0:
		return fitNone
	case freeCapacity < added.SubscriptionCount:
		return fitPartial
	case c.PositionCount >= c.positionLimit:
		return fitOverPositionLimit
	}
	return fitWithinLimits
}

// getLoadWith includes the added position, as the D'Hondt method does, so that splitting a relay never gains a position.
// Unpaid positions, and those beyond a limit, are spread by their number.
func (c *candidate) getLoadWith(added *statepb.DrawStream, addedFit fit) ratio {
	if added.Pay == 0 || addedFit != fitWithinLimits {
		return ratio{c.PositionCount + 1, c.weight}
	}
	return ratio{c.Pay + added.Pay, c.weight}
}
