package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// Under rules 5 a case commits the expected cost of all its juries when the first is admitted, because one that the pool
// cannot complete wastes what it has spent. Commitments only order the spending. The reservations of audit_pool.go keep P4.
const (
	// expectedPercent of its budget is what a counting jury spends on a dropper, and followUpCostPercent of that what its follow-up spends.
	expectedPercent, followUpCostPercent = 40, 125
	// secondRecordMessages is what a sentinel spends to repeat a proof of declared loss.
	secondRecordMessages = 3000
	// sponsorFloorDivisor gives the part of the capacity that first juries leave to the sponsors, whose proofs are cheaper.
	sponsorFloorDivisor = 16
)

// getExpectedCost returns what a counting jury with seatMessages spends on a dropper.
func (c *rules4) getExpectedCost(seatMessages uint64) int64 {
	return max(rules.LeastCountingSeatMessages, int64(seatMessages)*expectedPercent/100) * int64(c.parameters.JurySize)
}

// getFollowUpCost returns what the follow-up of a jury with seatMessages is expected to spend.
func (c *rules4) getFollowUpCost(record *apiv1.Case, seatMessages uint64) int64 {
	if confirming := getLastConfirmingJury(record); confirming != nil {
		return c.getMedianCost(confirming) * followUpCostPercent / 100
	} else if hint := record.GetSamplingHint(); hint.GetIsMostlyDown() && !hint.IsSilent {
		seatMessages = rules.CountingSeatMessages / 2
	}
	return c.getExpectedCost(seatMessages) * followUpCostPercent / 100
}

// getMedianCost estimates what a jury that confirmed has spent, from a claim that colluders cannot set.
func (c *rules4) getMedianCost(confirming *apiv1.Panel) int64 {
	claims := c.listSeatClaims(confirming)
	return int64(min(claims[len(claims)/2], uint64(confirming.SeatMessageBudget))) * int64(c.parameters.JurySize)
}

// listSeatClaims returns one claim for each seat that has voted, in ascending order.
func (c *rules4) listSeatClaims(panel *apiv1.Panel) (claims []uint64) {
	for _, vote := range panel.Votes {
		claims = append(claims, slices.Repeat([]uint64{c.getSeatClaim(panel, vote)}, int(vote.SeatCount))...)
	}
	slices.Sort(claims)
	return claims
}

// sumCommitments returns what the running juries will still reserve, and what all later juries and second records will.
func (c *rules4) sumCommitments() (running, pending int64) {
	for _, active := range c.activeCases {
		panel := GetCurrentPanel(active)
		if active.SamplingHint == nil || !isJury(panel) || panel.Task != taskSample {
			continue
		}
		isLive, seatMessages := hasLivePanel(active), uint64(panel.SeatMessageBudget)
		if expected := c.getExpectedCost(seatMessages); isLive {
			running += max(expected/4, expected-int64(panel.ReservedMessages))
		}
		if !isLive || active.FollowUpAtMs == 0 || panel.CountsFromMs < c.getFollowUpWindow(active).FromMs {
			pending += c.getFollowUpCost(active, seatMessages)
		}
	}
	return running, pending + c.sumRecordCommitments()
}

func (c *rules4) sumRecordCommitments() (sum int64) {
	for _, active := range c.activeCases {
		if awaitsRecord(active) {
			sum += secondRecordMessages
		}
	}
	return sum
}

// getFreeBalance returns what no case needs. The bucket refills before the follow-ups are due, but the window of P4 does not.
func (c *rules4) getFreeBalance(running, pending int64) int64 {
	account := c.getAccount()
	return min(c.getBalance(), account.GetWindowBalance(c.budget.Pool.Capacity)-pending) - running
}

// getSponsorFloor returns what the sponsors may spend of a nearly empty pool: the second records, and a little that is uncommitted.
func (c *rules4) getSponsorFloor() int64 {
	running, pending := c.sumCommitments()
	records := c.sumRecordCommitments()
	return max(min(c.getFreeBalance(running, pending-records), records+c.budget.Pool.Capacity/sponsorFloorDivisor), min(c.getBalance()-running, records))
}

// needsCommitment is false for the least jury, and for one that is too large beside the pool to wait for its whole cost.
func (c *rules4) needsCommitment(request panelRequest) bool {
	return c.rulesVersion >= 5 && request.isCounting && request.seatMessages > rules.LeastCountingSeatMessages &&
		c.getExpectedCost(request.seatMessages) < int64(c.getCapacity()/5)
}

// canCommit reports whether the pool covers request beside the cases that it has admitted. A jury in the follow-up window
// has its commitment, and starts if all running juries can end too.
func (c *rules4) canCommit(request panelRequest) bool {
	running, pending := c.sumCommitments()
	cost, capacity := c.getExpectedCost(request.seatMessages), c.budget.Pool.Capacity
	if request.kind != followUpJury {
		pending += c.getFollowUpCost(request.waiting, request.seatMessages)
	} else if !c.precedesWindow(request.waiting) {
		return cost+running <= c.getBalance()
	}
	return cost <= c.getFreeBalance(running, pending)-capacity/sponsorFloorDivisor
}

// getAdmissionRound orders the counting juries of one class. A jury counts as queued later by a quarter of an epoch for each
// sixteenth of the pool that it costs, so cheap ones go first, and a dropper that chooses a costly fault waits only that long.
func (c *rules4) getAdmissionRound(request panelRequest) uint64 {
	if c.rulesVersion < 5 || !request.isCounting {
		return request.waiting.QueuedRound
	}
	return request.waiting.QueuedRound + uint64(c.getExpectedCost(request.seatMessages))*4*c.countRounds(c.epochLength)/max(1, c.getCapacity())
}
