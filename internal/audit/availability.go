package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// maxObservations bounds the memory of one history.
const maxObservations = 4096

// availabilityHistory estimates how long a relay was down, once the e-process has proved that it was. It is
// ordered by time, and starts at the first sample with downtime, or as long ago as a sample that is still open can have failed.
type availabilityHistory []availability

// availability is what one sample showed. It stands for the time until the next one. Sampling is faster after a
// failure, so this understates downtime.
type availability struct {
	at        time.Time
	class     faultClass
	lostShare float64
	// isRefusal marks a failure that would have shown on a silent stream too.
	isRefusal bool
	// lacksRoute marks a failure with a missing route. precedesMissingRoute is true if such a failure followed, and was removed.
	lacksRoute, precedesMissingRoute bool
	// deliveredAt is when the relay was serving a sample that got a batch in time, or zero.
	deliveredAt time.Time
	// failure is nil for a sample without downtime.
	failure *failure
}

// failure is what the e-process reads of a sample.
type failure struct {
	openedAt time.Time
	exposure float64
	loss     [measureCount][classCount]float64
}

func (a availability) isFailure(maxClass faultClass) bool {
	return a.failure != nil && a.class <= maxClass
}

// downtime is the estimate for one interval.
type downtime struct {
	// firstAt and lastAt are the times of the first and the last failed sample.
	firstAt, lastAt time.Time
	total           time.Duration
	// longestOutages are the two longest runs of failed samples, longest first.
	longestOutages [2]time.Duration
	// servedCount samples succeeded between the first and the last of the failedCount.
	failedCount, servedCount int
}

func (h *availabilityHistory) addSample(sample *Sample, epochLength time.Duration) {
	observed := availability{at: sample.servedAt}
	if lostCount := sample.getDowntimeLoss(); lostCount > 0 {
		observed = availability{at: sample.getFailureTime(), class: classDeclared, lostShare: lostCount / (lostCount + sample.delivered.messages)}
		observed.failure, observed.lacksRoute = &failure{sample.openedAt, sample.exposure, sample.loss}, sample.LacksRoute
		if sample.getLoss(classPath) > 0 {
			observed.class = classPath
		}
		observed.isRefusal = !sample.outage.referenceAt.IsZero() && sample.outage.fault != subscribercore.FaultSilence || sample.isSilent
	} else if sample.delivered.frames == 0 && !slices.ContainsFunc(*h, func(a availability) bool { return a.isRefusal }) {
		return // A sample without a message could not have failed as the others did.
	}
	if sample.delivered.frames > 0 {
		observed.deliveredAt = sample.servedAt
	}
	index, _ := slices.BinarySearchFunc(*h, observed.at, func(a availability, at time.Time) int { return a.at.Compare(at) })
	history := slices.Insert(*h, index, observed)
	for len(history) > 0 {
		age := observed.at.Sub(history[0].at)
		if len(history) <= maxObservations && age <= rules.WindowEpochs*epochLength && (history[0].failure != nil || age <= epochLength/3) {
			break
		}
		history = history[1:]
	}
	*h = history
}

// getTail returns the history from its first failure on.
func (h availabilityHistory) getTail() availabilityHistory {
	if index := slices.IndexFunc(h, func(observed availability) bool { return observed.failure != nil }); index >= 0 {
		return h[index:]
	}
	return nil
}

// estimateDowntime counts the faults up to maxClass from start to end. No sample stands for more than a tenth of an epoch.
func (h availabilityHistory) estimateDowntime(maxClass faultClass, start, end time.Time, epochLength time.Duration) (estimate downtime) {
	maxGap := 2 * getRefreshInterval(epochLength)
	var run time.Duration
	endRun := func() {
		longest, second := estimate.longestOutages[0], estimate.longestOutages[1]
		estimate.longestOutages, run = [2]time.Duration{max(longest, run), max(second, min(longest, run))}, 0
	}
	var lastIndex int
	for index, observed := range h {
		if !observed.isFailure(maxClass) || observed.at.Before(start) || observed.at.After(end) {
			endRun()
			continue
		}
		estimate.firstAt, estimate.lastAt = subscribercore.GetEarliest(estimate.firstAt, observed.at), observed.at
		if estimate.failedCount > 0 {
			estimate.servedCount += index - lastIndex - 1
		}
		estimate.failedCount, lastIndex = estimate.failedCount+1, index
		// An outage is known only to have lasted until its last failure.
		if index+1 < len(h) && !observed.precedesMissingRoute && (run == 0 || observed.lostShare < 1 || h[index+1].isFailure(maxClass)) {
			duration := scaleDuration(min(maxGap, subscribercore.GetEarliest(h[index+1].at, end).Sub(observed.at)), observed.lostShare)
			estimate.total, run = estimate.total+duration, run+duration
		}
	}
	endRun()
	return estimate
}

func (d downtime) getSpan() time.Duration { return d.lastAt.Sub(d.firstAt) }

func (d downtime) encodePeriod() *apiv1.DowntimePeriod {
	start, end := d.firstAt.UnixMilli()-1, d.lastAt.UnixMilli()
	return &apiv1.DowntimePeriod{StartedAtMs: start, EndedAtMs: end, DownMs: max(1, min(d.total.Milliseconds(), end-start))}
}
