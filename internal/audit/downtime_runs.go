package audit

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// excusedRunCount is one outage and one restart. An outage recurs no sooner than rules.WindowEpochs - 1 after it ends.
const excusedRunCount = 2

// listRuns returns the failures up to maxClass from start on. It splits them wherever a batch arrived in time between two.
// No batch arrives in time during an outage, so all failures of one outage are in one run.
func (h availabilityHistory) listRuns(maxClass faultClass, start time.Time) (runs []availabilityHistory) {
	var deliveryTimes []time.Time
	for _, observed := range h {
		deliveryTimes = append(deliveryTimes, observed.deliveredAt)
	}
	slices.SortFunc(deliveryTimes, time.Time.Compare)
	var previousAt time.Time
	for _, observed := range h {
		if !observed.isFailure(maxClass) || observed.at.Before(start) {
			continue
		}
		index, _ := slices.BinarySearchFunc(deliveryTimes, previousAt, time.Time.Compare)
		hasRecovered := index < len(deliveryTimes) && deliveryTimes[index].Before(observed.at)
		if len(runs) == 0 || hasRecovered {
			runs = append(runs, nil)
		}
		runs[len(runs)-1], previousAt = append(runs[len(runs)-1], observed), observed.at
	}
	return runs
}

// replayEvidence returns the log e-value of the failures up to class from start on, or less, whichever omittedCount runs are
// left out. One such choice omits an honest relay's outages, and what remains is an e-process against the allowance.
func (s *sampler) replayEvidence(class faultClass, start time.Time, omittedCount int) float64 {
	runs := s.history.listRuns(class, start)
	if len(runs) <= omittedCount {
		return math.Inf(-1)
	}
	return s.replayGroups(class, runs, func(logFactors []float64) float64 {
		slices.Sort(logFactors)
		return floats.Sum(logFactors[:len(runs)-omittedCount])
	})
}

// replayGroups returns the log e-value of groups of failures. For each product, sumFactors gets the log factor of each
// group, and returns the part of their sum that counts.
func (s *sampler) replayGroups(class faultClass, groups []availabilityHistory, sumFactors func(logFactors []float64) float64) float64 {
	allowed, sum := &s.suspect.allowances, evidence{weights: s.evidence.weights, isBrief: s.evidence.isBrief, singlePenalty: s.evidence.singlePenalty}
	for index := range sum.tests {
		sum.tests[index] = test{period: s.evidence.tests[index].period, allowance: s.evidence.tests[index].allowance}
	}
	parts := slices.Repeat([]evidence{sum}, len(groups))
	for index, group := range groups {
		for _, observed := range group {
			parts[index].addSample(&Sample{openedAt: observed.failure.openedAt, exposure: observed.failure.exposure, loss: observed.failure.loss}, allowed)
		}
	}
	logFactors := make([]float64, len(groups))
	for testIndex := range sum.tests {
		for measure := range measureCount {
			for penaltyIndex := range penalties {
				for index := range parts {
					logFactors[index] = parts[index].tests[testIndex].logProducts[class][measure][penaltyIndex]
				}
				sum.tests[testIndex].logProducts[class][measure][penaltyIndex] = sumFactors(logFactors)
			}
		}
	}
	return sum.getLogValue(class, allowed)
}

// getEpisodeStart returns the first failure after the last pause of rules.GetDowntimeWatch. It looks back no further than
// two excused outages can be apart.
func (h availabilityHistory) getEpisodeStart(epochLength time.Duration) (start time.Time) {
	for _, observed := range slices.Backward(h) {
		if start.Sub(observed.at) > rules.GetDowntimeWatch(epochLength) || h[len(h)-1].at.Sub(observed.at) >= (rules.WindowEpochs-1)*epochLength {
			break
		} else if observed.failure != nil {
			start = observed.at
		}
	}
	return start
}

// getRecurrenceMs returns the time of the last failure that another one followed more than a restart later, or 0.
func (h availabilityHistory) getRecurrenceMs(lastAt time.Time, epochLength time.Duration) int64 {
	for _, observed := range slices.Backward(h) {
		if observed.failure != nil && lastAt.Sub(observed.at) > rules.GetExcusedRestart(epochLength) {
			return observed.at.UnixMilli()
		}
	}
	return 0
}
