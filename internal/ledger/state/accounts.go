package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
)

func (s *State) transferMoney(signer identity.PublicKey, transfer *apiv1.Transfer) error {
	recipient, err := parseKey("recipient_key", transfer.GetRecipientKey())
	if err != nil {
		return err
	}
	if err := s.debitAccount(signer, transfer.Amount); err != nil {
		return err
	}
	s.balances[recipient] += transfer.Amount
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

func (s *State) creditAccount(key []byte, amount uint64) {
	if amount > 0 {
		s.balances[identity.PublicKey(key)] += amount
	}
}
