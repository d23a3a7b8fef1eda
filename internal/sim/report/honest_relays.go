package report

import (
	"fmt"

	"github.com/streamjury/streamjury/internal/sim/plan"
)

func (r *run) checkHonestRelays(violations, faultDependent findings) {
	var slashes, ejections, suspensions, drained, underpayments, deductions, overpayments []string
	var excessDeductions float64
	for _, index := range r.listHonestRelays() {
		outcome := r.Ledger.Relays[index]
		name := fmt.Sprintf("honest relay %d (process %s)", outcome.ID, r.plan.Processes[plan.RoleRelay][index].GetName())
		minPay := minHonestPayRatio*outcome.AvailablePay - outcome.PayTolerance
		switch minKeptPay := minPay - outcome.PartitionedPay - r.getPermittedWithholding(index); {
		case outcome.SlashedAmount > 0:
			slashes = append(slashes, fmt.Sprintf("P2: %s was slashed by %d", name, outcome.SlashedAmount))
		case outcome.EjectedAt != nil:
			if !r.exceedsPermittedOutage(index) {
				ejections = append(ejections, fmt.Sprintf("P8: %s was ejected at %.1f s", name, outcome.EjectedAt.Seconds()))
			}
		case float64(outcome.Pay+outcome.DeductedPay) < minPay:
			underpayments = append(underpayments, fmt.Sprintf("P8: %s was paid %d for available time worth %.0f", name, outcome.Pay+outcome.DeductedPay, outcome.AvailablePay))
		case float64(outcome.Pay) < minKeptPay:
			excessDeductions += minKeptPay - float64(outcome.Pay)
			deductions = append(deductions, fmt.Sprintf("P8: %s kept %d after deductions of %d, for available time worth %.0f", name, outcome.Pay, outcome.DeductedPay, outcome.AvailablePay))
		}
		// A suspended relay holds no stream, so the comparison of its pay cannot show a wrong suspension.
		if outcome.UnexplainedSuspensionCount > 0 {
			suspensions = append(suspensions, fmt.Sprintf("P8: %s was suspended although it had been available", name))
		}
		if stake := r.plan.Pool.Relays[index].Stake; float64(min(int64(outcome.LostDeposits), -outcome.CaseGain)) > maxLostDepositFraction*float64(stake) {
			drained = append(drained, fmt.Sprintf("P5: %s lost deposits of %d from a stake of %d", name, outcome.LostDeposits, stake))
		}
		if float64(outcome.Pay) > outcome.AssignedPay/minHonestPayRatio+outcome.PayTolerance && r.ExportSummary != "" {
			overpayments = append(overpayments, fmt.Sprintf("P6: %s was paid %d for assigned time worth %.0f", name, outcome.Pay, outcome.AssignedPay))
		}
	}
	// Lying accounts that are billed may withhold their limits.
	audience := r.plan.Audience
	if excessDeductions > float64(audience.GetWithholdingLimit())*float64(audience.CountBilledLiars()*r.plan.Scenario.CountEpochs()) {
		faultDependent.addFindings(deductions)
	}
	violations.addFindings(slashes)
	for _, messages := range [][]string{ejections, suspensions, drained, underpayments, overpayments} {
		faultDependent.addFindings(messages)
	}
}

// getPermittedWithholding returns the price of an honest relay's own loss. The deductible covers it on average, but
// receipts are drawn at random.
func (r *run) getPermittedWithholding(relayIndex int) float64 {
	if r.plan.Scenario.Subscribers.BilledFraction == 0 {
		return 0
	}
	lossRate := r.plan.Scenario.Relays.LossRate
	if r.plan.Pool.Relays[relayIndex].IsLossy {
		lossRate = r.plan.Scenario.Relays.LossyLossRate
	}
	return withholdingMultiplier * lossRate * r.Ledger.Relays[relayIndex].AvailablePay
}
