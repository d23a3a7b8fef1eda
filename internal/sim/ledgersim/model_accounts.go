package ledgersim

import (
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// accountModel follows the money from transactions and settlements alone.
type accountModel struct {
	// firstResults is keyed by request ID, which is unique across signers here.
	firstResults map[string]*apiv1.TransactionResult
	wallets      map[identity.PublicKey]uint64
	streams      map[uint32]*streamAccount
	paidByRelay  map[uint32]uint64
	settledEpoch uint64
	budget       budgetModel
}

type streamAccount struct{ payPerEpoch, offered, funded, charged uint64 }

func newAccountModel(w *world) accountModel {
	a := accountModel{
		firstResults: map[string]*apiv1.TransactionResult{}, wallets: map[identity.PublicKey]uint64{},
		streams: map[uint32]*streamAccount{}, paidByRelay: map[uint32]uint64{},
	}
	for _, wallet := range w.workload.wallets {
		a.wallets[wallet.Public()] = walletBalance
	}
	return a
}

// isSameResult ignores the text of a rejection, which a snapshot does not keep under rules 2.
func isSameResult(a, b *apiv1.TransactionResult) bool {
	return a.GetRejectionCode() == b.GetRejectionCode() && slices.Equal(a.GetIds(), b.GetIds())
}

// checkTransaction reports whether this is the first copy of the transaction, and was accepted.
func (m *model) checkTransaction(signer identity.PublicKey, body *apiv1.TransactionBody, result *apiv1.TransactionResult) bool {
	a := &m.accounts
	if first, isRepeat := a.firstResults[string(body.RequestId)]; isRepeat {
		if !isSameResult(first, result) {
			m.world.fail("idempotence", "repeat of request %x has result %v, expected %v", body.RequestId, result, first)
		}
		m.world.counts["repeated transaction"]++
		return false
	}
	// An unpaid transaction is not remembered. Only the wallets' fees are modelled; other signers have free units.
	isUnpaid := result.GetRejectionCode() == apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID
	balance, isWallet := a.wallets[signer]
	if isWallet && isUnpaid != (balance < transferFee) {
		m.world.fail("balance", "transfer from a balance of %d has result %v", balance, result)
	}
	if isUnpaid {
		m.world.counts["unpaid transaction"]++
		return false
	}
	if isWallet {
		a.wallets[signer] -= transferFee
	}
	a.firstResults[string(body.RequestId)] = result
	isAccepted := result.GetRejectionCode() == 0
	if transfer := body.GetTransfer(); transfer != nil && isAccepted != (transfer.Amount <= a.wallets[signer]) {
		m.world.fail("balance", "transfer of %d from a balance of %d has result %v", transfer.Amount, a.wallets[signer], result)
	}
	if !isAccepted {
		return false
	}
	switch action := body.Action.(type) {
	case *apiv1.TransactionBody_Transfer:
		a.wallets[signer] -= action.Transfer.Amount
		a.wallets[identity.PublicKey(action.Transfer.RecipientKey)] += action.Transfer.Amount
	case *apiv1.TransactionBody_CreateStreams:
		for index, order := range action.CreateStreams.Streams {
			a.streams[uint32(result.Ids[index])] = &streamAccount{payPerEpoch: order.Settings.PayPerEpoch, funded: order.TotalFunding}
		}
	case *apiv1.TransactionBody_TopUpStream:
		a.streams[action.TopUpStream.StreamId].funded += action.TopUpStream.Amount
	case *apiv1.TransactionBody_SetBudget:
		a.budget.terms = action.SetBudget
	}
	return true
}

func (m *model) checkSettlement(settlement *apiv1.Settlement) {
	w, a := m.world, &m.accounts
	if a.settledEpoch++; settlement.Epoch != a.settledEpoch {
		w.fail("payment", "epoch %d is settled, expected %d", settlement.Epoch, a.settledEpoch)
	}
	for _, stream := range a.streams {
		stream.offered += stream.payPerEpoch
	}
	earned, chargedStreams := map[uint32]uint64{}, map[uint32]bool{}
	for _, charge := range settlement.Charges {
		var amount uint64
		for index, relayID := range charge.RelayIds {
			earned[relayID] += charge.RelayAmounts[index]
			amount += charge.RelayAmounts[index]
		}
		stream := a.streams[charge.StreamId]
		stream.charged += amount
		// Carried service is part of an earlier epoch, which did not charge it.
		isOvercharged := amount > stream.payPerEpoch && charge.CarriedServiceMs == 0 || stream.charged > stream.offered
		if chargedStreams[charge.StreamId] || amount != charge.Amount || isOvercharged || stream.charged > stream.funded {
			w.fail("payment", "epoch %d charges stream %+v with %v", settlement.Epoch, *stream, charge)
		}
		chargedStreams[charge.StreamId] = true
		if charge.Shortfall > 0 {
			w.counts["exhausted deposit"]++
		}
	}
	paid := map[uint32]uint64{}
	for _, payment := range settlement.Payments {
		if _, isRepeat := paid[payment.RelayId]; isRepeat {
			w.fail("payment", "epoch %d pays relay %d twice", settlement.Epoch, payment.RelayId)
		}
		paid[payment.RelayId] = payment.Amount
		a.paidByRelay[payment.RelayId] += payment.Amount
	}
	maps.DeleteFunc(paid, func(_ uint32, amount uint64) bool { return amount == 0 })
	if !maps.Equal(paid, earned) {
		w.fail("payment", "epoch %d pays %v, but its charges add up to %v", settlement.Epoch, paid, earned)
	}
	w.counts["settlement"]++
}

// checkBalances compares the reference state with the model, and checks that money is conserved.
func (m *model) checkBalances() {
	w, a, state := m.world, &m.accounts, m.reference.GetState()
	var supply uint64
	total := state.GetStatus().Burned + state.GetStatus().Treasury
	for _, account := range w.genesis.Accounts {
		key := identity.PublicKey(account.Key)
		balance := uint64(state.GetBalance(key))
		if expected, isWallet := a.wallets[key]; isWallet && balance != expected {
			w.fail("balance", "account %s has balance %d, expected %d", key, balance, expected)
		}
		supply, total = supply+account.Balance, total+balance
	}
	for id := range state.IterateRelayIDs(0) {
		relay := state.GetRelay(id)
		if relay.TotalPaid != a.paidByRelay[relay.Id] {
			w.fail("payment", "relay %d has total_paid %d, but settlements paid it %d", id, relay.TotalPaid, a.paidByRelay[relay.Id])
		}
		total += relay.Stake + relay.Bond + relay.HeldPay
	}
	for id := range state.IterateStreamIDs(0) {
		stream := state.GetStream(id)
		if expected := a.streams[stream.Id].funded - a.streams[stream.Id].charged; stream.Deposit+stream.Refund != expected {
			w.fail("balance", "stream %d has deposit %d and refund %d, expected a sum of %d", id, stream.Deposit, stream.Refund, expected)
		}
		total += stream.Deposit
	}
	if total != supply {
		w.fail("conservation", "all money adds up to %d, expected %d", total, supply)
	}
}
