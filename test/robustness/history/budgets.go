package history

import apiv1 "github.com/streamjury/streamjury/api/v1"

// BudgetRead is everything that holds the money of a sponsor with a budget, between two settlements. That sponsor funds no stream itself.
type BudgetRead struct {
	// Endowment is the sum of the transfers to the sponsor, less its fees.
	Endowment, Balance uint64
	Budget             *apiv1.Budget
	Streams            []*apiv1.Stream
}

// checkBudgets applies to a run within one UTC month, in which the limit only rises.
func checkBudgets(h *History, report reportFunc) {
	for index, read := range h.BudgetReads {
		var netFunding uint64
		for _, stream := range read.Streams {
			if netFunding += stream.GetTotalFunded() - stream.GetRefund(); stream.GetTotalFunded() != stream.GetDeposit()+stream.GetTotalPaid()+stream.GetRefund() {
				report("read %d has the stream {%v}, expected total_funded = deposit + total_paid + refund", index, stream)
			}
		}
		if netFunding != read.Budget.GetSpent() || netFunding > read.Budget.GetMonthlyLimit() || netFunding+read.Balance != read.Endowment {
			report("read %d has a net funding of %d, a balance of %d of %d, and the budget {%v}", index, netFunding, read.Balance, read.Endowment, read.Budget)
		}
	}
}
