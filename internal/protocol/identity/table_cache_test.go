package identity

import (
	"bytes"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"
	libcache "github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

const tableDomain Domain = "table-test"

func newRandomScalar() *edwards25519.Scalar {
	var random [64]byte
	_, _ = rand.Read(random[:])
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(random[:])
	return scalar
}

// listTorsionPoints returns the eight points of small order, the identity first.
func listTorsionPoints(t testing.TB) []*edwards25519.Point {
	encoded, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	generator, err := new(edwards25519.Point).SetBytes(encoded)
	require.NoError(t, err)
	points := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for len(points) < 8 {
		points = append(points, new(edwards25519.Point).Add(points[len(points)-1], generator))
	}
	return points
}

func encodePoint(scalar *edwards25519.Scalar, torsion *edwards25519.Point) []byte {
	point := new(edwards25519.Point).ScalarBaseMult(scalar)
	return point.Add(point, torsion).Bytes()
}

// dishonestSigner signs with any encodings of its key and of R.
type dishonestSigner struct {
	secret *edwards25519.Scalar
	key    PublicKey
}

func (s dishonestSigner) sign(nonce *edwards25519.Scalar, encodedR, payload []byte) []byte {
	digest := sha512.Sum512(slices.Concat(encodedR, s.key[:], encodeSignedBytes(tableDomain, protocol.NetworkID{}, payload)))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	return slices.Concat(encodedR, challenge.MultiplyAdd(challenge, s.secret, nonce).Bytes())
}

func addToLittleEndian(encoded []byte, addend string) []byte {
	reversed := slices.Clone(encoded)
	slices.Reverse(reversed)
	sum, _ := new(big.Int).SetString(addend, 16)
	slices.Reverse(sum.Add(sum, new(big.Int).SetBytes(reversed)).FillBytes(reversed))
	return reversed
}

// listSignatures returns an ordinary signature first, and then every kind on which Ed25519 verifiers are known to differ.
func (s dishonestSigner) listSignatures(t testing.TB, payload []byte) (signatures [][]byte) {
	const (
		groupOrder = "1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"
		fieldOrder = "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"
	)
	for _, nonce := range []*edwards25519.Scalar{newRandomScalar(), edwards25519.NewScalar()} {
		for _, torsion := range listTorsionPoints(t) {
			encodedR := encodePoint(nonce, torsion)
			negatedR := slices.Clone(encodedR)
			negatedR[31] ^= 0x80
			signatures = append(signatures, s.sign(nonce, encodedR, payload), s.sign(nonce, negatedR, payload))
		}
	}
	ordinary, unreducedIdentity := signatures[0], addToLittleEndian(edwards25519.NewIdentityPoint().Bytes(), fieldOrder)
	return append(signatures, s.sign(edwards25519.NewScalar(), unreducedIdentity, payload), nil, ordinary[:63], slices.Concat(ordinary, []byte{0}),
		slices.Concat(ordinary[:32], addToLittleEndian(ordinary[32:], groupOrder)))
}

func (s dishonestSigner) earnTable(cache TableCache) {
	nonce := newRandomScalar()
	signature := s.sign(nonce, encodePoint(nonce, edwards25519.NewIdentityPoint()), nil)
	for range tableThreshold + 1 {
		cache.Verify(s.key, tableDomain, protocol.NetworkID{}, nil, signature)
	}
}

func newDishonestSigner(secret *edwards25519.Scalar, torsion *edwards25519.Point) dishonestSigner {
	return dishonestSigner{secret, PublicKey(encodePoint(secret, torsion))}
}

func TestTableCacheAgreesWithVerify(t *testing.T) {
	for torsionIndex, torsion := range listTorsionPoints(t) {
		for _, isSmallOrder := range []bool{false, true} {
			signer, cache := newDishonestSigner(newRandomScalar(), torsion), NewTableCache(1, 1)
			if isSmallOrder {
				signer = newDishonestSigner(edwards25519.NewScalar(), torsion)
			}
			signer.earnTable(cache)
			known, isKnown := cache.keys.Get(signer.key)
			require.Equal(t, !isSmallOrder, isKnown && known.negatedTable.Load() != nil)
			for payloadSize := 0; payloadSize < 400; payloadSize += 50 {
				payload := make([]byte, payloadSize)
				for index, signature := range signer.listSignatures(t, payload) {
					require.Equal(t, signer.key.Verify(tableDomain, protocol.NetworkID{}, payload, signature),
						cache.Verify(signer.key, tableDomain, protocol.NetworkID{}, payload, signature),
						"key %x with torsion %d, signature %d: %x", signer.key, torsionIndex, index, signature)
				}
			}
		}
	}
}

func TestTableAcceptsOrdinarySignaturesAndNoAlteredBit(t *testing.T) {
	signer, cache := newDishonestSigner(newRandomScalar(), edwards25519.NewIdentityPoint()), NewTableCache(1, 1)
	signer.earnTable(cache)
	known, _ := cache.keys.Get(signer.key)
	for bit := range 8 * 2 * SignatureSize {
		nonce, payload := newRandomScalar(), make([]byte, SignatureSize)
		input := slices.Concat(signer.sign(nonce, encodePoint(nonce, edwards25519.NewIdentityPoint()), payload), payload)
		require.True(t, known.isExactSignature(tableDomain, protocol.NetworkID{}, input[SignatureSize:], input[:SignatureSize]), "%x", input)
		input[bit/8] ^= 1 << (bit % 8)
		require.False(t, cache.Verify(signer.key, tableDomain, protocol.NetworkID{}, input[SignatureSize:], input[:SignatureSize]), "bit %d of %x", bit, input)
	}
}

func TestPointTableAgreesWithScalarMult(t *testing.T) {
	point := new(edwards25519.Point).ScalarBaseMult(newRandomScalar())
	point.Add(point, listTorsionPoints(t)[1])
	table := newPointTable(point)
	for fill := range 256 { // Repeated bytes reach every digit, and carry through all windows.
		encoded := slices.Repeat([]byte{byte(fill)}, 32)
		encoded[31] &= 0x0f
		scalar, err := edwards25519.NewScalar().SetCanonicalBytes(encoded)
		require.NoError(t, err)
		for _, scalar := range []*edwards25519.Scalar{scalar, edwards25519.NewScalar().Negate(scalar), newRandomScalar()} {
			require.Equal(t, [32]byte(new(edwards25519.Point).ScalarMult(scalar, point).Bytes()), encodeSum(table.appendTerms(nil, scalar)), "%x", scalar.Bytes())
		}
	}
}

func FuzzTableCache(f *testing.F) {
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(edwards25519.NewIdentityPoint().Bytes())
	signer, cache := newDishonestSigner(one, edwards25519.NewIdentityPoint()), NewTableCache(1, 1)
	signer.earnTable(cache)
	for _, signature := range signer.listSignatures(f, nil) {
		f.Add([]byte(nil), signature)
	}
	f.Fuzz(func(t *testing.T, payload, signature []byte) {
		require.Equal(t, signer.key.Verify(tableDomain, protocol.NetworkID{}, payload, signature), cache.Verify(signer.key, tableDomain, protocol.NetworkID{}, payload, signature))
	})
}

func TestTableCacheKeepsOnlyTheNewestTables(t *testing.T) {
	identityPoint, cache := edwards25519.NewIdentityPoint(), NewTableCache(2, 1)
	signers := []dishonestSigner{newDishonestSigner(newRandomScalar(), identityPoint), newDishonestSigner(newRandomScalar(), identityPoint)}
	signers[1].earnTable(cache)
	for _, owner := range []int{0, 1, 0} {
		signers[owner].earnTable(cache)
		for index, signer := range signers {
			known, _ := cache.keys.Get(signer.key)
			require.Equal(t, index == owner, known.negatedTable.Load() != nil)
		}
	}
}

// BenchmarkTableCache compares wire's cache with the library's cache of expanded keys. A cold check follows reads of 64 MiB.
func BenchmarkTableCache(b *testing.B) {
	payload, evictor := make([]byte, 132), bytes.Repeat([]byte{1}, 64<<20)
	for _, load := range []struct {
		keyCount       int
		isZipf, isCold bool
	}{{1, false, false}, {1, false, true}, {64, false, false}, {200, false, false}, {200, true, false}, {2000, false, false}, {2000, true, false}} {
		signers, keys, signatures := make([]PrivateKey, load.keyCount), make([]PublicKey, 1<<15), make([][]byte, 1<<15)
		for index := range signers {
			signers[index] = GenerateKey()
		}
		zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 1)), 1.1, 1, uint64(load.keyCount-1))
		getPayload := func(index int) []byte { return binary.AppendUvarint(payload[:128], uint64(index)) }
		for index := range keys {
			signer := signers[mathrand.IntN(load.keyCount)]
			if load.isZipf {
				signer = signers[zipf.Uint64()]
			}
			keys[index], signatures[index] = signer.Public(), signer.Sign(tableDomain, protocol.NetworkID{}, getPayload(index))
		}
		tables, expanded := NewTableCache(1024, 32), libcache.NewVerifier(libcache.NewLRUCache(1024))
		for name, verify := range map[string]func(int) bool{
			"tables": func(index int) bool {
				return tables.Verify(keys[index], tableDomain, protocol.NetworkID{}, getPayload(index), signatures[index])
			},
			"expanded": func(index int) bool {
				return expanded.Verify(keys[index][:], encodeSignedBytes(tableDomain, protocol.NetworkID{}, getPayload(index)), signatures[index])
			},
		} {
			b.Run(fmt.Sprintf("%+v/%s", load, name), func(b *testing.B) {
				for index := range keys {
					require.True(b, verify(index))
				}
				var elapsed time.Duration
				for index := 0; b.Loop(); index++ {
					if load.isCold {
						bytes.IndexByte(evictor, 0)
					}
					startedAt := time.Now()
					verify(index % len(keys))
					elapsed += time.Since(startedAt)
				}
				b.ReportMetric(float64(elapsed)/float64(b.N), "ns/op")
			})
		}
	}
}
