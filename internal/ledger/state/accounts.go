package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func (s *State) transferMoney(signer identity.PublicKey, transfer *apiv1.Transfer) error {
	recipient, err := parseKey("recipient_key", transfer.GetRecipientKey())
	if err != nil {
		return err
	}
	if s.rules.checksRecipients && !transfer.RecipientChecked && !s.IsKnownSigner(recipient) {
		return transaction.Reject(transaction.NotFound,
			"recipient %s has no account and no role, and may be mistyped: give its checksummed form, or set recipient_checked", recipient)
	}
	if err := s.debitAccount(signer, transfer.Amount); err != nil {
		return err
	}
	s.balances[recipient] += transfer.Amount
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_TRANSFER, transfer.Amount, newBalanceHolding(signer[:]), newBalanceHolding(recipient[:]))
	return nil
}

// debitAccount is a transaction's last check and its first mutation. An emptied account stays, so that its key
// remains a known signer and can retry.
func (s *State) debitAccount(key identity.PublicKey, amount uint64) error {
	if amount == 0 {
		return transaction.Reject(transaction.Malformed, "amount is 0, expected at least 1")
	}
	balance := s.balances[key]
	if balance < amount {
		return transaction.Reject(transaction.InsufficientFunds, "account %s has balance %d after any fee, needs %d", key, balance, amount)
	}
	s.balances[key] = balance - amount
	return nil
}

// burnFee takes a fee that the caller has checked against the balance.
func (s *State) burnFee(kind apiv1.MovementKind, payer identity.PublicKey, fee uint64) {
	if fee > 0 {
		s.balances[payer] -= fee
		s.header.Burned += fee
		s.recordMovement(kind, fee, newBalanceHolding(payer[:]), newBurnedHolding())
	}
}

func (s *State) creditAccount(key []byte, amount uint64) {
	if amount > 0 {
		s.balances[identity.PublicKey(key)] += amount
	}
}
