package audit

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// missCount is the weak test of one seat. Samples open at Poisson times, and one that lost x messages is a miss with
// probability min(1, mean × x / (exposure × allowance)). Thinning leaves a Poisson process, so within one allowance the
// misses are at most Poisson(mean), for any pattern of loss, sampling rate or hint.
type missCount struct {
	mean        float64
	neededCount int
	// failures is ordered by time.
	failures []countedFailure
}

type countedFailure struct {
	at time.Time
	// The failure is a miss while the allowance is below maxAllowance. The allowance can rise after a sample has ended.
	maxAllowance       float64
	isSkip, lacksRoute bool
	// mayBeRestart is false if the relay stayed connected, and answered.
	mayBeRestart bool
}

// minMissMean is just below that of one seat's least test. With less, even a total loss would take most of an epoch to count.
const minMissMean = 0.25

// newMissCount returns a test for a juror with seatCount seats that can observe about lossCount losses of a relay at its
// allowance. Several seats vote together, so their error is that of as many independent ones.
func newMissCount(lossCount, seatCount float64) missCount {
	maxError := math.Pow(rules.SeatError, min(seatCount, maxThresholdSeats))
	for neededCount := 2; ; neededCount++ {
		// The time of a Poisson process's nth event has a gamma distribution. A slightly lower mean costs less than another miss.
		if mean := (distuv.Gamma{Alpha: float64(neededCount), Beta: 1}).Quantile(maxError); mean >= max(minMissMean, 0.8*lossCount) {
			return missCount{mean: mean, neededCount: neededCount}
		}
	}
}

// addSample takes an ended sample, and a uniform random number in (0, 1]. The measure depends only on the kind of sample.
func (c *missCount) addSample(sample *Sample, uniform float64) {
	measures := []measure{measureAnchored, measureOpening}
	if sample.window.isBrief || sample.sampler.hint.GetIsLate() {
		measures = []measure{measureOpening}
	} else if sample.sampler.hint != nil {
		measures = []measure{measureAnchored}
	}
	var lostCount float64
	for _, selected := range measures {
		for _, count := range sample.loss[selected] {
			lostCount += count / float64(len(measures))
		}
	}
	if lostCount == 0 {
		return
	}
	if sample.window.isWhole { // It loses a share of the reported deliveries, so the least allowance of one message does not apply.
		lostCount /= min(1, unreportedGrowth*rules.AllowedLoss*max(1, sample.sampler.suspect.deliveries))
	}
	added := countedFailure{
		at: sample.getFailureTime(), maxAllowance: c.mean * lostCount / sample.exposure / uniform,
		isSkip: sample.getLoss(classRelay) > 0, lacksRoute: sample.LacksRoute,
		mayBeRestart: !sample.outage.isAnswered || sample.outage.fault != subscribercore.FaultSilence,
	}
	if dueAt := sample.windowStart.Add(wire.GetHeartbeatInterval(sample.timing.EpochLength)); sample.isSilent && dueAt.Before(added.at) {
		added.at = dueAt
	}
	index, _ := slices.BinarySearchFunc(c.failures, added.at, func(failed countedFailure, at time.Time) int { return failed.at.Compare(at) })
	c.failures = slices.Insert(c.failures, index, added)
}

// listMisses returns the misses at the times for which isCounted is true.
func (c *missCount) listMisses(allowance float64, isCounted func(time.Time) bool) []countedFailure {
	return slices.DeleteFunc(slices.Clone(c.failures), func(failed countedFailure) bool {
		return failed.maxAllowance <= allowance || !isCounted(failed.at)
	})
}
