package court

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// ExceedsExcuse reports whether a juror's samples, with the downtime that earlier juries proved, eject the accused of
// openCase. It is the only definition of how much downtime does. Jurors call it to learn when they can stop.
//
// A proof of intermittent downtime is enough for the bound of P2. It must also outlast an excused outage, so that an
// overload or a lossy link costs no more than an outage of the same length.
func ExceedsExcuse(openCase *apiv1.Case, priorDowntime []*apiv1.DowntimePeriod, samples *apiv1.SampleSummary, epochLength time.Duration) bool {
	period, window := samples.GetDowntime(), GetDowntimeWindow(openCase.GetRulesVersion(), epochLength)
	if openCase.GetRulesVersion() >= 3 {
		period = truncatePeriod(period, window.Milliseconds())
	}
	return samples.GetIntermittentUntilMs() > openCase.GetSuspectedSinceMs()+rules.GetExcusedOutage(epochLength).Milliseconds() ||
		!IsExcused(append(slices.Clip(priorDowntime), period), epochLength, window)
}

// GetDowntimeWindow returns the time in which one outage and one restart are excused. Their lengths do not shrink to
// nothing with the epoch, so rules 3 lengthen a window that they would otherwise cover.
func GetDowntimeWindow(rulesVersion uint32, epochLength time.Duration) time.Duration {
	window := rules.WindowEpochs * epochLength
	if rulesVersion < 3 {
		return window
	} else if rulesVersion >= 4 {
		return rules.ConfirmationEpochs * epochLength
	}
	return max(window, rules.GetExcusedOutage(epochLength)+2*rules.GetExcusedRestart(epochLength))
}

// truncatePeriod returns what period proves of its last maxLengthMs, because IsExcused disregards a longer one.
func truncatePeriod(period *apiv1.DowntimePeriod, maxLengthMs int64) *apiv1.DowntimePeriod {
	excessMs := period.EndedAtMs - period.StartedAtMs - maxLengthMs
	if excessMs <= 0 || period.DownMs <= excessMs {
		return period
	}
	return &apiv1.DowntimePeriod{StartedAtMs: period.StartedAtMs + excessMs, EndedAtMs: period.EndedAtMs, DownMs: period.DownMs - excessMs}
}

// IsExcused reports whether one outage and one restart, each of which may recur in every window, can account for all
// of the periods. Periods that began more than window before the end of the last one do not count.
func IsExcused(periods []*apiv1.DowntimePeriod, epochLength, window time.Duration) bool {
	cycleMs := window.Milliseconds()
	outage := excuse{lengthMs: rules.GetExcusedOutage(epochLength).Milliseconds(), cycleMs: cycleMs}
	restart := excuse{lengthMs: rules.GetExcusedRestart(epochLength).Milliseconds(), cycleMs: cycleMs}
	var lastEndMs int64
	for _, period := range periods {
		lastEndMs = max(lastEndMs, period.EndedAtMs)
	}
	periods = slices.DeleteFunc(slices.Clone(periods), func(period *apiv1.DowntimePeriod) bool { return period.StartedAtMs < lastEndMs-cycleMs })

	// An excuse can move later until it only just covers what some period needs of it, so only those starts are tried.
	neededMs := make([]int64, len(periods))
	for _, anchor := range periods {
		for _, shareMs := range []int64{getLeastDownMs(anchor), getLeastDownMs(anchor) - restart.lengthMs} {
			outageStartMs := getEndMs(anchor) - shareMs
			for index, period := range periods {
				neededMs[index] = getLeastDownMs(period) - outage.getCoveredMs(period, outageStartMs)
			}
			if restart.canCover(periods, neededMs) {
				return true
			}
		}
	}
	return len(periods) == 0
}

// excuse is an interval of lengthMs that recurs every cycleMs.
type excuse struct{ lengthMs, cycleMs int64 }

// getCoveredMs returns the time that the period shares with the excuse, when one of its intervals begins at startMs.
func (e excuse) getCoveredMs(period *apiv1.DowntimePeriod, startMs int64) (coveredMs int64) {
	for _, recurrenceMs := range []int64{startMs - e.cycleMs, startMs, startMs + e.cycleMs} {
		coveredMs += max(0, min(getEndMs(period), recurrenceMs+e.lengthMs)-max(period.StartedAtMs, recurrenceMs))
	}
	return coveredMs
}

// canCover reports whether the excuse has a start at which it covers neededMs[i] of each periods[i].
func (e excuse) canCover(periods []*apiv1.DowntimePeriod, neededMs []int64) bool {
	for anchorIndex, anchor := range periods {
		startMs, isCovered := getEndMs(anchor)-neededMs[anchorIndex], true
		for index, period := range periods {
			isCovered = isCovered && e.getCoveredMs(period, startMs) >= neededMs[index]
		}
		if isCovered {
			return true
		}
	}
	return false
}

// getLeastDownMs and getEndMs give a period without a stated length the millisecond of its one certain fault.
func getLeastDownMs(period *apiv1.DowntimePeriod) int64 { return max(period.DownMs, 1) }

func getEndMs(period *apiv1.DowntimePeriod) int64 { return max(period.EndedAtMs, period.StartedAtMs+1) }

// GetOverlapMs returns the time that the period's interval shares with the one from startMs to endMs.
func GetOverlapMs(period *apiv1.DowntimePeriod, startMs, endMs int64) int64 {
	return max(0, min(period.EndedAtMs, endMs)-max(period.StartedAtMs, startMs))
}
