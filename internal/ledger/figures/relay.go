package figures

import (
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
