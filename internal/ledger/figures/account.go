package figures

import (
	"bytes"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// HistoryOnlyRulesVersion is the first version under which the answers about closed periods depend on the history alone.
// Clients compare the whole answers of two nodes, so under earlier rules a node answers as the fourth release does.
const HistoryOnlyRulesVersion = 5

// Holdings is one key's money by kind.
type Holdings map[apiv1.HoldingKind]uint64

// GetHoldings sums the key's present money over all of its relays and streams, as the history's movements leave it: a
// deferred fee still counts toward the balance.
func GetHoldings(ledger *state.State, key identity.PublicKey) Holdings {
	holdings := Holdings{apiv1.HoldingKind_HOLDING_KIND_BALANCE: uint64(ledger.GetBalance(key))}
	for _, fee := range ledger.GetDeferredFees() {
		if bytes.Equal(fee.GetSource().GetAccountKey(), key[:]) {
			holdings[apiv1.HoldingKind_HOLDING_KIND_BALANCE] += fee.Amount
		}
	}
	for _, id := range ledger.GetRelayIDsByOwner(key) {
		relay := ledger.GetRelay(id)
		holdings[apiv1.HoldingKind_HOLDING_KIND_STAKE] += relay.Stake
		holdings[apiv1.HoldingKind_HOLDING_KIND_BOND] += relay.Bond
		holdings[apiv1.HoldingKind_HOLDING_KIND_HELD_PAY] += relay.HeldPay
	}
	for _, id := range ledger.GetStreamIDsOfSponsor(GetOwnSponsorID(ledger, key)) {
		holdings[apiv1.HoldingKind_HOLDING_KIND_DEPOSIT] += ledger.ObserveStream(id).Record.Deposit
	}
	return holdings
}

// GetGenesisHoldings returns the money with which the key began.
func GetGenesisHoldings(initial *apiv1.Genesis, key identity.PublicKey) Holdings {
	holdings := Holdings{}
	for _, account := range initial.Accounts {
		if bytes.Equal(account.Key, key[:]) {
			holdings[apiv1.HoldingKind_HOLDING_KIND_BALANCE] += account.Balance
		}
	}
	return holdings
}

// GetOwnSponsorID returns 0 unless key is a sponsor's own key. A service key owns no deposit.
func GetOwnSponsorID(ledger *state.State, key identity.PublicKey) protocol.SponsorID {
	if id := ledger.GetSponsorIDByKey(key); bytes.Equal(ledger.GetSponsor(id).GetKey(), key[:]) {
		return id
	}
	return 0
}
