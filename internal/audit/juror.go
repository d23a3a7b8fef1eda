package audit

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// observedLossMissCount is the number of first-hand misses at which a juror states that it observed loss.
	observedLossMissCount = 2
	// briefSampleCount is the size of the re-audit that accompanies evidence already on the ledger.
	briefSampleCount = 70
	// A juror with more than fastJuryMessages samples faster than it could for its whole period, and convicts sooner.
	fastJuryMessages = 700
	// briefPeriodCount times its planned duration is allowed to it, because its tickets or handshakes may be slow.
	briefPeriodCount = 3
	// minAnsweredCount is the fewest answered samples that support an acquittal.
	minAnsweredCount = 5
	// unavailableRunLength is the number of final consecutive failures that means "unavailable now".
	unavailableRunLength = 3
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
	// excusedUntil ends the outage for which an earlier jury suspended the accused.
	excusedUntil protocol.Timestamp
	isScreening  bool
}

// getSentinelFinding returns what the case's sentinel records prove, or FINDING_UNSPECIFIED.
func getSentinelFinding(courtCase *apiv1.Case) apiv1.Finding {
	finding := apiv1.Finding_FINDING_UNSPECIFIED
	for _, evidence := range courtCase.GetSentinelEvidence() {
		if float64(evidence.GetRecord().GetSamples().GetLogEvidenceMillis())/1000 < -math.Log(SentinelTail) {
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
		isScreening: panel.GetKind() == apiv1.PanelKind_PANEL_KIND_SCREENING,
	}
	isAvailabilityCase := duty.Case.GetCharge() == apiv1.Charge_CHARGE_UNAVAILABLE
	if duty.Case.GetAbsenceEvidence() != nil && juror.establishedFinding == apiv1.Finding_FINDING_UNSPECIFIED {
		juror.establishedFinding = apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
	}
	if duty.Case.GetPriorSuspensionCount() > 0 {
		juror.excusedUntil = protocol.Timestamp(duty.Case.GetFirstSuspensionAtMs()).Add(GetOutageAllowance(epochLength))
	}
	design := newSamplingDesign(epochLength, target, 0, 1)
	messageBudget := float64(panel.GetSeatMessageBudget())
	var auditPlan plan
	switch {
	case juror.establishedFinding != apiv1.Finding_FINDING_UNSPECIFIED:
		auditPlan = planBriefAudit(epochLength, juror.establishedFinding)
		duty.Deadline = min(duty.Deadline, now.Add(briefPeriodCount*auditPlan.availability.maxDuration+max(epochLength/60, 3*time.Second)))
	case juror.isScreening:
		auditPlan = planScreening(epochLength, duty.Deadline.Sub(now), messageBudget, isAvailabilityCase)
	default:
		messageBudget *= float64(min(duty.SeatCount, maxTailExponent))
		auditPlan = planJuryAudit(epochLength, duty, now, messageBudget, isAvailabilityCase)
	}
	auditPlan.deadline, auditPlan.expectsConcealment = duty.Deadline, claimsConcealment(duty.Case)
	juror.Audit = newAudit(protocol.RelayID(duty.Case.GetAccusedId()), auditPlan, design, newFixedBudget(messageBudget), now, random)
	return juror
}

// planBriefAudit looks for first-hand confirmation of evidence that is already on the ledger.
func planBriefAudit(epochLength time.Duration, finding apiv1.Finding) plan {
	duration := max(epochLength/120, 1500*time.Millisecond)
	samplesPerEpoch := briefSampleCount * float64(epochLength) / float64(duration)
	brief := plan{epochLength: epochLength, availability: availabilityRule{
		samplesPerEpoch: samplesPerEpoch / 5, idleSamplesPerEpoch: samplesPerEpoch / 5,
		fixedThreshold: unavailableRunLength, maxDuration: duration, quietPeriod: duration,
		startsAtOnce: finding != apiv1.Finding_FINDING_GUILTY,
	}}
	if finding == apiv1.Finding_FINDING_GUILTY {
		brief.loss = lossRule{
			samplesPerEpoch: samplesPerEpoch, fixedThreshold: observedLossMissCount, maxDuration: briefPeriodCount * duration,
			initialCredit: briefSampleCount, maxCredit: briefSampleCount,
		}
	}
	return brief
}

// planScreening decides only whether a jury is worth its traffic, so it needs no small tail.
func planScreening(epochLength, duration time.Duration, messageBudget float64, isAvailabilityCase bool) plan {
	samplesPerEpoch := messageBudget / TypicalSampleCost * float64(epochLength) / float64(max(duration, time.Millisecond))
	screening := plan{epochLength: epochLength, availability: availabilityRule{
		samplesPerEpoch: samplesPerEpoch / 2, idleSamplesPerEpoch: samplesPerEpoch / 2, fixedThreshold: 2,
		maxDuration: duration, quietPeriod: duration, startsAtOnce: isAvailabilityCase,
	}}
	if !isAvailabilityCase {
		screening.loss = lossRule{
			samplesPerEpoch: 2 * samplesPerEpoch, fixedThreshold: observedLossMissCount, maxDuration: duration,
			initialCredit: 40, creditPerMiss: 30, maxCredit: 70,
		}
	}
	return screening
}

// planJuryAudit spreads the budget over the panel's duration, at least one epoch. A repeat case has a later
// deadline, so it samples more slowly, and it continues after a clean start.
func planJuryAudit(epochLength time.Duration, duty Duty, now protocol.Timestamp, messageBudget float64, isAvailabilityCase bool) plan {
	duration, tail := duty.Deadline.Sub(now), GetJurorTail(duty.SeatCount)
	evenSamplesPerEpoch := messageBudget / TypicalSampleCost * float64(epochLength) / float64(max(duration, epochLength))
	samplesPerEpoch, witnessedPerEpoch := evenSamplesPerEpoch*min(max(messageBudget/fastJuryMessages, 1), 2), evenSamplesPerEpoch*0.6
	jury := plan{
		epochLength: epochLength,
		loss: lossRule{
			samplesPerEpoch: samplesPerEpoch, idleSamplesPerEpoch: evenSamplesPerEpoch / 4, tail: tail, maxDuration: duration,
			initialCredit: 80, creditPerMiss: 40, maxCredit: 200,
			quietPeriod: time.Duration(duty.Case.GetPriorCaseCount()) * epochLength / 2,
		},
		availability: availabilityRule{
			samplesPerEpoch: witnessedPerEpoch, idleSamplesPerEpoch: witnessedPerEpoch / 2, tail: tail,
			maxDuration: duration, quietPeriod: epochLength * 2 / 3, startsAtOnce: isAvailabilityCase,
		},
	}
	if isAvailabilityCase {
		jury.loss.initialCredit, jury.loss.quietPeriod = 20, 0
	}
	return jury
}

// GetBallot returns the vote that the samples support. It is final once the audit is done.
func (j *JurorAudit) GetBallot() *apiv1.CastVote {
	return &apiv1.CastVote{
		CaseId: j.caseID, PanelIndex: uint32(j.panelIndex), Finding: j.getFinding(),
		ObservedLoss: j.missCount >= observedLossMissCount, Samples: j.GetSummary(),
	}
}

func (j *JurorAudit) getFinding() apiv1.Finding {
	isUnavailableNow := j.availability.failureRun >= unavailableRunLength
	if j.establishedFinding != apiv1.Finding_FINDING_UNSPECIFIED {
		if j.answeredCount == 0 && !j.design.isEmpty() && j.establishedFinding == apiv1.Finding_FINDING_GUILTY {
			return apiv1.Finding_FINDING_ABSTAIN
		}
		return j.establishedFinding
	}
	switch {
	case j.loss.isPositive:
		return apiv1.Finding_FINDING_GUILTY
	case !j.isScreening && (j.availability.isPositive || isUnavailableNow && j.availability.lastFailureAt > j.excusedUntil):
		return apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
	case j.availability.isPositive || isUnavailableNow:
		return apiv1.Finding_FINDING_UNAVAILABLE
	case j.answeredCount >= minAnsweredCount || j.design.isEmpty():
		return apiv1.Finding_FINDING_INNOCENT
	default:
		return apiv1.Finding_FINDING_ABSTAIN
	}
}
