package figures

import (
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// SampleDefinition accompanies the counts of an apiv1.SampleSummary.
const SampleDefinition = "A sample can cover many messages and counts once if any is missed, so the counts do not give the share of messages lost."

// GetRelay returns a copy of the relay's record with its pay releases, or nil for an unknown id.
func GetRelay(ledger *state.State, id protocol.RelayID) *apiv1.Relay {
	record := ledger.GetRelay(id)
	if record != nil {
		record.PayReleases = ledger.ListPayReleases(id)
	}
	return record
}

// GetCaseLoss takes the accused's present record, and the sum of the deductions that name the case.
func GetCaseLoss(record *apiv1.Case, accused *apiv1.Relay, downtimePay uint64) *apiv1.CaseLoss {
	loss := &apiv1.CaseLoss{SlashedStake: record.SlashedAmount, ForfeitedBond: record.ForfeitedBond, DowntimePay: downtimePay}
	if court.IsEjection(record.Verdict) { // A relay is ejected once, so all of its forfeited pay is this case's.
		loss.ForfeitedPay = accused.GetForfeitedPay()
	}
	loss.Total = loss.SlashedStake + loss.ForfeitedBond + loss.ForfeitedPay + loss.DowntimePay
	return loss
}

// MatchesVerdict reports whether a list's verdict filter selects a case with the given verdict.
func MatchesVerdict(filter, verdict apiv1.Verdict) bool {
	return filter == apiv1.Verdict_VERDICT_UNSPECIFIED || filter == verdict || filter == apiv1.Verdict_VERDICT_EJECTED && court.IsEjection(verdict)
}

// AssessQuality compares what auditors saw of a relay with what its subscribers say.
func AssessQuality(quality *apiv1.RelayQuality) apiv1.QualityAssessment {
	switch {
	case 100*quality.FailedSampleCount > rules.AllowedLossPercent*quality.SampleCount:
		return apiv1.QualityAssessment_QUALITY_ASSESSMENT_FAILING
	case quality.WithheldAmount > 0:
		return apiv1.QualityAssessment_QUALITY_ASSESSMENT_DISPUTED
	case quality.ComplaintCount > 0 || quality.ReceiptCount > 0:
		return apiv1.QualityAssessment_QUALITY_ASSESSMENT_COMPLAINTS
	case quality.SampleCount > 0:
		return apiv1.QualityAssessment_QUALITY_ASSESSMENT_CLEAN
	}
	return apiv1.QualityAssessment_QUALITY_ASSESSMENT_UNSAMPLED
}

// MarkEjection marks the earnings from the epoch in which ejection, the case that ejected their relay, was closed.
func MarkEjection(earnings []*apiv1.Earning, ejection *apiv1.Case, calendar Calendar) {
	ejectionEpoch := calendar.GetEpoch(ejection.ClosedAtMs)
	for _, earning := range earnings {
		earning.IsAfterEjection = earning.Epoch > ejectionEpoch
		if earning.Epoch == ejectionEpoch {
			earning.EjectionVerdict = ejection.Verdict
		}
	}
}

// ExplainEarning returns a phrase for each reason why the epoch paid the relay less than its positions offer.
func ExplainEarning(earning *apiv1.Earning) (reasons []string) {
	addReason := func(applies bool, format string, arguments ...any) {
		if applies {
			reasons = append(reasons, fmt.Sprintf(format, arguments...))
		}
	}
	addReason(earning.EjectionVerdict == apiv1.Verdict_VERDICT_EJECTED, "ejected in this epoch")
	addReason(earning.EjectionVerdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, "ejected and slashed in this epoch, so its pay stayed in the streams' deposits")
	addReason(earning.IsAfterEjection, "ejected in an earlier epoch")
	unpaidMs := earning.Payment.GetUnpaidMs()
	addReason(unpaidMs > 0, "without keepalives, suspended or in maintenance for %v", convertMs(unpaidMs))
	carriedMs := earning.Payment.GetCarriedUnpaidMs()
	addReason(carriedMs > 0, "without keepalives for %v before this epoch, which no earlier unpaid time includes", convertMs(carriedMs))
	addReason(carriedMs < 0, "includes the pay for %v that an earlier epoch listed as unpaid", convertMs(-carriedMs))
	undecidedMs := earning.Payment.GetUndecidedMs()
	addReason(undecidedMs > 0, "keepalive overdue for %v, which a later epoch pays or leaves unpaid", convertMs(undecidedMs))
	addReason(earning.UnobservedMs > 0, "ledger down for %v", convertMs(earning.UnobservedMs))
	for _, reduction := range earning.Reductions {
		reasons = append(reasons, explainReduction(reduction))
	}
	addReason(earning.UnderfundedStreamCount > 0, "%d of %d streams underfunded", earning.UnderfundedStreamCount, earning.PayingStreamCount)
	addReason(earning.Abridged, "settlement too large to list the relay's streams")
	addReason(earning.Payment.GetAmount() == 0 && len(reasons) == 0, "no paid position")
	for _, deduction := range earning.Deductions {
		amount, count := deduction.Amount, deduction.Claim.GetReceiptCount()
		addReason(deduction.SponsorId == 0, "%d deducted for downtime in case %d", amount, deduction.CaseId)
		addReason(deduction.Cause == apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, "%d withheld by sponsor %d on %d receipts", amount, deduction.SponsorId, count)
		addReason(deduction.Cause == apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS, "%d withheld by sponsor %d on %d path faults", amount, deduction.SponsorId, count)
	}
	addReason(earning.CourtLevy > 0, "%d levied for jurors' fees", earning.CourtLevy)
	addReason(earning.ForfeitedAmount > 0, "%d forfeited by the ejection", earning.ForfeitedAmount)
	return reasons
}

func convertMs(durationMs int64) time.Duration { return time.Duration(durationMs) * time.Millisecond }
