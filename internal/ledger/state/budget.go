package state

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// BudgetRulesVersion is the first version of the rules with SetBudget.
	BudgetRulesVersion = 4
	// LowRunwayEpochs is the runway below which a stream needs a top-up: an hour at the default epoch length.
	LowRunwayEpochs = 6
	// MinBudgetRunwayEpochs keeps a stream above LowRunwayEpochs until the next settlement.
	MinBudgetRunwayEpochs = LowRunwayEpochs + 2
	// MaxBudgetRunway is one year.
	MaxBudgetRunway = 365 * 24 * time.Hour
)

// GetMonth returns the UTC calendar month of timeMs, as in Budget.month.
func GetMonth(timeMs int64) uint32 {
	year, month, _ := time.UnixMilli(timeMs).UTC().Date()
	return uint32(100*year + int(month))
}

// setBudget keeps the month's spending, so that a changed limit applies to the whole month.
func (s *State) setBudget(signer identity.PublicKey, request *apiv1.SetBudget) error {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return err
	}
	runwayMs, minRunwayMs := request.GetRunwayMs(), MinBudgetRunwayEpochs*s.parameters.EpochMs
	if runwayMs < minRunwayMs || runwayMs > MaxBudgetRunway.Milliseconds() {
		return transaction.Reject(transaction.Malformed, "runway_ms is %d, expected %d, which is %d epochs, to %d",
			runwayMs, minRunwayMs, MinBudgetRunwayEpochs, MaxBudgetRunway.Milliseconds())
	}
	owner.Budget = &apiv1.Budget{MonthlyLimit: request.MonthlyLimit, RunwayMs: runwayMs, Month: owner.Budget.GetMonth(), Spent: owner.Budget.GetSpent()}
	return nil
}

func renewBudget(budget *apiv1.Budget, month uint32) {
	if budget.Month != month {
		budget.Month, budget.Spent = month, 0
	}
}

// checkBudget returns the rejection, if any, of a transaction that moves amount into the deposits of owner. Before rules 5 a
// budget limits and counts only its own refills.
func (s *State) checkBudget(owner *sponsor, amount uint64) error {
	budget := owner.Budget.CloneVT()
	if s.rules.version < 5 || budget.GetMonthlyLimit() == 0 {
		return nil
	}
	if renewBudget(budget, GetMonth(s.header.TimeMs)); amount > subtractSaturating(budget.MonthlyLimit, budget.Spent) {
		return transaction.Reject(transaction.LimitExceeded,
			"funding of %d exceeds the sponsor's budget, which has spent %d of its monthly_limit of %d; raise the limit first", amount, budget.Spent, budget.MonthlyLimit)
	}
	return nil
}

// chargeBudget counts an amount that has passed checkBudget.
func (s *State) chargeBudget(owner *sponsor, amount uint64) {
	if budget := owner.Budget; s.rules.version >= 5 && budget != nil {
		renewBudget(budget, GetMonth(s.header.TimeMs))
		budget.Spent = addSaturating(budget.Spent, amount)
	}
}

// fundBudgets precedes a settlement's charges, so it also covers a stream that was created without funding.
func (s *State) fundBudgets() {
	month := GetMonth(s.header.TimeMs - 1) // A settlement is dated at the last millisecond of its epoch.
	for _, owner := range s.sponsors.elements {
		budget := owner.Budget
		if budget == nil {
			continue
		}
		renewBudget(budget, month)
		if available := min(subtractSaturating(budget.MonthlyLimit, budget.Spent), s.balances[identity.PublicKey(owner.Key)]); available > 0 {
			s.fundStreams(owner, available)
		}
	}
}

// fundStreams gives each live stream the same fraction of what it lacks, so that all deposits run out together. A closed
// stream returns the excess in the same settlement, which also updates the positions' loads.
func (s *State) fundStreams(owner *sponsor, available uint64) {
	epochMs, amounts := uint64(s.parameters.EpochMs), make([]uint64, len(owner.streamIDs))
	visitInParallel(owner.streamIDs, func(index int, id protocol.StreamID) {
		if owned := lookUp(s.streams, id); owned.isLive() {
			target := scaleSaturating(owned.Record.Settings.PayPerEpoch, epochMs+uint64(owner.Budget.RunwayMs), epochMs)
			amounts[index] = subtractSaturating(min(target, s.supply), owned.Record.Deposit)
		}
	})
	var totalDeficit uint64
	for _, deficit := range amounts {
		totalDeficit = addSaturating(totalDeficit, deficit)
	}
	total := min(available, totalDeficit)
	if total == 0 {
		return
	}
	var cumulativeDeficit, funded uint64
	for index, deficit := range amounts {
		cumulativeDeficit = addSaturating(cumulativeDeficit, deficit)
		amounts[index] = scaleSaturating(total, cumulativeDeficit, totalDeficit) - funded
		funded += amounts[index]
	}
	visitInParallel(owner.streamIDs, func(index int, id protocol.StreamID) { lookUp(s.streams, id).addDeposit(amounts[index]) })
	s.balances[identity.PublicKey(owner.Key)] -= total
	owner.Budget.Spent += total
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_BUDGET_FUNDING, total, newBalanceHolding(owner.Key), newDepositHolding(owner, 0))
}
