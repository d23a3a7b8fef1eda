package audit

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// samplingPolicy decides the samples and the result of a peer's or juror's Audit. It takes one series of samples,
// each of which tests both loss and availability.
type samplingPolicy interface {
	// getRate returns the samples per epoch, or 0 once the policy needs no further sample. It may change only
	// through recordSample and prepareSample, because each change draws the next opening time again.
	getRate(audit *Audit) float64
	// getEndTime returns the time after which no sample opens.
	getEndTime() protocol.Timestamp
	prepareSample(audit *Audit, request *SampleRequest)
	recordSample(audit *Audit, now protocol.Timestamp, request SampleRequest, result SampleResult)
	// getCharge returns what the samples prove, or CHARGE_UNSPECIFIED.
	getCharge() apiv1.Charge
	discardFailures()
	completeSummary(summary *apiv1.SampleSummary)
}

func (a *Audit) getNextPolicyTime() protocol.Timestamp {
	next := min(a.plan.deadline, a.policyArrivals.getNextTime())
	if endTime := a.plan.policy.getEndTime(); endTime > a.now {
		next = min(next, endTime)
	}
	return next
}

func (a *Audit) preparePolicySample(request *SampleRequest) {
	request.samplesPerEpoch = a.policyArrivals.ratePerMs * float64(a.plan.epochLength.Milliseconds())
	a.policyArrivals.advance(a.now, a.random)
	a.plan.policy.prepareSample(a, request)
}

// updatePolicy ends the audit or sets its rate. A Record always follows while samples are pending.
func (a *Audit) updatePolicy() {
	policy := a.plan.policy
	rate := policy.getRate(a)
	if a.now >= policy.getEndTime() || a.budget.getBalance(a.now) <= 0 || a.pendingCount >= maxPendingSamples {
		rate = 0
	}
	a.isDone = policy.getCharge() != apiv1.Charge_CHARGE_UNSPECIFIED || a.now >= a.plan.deadline || (rate == 0 && a.pendingCount == 0)
	a.policyArrivals.setRate(a.now, a.plan.epochLength, rate, a.random)
}
