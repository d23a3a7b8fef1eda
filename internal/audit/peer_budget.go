package audit

import (
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// peerCheckCost is the typical cost of a check. Its limit is overdraftFactor allowances, within these two.
	peerCheckCost                = 150
	minCheckLimit, maxCheckLimit = 200, 500
	// An urgent check may start until a peer's checks have cost overdraftFactor allowances.
	overdraftFactor = 2.5
	// negligibleCost of earlier checks never blocks a check.
	negligibleCost = 20
	// maxRetentionWindows bounds the wait of a peer whose first allowance came from almost no traffic.
	maxRetentionWindows = 10
)

// peerBudget limits a peer's checks to an allowance for any budget window. That is often about one check, so a token
// bucket, which can spend only half of it at once, would leave most peers unable to check anything. A check that
// exceeds the allowance counts for longer than one window, so that the limit holds on average.
type peerBudget struct {
	epochLength time.Duration
	allowance   float64
	expenses    []*checkExpense
}

// urgency orders the reasons for a check by how rarely honest relays and liars give them.
type urgency uint8

const (
	// urgencyOutage is for reports of unavailability, which every restart causes.
	urgencyOutage urgency = iota
	urgencyLoss
	// urgencyCorroborated is for strong reports of loss from several subscribers, and for repeated outages.
	urgencyCorroborated
)

// checkExpense counts against the allowance until expiresAt, which is Never while the check runs.
type checkExpense struct {
	cost      float64
	expiresAt protocol.Timestamp
	urgency   urgency
	// wasJustified is true once the suspect has shown a fault, or another accuser has taken over.
	wasJustified bool
}

func (b *peerBudget) setAllowance(now protocol.Timestamp, allowance float64, random *rand.Rand) {
	isFirstAllowance := b.allowance == 0 && allowance > 0
	if b.allowance = allowance; !isFirstAllowance {
		return
	}
	// When no peer's allowance covers a check, a random subset starts with one and the others follow at random times.
	if cost := random.Float64() * peerCheckCost; cost > allowance {
		b.expenses = append(b.expenses, &checkExpense{cost: peerCheckCost, expiresAt: now.Add(b.getRetention(cost)), urgency: urgencyLoss})
	}
}

func (b *peerBudget) getRetention(cost float64) time.Duration {
	return scaleDuration(budgetEpochCount*b.epochLength, min(max(1, cost/max(1, b.allowance)), maxRetentionWindows))
}

// getReservation is what a running check counts for.
func (b *peerBudget) getReservation() float64 {
	return min(max(b.allowance/4, peerCheckCost), maxCheckLimit)
}

func (b *peerBudget) getCheckLimit() float64 {
	return min(max(overdraftFactor*b.allowance, minCheckLimit), maxCheckLimit)
}

// coversCheck reports whether another check may start. A peer whose allowance went to less urgent or to justified
// checks still starts one, and then waits longer for its next.
func (b *peerBudget) coversCheck(now protocol.Timestamp, required urgency) bool {
	b.expenses = slices.DeleteFunc(b.expenses, func(expense *checkExpense) bool { return expense.expiresAt <= now })
	totalCost, competingCost := b.sumCosts(required)
	return b.allowance > 0 && (totalCost <= max(b.allowance-b.getReservation(), negligibleCost) ||
		(required > urgencyOutage && competingCost <= negligibleCost && totalCost <= min(overdraftFactor*b.allowance, maxCheckLimit)))
}

// sumCosts returns the cost of all checks, and of those with at least minUrgency that were not justified.
func (b *peerBudget) sumCosts(minUrgency urgency) (totalCost, competingCost float64) {
	for _, expense := range b.expenses {
		if totalCost += expense.cost; expense.urgency >= minUrgency && !expense.wasJustified {
			competingCost += expense.cost
		}
	}
	return totalCost, competingCost
}

func (b *peerBudget) reserveCheck(reason urgency) *checkExpense {
	expense := &checkExpense{cost: b.getReservation(), expiresAt: Never, urgency: reason}
	b.expenses = append(b.expenses, expense)
	return expense
}

// settleCheck replaces a reservation with the cost of check, which is nil when none started.
func (b *peerBudget) settleCheck(now protocol.Timestamp, expense *checkExpense, check *Audit) {
	if check == nil {
		expense.cost, expense.expiresAt = 0, now
		return
	}
	expense.cost = float64(check.GetSummary().MessageCount)
	totalCost, _ := b.sumCosts(urgencyOutage)
	retention := b.getRetention(totalCost)
	// Liars cannot cause such a check, and many simultaneous droppers must not use up every peer.
	expense.wasJustified = hasSeenLoss(check) || !check.isDone || check.plan.policy.getCharge() != apiv1.Charge_CHARGE_UNSPECIFIED
	if expense.wasJustified {
		retention /= 3
	}
	expense.expiresAt = now.Add(retention)
}

// hasSeenLoss reports whether a check saw several times the loss of an honest relay.
func hasSeenLoss(check *Audit) bool {
	return check.missCount >= observedLossMissCount && float64(check.missCount) > 3*HonestLossFraction*float64(check.finishedCount)
}
