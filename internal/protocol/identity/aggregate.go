package identity

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/streamjury/streamjury/internal/protocol"
)

// An aggregate signature is an ordinary Ed25519 signature under the sum of several keys. As in MuSig's key aggregation, each
// key has a coefficient that depends on the whole list, so no key can be chosen to cancel another. One process holds all the
// private keys, so signing needs no interaction.

const coefficientSize = 16

// aggregatedPoints holds decompressed keys, about 1.5 KB each. New fails only for a size below 1.
var aggregatedPoints, _ = lru.New[PublicKey, *curve.ExpandedEdwardsPoint](16_384)

func computeCoefficients(keys []PublicKey) []*scalar.Scalar {
	list := []byte("streamjury/v1/key-aggregation\x00")
	for _, key := range keys {
		list = append(list, key[:]...)
	}
	listHash := sha256.Sum256(list)
	coefficients, storage := make([]*scalar.Scalar, len(keys)), make([]scalar.Scalar, len(keys))
	for index := range keys {
		var buffer [sha256.Size + 4]byte
		digest := sha256.Sum256(binary.BigEndian.AppendUint32(append(buffer[:0], listHash[:]...), uint32(index)))
		clear(digest[coefficientSize:])
		coefficients[index], _ = storage[index].SetBits(digest[:]) // Fails only for another length.
	}
	return coefficients
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	reduced, _ := scalar.NewFromBytesModOrderWide(digest[:]) // Fails only for another length.
	return reduced
}

func multiplyBasepoint(factor *scalar.Scalar) []byte {
	return curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor))[:]
}

// getSecretScalar follows RFC 8032, section 5.1.5.
func (k PrivateKey) getSecretScalar() *scalar.Scalar {
	digest := sha512.Sum512(k.key[:SeedSize])
	digest[0], digest[31] = digest[0]&248, digest[31]&127|64
	secret, _ := scalar.NewFromBytesModOrder(digest[:scalar.ScalarSize]) // Fails only for another length.
	return secret
}

// SignAggregate signs payload for domain on network, once for all of keys.
func SignAggregate(keys []PrivateKey, domain Domain, network protocol.NetworkID, payload []byte) []byte {
	publicKeys := make([]PublicKey, len(keys))
	for index, key := range keys {
		publicKeys[index] = key.Public()
	}
	secret := scalar.New()
	for index, coefficient := range computeCoefficients(publicKeys) {
		secret.Add(secret, coefficient.Mul(coefficient, keys[index].getSecretScalar()))
	}
	return signWithScalar(secret, encodeSignedBytes(domain, network, payload))
}

func signWithScalar(secret *scalar.Scalar, message []byte) []byte {
	encodedSecret, _ := secret.MarshalBinary() // A scalar always has an encoding.
	nonce := hashToScalar([]byte("streamjury/v1/aggregate-nonce\x00"), encodedSecret, message)
	commitment := multiplyBasepoint(nonce)
	response := hashToScalar(commitment, multiplyBasepoint(secret), message)
	encodedResponse, _ := response.Add(nonce, response.Mul(response, secret)).MarshalBinary()
	return append(commitment, encodedResponse...)
}

// VerifyAggregate reports whether signature is the result of SignAggregate for keys, in that order. Like PublicKey.Verify, it
// rejects a key of small order, for which anyone could sign.
func VerifyAggregate(keys []PublicKey, domain Domain, network protocol.NetworkID, payload, signature []byte) bool {
	points := make([]*curve.ExpandedEdwardsPoint, len(keys))
	for index, key := range keys {
		if points[index] = expandKey(key); points[index] == nil {
			return false
		}
	}
	sum := curve.NewEdwardsPoint().ExpandedMultiscalarMulVartime(computeCoefficients(keys), points, nil, nil)
	return PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(sum)).Verify(domain, network, payload, signature)
}

// expandKey returns nil for a key that PublicKey.Verify rejects.
func expandKey(key PublicKey) *curve.ExpandedEdwardsPoint {
	if expanded, isCached := aggregatedPoints.Peek(key); isCached {
		return expanded
	}
	compressed := curve.CompressedEdwardsY(key)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() {
		return nil
	}
	expanded := curve.NewExpandedEdwardsPoint(point)
	aggregatedPoints.Add(key, expanded)
	return expanded
}
