package identity

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// scalarBits exceeds the length of a reduced scalar by the carry of its last signed digit.
const scalarBits = 254

// affinePoint is (y+x, y-x, 2dxy), the form that is cheapest to add.
type affinePoint struct{ sum, difference, product field.Element }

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
		entry.sum.Add(y.Multiply(y, inverseZ), x.Multiply(x, inverseZ))
		entry.difference.Subtract(y, x)
		entry.product.Multiply(entry.product.Multiply(x, y), doubledD)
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
	var x, y, z, t, a, b, c, d, e, f, g, h field.Element
	y.One()
	z.One()
	for index := range terms {
		sum, difference, minus, plus := &terms[index].sum, &terms[index].difference, &f, &g
		if terms[index].isNegative {
			sum, difference, minus, plus = difference, sum, plus, minus
		}
		a.Multiply(a.Subtract(&y, &x), difference)
		b.Multiply(b.Add(&y, &x), sum)
		c.Multiply(&t, &terms[index].product)
		d.Add(&z, &z)
		e.Subtract(&b, &a)
		minus.Subtract(&d, &c)
		plus.Add(&d, &c)
		h.Add(&b, &a)
		x.Multiply(&e, &f)
		y.Multiply(&g, &h)
		z.Multiply(&f, &g)
		t.Multiply(&e, &h)
	}
	z.Invert(&z)
	encoded = [32]byte(y.Multiply(&y, &z).Bytes())
	encoded[31] |= byte(x.Multiply(&x, &z).IsNegative() << 7)
	return encoded
}
