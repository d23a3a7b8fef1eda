// Package beacontest provides an insecure curve for simulations that run many thousands of seeds.
package beacontest

import (
	"crypto/cipher"
	"crypto/sha256"
	"io"
	"math/big"

	"github.com/drand/kyber"
	"github.com/drand/kyber/group/mod"
)

// InsecureCurve implements beacon.Curve with points that are their own discrete logarithms modulo 2^61 - 1.
// Sharing and signing follow the same algebra as on BLS12-381, so a wrong share or message still fails
// verification, but a public key reveals its secret.
type InsecureCurve struct{}

// KeyGroup implements beacon.Curve.
func (InsecureCurve) KeyGroup() kyber.Group { return group{} }

// SignatureGroup implements beacon.Curve.
func (InsecureCurve) SignatureGroup() kyber.Group { return group{} }

// PickScalar implements beacon.Curve.
func (InsecureCurve) PickScalar(stream cipher.Stream) kyber.Scalar {
	return group{}.Scalar().Pick(stream)
}

// HashToPoint implements beacon.Curve.
func (InsecureCurve) HashToPoint(message []byte) kyber.Point {
	digest := sha256.Sum256(message)
	return &point{group{}.Scalar().SetBytes(digest[:])}
}

// CheckPairing implements beacon.Curve.
func (InsecureCurve) CheckPairing(hashed, publicKey, signature kyber.Point) bool {
	return group{}.Scalar().Mul(getLogarithm(hashed), getLogarithm(publicKey)).Equal(getLogarithm(signature))
}

var groupOrder = big.NewInt(1<<61 - 1)

const elementSize = 8

type group struct{}

func (group) String() string       { return "insecure" }
func (group) ScalarLen() int       { return elementSize }
func (group) Scalar() kyber.Scalar { return mod.NewInt64(0, groupOrder) }
func (group) PointLen() int        { return elementSize }
func (g group) Point() kyber.Point { return &point{g.Scalar()} }

type point struct{ logarithm kyber.Scalar }

func getLogarithm(element kyber.Point) kyber.Scalar { return element.(*point).logarithm }

func (p *point) setLogarithm(logarithm kyber.Scalar) kyber.Point {
	p.logarithm = logarithm
	return p
}

func (p *point) Equal(other kyber.Point) bool { return p.logarithm.Equal(getLogarithm(other)) }
func (p *point) Null() kyber.Point            { return p.setLogarithm(group{}.Scalar()) }
func (p *point) Base() kyber.Point            { return p.setLogarithm(group{}.Scalar().One()) }
func (p *point) Clone() kyber.Point           { return &point{p.logarithm.Clone()} }

func (p *point) Pick(random cipher.Stream) kyber.Point {
	return p.setLogarithm(group{}.Scalar().Pick(random))
}

func (p *point) Set(other kyber.Point) kyber.Point {
	return p.setLogarithm(getLogarithm(other).Clone())
}

func (p *point) Add(a, b kyber.Point) kyber.Point {
	return p.setLogarithm(group{}.Scalar().Add(getLogarithm(a), getLogarithm(b)))
}

func (p *point) Sub(a, b kyber.Point) kyber.Point {
	return p.setLogarithm(group{}.Scalar().Sub(getLogarithm(a), getLogarithm(b)))
}

func (p *point) Neg(a kyber.Point) kyber.Point {
	return p.setLogarithm(group{}.Scalar().Neg(getLogarithm(a)))
}

func (p *point) Mul(factor kyber.Scalar, base kyber.Point) kyber.Point {
	if base == nil {
		return p.setLogarithm(factor.Clone())
	}
	return p.setLogarithm(group{}.Scalar().Mul(factor, getLogarithm(base)))
}

func (p *point) EmbedLen() int                                    { return 0 }
func (p *point) Embed(_ []byte, random cipher.Stream) kyber.Point { return p.Pick(random) }
func (p *point) Data() ([]byte, error)                            { return nil, nil }

func (p *point) String() string                         { return p.logarithm.String() }
func (p *point) MarshalSize() int                       { return elementSize }
func (p *point) MarshalBinary() ([]byte, error)         { return p.logarithm.MarshalBinary() }
func (p *point) UnmarshalBinary(encoded []byte) error   { return p.logarithm.UnmarshalBinary(encoded) }
func (p *point) MarshalTo(w io.Writer) (int, error)     { return p.logarithm.MarshalTo(w) }
func (p *point) UnmarshalFrom(r io.Reader) (int, error) { return p.logarithm.UnmarshalFrom(r) }
