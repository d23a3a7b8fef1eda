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
	getRate() float64
	// getEndTime returns the time after which no sample opens.
	getEndTime() protocol.Timestamp
	// prepareSample may set the variant and windowFactor of a sample that is about to open.
	prepareSample(audit *Audit, request *SampleRequest)
	recordSample(audit *Audit, now protocol.Timestamp, request SampleRequest, result SampleResult)
	// getCharge returns what the samples prove, or CHARGE_UNSPECIFIED.
	getCharge() apiv1.Charge
	discardFailures()
	completeSummary(summary *apiv1.SampleSummary)
}

// getTrafficGrowth returns the factor, at least 1, by which UpdateTarget has raised the loss allowance.
func (a *Audit) getTrafficGrowth() float64 { return a.loss.trafficGrowth }

func (a *Audit) getNextPolicyTime() protocol.Timestamp {
	next := min(a.plan.deadline, a.policyArrivals.getNextTime())
	if endTime := a.plan.policy.getEndTime(); endTime > a.now {
		next = min(next, endTime)
	}
	return next
}

func (a *Audit) pollPolicy() (SampleRequest, bool) {
	if a.policyArrivals.getNextTime() > a.now {
		return SampleRequest{}, false
	}
	stream := a.takeStream(SampleRequest{})
	request := SampleRequest{
		Stream: stream.id, StreamIndex: stream.targetIndex, OpenedAt: a.now, Duration: stream.window, windowFactor: 1,
		samplesPerEpoch: a.policyArrivals.getSamplesPerEpoch(a.plan.epochLength),
	}
	a.policyArrivals.advance(a.now, a.random)
	a.plan.policy.prepareSample(a, &request)
	// Only a recheck changes the stream. Its window holds about as many messages as the drawn one.
	stream.messageRate *= float64(stream.window) / float64(max(1, request.Duration))
	request.Duration = scaleDuration(request.Duration, request.windowFactor)
	request.estimatedCost = a.estimateCost(request, stream)
	a.pendingCount++
	a.budget.spend(request.estimatedCost)
	return request, true
}

// updatePolicy ends the audit or sets its rate. A Record always follows while samples are pending.
func (a *Audit) updatePolicy() {
	policy := a.plan.policy
	rate := policy.getRate()
	if a.now >= policy.getEndTime() || a.budget.getBalance(a.now) <= 0 || a.pendingCount >= maxPendingSamples {
		rate = 0
	}
	a.isDone = policy.getCharge() != apiv1.Charge_CHARGE_UNSPECIFIED || a.now >= a.plan.deadline || (rate == 0 && a.pendingCount == 0)
	a.policyArrivals.setRate(a.now, a.plan.epochLength, rate, a.random)
}
