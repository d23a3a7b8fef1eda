package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/subscribercore"
)

// maxObservations bounds the memory of one history.
const maxObservations = 4096

// availabilityHistory estimates how long a relay was down, once the e-process has proved that it was. It starts at the
// first sample with downtime, and is ordered by time.
type availabilityHistory []availability

// availability is what one sample showed. It stands for the time until the next one. Sampling is faster after a
// failure, so this understates downtime.
type availability struct {
	at        time.Time
	class     faultClass
	lostShare float64
	// isRefusal marks a failure that would have shown on a silent stream too.
	isRefusal bool
}

// downtime is the estimate for one interval.
type downtime struct {
	// firstAt and lastAt are the times of the first and the last failed sample.
	firstAt, lastAt time.Time
	total           time.Duration
	// longestOutages are the two longest runs of failed samples, longest first.
	longestOutages [2]time.Duration
	failedCount    int
}

func (h *availabilityHistory) addSample(sample *Sample, epochLength time.Duration) {
	observed := availability{at: sample.servedAt}
	if lostCount := sample.getDowntimeLoss(); lostCount > 0 {
		observed = availability{at: sample.endedAt, class: classDeclared, lostShare: lostCount / (lostCount + sample.delivered.messages)}
		if sample.getLoss(classPath) > 0 {
			observed.class = classPath
		}
		if !sample.outage.referenceAt.IsZero() {
			observed.at, observed.isRefusal = sample.outage.referenceAt, sample.outage.fault != subscribercore.FaultSilence
		}
	} else if sample.delivered.frames == 0 && !slices.ContainsFunc(*h, func(a availability) bool { return a.isRefusal }) {
		return // A sample without a message could not have failed as the others did.
	}
	index, _ := slices.BinarySearchFunc(*h, observed.at, func(a availability, at time.Time) int { return a.at.Compare(at) })
	history := slices.Insert(*h, index, observed)
	for len(history) > 0 && (history[0].lostShare == 0 || len(history) > maxObservations || observed.at.Sub(history[0].at) > rules.WindowEpochs*epochLength) {
		history = history[1:]
	}
	*h = history
}

// isDown reports whether the last sample failed entirely.
func (h availabilityHistory) isDown() bool { return len(h) > 0 && h[len(h)-1].lostShare == 1 }

// estimateDowntime counts the faults up to maxClass from start to end. No sample stands for more than maxGap.
func (h availabilityHistory) estimateDowntime(maxClass faultClass, start, end time.Time, maxGap time.Duration) (estimate downtime) {
	var run time.Duration
	endRun := func() {
		longest, second := estimate.longestOutages[0], estimate.longestOutages[1]
		estimate.longestOutages, run = [2]time.Duration{max(longest, run), max(second, min(longest, run))}, 0
	}
	for index, observed := range h {
		if observed.lostShare == 0 || observed.class > maxClass || observed.at.Before(start) || observed.at.After(end) {
			endRun()
			continue
		}
		estimate.firstAt, estimate.lastAt = subscribercore.GetEarliest(estimate.firstAt, observed.at), observed.at
		estimate.failedCount++
		if index+1 < len(h) {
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
