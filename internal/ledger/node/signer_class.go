package node

import (
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// signerClass selects the rate limit of a key's transactions, and the key's reserve of each quota.
type signerClass int

const (
	// unknownSigner has no account and no role. Its transactions never enter the log.
	unknownSigner signerClass = iota
	// smallAccount holds less than the minimum stake. Such accounts cost almost nothing to create, so all of them
	// share one rate limit.
	smallAccount
	// fundedSigner holds the minimum stake, or runs or owns a relay. It has a rate limit of its own.
	fundedSigner
	// trustedSigner is the admin, or a sponsor's own, service or publisher key. No amount of money makes a key one.
	trustedSigner
)

func classifySigner(ledger *state.State, key identity.PublicKey) signerClass {
	switch {
	case ledger.IsTrustedKey(key):
		return trustedSigner
	case ledger.GetBalance(key) >= protocol.Amount(ledger.GetParameters().MinStake):
		return fundedSigner
	case !ledger.IsKnownSigner(key):
		return unknownSigner
	case ledger.GetRelayIDByNodeKey(key) != 0, len(ledger.GetRelayIDsByOwner(key)) > 0:
		return fundedSigner
	}
	return smallAccount
}
