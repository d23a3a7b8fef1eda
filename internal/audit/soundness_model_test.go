package audit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// faultCondition returns the probability of a fault on stream at epochs after testStart.
type faultCondition func(epochs float64, stream protocol.StreamID) float64

func (c faultCondition) drawFault(epochs float64, stream protocol.StreamID, random *rand.Rand) bool {
	return c != nil && random.Float64() < c(epochs, stream)
}

// honestRelay models an accused message by message, and classifies samples as package covert does.
type honestRelay struct {
	target *apiv1.AuditTarget
	// drop, delay and stall apply to a message; refuse applies to both ends of a window. Each may be nil.
	drop, delay, stall, refuse faultCondition
	// rateFactor is the true message rate over the rate in target; 0 means 1.
	rateFactor float64
	// laterTarget, unless nil, is the ledger's AuditTarget from just after the start of the first audit.
	laterTarget *apiv1.AuditTarget
	// networkDeliveries per epoch set the sentinel's budget; 0 means fullScaleDeliveries.
	networkDeliveries float64
}

// newUniformTarget returns streamCount streams with 2 subscribers each, and 50 deliveries per second in total.
func newUniformTarget(streamCount int) *apiv1.AuditTarget {
	target := &apiv1.AuditTarget{Relay: &apiv1.RelayEndpoint{RelayId: uint32(accusedID)}}
	for index := range streamCount {
		target.Streams = append(target.Streams, &apiv1.AuditStream{
			StreamId: uint32(index + 1), SponsorId: 1, MessagesPerEpoch: uint64(15_000 / streamCount), SubscriberCount: 2,
		})
	}
	return target
}

// newIntervalCondition is 1 in each [start, end) pair of bounds, in epochs.
func newIntervalCondition(bounds ...float64) faultCondition {
	return func(epochs float64, _ protocol.StreamID) float64 {
		return float64(sort.Search(len(bounds), func(index int) bool { return bounds[index] > epochs }) % 2)
	}
}

// newBurstCondition is 1 for HonestLossFraction of each epoch, from phase on.
func newBurstCondition(phase float64) faultCondition {
	return newIntervalCondition(phase, phase+HonestLossFraction, phase+1, phase+1+HonestLossFraction, phase+2, phase+2+HonestLossFraction)
}

func newConstantCondition(probability float64) faultCondition {
	return func(float64, protocol.StreamID) float64 { return probability }
}

func newStreamCondition(faultyStream protocol.StreamID) faultCondition {
	return func(_ float64, stream protocol.StreamID) float64 {
		if stream == faultyStream {
			return 1
		}
		return 0
	}
}

func convertToEpochs(instant protocol.Timestamp) float64 {
	return float64(instant.Sub(testStart)) / float64(testEpoch)
}

// takeSample returns the result of request and the time at which the driver records it.
func (r *honestRelay) takeSample(request SampleRequest, random *rand.Rand) (SampleResult, protocol.Timestamp) {
	startAt, endAt := request.OpenedAt.Add(request.Age), request.OpenedAt.Add(request.Age+request.Duration)
	if r.refuse.drawFault(convertToEpochs(request.OpenedAt), request.Stream, random) {
		return SampleResult{Outcome: OutcomeUnavailable, IsDeclared: true, Cost: SampleOverhead}, request.OpenedAt.Add(200 * time.Millisecond)
	} else if r.refuse.drawFault(convertToEpochs(endAt), request.Stream, random) {
		return SampleResult{Outcome: OutcomeUnavailable, Cost: SampleOverhead}, endAt
	}
	windowEpochs := float64(request.Duration) / float64(testEpoch)
	meanCount := float64(r.target.Streams[request.StreamIndex].MessagesPerEpoch) * max(1, r.rateFactor) * windowEpochs
	result := SampleResult{Outcome: OutcomeServed, Cost: SampleOverhead}
	for range int(distuv.Poisson{Lambda: meanCount, Src: random}.Rand()) {
		result.Cost++
		switch epochs := convertToEpochs(startAt) + windowEpochs*random.Float64(); {
		case r.stall.drawFault(epochs, request.Stream, random):
			result.BehindCount, result.IsDeclared = result.BehindCount+1, true
		case r.drop.drawFault(epochs, request.Stream, random):
			result.MissedCount++
		case r.delay.drawFault(epochs, request.Stream, random):
			result.BehindCount++
		default:
			result.DeliveredCount++
		}
	}
	wasStalled := r.stall.drawFault(convertToEpochs(startAt), request.Stream, random) || r.stall.drawFault(convertToEpochs(endAt), request.Stream, random)
	switch {
	case result.MissedCount > 0:
		result.Outcome, result.BehindCount, result.IsDeclared = OutcomeMissed, 0, false
	case result.BehindCount > 0, wasStalled && !request.Witnessed:
		result.Outcome, result.DeliveredCount, endAt = OutcomeUnavailable, 0, endAt.Add(2*time.Second)
	case wasStalled && result.DeliveredCount == 0:
		result.Outcome = OutcomeInconclusive
	}
	return result, endAt
}

