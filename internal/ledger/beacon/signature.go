package beacon

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

var (
	// ErrInvalidSignature reports a signature that is malformed or does not match its message and key.
	ErrInvalidSignature = errors.New("invalid threshold signature")
	// ErrTooFewShares reports that fewer valid signature shares than the threshold are available.
	ErrTooFewShares = errors.New("too few valid signature shares")
)

// SignedMessage is a message and its threshold signature.
type SignedMessage struct{ Message, Signature []byte }

func (s Scheme) signMessage(secret kyber.Scalar, message []byte) []byte {
	return encodePoint(s.curve.SignatureGroup().Point().Mul(secret, s.curve.HashToPoint(message)))
}

// Verify returns an error unless signed carries a signature by publicKey.
func (s Scheme) Verify(publicKey []byte, signed SignedMessage) error {
	key, err := decodePoint(s.curve.KeyGroup(), publicKey)
	if err != nil {
		return fmt.Errorf("beacon public key: %w", err)
	}
	signature, err := decodePoint(s.curve.SignatureGroup(), signed.Signature)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSignature, err)
	}
	if !s.curve.CheckPairing(s.curve.HashToPoint(signed.Message), key, signature) {
		return ErrInvalidSignature
	}
	return nil
}

// VerifyCheckpoint returns an error unless the key that checkpoint names signed it. The caller must trust that key.
func (s Scheme) VerifyCheckpoint(checkpoint *apiv1.LedgerCheckpoint) error {
	if err := s.Verify(checkpoint.GetPublicKey(), SignedMessage{Message: s.EncodeCheckpointMessage(checkpoint), Signature: checkpoint.GetSignature()}); err != nil {
		return fmt.Errorf("the signature of round %d does not cover its %d records with root %x: %w",
			checkpoint.GetRound(), checkpoint.GetRecordCount(), checkpoint.GetRootHash(), err)
	}
	return nil
}

// VerifyBatch returns the index and error of the first invalid signature, or a nil error. A valid batch costs one
// pairing check of a random linear combination, which an invalid batch passes with probability 2^-64 if the signers
// cannot predict random.
func (s Scheme) VerifyBatch(publicKey []byte, batch []SignedMessage, random io.Reader) (firstInvalidIndex int, err error) {
	if s.checkLinearCombination(publicKey, batch, random) {
		return 0, nil
	}
	for index, signed := range batch {
		if err := s.Verify(publicKey, signed); err != nil {
			return index, err
		}
	}
	return 0, nil
}

func (s Scheme) checkLinearCombination(publicKey []byte, batch []SignedMessage, random io.Reader) bool {
	key, err := decodePoint(s.curve.KeyGroup(), publicKey)
	weights := make([]uint64, len(batch))
	if err != nil || binary.Read(random, binary.BigEndian, weights) != nil {
		return false
	}
	hashes, signatures := make([]kyber.Point, len(batch)), make([]kyber.Point, len(batch))
	for index, signed := range batch {
		if signatures[index], err = decodePoint(s.curve.SignatureGroup(), signed.Signature); err != nil {
			return false
		}
		hashes[index] = s.curve.HashToPoint(signed.Message)
	}
	return s.curve.CheckPairing(s.sumWeightedPoints(hashes, weights), key, s.sumWeightedPoints(signatures, weights))
}

// sumWeightedPoints shares 64 doublings among all points. The library's multiplication runs in constant time, so it
// spends 256 on each.
func (s Scheme) sumWeightedPoints(points []kyber.Point, weights []uint64) kyber.Point {
	sum := s.curve.SignatureGroup().Point().Null()
	for mask := uint64(1) << 63; mask != 0; mask >>= 1 {
		sum.Add(sum, sum)
		for index, point := range points {
			if weights[index]&mask != 0 {
				sum.Add(sum, point)
			}
		}
	}
	return sum
}

// ErrOtherMessage reports that a majority's shares are not shares of the given message.
var ErrOtherMessage = errors.New("a majority of the holders signed another message")

// CombineShares returns sharing's verified signature of message, or ErrTooFewShares. It ignores invalid shares.
func (s Scheme) CombineShares(sharing *apiv1.KeySharing, message []byte, shareByMember map[protocol.ReplicaID][]byte) ([]byte, error) {
	threshold := GetThreshold(len(sharing.GetHolders()))
	if len(shareByMember) < threshold || len(sharing.GetCommitments()) == 0 {
		return nil, fmt.Errorf("%w: have %d, threshold is %d", ErrTooFewShares, len(shareByMember), threshold)
	}
	polynomial, err := s.decodePolynomial(sharing.Commitments)
	if err != nil {
		return nil, err
	}
	var shares []*share.PubShare
	for index, holder := range sharing.Holders {
		if point, err := decodePoint(s.curve.SignatureGroup(), shareByMember[protocol.ReplicaID(holder.Id)]); err == nil {
			shares = append(shares, &share.PubShare{I: index, V: point})
		}
	}
	// One check of the result normally replaces a check of each share.
	hashed := s.curve.HashToPoint(message)
	signature, isValid := s.interpolateSignature(polynomial, hashed, shares)
	if !isValid {
		shareCount := len(shares)
		shares = slices.DeleteFunc(shares, func(signatureShare *share.PubShare) bool {
			return !s.curve.CheckPairing(hashed, polynomial.Eval(signatureShare.I).V, signatureShare.V)
		})
		if shareCount-len(shares) >= threshold {
			return nil, fmt.Errorf("%w: %w", ErrTooFewShares, ErrOtherMessage)
		}
		if signature, isValid = s.interpolateSignature(polynomial, hashed, shares); !isValid {
			return nil, fmt.Errorf("%w: %d of %d are valid, threshold is %d", ErrTooFewShares, len(shares), len(shareByMember), threshold)
		}
	}
	return encodePoint(signature), nil
}

func (s Scheme) interpolateSignature(polynomial *share.PubPoly, hashed kyber.Point, shares []*share.PubShare) (signature kyber.Point, isValid bool) {
	signature, err := share.RecoverCommit(s.curve.SignatureGroup(), shares, polynomial.Threshold(), len(shares))
	return signature, err == nil && s.curve.CheckPairing(hashed, polynomial.Commit(), signature)
}
