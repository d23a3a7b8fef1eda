package workload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// Never is a time after the end of every run.
const Never = time.Duration(math.MaxInt64 / 4)

// Interval is a period [Start, End) after traffic start.
type Interval struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// NewEventInterval returns the period of event.
func NewEventInterval(event scenario.Event) Interval {
	return Interval{Start: event.AtS.Duration(), End: (event.AtS + event.DurationS).Duration()}
}

// Contains reports whether instant is in the interval.
func (i Interval) Contains(instant time.Duration) bool { return instant >= i.Start && instant < i.End }

// GetOverlap returns the length of the intersection of i and other.
func (i Interval) GetOverlap(other Interval) time.Duration {
	return max(0, min(i.End, other.End)-max(i.Start, other.Start))
}

// GetLengthOutside returns the length of the part of i that the disjoint intervals do not cover.
func (i Interval) GetLengthOutside(intervals []Interval) time.Duration {
	length := i.End - i.Start
	for _, interval := range intervals {
		length -= i.GetOverlap(interval)
	}
	return length
}

// Widen returns the interval with its start moved earlier by before and its end moved later by after.
func (i Interval) Widen(before, after time.Duration) Interval {
	return Interval{Start: i.Start - before, End: i.End + after}
}

// MergeIntervals returns the union of intervals as disjoint intervals in time order.
func MergeIntervals(intervals []Interval) []Interval {
	var merged []Interval
	for _, interval := range slices.SortedFunc(slices.Values(intervals), func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) }) {
		if last := len(merged) - 1; last >= 0 && interval.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, interval.End)
		} else {
			merged = append(merged, interval)
		}
	}
	return merged
}

// IntersectIntervals returns the times that are in both left and right, as disjoint intervals in time order.
func IntersectIntervals(left, right []Interval) (common []Interval) {
	for _, a := range left {
		for _, b := range right {
			if a.GetOverlap(b) > 0 {
				common = append(common, Interval{Start: max(a.Start, b.Start), End: min(a.End, b.End)})
			}
		}
	}
	return MergeIntervals(common)
}

// SubtractIntervals returns the times that are in left and not in right, as disjoint intervals in time order.
func SubtractIntervals(left, right []Interval) []Interval {
	complement := []Interval{{Start: -Never, End: Never}}
	for _, interval := range MergeIntervals(right) {
		complement[len(complement)-1].End = interval.Start
		complement = append(complement, Interval{Start: interval.End, End: Never})
	}
	return IntersectIntervals(left, complement)
}
