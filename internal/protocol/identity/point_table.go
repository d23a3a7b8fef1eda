package identity

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/math/fp25519"
)

// scalarBits exceeds the length of a reduced scalar by the carry of its last signed digit.
const scalarBits = 254

// affinePoint is (y+x, y-x, 2dxy), the form that is cheapest to add. CIRCL's field elements are smaller and faster than
// those of edwards25519, which has the points and scalars.
type affinePoint struct{ sum, difference, product fp25519.Elt }

// pointTable multiplies a fixed point P without doublings. The time depends on the scalar, which must be public.
type pointTable struct {
	windowBits int
	// points has a row for each window. Its column c is (c+1) * 2^(windowBits*row) * P.
	points []affinePoint
}

func newPointTable(point *edwards25519.Point, windowBits int) *pointTable {
	columnCount, rowCount := 1<<(windowBits-1), (scalarBits+windowBits-1)/windowBits
	one := new(field.Element).One()
	doubledD := new(field.Element).Mult32(one, 121666) // d is -121665/121666.
	doubledD.Negate(doubledD.Mult32(doubledD.Invert(doubledD), 2*121665))

	// One inversion serves all points: prefixes[index] is the product of the Z coordinates before index.
	multiples, prefixes := make([]edwards25519.Point, rowCount*columnCount), make([]field.Element, rowCount*columnCount)
	rowBase, product := new(edwards25519.Point).Set(point), *one
	for index := range multiples {
		multiple := multiples[index].Set(rowBase)
		if index%columnCount > 0 {
			multiple.Add(&multiples[index-1], rowBase)
		}
		if index%columnCount == columnCount-1 {
			rowBase.Add(multiple, multiple)
		}
		_, _, z, _ := multiple.ExtendedCoordinates()
		prefixes[index] = product
		product.Multiply(&product, z)
	}
	table := &pointTable{windowBits, make([]affinePoint, len(multiples))}
	product.Invert(&product)
	for index := len(multiples) - 1; index >= 0; index-- {
		x, y, z, _ := multiples[index].ExtendedCoordinates()
		inverseZ, entry := prefixes[index].Multiply(&prefixes[index], &product), &table.points[index]
		product.Multiply(&product, z)
		x.Multiply(x, inverseZ)
		y.Multiply(y, inverseZ)
		entry.sum, entry.difference = fp25519.Elt(z.Add(y, x).Bytes()), fp25519.Elt(z.Subtract(y, x).Bytes())
		entry.product = fp25519.Elt(z.Multiply(z.Multiply(x, y), doubledD).Bytes())
	}
	return table
}

// term is one addend of a multiplication.
type term struct {
	affinePoint
	isNegative bool
}

// appendTerms appends the addends of scalar*P. Copying them before any addition lets their cache misses overlap.
func (t *pointTable) appendTerms(terms []term, scalar *edwards25519.Scalar) []term {
	var padded [32 + 2]byte
	copy(padded[:], scalar.Bytes())
	columnCount, carry := 1<<(t.windowBits-1), 0
	for rowStart, bit := 0, 0; bit < scalarBits; rowStart, bit = rowStart+columnCount, bit+t.windowBits {
		digit := int(binary.LittleEndian.Uint16(padded[bit/8:]))>>(bit%8)&(2*columnCount-1) + carry
		carry = (digit + columnCount - 1) >> t.windowBits
		if digit -= carry << t.windowBits; digit != 0 {
			terms = append(terms, term{t.points[rowStart+max(digit, -digit)-1], digit < 0})
		}
	}
	return terms
}

// encodeSum returns the canonical encoding of the sum of terms. The formula is madd-2008-hwcd-3, which is complete on this curve.
func encodeSum(terms []term) (encoded [32]byte) {
	var x, t, a, b, c, d fp25519.Elt
	y, z := fp25519.Elt{1}, fp25519.Elt{1}
	for index := range terms {
		sum, difference, f, g := &terms[index].sum, &terms[index].difference, &c, &d
		if terms[index].isNegative {
			sum, difference, f, g = difference, sum, g, f
		}
		fp25519.AddSub(&y, &x)
		fp25519.Mul(&a, &x, difference)
		fp25519.Mul(&b, &y, sum)
		fp25519.Mul(&c, &t, &terms[index].product)
		fp25519.Add(&d, &z, &z)
		fp25519.AddSub(&b, &a) // They are now H and E.
		fp25519.AddSub(&d, &c)
		fp25519.Mul(&x, &a, f)
		fp25519.Mul(&y, g, &b)
		fp25519.Mul(&z, f, g)
		fp25519.Mul(&t, &a, &b)
	}
	fp25519.Inv(&z, &z)
	fp25519.Mul(&x, &x, &z)
	fp25519.Mul(&y, &y, &z)
	fp25519.Modp(&x)
	fp25519.Modp(&y)
	y[31] |= x[0] << 7
	return y
}
