package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// Rules 5 size each counting jury for the time that it has. journal/jury-sizes.md has the computation.
//
// A seat's misses arrive at a rate in proportion to its budget, but a larger budget needs more of them. A jury's time
// therefore falls with about the square root of its budget.
const (
	// minCountingSeatMessages is the budget of a first jury in a wave. It has a whole epoch, and its confirmation sizes the follow-up.
	minCountingSeatMessages = 400
	// sharedCapacityCount capacities of the pool are divided among the cases as budgets. A jury spends under half of its budget.
	sharedCapacityCount = 2
	// followUpTimePercent is the time in which 97% of the honest seats vote, relative to the length of a confirmation.
	followUpTimePercent = 190
	// maxSpeedUpPercent costs about as much as a further jury.
	maxSpeedUpPercent = 150
)

// getSharedSeatMessages divides the pool among the cases. The first cases of a wave precede the others by minutes, so a
// first jury follows its sentinel's forecast. One that replaces an undecided jury gets twice as much.
func (c *rules4) getSharedSeatMessages(waiting *apiv1.Case, caseCount uint64) uint64 {
	if waiting.FollowUpAtMs == 0 {
		caseCount = max(caseCount, uint64(GetPathFaultRecord(waiting).GetSuspectCount()))
	}
	share := c.getCapacity() * sharedCapacityCount / uint64(c.parameters.JurySize) / max(1, caseCount)
	return min(max(minCountingSeatMessages, share)<<min(waiting.RedrawCount, 1), maxCountingSeatMessages)
}

// getLastConfirmingJury returns nil unless a jury of the case has confirmed downtime with its own samples, and more than the least budget.
func getLastConfirmingJury(record *apiv1.Case) *apiv1.Panel {
	for _, panel := range slices.Backward(record.Panels) {
		if panel.Task == taskSample && panel.Downtime != nil && panel.SeatMessageBudget > rules.LeastCountingSeatMessages {
			return panel
		}
	}
	return nil
}

// getSpeedUpPercent returns how much faster than confirming a jury must be to end inside the follow-up window.
func (c *rules4) getSpeedUpPercent(waiting *apiv1.Case, confirming *apiv1.Panel) int64 {
	window := c.getFollowUpWindow(waiting)
	return max(0, confirming.Downtime.EndedAtMs-confirming.Downtime.StartedAtMs) * followUpTimePercent / max(1, window.UntilMs-window.FromMs)
}

// fitSeatMessages raises seatMessages until a jury ends inside the follow-up window. It returns no more than the pool can
// start at once, because a jury that waits loses more of the window than its size gains.
func (c *rules4) fitSeatMessages(waiting *apiv1.Case, confirming *apiv1.Panel, seatMessages uint64) uint64 {
	percent := uint64(min(c.getSpeedUpPercent(waiting, confirming), maxSpeedUpPercent))
	running, _ := c.sumCommitments()
	affordable := c.getBalance() - running
	return min(max(seatMessages, uint64(confirming.SeatMessageBudget)*percent*percent/10_000), uint64(max(0, affordable)*100/expectedPercent)/uint64(c.parameters.JurySize))
}

// wouldDelayFollowUp reports whether a jury that should lengthen the window has waited so long that it would still run when the window opens.
func (c *rules4) wouldDelayFollowUp(waiting *apiv1.Case) bool {
	return c.rulesVersion >= 5 && getLastConfirmingJury(waiting) != nil && c.precedesWindow(waiting) && !c.getFollowUpWindow(waiting).IsTooShortFor(0, c.epochLength) &&
		uint64(c.sealedRound) > waiting.QueuedRound+c.countRounds(c.epochLength/4)
}

// needsLongerWindow reports whether a further jury should precede the follow-up window: no affordable jury ends inside it, or one
// like confirming does not and the pool has a surplus. A longer window also allows for a loss that pauses.
func (c *rules4) needsLongerWindow(waiting *apiv1.Case, confirming *apiv1.Panel) bool {
	percent, account, capacity := c.getSpeedUpPercent(waiting, confirming), c.getAccount(), c.budget.Pool.Capacity
	running, pending := c.sumCommitments()
	hasSurplus := account.GetWindowBalance(capacity)-running-pending-c.getExpectedCost(uint64(confirming.SeatMessageBudget)) >= capacity/2
	return percent > maxSpeedUpPercent || percent > 100 && hasSurplus && confirming.Kind != followUpJury
}
