package beacon

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/xof/blake2xb"
	"golang.org/x/crypto/nacl/box"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// ErrNoShare reports that a member holds no valid share of a sharing.
var ErrNoShare = errors.New("member holds no beacon share")

// Member is the secret side of one ledger member. Everything that it caches derives from the node key and the
// public state, so a new Member continues where a crashed one stopped. It is not safe for concurrent use.
type Member struct {
	scheme        Scheme
	id            uint64
	nodeKey       identity.PrivateKey
	keygenKey     [KeygenKeySize]byte
	decryptionKey [KeygenKeySize]byte
	random        io.Reader
	// shares holds the decrypted shares of the active and the pending session.
	shares map[uint64]decryptedShare
}

// decryptedShare has either a value, or the ID of a dealer whose deal prevents one.
type decryptedShare struct {
	value           kyber.Scalar
	invalidDealerID uint64
}

// NewMember returns member id of scheme's network. random supplies the secrets of its deals.
func NewMember(scheme Scheme, id protocol.ReplicaID, nodeKey identity.PrivateKey, random io.Reader) *Member {
	decryptionKey := deriveDecryptionKey(nodeKey.Seed())
	return &Member{
		scheme:        scheme,
		id:            uint64(id),
		nodeKey:       nodeKey,
		keygenKey:     [KeygenKeySize]byte(decryptionKey.PublicKey().Bytes()),
		decryptionKey: [KeygenKeySize]byte(decryptionKey.Bytes()),
		random:        random,
		shares:        map[uint64]decryptedShare{},
	}
}

// CreateKeygenMessage returns the step that state awaits from this member, or nil when it awaits none. The caller
// proposes it, and calls again if it is not applied: the first copy in the log counts and later ones are ignored.
func (m *Member) CreateKeygenMessage(state *apiv1.BeaconState) (*apiv1.KeygenMessage, error) {
	for sessionID := range m.shares {
		if sessionID != state.GetActive().GetSessionId() && sessionID != state.GetPending().GetSessionId() {
			delete(m.shares, sessionID)
		}
	}
	if IsCandidate(state, m.id) {
		return m.signStep(new(apiv1.KeySharing), &apiv1.KeygenStep{Kind: &apiv1.KeygenStep_Join{Join: true}})
	}
	sharing := getNewestSharing(state)
	if isDealExpected(state, m.id) {
		deal, err := m.createDeal(sharing)
		if err != nil {
			return nil, fmt.Errorf("deal in session %d: %w", sharing.SessionId, err)
		}
		return m.signStep(sharing, &apiv1.KeygenStep{Kind: &apiv1.KeygenStep_Deal{Deal: deal}})
	}
	if len(sharing.GetCommitments()) == 0 || findHolder(sharing.Holders, m.id) < 0 {
		return nil, nil
	}
	decrypted, err := m.decryptShare(sharing)
	if err != nil || (decrypted.value != nil && !isApprovalExpected(state, m.id)) {
		return nil, err
	}
	response := &apiv1.DealResponse{InvalidDealerId: decrypted.invalidDealerID}
	return m.signStep(sharing, &apiv1.KeygenStep{Kind: &apiv1.KeygenStep_Response{Response: response}})
}

// SignShare returns this member's share of sharing's signature of message, or ErrNoShare.
func (m *Member) SignShare(sharing *apiv1.KeySharing, message []byte) ([]byte, error) {
	secret, err := m.decryptSecret(sharing)
	if err != nil {
		return nil, err
	}
	return m.scheme.signMessage(secret, message), nil
}

func (m *Member) signStep(sharing *apiv1.KeySharing, step *apiv1.KeygenStep) (*apiv1.KeygenMessage, error) {
	step.SessionId = sharing.SessionId
	if sharing.IsProven {
		step.TranscriptHash = hashTranscript(sharing, step)
	}
	encoded, err := step.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode key generation step: %w", err)
	}
	return &apiv1.KeygenMessage{MemberId: m.id, Step: encoded, Signature: m.nodeKey.Sign(keygenDomain, m.scheme.network, encoded)}, nil
}

