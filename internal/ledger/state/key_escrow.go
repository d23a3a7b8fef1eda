package state

import (
	"bytes"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// The ledger stores the ciphertexts of package keyescrow, and interprets none.
const (
	maxEscrowedKeys    = 4
	maxEscrowedKeySize = 256
	// maxSecretBytesPerStream holds the secrets of a stream's two publisher keys with each escrowed key.
	maxSecretBytesPerStream = 2 * maxEscrowedKeys * 64
	// maxSecretBytes fits one response of the API.
	maxSecretBytes       = 48 << 20
	maxSecretCiphertexts = 256
)

// GetKeyEscrow returns nil for an unknown ID. The result shares the bytes of ReplacedSecrets, which never change.
func (s *State) GetKeyEscrow(id protocol.SponsorID) *apiv1.KeyEscrow {
	found := lookUp(s.sponsors, id)
	if found == nil {
		return nil
	}
	escrow := (&apiv1.KeyEscrow{SponsorId: found.Id, Keys: found.keyEscrow.GetKeys()}).CloneVT()
	escrow.ReplacedSecrets = slices.Clone(found.keyEscrow.GetReplacedSecrets())
	return escrow
}

func (s *State) restoreKeyEscrow(stored *apiv1.KeyEscrow) error {
	owner := lookUp(s.sponsors, stored.GetSponsorId())
	if owner == nil {
		return fmt.Errorf("key escrow has the unknown sponsor %d", stored.GetSponsorId())
	}
	owner.keyEscrow = stored
	return nil
}

func (p *sponsor) findEscrowedKey(serviceKey []byte) *apiv1.EscrowedKey {
	for _, escrowed := range p.keyEscrow.GetKeys() {
		if bytes.Equal(escrowed.ServiceKey, serviceKey) {
			return escrowed
		}
	}
	return nil
}

// escrowServiceKey keeps a key's first ciphertext, so that a thief of the key cannot destroy it.
func (s *State) escrowServiceKey(signer identity.PublicKey, ciphertext []byte) error {
	owner, err := s.authorizeService(signer)
	if err != nil {
		return err
	}
	if len(ciphertext) == 0 || len(ciphertext) > maxEscrowedKeySize {
		return transaction.Reject(transaction.Malformed, "ciphertext has %d bytes, expected 1 to %d", len(ciphertext), maxEscrowedKeySize)
	}
	if owner.ServiceKeyEscrowed {
		return nil
	}
	if owner.keyEscrow == nil {
		owner.keyEscrow = &apiv1.KeyEscrow{SponsorId: owner.Id}
	}
	escrow := owner.keyEscrow
	escrow.Keys = append(escrow.Keys, &apiv1.EscrowedKey{ServiceKey: signer.Bytes(), Ciphertext: slices.Clone(ciphertext)})
	escrow.Keys = slices.Delete(escrow.Keys, 0, max(0, len(escrow.Keys)-maxEscrowedKeys))
	owner.ServiceKeyEscrowed = true
	s.markSponsorChanged(owner)
	return nil
}

// replaceEscrowedKey dates the replacement of the service key by nextKey, and deletes the secrets that only it decrypts.
func (s *State) replaceEscrowedKey(owner *sponsor, nextKey []byte) {
	if owner.keyEscrow == nil {
		return
	}
	if replaced := owner.findEscrowedKey(owner.Services.ServiceKey); replaced != nil {
		replaced.ReplacedAtMs = s.header.TimeMs
	}
	owner.keyEscrow.ReplacedSecrets, owner.ServiceKeyEscrowed = nil, owner.findEscrowedKey(nextKey) != nil
}

func (s *State) storeReplacedSecrets(signer identity.PublicKey, request *apiv1.StoreReplacedSecrets) error {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return err
	}
	if owner.keyEscrow == nil {
		return transaction.Reject(transaction.WrongState, "sponsor %d has no escrowed service key", owner.Id)
	}
	if !bytes.Equal(request.GetServiceKey(), owner.Services.GetServiceKey()) {
		return transaction.Reject(transaction.WrongState, "service_key %.32x is not the service key of sponsor %d", request.GetServiceKey(), owner.Id)
	}
	stored := owner.keyEscrow.ReplacedSecrets
	if maxIndex := min(len(stored), maxSecretCiphertexts-1); request.GetIndex() > uint32(maxIndex) {
		return transaction.Reject(transaction.Malformed, "index is %d, expected at most %d", request.GetIndex(), maxIndex)
	}
	stored, size := stored[:request.GetIndex()], len(request.GetCiphertext())
	for _, ciphertext := range stored {
		size += len(ciphertext)
	}
	// Each ciphertext has the allowance of one more stream for its header.
	if limit := min(maxSecretBytesPerStream*(len(owner.streamIDs)+len(stored)+1), maxSecretBytes); size > limit {
		return transaction.Reject(transaction.LimitExceeded, "the ciphertexts have %d bytes, limit is %d", size, limit)
	}
	owner.keyEscrow.ReplacedSecrets = append(slices.Clip(stored), slices.Clone(request.GetCiphertext()))
	owner.ReplacedSecretsVersion++
	s.markSponsorChanged(owner)
	return nil
}
