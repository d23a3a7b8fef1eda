package audit

import (
	"math"

	"gonum.org/v1/gonum/floats"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// evidenceScales are the values of k that an evidence mixes. The best k is about 6 times the square root of the
// honest mean, so these cover rates from 10 to 100,000 samples per epoch.
var evidenceScales = [...]float64{2, 6, 18, 54, 162}

// evidence measures misses against the honest loss allowance when the sampling rate varies.
//
// Let mean be the most messages that an honest relay's samples lack in one epoch, at the rate at which a sample
// opened. A sample that lacks x messages multiplies a product by 1 + x * k/mean. The factor is linear in x, and a lost
// delivery is sampled in proportion to that rate, so one allowance of loss has an expected product of at most exp(k),
// however the losses cluster and however the rate follows earlier results. The product divided by exp(k * allowances)
// is thus bounded by a supermartingale, and so is any weighted mean of such quotients. By Ville's inequality, that
// mean ever reaches 1/p with probability at most p.
type evidence struct {
	logProducts [len(evidenceScales)]float64
}

// getLogFactor returns ln(1 + x * k/mean) for x = missedCount and k = scale.
func getLogFactor(missedCount, scale, honestMean float64) float64 {
	return math.Log1p(missedCount * scale / honestMean)
}

// countAllowances returns the loss allowances that an honest relay may have used in elapsedEpochs: one for each epoch
// that has begun. trafficGrowth and excessAllowance are two estimates of one increase in traffic, so the larger applies.
func countAllowances(elapsedEpochs, trafficGrowth, excessAllowance float64) float64 {
	epochCount := max(1, math.Ceil(elapsedEpochs))
	return max(epochCount*trafficGrowth, epochCount+excessAllowance)
}

func (e *evidence) addMisses(missedCount, honestMean float64) {
	for index, scale := range evidenceScales {
		e.logProducts[index] += getLogFactor(missedCount, scale, honestMean)
	}
}

// getLogValue returns ln(1/p) for a relay that may have used allowanceCount allowances.
func (e *evidence) getLogValue(allowanceCount float64) float64 {
	var logValues [len(evidenceScales)]float64
	floats.AddScaledTo(logValues[:], e.logProducts[:], -allowanceCount, evidenceScales[:])
	return floats.LogSumExp(logValues[:]) - math.Log(float64(len(evidenceScales)))
}

// evidenceWindows holds one evidence for each half epoch of an audit, which counts the samples from then on. The
// allowance grows with time, so a relay that starts to drop late in an audit is convicted by a late window.
type evidenceWindows [2 * maxEvidenceEpochs]struct {
	evidence
	// excessAllowance estimates the loss allowances that traffic above the reported rates adds.
	excessAllowance float64
}

// maxEvidenceEpochs is the longest audit that an evidenceWindows covers.
const maxEvidenceEpochs = 3

// addSample takes a sample that opened openedEpochs after the start of the audit. excessAllowance may be negative.
func (w *evidenceWindows) addSample(openedEpochs float64, missedCount int, excessAllowance, honestMean float64) {
	for index := range w[:min(len(w), 1+int(2*openedEpochs))] {
		if w[index].excessAllowance += excessAllowance; missedCount > 0 {
			w[index].addMisses(float64(missedCount), honestMean)
		}
	}
}

// getLogValue returns ln(1/p) at elapsedEpochs after the start of the audit, for the mean of all windows.
func (w *evidenceWindows) getLogValue(elapsedEpochs, trafficGrowth float64) float64 {
	var logValues [len(w)]float64
	for index := range w {
		logValues[index] = w[index].getLogValue(countAllowances(elapsedEpochs-float64(index)/2, trafficGrowth, w[index].excessAllowance))
	}
	return floats.LogSumExp(logValues[:]) - math.Log(float64(len(w)))
}

// selectCharge returns the charge whose evidence has reached requiredLogEvidence, dropping first, or CHARGE_UNSPECIFIED.
func selectCharge(lossLogEvidence, failureLogEvidence, requiredLogEvidence float64) apiv1.Charge {
	switch {
	case lossLogEvidence >= requiredLogEvidence:
		return apiv1.Charge_CHARGE_DROPPING
	case failureLogEvidence >= requiredLogEvidence:
		return apiv1.Charge_CHARGE_UNAVAILABLE
	default:
		return apiv1.Charge_CHARGE_UNSPECIFIED
	}
}
