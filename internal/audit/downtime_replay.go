package audit

import (
	"math"
	"sort"
	"time"

	"gonum.org/v1/gonum/floats"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// replayEvidence returns the log e-value of the failures up to class from start on, or less, whichever interval of
// omittedLength is left out. One such choice omits an honest relay's restart, and what remains is an e-process against the allowance.
func (s *sampler) replayEvidence(class faultClass, start time.Time, omittedLength time.Duration) float64 {
	if s.evidence == nil {
		return math.Inf(-1)
	}
	allowed, sum := &s.suspect.allowances, evidence{weights: s.evidence.weights, isBrief: s.evidence.isBrief, singlePenalty: s.evidence.singlePenalty}
	for index := range sum.tests {
		sum.tests[index] = test{period: s.evidence.tests[index].period, allowance: s.evidence.tests[index].allowance}
	}
	var times []time.Time
	var parts []evidence
	for _, observed := range s.history {
		if observed.isFailure(class) && !observed.at.Before(start) {
			part := sum
			part.addSample(&Sample{openedAt: observed.failure.openedAt, exposure: observed.failure.exposure, loss: observed.failure.loss}, allowed)
			times, parts = append(times, observed.at), append(parts, part)
		}
	}
	logFactors := make([]float64, len(parts))
	for testIndex := range sum.tests {
		for measure := range measureCount {
			for penaltyIndex := range penalties {
				for index := range parts {
					logFactors[index] = parts[index].tests[testIndex].logProducts[class][measure][penaltyIndex]
				}
				sum.tests[testIndex].logProducts[class][measure][penaltyIndex] = floats.Sum(logFactors) - findMaxIntervalSum(times, logFactors, omittedLength)
			}
		}
	}
	return sum.getLogValue(class, allowed)
}

// listFailureTimes returns the sorted times of the proof's failures.
func (p proof) listFailureTimes() (times []time.Time) {
	for _, observed := range p.sampler.history {
		if observed.isFailure(p.class) && !observed.at.Before(p.downtime.firstAt) {
			times = append(times, observed.at)
		}
	}
	return times
}

// selectRecord returns the latest part of p that reaches logThreshold without its worst restart. The shorter a record's
// interval is, the longer is its follow-up window.
func (p proof) selectRecord(logThreshold float64, epochLength time.Duration) (proof, bool) {
	times, restart := p.listFailureTimes(), rules.GetExcusedRestart(epochLength)
	provingCount := sort.Search(len(times), func(index int) bool { return p.sampler.replayEvidence(p.class, times[index], restart) < logThreshold })
	if provingCount == 0 {
		return proof{}, false
	}
	start := times[provingCount-1]
	p.logValue, p.downtime = p.sampler.replayEvidence(p.class, start, restart), p.sampler.history.estimateDowntime(p.class, start, p.downtime.lastAt, epochLength)
	return p, true
}

// findMaxIntervalSum returns the largest sum of the values whose times are less than length apart. times is sorted.
func findMaxIntervalSum(times []time.Time, values []float64, length time.Duration) (maxSum float64) {
	var intervalSum float64
	firstIndex := 0
	for index, at := range times {
		for intervalSum += values[index]; firstIndex <= index && at.Sub(times[firstIndex]) >= length; firstIndex++ {
			intervalSum -= values[firstIndex]
		}
		maxSum = max(maxSum, intervalSum)
	}
	return maxSum
}

// getEpisodeStart returns the first failure after the last pause of rules.GetDowntimeWatch. It looks back no further than
// two excused outages can be apart.
func (h availabilityHistory) getEpisodeStart(epochLength time.Duration) (start time.Time) {
	for index := len(h) - 1; index >= 0; index-- {
		if start.Sub(h[index].at) > rules.GetDowntimeWatch(epochLength) || h[len(h)-1].at.Sub(h[index].at) >= (rules.WindowEpochs-1)*epochLength {
			break
		} else if h[index].failure != nil {
			start = h[index].at
		}
	}
	return start
}
