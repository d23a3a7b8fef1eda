package figures

import (
	"fmt"
	"strconv"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// ExplainEarning returns a phrase for each reason why the epoch paid the relay more or less than its positions offer.
func ExplainEarning(earning *apiv1.Earning) []string {
	return Notation{FormatAmount: func(amount any) string { return fmt.Sprint(amount) }, QuoteName: strconv.Quote}.ExplainEarning(earning)
}

// Notation writes the amounts and the streams' names in a reason.
type Notation struct {
	FormatAmount func(amount any) string
	QuoteName    func(name string) string
}

// ExplainEarning is the function of that name in n.
func (n Notation) ExplainEarning(earning *apiv1.Earning) (reasons []string) {
	addReason := func(applies bool, format string, arguments ...any) {
		if applies {
			reasons = append(reasons, fmt.Sprintf(format, arguments...))
		}
	}
	addReason(earning.EjectionVerdict == apiv1.Verdict_VERDICT_EJECTED, "ejected in this epoch")
	addReason(earning.EjectionVerdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, "ejected and slashed in this epoch, so its pay stayed in the streams' deposits")
	addReason(earning.IsAfterEjection, "ejected in an earlier epoch")
	unpaidMs, causes := earning.Payment.GetUnpaidMs(), earning.Payment.GetCauses()
	addReason(unpaidMs > 0 && causes == nil, "without keepalives, suspended or in maintenance for %v", convertMs(unpaidMs))
	addReason(causes.GetSilentMs() > 0, "without keepalives for %v", convertMs(causes.GetSilentMs()))
	addReason(causes.GetSuspendedMs() > 0, "suspended for %v", convertMs(causes.GetSuspendedMs()))
	addReason(causes.GetMaintenanceMs() > 0, "in maintenance for %v", convertMs(causes.GetMaintenanceMs()))
	addReason(causes.GetBackPaidMs() > 0, "includes back pay for %v of earlier epochs", convertMs(causes.GetBackPaidMs()))
	carriedMs := earning.Payment.GetCarriedUnpaidMs()
	addReason(carriedMs > 0, "without keepalives for %v before this epoch, which no earlier unpaid time includes", convertMs(carriedMs))
	addReason(carriedMs < 0, "includes the pay for %v that an earlier epoch listed as unpaid", convertMs(-carriedMs))
	undecidedMs := earning.Payment.GetUndecidedMs()
	addReason(undecidedMs > 0, "keepalive overdue for %v, which a later epoch pays or leaves unpaid", convertMs(undecidedMs))
	addReason(earning.UnobservedMs > 0, "ledger down for %v", convertMs(earning.UnobservedMs))
	for index, reduction := range earning.Reductions {
		reasons = append(reasons, n.explainReduction(reduction, index > 0))
	}
	addReason(earning.UnderfundedStreamCount > 0, "%d of %d streams underfunded", earning.UnderfundedStreamCount, earning.PayingStreamCount)
	addReason(earning.Abridged, "settlement too large to list the relay's streams")
	addReason(earning.Payment.GetAmount() == 0 && len(reasons) == 0, "no paid position")
	for _, deduction := range earning.Deductions {
		amount, count := n.FormatAmount(deduction.Amount), deduction.Claim.GetReceiptCount()
		addReason(deduction.SponsorId == 0, "%s deducted for downtime in case %d", amount, deduction.CaseId)
		addReason(deduction.Cause == apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, "%s withheld by sponsor %d on %d receipts", amount, deduction.SponsorId, count)
		addReason(deduction.Cause == apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS, "%s withheld by sponsor %d on %d path faults", amount, deduction.SponsorId, count)
	}
	addReason(earning.CourtLevy > 0, "%s levied for jurors' fees", n.FormatAmount(earning.CourtLevy))
	addReason(earning.ForfeitedAmount > 0, "%s forfeited by the ejection", n.FormatAmount(earning.ForfeitedAmount))
	return reasons
}

// explainCause returns a clause that follows the name of a stream.
func explainCause(cause apiv1.ReductionCause) string {
	return map[apiv1.ReductionCause]string{
		apiv1.ReductionCause_REDUCTION_CAUSE_CLOSED:        "which closed",
		apiv1.ReductionCause_REDUCTION_CAUSE_UNDERFUNDED:   "whose deposit ran out",
		apiv1.ReductionCause_REDUCTION_CAUSE_LOWER_PAY:     "which lowered the pay of a position",
		apiv1.ReductionCause_REDUCTION_CAUSE_POSITION_LOST: "in which the relay lost its position",
	}[cause]
}

func (n Notation) explainReduction(reduction *apiv1.PayReduction, followsNamedStream bool) string {
	text := n.FormatAmount(reduction.Amount) + " less than in the previous epoch from "
	switch {
	case reduction.StreamId != 0 && reduction.Amount == 0:
		text = "reduced pay from "
		fallthrough
	case reduction.StreamId != 0:
		return fmt.Sprintf("%sstream %s, %s", text, n.QuoteName(reduction.StreamName), explainCause(reduction.Cause))
	case followsNamedStream:
		text += n.FormatAmount(reduction.StreamCount) + " other stream"
	default:
		text += n.FormatAmount(reduction.StreamCount) + " stream"
	}
	if reduction.StreamCount != 1 {
		text += "s"
	}
	if reduction.Cause == apiv1.ReductionCause_REDUCTION_CAUSE_BACK_PAY {
		text += ", as that epoch included back pay"
	}
	return text
}

func convertMs(durationMs int64) time.Duration { return time.Duration(durationMs) * time.Millisecond }
