package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
)

func (r *run) checkHonestRelays(violations, faultDependent findings) {
	var slashes, ejections, suspensions, drained, underpayments, deductions, overpayments []string
	for _, index := range r.listHonestRelays() {
		outcome := r.Ledger.Relays[index]
		name := fmt.Sprintf("honest relay %d (process %s)", outcome.ID, r.plan.Processes[plan.RoleRelay][index].GetName())
		minPay := minHonestPayRatio*outcome.AvailablePay - outcome.PayTolerance
		switch minKeptPay := minPay - outcome.PartitionedPay - r.sumLiarLimits(outcome.ID); {
		case outcome.SlashedAmount > 0:
			slashes = append(slashes, fmt.Sprintf("P2: %s was slashed by %d", name, outcome.SlashedAmount))
		case outcome.EjectedAt != nil:
			if !r.exceedsPermittedOutage(index) {
				ejections = append(ejections, fmt.Sprintf("P8: %s was ejected at %.1f s", name, outcome.EjectedAt.Seconds()))
			}
		case float64(outcome.Pay+outcome.DeductedPay) < minPay:
			underpayments = append(underpayments, fmt.Sprintf("P8: %s was paid %d for available time worth %.0f", name, outcome.Pay+outcome.DeductedPay, outcome.AvailablePay))
		case float64(outcome.Pay) < minKeptPay:
			deductions = append(deductions, fmt.Sprintf("P8: %s kept %d after deductions of %d, for available time worth %.0f", name, outcome.Pay, outcome.DeductedPay, outcome.AvailablePay))
		}
		// A suspended relay holds no stream, so the comparison of its pay cannot show a wrong suspension.
		if outcome.UnexplainedSuspensionCount > 0 {
			suspensions = append(suspensions, fmt.Sprintf("P8: %s was suspended although it had been available", name))
		}
		if slices.ContainsFunc(outcome.MaintenanceTimes, func(at time.Duration) bool {
			bucketIndex, isInTrafficTime := r.plan.Buckets.FindIndex(at)
			return isInTrafficTime && slices.Contains(r.selectBuckets(r.isPromised).removeDisturbed(index).indexes, bucketIndex)
		}) {
			suspensions = append(suspensions, fmt.Sprintf("P8: %s entered maintenance although its link had no fault", name))
		}
		if stake := r.plan.Pool.Relays[index].Stake; float64(min(int64(outcome.LostDeposits), -outcome.CaseGain)) > maxLostDepositFraction*float64(stake) {
			drained = append(drained, fmt.Sprintf("P5: %s lost deposits of %d from a stake of %d", name, outcome.LostDeposits, stake))
		}
		if float64(outcome.Pay) > outcome.AssignedPay/minHonestPayRatio+outcome.PayTolerance && r.ExportSummary != "" {
			overpayments = append(overpayments, fmt.Sprintf("P6: %s was paid %d for assigned time worth %.0f", name, outcome.Pay, outcome.AssignedPay))
		}
	}
	violations.addFindings(slashes)
	for _, messages := range [][]string{ejections, suspensions, drained, underpayments, deductions, overpayments} {
		faultDependent.addFindings(messages)
	}
}

// sumLiarLimits returns the most that lying accounts may withhold from a relay: one limit for each receipt against it.
func (r *run) sumLiarLimits(relayID protocol.RelayID) float64 {
	return float64(r.plan.Audience.GetWithholdingLimit()) * float64(r.Counters[record.GetFalseReceiptCounter(relayID)])
}
