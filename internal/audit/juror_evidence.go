package audit

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// windowWeights divide a juror's tail among windows that start half an epoch apart.
var windowWeights = [...]float64{0.7, 0.1, 0.2}

// windowValues holds one value for each window.
type windowValues [len(windowWeights)]float64

// jurorEvidence is the test that type evidence describes, with the one scale that suits a juror's budget. It keeps one
// product for misses and one for the failures that no permitted outage explains. Both are at most the product over
// all faults, so together they err with the probability of one.
type jurorEvidence struct {
	epochLength     time.Duration
	startedAt       protocol.Timestamp
	scale           float64
	design          *samplingDesign
	lossLogProducts windowValues
	// excessAllowances estimates the loss allowances that traffic above the reported rates adds.
	excessAllowances   windowValues
	failureLogProducts windowValues
	outages            outageSeries
	// excusableLogProducts holds, for each outage, the failures within GetOutageAllowance of its start.
	excusableLogProducts []windowValues
}

func newJurorEvidence(epochLength time.Duration, design *samplingDesign, scale float64, now protocol.Timestamp) jurorEvidence {
	return jurorEvidence{
		epochLength: epochLength, startedAt: now, scale: scale, design: design,
		outages: outageSeries{epochLength: epochLength},
	}
}

// addToWindows adds increment to each window that had started at openedAt.
func (e *jurorEvidence) addToWindows(values *windowValues, openedAt protocol.Timestamp, increment float64) {
	for index := range min(len(values), 1+int(2*openedAt.Sub(e.startedAt)/e.epochLength)) {
		values[index] += increment
	}
}

func (e *jurorEvidence) addSample(request SampleRequest, result SampleResult) {
	if result.DeliveredCount+result.MissedCount > 0 {
		e.outages.addSuccess(request)
	}
	honestMean := e.design.getSampleMean(request)
	switch {
	case request.IsRecheck: // Its stream is not drawn by the design, so it is no evidence.
	case result.Outcome == OutcomeServed || result.Outcome == OutcomeMissed:
		e.addToWindows(&e.excessAllowances, request.OpenedAt, e.design.getExcessAllowance(request, float64(result.DeliveredCount)))
		e.addToWindows(&e.lossLogProducts, request.OpenedAt, getLogFactor(float64(result.MissedCount), e.scale, honestMean))
	case result.Outcome == OutcomeUnavailable && request.Witnessed:
		logFactor := getLogFactor(e.design.countFailedMessages(request, result), e.scale, honestMean)
		e.addToWindows(&e.failureLogProducts, request.OpenedAt, logFactor)
		if e.outages.addFailure(request, result) {
			e.excusableLogProducts = append(e.excusableLogProducts, windowValues{})
		}
		if e.outages.isExcused(request.OpenedAt) {
			e.addToWindows(&e.excusableLogProducts[len(e.excusableLogProducts)-1], request.OpenedAt, logFactor)
		}
	}
}

// getLogValue returns ln(1/p), where p bounds the probability that an honest relay reaches logProducts by now.
func (e *jurorEvidence) getLogValue(logProducts windowValues, now protocol.Timestamp, trafficGrowth float64) float64 {
	best := math.Inf(-1)
	for index, logProduct := range logProducts {
		allowanceCount := countAllowances(countEpochs(e.startedAt, now, e.epochLength)-float64(index)/2, trafficGrowth, e.excessAllowances[index])
		best = max(best, logProduct-e.scale*allowanceCount+math.Log(windowWeights[index]))
	}
	return best
}

func (e *jurorEvidence) getLossLogValue(now protocol.Timestamp, trafficGrowth float64) float64 {
	return e.getLogValue(e.lossLogProducts, now, trafficGrowth)
}

// getFailureLogValue excuses the excusedOutageCount outages that weigh most in each window.
func (e *jurorEvidence) getFailureLogValue(now protocol.Timestamp, trafficGrowth float64) float64 {
	unexcused, logProducts := e.failureLogProducts, make([]float64, len(e.excusableLogProducts))
	for window := range unexcused {
		for index, outage := range e.excusableLogProducts {
			logProducts[index] = outage[window]
		}
		slices.Sort(logProducts)
		for _, logProduct := range logProducts[max(0, len(logProducts)-excusedOutageCount):] {
			unexcused[window] -= logProduct
		}
	}
	return e.getLogValue(unexcused, now, trafficGrowth)
}

func (e *jurorEvidence) discardFailures() {
	e.failureLogProducts, e.excusableLogProducts, e.outages = windowValues{}, nil, outageSeries{epochLength: e.epochLength}
}
