package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// localAccount renews a peer's budget. The peers are too many to charge the ledger, so each has a share of its own deliveries.
type localAccount struct {
	rules.AuditAccount[float64]
	// The budget leaves up to reserve of the window. Going into debt by overdraft still keeps within the window.
	reserve, overdraft float64
	// tickAt is the end of the last tick.
	tickAt time.Time
}

// renewBudget takes the messages that the deliveries of the last epoch length earn. A process that starts after the first
// epoch may replace one that has spent its budget, so it starts with half.
func (a *localAccount) renewBudget(now time.Time, funds *budget, status *apiv1.NetworkStatus, earned float64, epochLength time.Duration) {
	capacity := earned * (1 - float64(status.GetUnbudgetedDeliveriesPerEpoch())/float64(max(1, status.GetDeliveriesPerEpoch())))
	if a.tickAt.IsZero() {
		if a.tickAt = now; status.GetEpoch() > 1 {
			a.ChargeMessages(capacity/2, 0)
		}
	}
	spent := max(0, funds.getSpent())
	a.ChargeMessages(spent, 0)
	for tickLength := epochLength / rules.AccountTicksPerEpoch; now.Sub(a.tickAt) >= tickLength; a.tickAt = a.tickAt.Add(tickLength) {
		a.EndTick(capacity)
	}
	windowBalance := a.GetWindowBalance(capacity)
	balance := min(a.GetBalance(capacity), windowBalance-min(capacity, a.reserve))
	funds.renewBalance(capacity, balance, spent)
	a.overdraft = windowBalance - balance
}
