package audit

import (
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Duty is a juror's part in the current panel of a case.
type Duty struct {
	Case      *apiv1.Case
	SeatCount int
	// Deadline is the latest time at which the ballot must be ready.
	Deadline protocol.Timestamp
}

// JurorAudit is a juror's first-hand audit of the accused.
type JurorAudit struct {
	*Audit
	caseID     uint64
	panelIndex int
	// establishedFinding is what the ledger already proves, through a sentinel's record or the accused's absence.
	establishedFinding apiv1.Finding
	// excusedUntil ends the outage for which an earlier jury suspended the accused, and nextPermittedAt is the earliest
	// start of the next permitted outage.
	excusedUntil, nextPermittedAt protocol.Timestamp
	// jury is nil for a screening seat, and for a juror with an established finding.
	jury *juryPolicy
}

// getSentinelFinding returns what the case's sentinel records prove, or FINDING_UNSPECIFIED.
func getSentinelFinding(courtCase *apiv1.Case) apiv1.Finding {
	finding := apiv1.Finding_FINDING_UNSPECIFIED
	for _, evidence := range courtCase.GetSentinelEvidence() {
		if float64(evidence.GetRecord().GetSamples().GetLogEvidenceMillis())/1000 < sentinelLogEvidence {
			continue
		}
		if evidence.GetRecord().GetCharge() == apiv1.Charge_CHARGE_DROPPING {
			return apiv1.Finding_FINDING_GUILTY
		} else if evidence.GetRecord().GetCharge() == apiv1.Charge_CHARGE_UNAVAILABLE {
			finding = apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
		}
	}
	return finding
}

func claimsConcealment(courtCase *apiv1.Case) bool {
	return slices.ContainsFunc(courtCase.GetFlags(), func(flag *apiv1.Flag) bool {
		return flag.GetAccusation().GetSamples().GetConcealedCount() > 0
	}) || slices.ContainsFunc(courtCase.GetSentinelEvidence(), func(evidence *apiv1.SentinelEvidence) bool {
		return evidence.GetRecord().GetSamples().GetConcealedCount() > 0
	})
}

// NewJurorAudit starts the audit for duty. The case must have a panel.
func NewJurorAudit(epochLength time.Duration, duty Duty, target *apiv1.AuditTarget, now protocol.Timestamp, random *rand.Rand) *JurorAudit {
	panels := duty.Case.GetPanels()
	panel := panels[len(panels)-1]
	juror := &JurorAudit{
		excusedUntil: Never, caseID: duty.Case.GetId(), panelIndex: len(panels) - 1, establishedFinding: getSentinelFinding(duty.Case),
	}
	if duty.Case.GetAbsenceEvidence() != nil && juror.establishedFinding == apiv1.Finding_FINDING_UNSPECIFIED {
		juror.establishedFinding = apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
	}
	if duty.Case.GetPriorSuspensionCount() > 0 {
		suspendedAt, allowance := protocol.Timestamp(duty.Case.GetFirstSuspensionAtMs()), GetOutageAllowance(epochLength)
		juror.excusedUntil, juror.nextPermittedAt = suspendedAt.Add(allowance), suspendedAt.Add(outageIntervalEpochs*epochLength-allowance)
	}
	design := newSamplingDesign(epochLength, target, 0, 1)
	messageBudget := float64(panel.GetSeatMessageBudget())
	auditPlan := plan{epochLength: epochLength, deadline: duty.Deadline, expectsConcealment: claimsConcealment(duty.Case)}
	switch {
	case juror.establishedFinding != apiv1.Finding_FINDING_UNSPECIFIED:
		brief := newBriefPolicy(epochLength, juror.establishedFinding, now)
		auditPlan.policy, auditPlan.deadline = brief, min(duty.Deadline, brief.getDeadline())
	case panel.GetKind() == apiv1.PanelKind_PANEL_KIND_SCREENING:
		auditPlan.policy = newScreeningPolicy(epochLength, duty, now, messageBudget)
	default:
		juror.jury = newJuryPolicy(epochLength, duty, &design, now, messageBudget)
		auditPlan.policy, messageBudget = juror.jury, juror.jury.messageBudget
	}
	juror.Audit = newAudit(protocol.RelayID(duty.Case.GetAccusedId()), auditPlan, design, newFixedBudget(messageBudget), now, random)
	return juror
}

// GetBallot returns the vote that the samples support. It is final once the audit is done.
func (j *JurorAudit) GetBallot() *apiv1.CastVote {
	return &apiv1.CastVote{
		CaseId: j.caseID, PanelIndex: uint32(j.panelIndex), Finding: j.getFinding(),
		ObservedLoss: j.missCount >= observedLossMissCount, Samples: j.GetSummary(),
	}
}

// isOutageRepeated reports whether the current outage is neither the one of an earlier suspension nor late enough to
// be the next permitted one.
func (j *JurorAudit) isOutageRepeated() bool {
	return j.jury.lastFailureAt > j.excusedUntil && max(j.jury.outageStartAt, j.jury.evidence.outages.startAt) < j.nextPermittedAt
}

func (j *JurorAudit) getFinding() apiv1.Finding {
	if j.establishedFinding != apiv1.Finding_FINDING_UNSPECIFIED {
		if j.answeredCount == 0 && !j.design.isEmpty() && j.establishedFinding == apiv1.Finding_FINDING_GUILTY {
			return apiv1.Finding_FINDING_ABSTAIN
		}
		return j.establishedFinding
	}
	charge := j.plan.policy.getCharge()
	isUnavailableNow := j.jury != nil && j.jury.isUnavailableNow()
	switch {
	case charge == apiv1.Charge_CHARGE_DROPPING:
		return apiv1.Finding_FINDING_GUILTY
	case j.jury != nil && charge == apiv1.Charge_CHARGE_UNAVAILABLE, isUnavailableNow && j.isOutageRepeated():
		return apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
	case charge == apiv1.Charge_CHARGE_UNAVAILABLE, isUnavailableNow:
		return apiv1.Finding_FINDING_UNAVAILABLE
	case j.jury != nil && j.jury.isSuspicious():
		// A redraw brings a new budget, whereas an acquittal would cost the flaggers their deposits.
		return apiv1.Finding_FINDING_ABSTAIN
	case j.answeredCount >= minAnsweredCount || j.design.isEmpty():
		return apiv1.Finding_FINDING_INNOCENT
	default:
		return apiv1.Finding_FINDING_ABSTAIN
	}
}
