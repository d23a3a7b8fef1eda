package state

import (
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

const (
	// A relay is balanced while its pay is within 1/toleranceDivisor of its due.
	toleranceDivisor = 20
	// A move must leave the recipient 1/minGainDivisor below the donor's former load, so that no move is undone.
	minGainDivisor = 32
)

// rebalancePay gives each unbalanced relay one move in turn, until it is balanced or no move helps it. It leaves relays
// under audit alone, because the samples are weighted by the streams that they hold.
func (p *assignmentPlanner) rebalancePay(moveLimit uint64) {
	meanLoad := ratio{denominator: p.cumulativeWeights[len(p.candidates)-1]}
	queue := make([]*candidate, len(p.candidates))
	for index := range p.candidates {
		meanLoad.numerator += p.candidates[index].Pay
		swapIndex := p.source.drawIndex(index + 1)
		queue[index] = queue[swapIndex]
		queue[swapIndex] = &p.candidates[index]
	}
	p.indexPositions()
	for ; len(queue) > 0 && moveLimit > 0; queue = queue[1:] {
		if !queue[0].UnderAudit && p.improveBalance(queue[0], meanLoad) {
			queue, moveLimit = append(queue, queue[0]), moveLimit-1
		}
	}
}

// indexPositions sorts the positions by holder within one array, because the candidates' own records do not fit a cache.
func (p *assignmentPlanner) indexPositions() {
	var rows rowIndex
	ids := make([]uint32, len(p.candidates))
	for index, holder := range p.candidates {
		ids[index] = holder.RelayId
	}
	for _, id := range sortUnique(ids) {
		rows.add(id)
	}
	ends := make([]int32, len(ids)+1) // By row. Row 0 has the vacancies, and the holders that are no candidates.
	for _, held := range p.streams {
		for _, relayID := range held.RelayIds {
			ends[rows.findRow(relayID)]++
		}
	}
	var positionCount int32
	for row, count := range ends {
		ends[row], positionCount = positionCount, positionCount+count
	}
	streamIndexes := make([]uint32, positionCount)
	for streamIndex, held := range p.streams {
		for _, relayID := range held.RelayIds {
			end := &ends[rows.findRow(relayID)]
			streamIndexes[*end] = uint32(streamIndex)
			*end++
		}
	}
	for index, holder := range p.candidates {
		row := rows.findRow(holder.RelayId)
		p.candidates[index].streamIndexes = streamIndexes[ends[row-1]:ends[row]]
	}
}

// improveBalance reports whether it moved a position to or from c.
func (p *assignmentPlanner) improveBalance(c *candidate, meanLoad ratio) bool {
	duePay := scaleSaturating(c.weight, meanLoad.numerator, meanLoad.denominator)
	isOverloaded := c.Pay > duePay+duePay/toleranceDivisor || c.PositionCount > c.positionLimit || c.SubscriptionCount > c.Capacity
	isUnderpaid := c.Pay < duePay-duePay/toleranceDivisor && c.PositionCount < c.positionLimit
	for range candidateCount {
		if isOverloaded && p.movePosition(c, p.drawPartner(false)) || isUnderpaid && p.movePosition(p.drawPartner(true), c) {
			return true
		}
	}
	return false
}

// drawPartner returns the most loaded of several draws as a donor, and the least loaded as a recipient.
func (p *assignmentPlanner) drawPartner(isDonor bool) *candidate {
	partner := p.drawCandidate(len(p.candidates))
	// The number of draws varies, so that a relay with the extreme load but no useful position does not win every time.
	for range p.source.drawIndex(candidateCount) {
		if drawn := p.drawCandidate(len(p.candidates)); (ratio{partner.Pay, partner.weight}).isBelow(ratio{drawn.Pay, drawn.weight}) == isDonor {
			partner = drawn
		}
	}
	return partner
}

// movePosition moves one of a sample of the donor's positions: the best-paid one that leaves the donor at least as
// loaded as the recipient, or else the worst-paid one that helps.
func (p *assignmentPlanner) movePosition(donor, recipient *candidate) bool {
	if donor.UnderAudit || recipient.UnderAudit || len(donor.streamIndexes) == 0 {
		return false
	}
	getDonorStream := func(index int) *statepb.DrawStream { return p.streams[donor.streamIndexes[index]] }
	overshoots := func(moved *statepb.DrawStream) bool {
		return ratio{donor.Pay - moved.Pay, donor.weight}.isBelow(ratio{recipient.Pay + moved.Pay, recipient.weight})
	}
	isPreferred := func(moved, other *statepb.DrawStream) bool {
		return moved.Pay > other.Pay && !overshoots(moved) || moved.Pay < other.Pay && overshoots(other)
	}
	bestIndex := -1
	for range candidateCount {
		index := p.source.drawIndex(len(donor.streamIndexes))
		moved := getDonorStream(index)
		if isUsefulMove(moved, donor, recipient) && (bestIndex < 0 || isPreferred(moved, getDonorStream(bestIndex))) {
			bestIndex = index
		}
	}
	if bestIndex < 0 && donor.SubscriptionCount > donor.Capacity {
		// One position among hundreds can hold the excess, and a sample would miss it.
		bestIndex = slices.IndexFunc(donor.streamIndexes, func(streamIndex uint32) bool { return isUsefulMove(p.streams[streamIndex], donor, recipient) })
	}
	if bestIndex < 0 {
		return false
	}
	moved, lastIndex := getDonorStream(bestIndex), len(donor.streamIndexes)-1
	donor.streamIndexes[bestIndex], donor.streamIndexes = donor.streamIndexes[lastIndex], donor.streamIndexes[:lastIndex]
	donor.addLoad(moved, -1)
	p.addAssignment(heldPosition{moved, slices.Index(moved.RelayIds, donor.RelayId)}, recipient, true)
	return true
}

func isUsefulMove(moved *statepb.DrawStream, donor, recipient *candidate) bool {
	relievesDonor := donor.PositionCount > donor.positionLimit || moved.SubscriptionCount > 0 && donor.getUsedCapacity(moved) > donor.Capacity
	evensPay := moved.Pay > 0 &&
		ratio{recipient.Pay + moved.Pay, recipient.weight}.isBelow(ratio{donor.Pay - donor.Pay/minGainDivisor, donor.weight})
	return (relievesDonor || evensPay) && recipient.getFit(moved) == fitWithinLimits
}