type queuedResult struct {
	request  SampleRequest
	result   SampleResult
	recordAt protocol.Timestamp
}

// auditDriver runs one Audit in virtual time, with exact opening and recording times.
type auditDriver struct {
	audit   *Audit
	accused *honestRelay
	random  *rand.Rand
	// queue ascends by recordAt.
	queue []queuedResult
}

// runUntil processes every event from now up to endAt, and calls afterRecord after each result.
func (d *auditDriver) runUntil(now, endAt protocol.Timestamp, afterRecord func()) {
	for now < endAt && !d.audit.IsDone() {
		for request, isDue := d.audit.Poll(now); isDue; request, isDue = d.audit.Poll(now) {
			result, recordAt := d.accused.takeSample(request, d.random)
			index := sort.Search(len(d.queue), func(index int) bool { return d.queue[index].recordAt > recordAt })
			d.queue = slices.Insert(d.queue, index, queuedResult{request, result, recordAt})
		}
		if now = d.audit.GetNextTime(); len(d.queue) > 0 && d.queue[0].recordAt <= min(now, endAt) {
			next := d.queue[0]
			now, d.queue = next.recordAt, d.queue[1:]
			if d.accused.laterTarget != nil && next.result.Outcome != OutcomeServed {
				d.audit.UpdateTarget(d.accused.laterTarget)
			}
			d.audit.Record(now, next.request, next.result)
			afterRecord()
		}
	}
}

// getSentinelLogEvidence returns the highest log evidence of a sentinel's audits in three epochs. Lying subscribers
// report loss and an outage throughout, which maximizes the sampling rates.
func (r *honestRelay) getSentinelLogEvidence(seed int) (maxLogEvidence float64) {
	const reviewInterval = testEpoch / reviewsPerEpoch
	random := newRandom(seed)
	sentinel := NewSentinel(testEpoch, 1, random)
	sentinel.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: cmp.Or(r.networkDeliveries, fullScaleDeliveries)})
	addReports(sentinel, testStart, 0, 100, departure)
	var driver *auditDriver
	target := r.target
	for step := range maxEvidenceEpochs * reviewsPerEpoch {
		now := testStart.Add(time.Duration(step) * reviewInterval)
		if step%10 == 0 {
			addReports(sentinel, now, 100+step, 5, departure)
			addReports(sentinel, now, 105+step, 5, Report{Unavailable: true})
		}
		if _, isSelected := sentinel.SelectSuspect(now); isSelected {
			if started := sentinel.StartAudit(now, accusedID, target); started != nil {
				driver, target = &auditDriver{audit: started, accused: r, random: random}, cmp.Or(r.laterTarget, target)
			}
		}
		if driver == nil {
			continue
		}
		policy := sentinel.relaysByID[accusedID].policy
		driver.runUntil(now, now.Add(reviewInterval), func() { maxLogEvidence = max(maxLogEvidence, policy.getLogEvidence()) })
		if driver.audit.IsDone() {
			if _, isPositive := sentinel.FinishAudit(now.Add(reviewInterval), driver.audit); isPositive {
				break
			}
			driver = nil
		}
	}
	return maxLogEvidence
}

// getJurorLogEvidence returns the highest log evidence of a juror with one seat, in a case with charge.
func (r *honestRelay) getJurorLogEvidence(seed int, charge apiv1.Charge) float64 {
	random := newRandom(seed)
	duty := Duty{Case: newCase(apiv1.PanelKind_PANEL_KIND_FIRST_JURY, charge), SeatCount: 1, Deadline: testStart.Add(2 * testEpoch)}
	juror := NewJurorAudit(testEpoch, duty, r.target, testStart, random)
	driver := auditDriver{audit: juror.Audit, accused: r, random: random}
	driver.runUntil(testStart, Never, func() {})
	return max(juror.jury.lossLogEvidence, juror.jury.failureLogEvidence)
}
