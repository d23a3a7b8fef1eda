package protocol

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
)

// Amount is a quantity of money in the network's smallest unit.
type Amount uint64

// ErrAmountOutOfRange reports an overflow or a negative result in Amount arithmetic.
var ErrAmountOutOfRange = errors.New("amount out of range")

// Add returns a + addend, or ErrAmountOutOfRange on overflow.
func (a Amount) Add(addend Amount) (Amount, error) {
	sum, carry := bits.Add64(uint64(a), uint64(addend), 0)
	if carry != 0 {
		return 0, fmt.Errorf("%w: %d + %d", ErrAmountOutOfRange, a, addend)
	}
	return Amount(sum), nil
}

// AddSaturating returns total + addend, or the greatest uint64 on overflow.
func AddSaturating(total, addend uint64) uint64 { return total + min(addend, math.MaxUint64-total) }

// Sub returns a - subtrahend, or ErrAmountOutOfRange when subtrahend exceeds a.
func (a Amount) Sub(subtrahend Amount) (Amount, error) {
	if subtrahend > a {
		return 0, fmt.Errorf("%w: %d - %d", ErrAmountOutOfRange, a, subtrahend)
	}
	return a - subtrahend, nil
}

// Scale returns floor(a * numerator / denominator) with a 128-bit intermediate product.
// It panics unless numerator <= denominator and denominator > 0.
func (a Amount) Scale(numerator, denominator uint64) Amount {
	if denominator == 0 || numerator > denominator {
		panic(fmt.Sprintf("protocol: fraction %d/%d is not in [0, 1]", numerator, denominator))
	}
	high, low := bits.Mul64(uint64(a), numerator)
	quotient, _ := bits.Div64(high, low, denominator)
	return Amount(quotient)
}
