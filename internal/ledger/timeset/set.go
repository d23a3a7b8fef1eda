// Package timeset has sets of ledger time in milliseconds, and the slots in which evidence of service is counted.
package timeset

import (
	"iter"
	"math"
	"slices"
)

// Forever ends an interval that is still open.
const Forever = math.MaxInt64

// Set lists the bounds of disjoint intervals in strictly ascending order: each start, which is included, and then its end,
// which is not. Only Add and DropBefore return a Set that shares memory with an operand.
type Set []int64

// New returns the interval from startMs up to endMs, which is empty unless startMs < endMs.
func New(startMs, endMs int64) Set {
	if startMs >= endMs {
		return nil
	}
	return Set{startMs, endMs}
}

// IsValid reports whether s has an even number of strictly ascending bounds, none of them negative.
func (s Set) IsValid() bool {
	for index := 1; index < len(s); index++ {
		if s[index-1] < 0 || s[index-1] >= s[index] {
			return false
		}
	}
	return len(s)%2 == 0
}

// IterateIntervals yields the start and the end of each interval.
func (s Set) IterateIntervals() iter.Seq2[int64, int64] {
	return func(yield func(startMs, endMs int64) bool) {
		for index := 0; index+1 < len(s) && yield(s[index], s[index+1]); index += 2 {
		}
	}
}

// GetEnd returns the end of the last interval, or 0.
func (s Set) GetEnd() int64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1]
}

// Count returns the total length.
func (s Set) Count() int64 { return s.CountWithin(0, Forever) }

// CountWithin returns the length of the part from startMs up to endMs. It allocates nothing.
func (s Set) CountWithin(startMs, endMs int64) (totalMs int64) {
	for index := len(s) - 2; index >= 0 && s[index+1] > startMs; index -= 2 {
		if from, until := max(s[index], startMs), min(s[index+1], endMs); from < until {
			totalMs += until - from
		}
	}
	return totalMs
}

// Add is Union with one interval, and may modify s.
func (s Set) Add(startMs, endMs int64) Set {
	if last := len(s) - 2; last >= 0 && s[last] <= startMs && startMs <= s[last+1] {
		s[last+1] = max(s[last+1], endMs)
		return s
	}
	return s.Union(New(startMs, endMs))
}

// DropBefore removes the whole intervals that end by timeMs, and may modify s.
func (s Set) DropBefore(timeMs int64) Set {
	for len(s) > 0 && s[1] <= timeMs {
		s = s[2:]
	}
	return s
}

// Clip returns the part from startMs up to endMs.
func (s Set) Clip(startMs, endMs int64) Set { return s.Intersect(New(startMs, endMs)) }

// Union returns the time that is in either set.
func (s Set) Union(other Set) Set {
	return combine(s, other, func(isInLeft, isInRight bool) bool { return isInLeft || isInRight })
}

// Intersect returns the time that is in both sets.
func (s Set) Intersect(other Set) Set {
	return combine(s, other, func(isInLeft, isInRight bool) bool { return isInLeft && isInRight })
}

// Subtract returns the time that is not in other.
func (s Set) Subtract(other Set) Set {
	return combine(s, other, func(isInLeft, isInRight bool) bool { return isInLeft && !isInRight })
}

// combine passes the bounds of both sets in order. A time is in a set when an odd number of its bounds have been passed.
func combine(left, right Set, isSelected func(isInLeft, isInRight bool) bool) (result Set) {
	for leftCount, rightCount := 0, 0; leftCount < len(left) || rightCount < len(right); {
		var bound int64
		if rightCount == len(right) || leftCount < len(left) && left[leftCount] <= right[rightCount] {
			bound, leftCount = left[leftCount], leftCount+1
		} else {
			bound = right[rightCount]
		}
		if rightCount < len(right) && right[rightCount] == bound {
			rightCount++
		}
		if isSelected(leftCount%2 == 1, rightCount%2 == 1) != (len(result)%2 == 1) {
			result = append(slices.Grow(result, 2-len(result)%2), bound)
		}
	}
	return result
}
