package state

import (
	"math"
	"math/bits"

	"github.com/streamjury/streamjury/internal/protocol"
)

// addSaturating adds to a lifetime total, which can outgrow the supply because money circulates.
func addSaturating(total, addend uint64) uint64 { return protocol.AddSaturating(total, addend) }

// scaleSaturating returns value * numerator / denominator, rounded down, or the largest uint64 if that is less.
func scaleSaturating(value, numerator, denominator uint64) uint64 {
	high, low := bits.Mul64(value, numerator)
	if high >= denominator {
		return math.MaxUint64
	}
	quotient, _ := bits.Div64(high, low, denominator)
	return quotient
}

// ratio is an exact fraction with a positive denominator.
type ratio struct{ numerator, denominator uint64 }

func (r ratio) isBelow(other ratio) bool {
	high, low := bits.Mul64(r.numerator, other.denominator)
	otherHigh, otherLow := bits.Mul64(other.numerator, r.denominator)
	return high < otherHigh || high == otherHigh && low < otherLow
}

func subtractSaturating(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }
