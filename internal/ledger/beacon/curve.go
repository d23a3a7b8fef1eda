package beacon

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"fmt"
	"math/big"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/drand/kyber"
	bls12381 "github.com/drand/kyber/pairing/circl_bls12381"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/util/random"
)

// Curve is a pairing-friendly curve. Both groups have the same prime order.
type Curve interface {
	KeyGroup() kyber.Group
	SignatureGroup() kyber.Group
	// PickScalar returns a uniform scalar.
	PickScalar(stream cipher.Stream) kyber.Scalar
	// HashToPoint maps message to the signature group.
	HashToPoint(message []byte) kyber.Point
	// CheckPairing reports whether e(hashed, publicKey) = e(signature, generator of the key group).
	CheckPairing(hashed, publicKey, signature kyber.Point) bool
}

// hashSuite is the RFC 9380 domain separation tag of the signatures.
const hashSuite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"

// bls12381Curve has 48-byte signatures in G1 and 96-byte keys in G2. CIRCL implements its arithmetic.
type bls12381Curve struct{}

func (bls12381Curve) KeyGroup() kyber.Group       { return bls12381.G2 }
func (bls12381Curve) SignatureGroup() kyber.Group { return bls12381.G1 }

// PickScalar avoids CIRCL's own sampler, whose result for a given stream depends on its internal representation.
func (bls12381Curve) PickScalar(stream cipher.Stream) kyber.Scalar {
	return bls12381.G2.Scalar().SetBytes(random.Int(new(big.Int).SetBytes(circl.Order()), stream).Bytes())
}

func (bls12381Curve) HashToPoint(message []byte) kyber.Point {
	return new(bls12381.G1Elt).Hash2(message, []byte(hashSuite))
}

func (bls12381Curve) CheckPairing(hashed, publicKey, signature kyber.Point) bool {
	return bls12381.NewSuite().ValidatePairing(hashed, publicKey, signature, bls12381.G2.Point().Base())
}

func encodePoint(point kyber.Point) []byte {
	encoded, err := point.MarshalBinary()
	if err != nil {
		panic(fmt.Sprintf("beacon: encode point: %v", err))
	}
	return encoded
}

// decodePoint accepts only the canonical encoding of a subgroup element other than the identity. Randomness is
// the hash of a signature's encoding, so a second encoding of the same point would be a choice between two values.
func decodePoint(group kyber.Group, encoded []byte) (kyber.Point, error) {
	if len(encoded) != group.PointLen() {
		return nil, fmt.Errorf("point has %d bytes, expected %d", len(encoded), group.PointLen())
	}
	point := group.Point()
	if err := point.UnmarshalBinary(encoded); err != nil {
		return nil, fmt.Errorf("decode point: %w", err)
	}
	if point.Equal(group.Point().Null()) {
		return nil, errors.New("point is the identity")
	}
	if !bytes.Equal(encodePoint(point), encoded) {
		return nil, errors.New("point encoding is not canonical")
	}
	return point, nil
}

func (s Scheme) decodePolynomial(commitments [][]byte) (*share.PubPoly, error) {
	points := make([]kyber.Point, len(commitments))
	for index, commitment := range commitments {
		var err error
		if points[index], err = decodePoint(s.curve.KeyGroup(), commitment); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", index, err)
		}
	}
	return share.NewPubPoly(s.curve.KeyGroup(), nil, points), nil
}

func encodePolynomial(polynomial *share.PubPoly) [][]byte {
	_, points := polynomial.Info()
	commitments := make([][]byte, len(points))
	for index, point := range points {
		commitments[index] = encodePoint(point)
	}
	return commitments
}
