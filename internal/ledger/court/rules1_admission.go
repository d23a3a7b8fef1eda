package court

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// colludingStakePercent is the largest share of stake that the promises allow to collude.
const colludingStakePercent = 15

// classLimit is a pair of percentages of the audit budget: what one class may commit, and the total commitment of
// all classes above which it is not admitted. Unconfirmed flags therefore never exhaust the budget of juries.
type classLimit struct{ ownPercent, totalPercent uint64 }

func getClassLimit(class apiv1.AdmissionClass) classLimit {
	switch class {
	case classConfirmed:
		return classLimit{ownPercent: 100, totalPercent: 99}
	case classBacked:
		return classLimit{ownPercent: 50, totalPercent: 100}
	case classUnbacked:
		return classLimit{ownPercent: 3, totalPercent: 50}
	default:
		return classLimit{ownPercent: 100, totalPercent: 100}
	}
}

// isOverdue reports whether an active case's panel has reached its deadline, or the case has waited for a whole
// budget window.
func (c *rules1) isOverdue(active *apiv1.Case) bool {
	switch active.Status {
	case apiv1.CaseStatus_CASE_STATUS_VOTING:
		return GetCurrentPanel(active).DeadlineRound <= uint64(c.sealedRound)
	case apiv1.CaseStatus_CASE_STATUS_WAITING:
		return c.now.Sub(protocol.Timestamp(active.QueuedAtMs)) > budgetWindowEpochs*c.epochLength
	default:
		return false
	}
}

// admitCases orders a panel for each waiting case that the budget covers.
func (c *rules1) admitCases() {
	if len(c.pools) == 0 {
		return
	}
	_, limit := c.getBudget()
	c.admitActiveCases(protocol.Amount(limit))
	c.admitFlaggedCases(protocol.Amount(limit))
}

func getActiveClass(active *apiv1.Case) apiv1.AdmissionClass {
	if hasEvidence(active) {
		return classEvidence
	}
	return classConfirmed
}

// admitActiveCases takes evidence first, then the cases with the fewest redraws, which cost the least for each
// conviction, then those that have come furthest, then the oldest. Backing would put the most expensive first, because
// flags accumulate while a screening is slow to see the fault.
func (c *rules1) admitActiveCases(limit protocol.Amount) {
	queue := selectCases(c.activeCases, func(active *apiv1.Case) bool { return active.Status == apiv1.CaseStatus_CASE_STATUS_WAITING })
	slices.SortStableFunc(queue, func(first, second *apiv1.Case) int {
		return cmp.Or(cmp.Compare(getActiveClass(first), getActiveClass(second)),
			cmp.Compare(first.RedrawCount, second.RedrawCount), cmp.Compare(second.NextPanelKind, first.NextPanelKind), cmp.Compare(first.QueuedAtMs, second.QueuedAtMs))
	})
	for _, waiting := range queue {
		class := getActiveClass(waiting)
		offer := c.offerPanel(class, waiting, limit)
		// Evidence never waits: colluders cannot create it, and the sentinel's own budget bounds its rate.
		if class != classEvidence && offer.reservation > offer.remaining {
			return
		}
		c.admitCase(waiting, class, offer.seatMessages)
	}
}

// admitFlaggedCases takes the cases with the most backing first.
//
// The backed class sets a price in weight: colluders who spent all of their stake at that price would not exhaust
// what remains of its budget. A storm therefore cannot starve a case that a few honest peers back, however the
// colluders split their stake. A dismissed flag spends about 60% of its reservation.
// Flags below the price share the small unbacked class, where they lose deposits too.
func (c *rules1) admitFlaggedCases(limit protocol.Amount) {
	colludingStake := c.pools[len(c.pools)-1].GetTotalStake().Scale(colludingStakePercent, 100)
	juryReservation := uint64(c.parameters.JurySize) * uint64(c.parameters.JurySeatMessages) / 2
	for len(c.flagQueue) > 0 {
		first := c.flagQueue.getFirst()
		backed, unbacked := c.offerPanel(classBacked, first.waiting, limit), c.offerPanel(classUnbacked, first.waiting, limit)
		// In a small network the price also leaves the budget of two juries.
		available := uint64(limit) - min(uint64(limit), 2*juryReservation+c.budget.committed[classBacked])
		spare := min(backed.ownRemaining, max(2*backed.reservation, available))
		switch {
		case backed.reservation <= backed.remaining && protocol.Amount(first.backing) >= colludingStake.Scale(backed.reservation*3/5, spare):
			c.admitCase(first.waiting, classBacked, backed.seatMessages)
		case unbacked.reservation <= unbacked.remaining:
			c.admitCase(first.waiting, classUnbacked, unbacked.seatMessages)
		default:
			return
		}
	}
}

func (c *rules1) admitCase(waiting *apiv1.Case, class apiv1.AdmissionClass, seatMessages uint32) {
	c.budget.reserve(class, c.getReservation(c.orderPanel(waiting, class, seatMessages)))
}