// createDeal shares a fresh secret. Resharing the active key would leave it with the earlier holders too, whose node
// keys decrypt their shares from any export.
func (m *Member) createDeal(sharing *apiv1.KeySharing) (*apiv1.Deal, error) {
	var seed [32]byte
	if _, err := io.ReadFull(m.random, seed[:]); err != nil {
		return nil, fmt.Errorf("read random seed: %w", err)
	}
	randomStream := blake2xb.New(seed[:])
	coefficients := make([]kyber.Scalar, GetThreshold(len(sharing.Holders)))
	for index := range coefficients {
		coefficients[index] = m.scheme.curve.PickScalar(randomStream)
	}
	polynomial := share.CoefficientsToPriPoly(m.scheme.curve.KeyGroup(), coefficients)
	deal := &apiv1.Deal{Commitments: encodePolynomial(polynomial.Commit(nil))}
	if sharing.IsProven {
		deal.Proof = m.scheme.signMessage(coefficients[0], m.scheme.encodeProofMessage(sharing, m.id, deal))
	}
	for index, holder := range sharing.Holders {
		if err := ValidateKeygenKey(holder.KeygenKey); err != nil {
			return nil, fmt.Errorf("member %d: %w", holder.Id, err)
		}
		plaintext, err := polynomial.Eval(index).V.MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("encode share of member %d: %w", holder.Id, err)
		}
		ciphertext, err := box.SealAnonymous(nil, plaintext, (*[KeygenKeySize]byte)(holder.KeygenKey), randomStream)
		if err != nil {
			return nil, fmt.Errorf("encrypt share of member %d: %w", holder.Id, err)
		}
		deal.EncryptedShares = append(deal.EncryptedShares, ciphertext)
	}
	return deal, nil
}

func (m *Member) decryptSecret(sharing *apiv1.KeySharing) (kyber.Scalar, error) {
	decrypted, err := m.decryptShare(sharing)
	if err == nil && decrypted.value == nil {
		err = fmt.Errorf("%w: the deal of member %d in session %d is invalid", ErrNoShare, decrypted.invalidDealerID, sharing.SessionId)
	}
	return decrypted.value, err
}

// decryptShare combines this member's part of every deal of a sharing whose deals are complete.
func (m *Member) decryptShare(sharing *apiv1.KeySharing) (decryptedShare, error) {
	if decrypted, isCached := m.shares[sharing.GetSessionId()]; isCached {
		return decrypted, nil
	}
	holderIndex := findHolder(sharing.GetHolders(), m.id)
	if holderIndex < 0 || len(sharing.Commitments) == 0 {
		return decryptedShare{}, fmt.Errorf("%w: member %d, session %d", ErrNoShare, m.id, sharing.GetSessionId())
	}
	// A wrong registration is no dealer's fault. A complaint would restart every session without end.
	if registeredKey := sharing.Holders[holderIndex].KeygenKey; !bytes.Equal(registeredKey, m.keygenKey[:]) {
		return decryptedShare{}, fmt.Errorf("member %d is registered with keygen_key %x, but its node key derives %x",
			m.id, registeredKey, m.keygenKey)
	}
	decrypted := decryptedShare{value: m.scheme.curve.KeyGroup().Scalar().Zero()}
	for _, qualified := range sharing.Deals {
		part, isValid := m.decryptDeal(qualified.Deal, holderIndex)
		if !isValid {
			decrypted = decryptedShare{invalidDealerID: qualified.DealerId}
			break
		}
		decrypted.value.Add(decrypted.value, part)
	}
	m.shares[sharing.SessionId] = decrypted
	return decrypted, nil
}

func (m *Member) decryptDeal(deal *apiv1.Deal, holderIndex int) (part kyber.Scalar, isValid bool) {
	plaintext, isAuthentic := box.OpenAnonymous(nil, deal.EncryptedShares[holderIndex], &m.keygenKey, &m.decryptionKey)
	part = m.scheme.curve.KeyGroup().Scalar()
	if !isAuthentic || part.UnmarshalBinary(plaintext) != nil {
		return nil, false
	}
	polynomial, err := m.scheme.decodePolynomial(deal.Commitments)
	return part, err == nil && polynomial.Check(&share.PriShare{I: holderIndex, V: part})
}
