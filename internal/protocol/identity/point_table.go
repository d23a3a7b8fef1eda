package identity

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/math/fp25519"
)

// A table has a row for each byte of a scalar, and a column for each magnitude of that byte as a signed digit.
const rowCount, columnCount = 32, 128

// affinePoint is ((y+x)/2, (y-x)/2, dxy), the form that is cheapest to add. CIRCL's field elements are smaller and faster than
// those of edwards25519, which has the points and scalars.
type affinePoint struct{ sum, difference, product fp25519.Elt }

// pointTable multiplies a fixed point P without doublings. The time depends on the scalar, which must be public.
// It has 384 KiB. The entry in row r and column c is (c+1) * 256^r * P.
type pointTable [rowCount * columnCount]affinePoint

func newPointTable(point *edwards25519.Point) *pointTable {
	one := new(field.Element).One()
	half, d := new(field.Element).Add(one, one), new(field.Element).Mult32(one, 121666)
	half.Invert(half)
	d.Negate(d.Mult32(d.Invert(d), 121665))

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
	table := new(pointTable)
	product.Invert(&product)
	for index := len(multiples) - 1; index >= 0; index-- {
		x, y, z, _ := multiples[index].ExtendedCoordinates()
		inverseZ, entry := prefixes[index].Multiply(&prefixes[index], &product), &table[index]
		product.Multiply(&product, z)
		x.Multiply(x, inverseZ)
		y.Multiply(y, inverseZ)
		entry.sum, entry.difference = fp25519.Elt(z.Multiply(z.Add(y, x), half).Bytes()), fp25519.Elt(z.Multiply(z.Subtract(y, x), half).Bytes())
		entry.product = fp25519.Elt(z.Multiply(z.Multiply(x, y), d).Bytes())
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
	carry := 0 // A reduced scalar has 253 bits, so its last byte has none.
	for row, value := range scalar.Bytes() {
		digit := int(value) + carry
		carry = (digit + columnCount - 1) >> 8
		if digit -= carry << 8; digit != 0 {
			terms = append(terms, term{t[row*columnCount+max(digit, -digit)-1], digit < 0})
		}
	}
	return terms
}

// encodeSum returns the canonical encoding of the sum of terms. The formula is madd-2008-hwcd-3, which is complete on this curve.
func encodeSum(terms []term) (encoded [32]byte) {
	var x, t, a, b, c fp25519.Elt
	y, z := fp25519.Elt{1}, fp25519.Elt{1}
	for index := range terms {
		sum, difference, f, g := &terms[index].sum, &terms[index].difference, &c, &z
		if terms[index].isNegative {
			sum, difference, f, g = difference, sum, g, f
		}
		fp25519.AddSub(&y, &x)
		fp25519.Mul(&a, &x, difference)
		fp25519.Mul(&b, &y, sum)
		fp25519.Mul(&c, &t, &terms[index].product)
		fp25519.AddSub(&b, &a) // They are now H and E.
		fp25519.AddSub(&z, &c)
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
