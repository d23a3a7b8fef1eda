package audit

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"gonum.org/v1/gonum/floats"
)

// The excused outage may be a partition from some publishers. The relay's other streams then deliver throughout it, and
// split its failures into many runs. Only a timely batch of the same stream shows that a stream is not cut off.

// listDeliveryTimes returns, for each stream, the sorted times at which it delivered a batch in time.
func (h availabilityHistory) listDeliveryTimes() map[uint32][]time.Time {
	deliveryTimes := map[uint32][]time.Time{}
	for _, observed := range h {
		if !observed.deliveredAt.IsZero() {
			deliveryTimes[observed.streamID] = append(deliveryTimes[observed.streamID], observed.deliveredAt)
		}
	}
	for _, times := range deliveryTimes {
		slices.SortFunc(times, time.Time.Compare)
	}
	return deliveryTimes
}

// replayWithoutPartition is replayEvidence without one restart and one partition, of any start, length and streams. A
// partition explains each stream's failures from its start until that stream's next timely batch.
func (s *sampler) replayWithoutPartition(class faultClass, start time.Time) float64 {
	runs, deliveryTimes := s.history.listRuns(class, start), s.history.listDeliveryTimes()
	if len(runs) <= excusedRunCount {
		return math.Inf(-1)
	}
	failures := slices.Concat(runs...)
	// A partition explains failures[i] if it starts at a failure from firstStarts[i] to i.
	firstStarts := make([]int, len(failures))
	for index, observed := range failures {
		times := deliveryTimes[observed.streamID]
		if earlierCount, _ := slices.BinarySearchFunc(times, observed.at, time.Time.Compare); earlierCount > 0 {
			firstStarts[index] = sort.Search(index, func(other int) bool { return failures[other].at.After(times[earlierCount-1]) })
		}
	}
	return s.replayGroups(class, slices.Collect(slices.Chunk(failures, 1)), func(logFactors []float64) float64 {
		return floats.Sum(logFactors) - findMaxExcusedSum(logFactors, firstStarts, runs)
	})
}

// findMaxExcusedSum returns at least the sum of the logFactors that any one partition and any one run explain together.
func findMaxExcusedSum(logFactors []float64, firstStarts []int, runs []availabilityHistory) (maxSum float64) {
	startingSums := make([]float64, len(logFactors))
	for index, logFactor := range logFactors {
		startingSums[firstStarts[index]] += logFactor
	}
	runSums, offset := make([]float64, len(runs)), 0
	for index, run := range runs {
		runSums[index], offset = floats.Sum(logFactors[offset:offset+len(run)]), offset+len(run)
	}
	sortedSums := slices.Sorted(slices.Values(runSums))
	var partitionSum float64
	index := 0
	for runIndex, run := range runs {
		otherRunSum, earlierSum := sortedSums[len(runs)-1], 0.0
		if otherRunSum == runSums[runIndex] {
			otherRunSum = sortedSums[len(runs)-2]
		}
		for range run {
			partitionSum += startingSums[index]
			maxSum = max(maxSum, partitionSum+max(otherRunSum, earlierSum))
			partitionSum, earlierSum, index = partitionSum-logFactors[index], earlierSum+logFactors[index], index+1
		}
	}
	return maxSum
}

// listDownStreams returns the sorted IDs of the streams whose latest samples failed while another stream delivered. It
// returns none unless those samples are most of the failures.
func (h availabilityHistory) listDownStreams() []uint32 {
	var hasLaterDelivery bool
	var downCount, failedCount int
	hasRecovered, isDown := map[uint32]bool{}, map[uint32]bool{}
	for _, observed := range slices.Backward(h) {
		if !observed.deliveredAt.IsZero() {
			hasLaterDelivery, hasRecovered[observed.streamID] = true, true
		}
		if observed.failure == nil || !hasLaterDelivery {
			continue
		}
		if failedCount++; !hasRecovered[observed.streamID] {
			downCount, isDown[observed.streamID] = downCount+1, true
		}
	}
	if 2*downCount <= failedCount {
		return nil
	}
	return slices.Sorted(maps.Keys(isDown))
}
