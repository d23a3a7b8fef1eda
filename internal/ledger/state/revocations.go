package state

import (
	"bytes"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// revokeAccounts replaces the revocations of the request's accounts, and drops whatever has expired.
func (s *State) revokeAccounts(signer identity.PublicKey, request *apiv1.RevokeAccounts) error {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return err
	}
	if owner.Services == nil || !bytes.Equal(request.GetServiceKey(), owner.Services.ServiceKey) {
		return transaction.Reject(transaction.WrongState, "service_key %.32x is not the service key of sponsor %d", request.GetServiceKey(), owner.Id)
	}
	if err := validateRevocations(request); err != nil {
		return err
	}
	var inForce []*apiv1.Revocation
	isListed := map[string]bool{}
	for _, revoked := range slices.Backward(slices.Concat(owner.Revocations, request.Revocations)) {
		if !isListed[string(revoked.AccountHash)] && revoked.DeniedUntilMs > s.header.TimeMs {
			kept := &apiv1.Revocation{AccountHash: revoked.AccountHash, DeniedUntilMs: revoked.DeniedUntilMs}
			if revoked.KeysUntilMs > s.header.TimeMs {
				kept.TicketKeys, kept.KeysUntilMs = revoked.TicketKeys, revoked.KeysUntilMs
			}
			inForce = append(inForce, kept.CloneVT())
		}
		isListed[string(revoked.AccountHash)] = true
	}
	if len(inForce) > revocation.MaxCount {
		return transaction.Reject(transaction.LimitExceeded, "sponsor %d would have %d revocations, limit is %d", owner.Id, len(inForce), revocation.MaxCount)
	}
	slices.Reverse(inForce)
	owner.Revocations, owner.Services.AccountSecret = inForce, slices.Clone(request.AccountSecret)
	if s.rules.version >= 5 && len(owner.changeNumbers.Revocations) == 0 {
		owner.changeNumbers.Revocations = make([]uint64, math.MaxUint8+1)
	}
	s.markSponsorChanged(owner)
	return nil
}

// appendRevocationChangeNumbers appends the change number of each account of request, which need not be valid.
func (o *sponsor) appendRevocationChangeNumbers(numbers []*uint64, request *apiv1.RevokeAccounts) []*uint64 {
	for _, revoked := range request.GetRevocations() {
		if hash := revoked.GetAccountHash(); len(hash) > 0 && int(hash[0]) < len(o.changeNumbers.Revocations) {
			numbers = append(numbers, &o.changeNumbers.Revocations[hash[0]])
		}
	}
	return numbers
}

func validateRevocations(request *apiv1.RevokeAccounts) error {
	if err := checkBatchSize("revocations", len(request.GetRevocations())); err != nil {
		return err
	}
	if size := len(request.AccountSecret); size != revocation.SecretSize {
		return transaction.Reject(transaction.Malformed, "account_secret has %d bytes, expected %d", size, revocation.SecretSize)
	}
	hasOtherSize := func(key []byte) bool { return len(key) != revocation.KeySize }
	for index, revoked := range request.Revocations {
		if hasOtherSize(revoked.GetAccountHash()) || len(revoked.TicketKeys) > revocation.MaxTicketKeyCount || slices.ContainsFunc(revoked.TicketKeys, hasOtherSize) {
			return transaction.Reject(transaction.Malformed, "revocation %d needs an account_hash and at most %d ticket_keys, of %d bytes each",
				index, revocation.MaxTicketKeyCount, revocation.KeySize)
		}
	}
	return nil
}

// checkAccountSecret keeps new services from lifting the sponsor's revocations, which its issuers could no longer read.
func (s *State) checkAccountSecret(owner *sponsor, services *apiv1.SponsorServices) error {
	if size := len(services.AccountSecret); size != 0 && size != revocation.SecretSize {
		return transaction.Reject(transaction.Malformed, "account_secret has %d bytes, expected 0 or %d", size, revocation.SecretSize)
	}
	isInForce := func(revoked *apiv1.Revocation) bool { return revoked.DeniedUntilMs > s.header.TimeMs }
	hasOldSecret := bytes.Equal(services.AccountSecret, owner.Services.GetAccountSecret()) && !bytes.Equal(services.ServiceKey, owner.Services.GetServiceKey())
	if (len(services.AccountSecret) == 0 || hasOldSecret) && slices.ContainsFunc(owner.Revocations, isInForce) {
		return transaction.Reject(transaction.WrongState, "sponsor %d has revoked accounts, so its services need an account_secret for their service_key", owner.Id)
	}
	return nil
}
