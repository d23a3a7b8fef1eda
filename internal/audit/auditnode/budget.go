package auditnode

import (
	"context"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
)

// settleBudget delays the answer of a failure by a tick, because the core repeats the request at once.
func (a *auditor) settleBudget(ctx context.Context, request audit.SettleBudget) audit.BudgetSettled {
	allowance, err := a.chargeAndReadAllowance(ctx, request.Charge)
	if err != nil {
		a.Logger.Debug("cannot settle the audit budget", "error", err)
		_ = retry.Sleep(ctx, traffic.GetTickInterval(a.epochLength)) // The end of ctx also ends the core.
		return audit.BudgetSettled{Request: request, HasFailed: true}
	}
	return audit.NewBudgetSettled(request, allowance, countOwnShards(a.View.GetSnapshot()))
}

func (a *auditor) chargeAndReadAllowance(ctx context.Context, charge *apiv1.ChargeAuditBudget) (*apiv1.AuditAllowance, error) {
	ctx, cancel := context.WithTimeout(ctx, max(a.epochLength, submitTimeout))
	defer cancel()
	if charge != nil {
		a.meter.addMessages(kindTransaction, 2)
		if _, err := a.Client.Submit(ctx, a.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ChargeAuditBudget{ChargeAuditBudget: charge}}); err != nil {
			return nil, err
		}
	}
	return a.Client.GetAuditAllowance(ctx, protocol.SponsorID(a.View.GetSnapshot().GetOwnSponsor().GetId()))
}
