package state_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// repeatingLedger follows many transactions with copies that expire later.
type repeatingLedger struct {
	callbackLedger
	random *rand.Rand
}

func (l *repeatingLedger) ApplyBody(signer identity.PrivateKey, body *apiv1.TransactionBody) {
	l.callbackLedger.ApplyBody(signer, body)
	for body = body.CloneVT(); l.random.IntN(3) == 0; l.callbackLedger.ApplyBody(signer, body) {
		body.ExpiresAtMs += l.random.Int64N(3) * 1000 << (12 * l.random.IntN(2))
	}
}

// A snapshot must hold everything that later records depend on, whichever entry it follows.
func TestRestoreAfterAnyEntryGivesTheSameRecords(t *testing.T) {
	var rejectionCodes sync.Map
	t.Cleanup(func() {
		for _, code := range []apiv1.RejectionCode{transaction.FeeUnpaid, transaction.Malformed, transaction.WrongState} {
			_, hasOccurred := rejectionCodes.Load(code)
			require.True(t, hasOccurred, code)
		}
	})
	for seed := range uint64(*historyCount / 2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			version := uint32(1 + seed%state.MaxRulesVersion)
			current, restored := newWorkloadState(t, version), newWorkloadState(t, version)
			ledger := &repeatingLedger{callbackLedger{t: t, current: current}, rand.New(rand.NewPCG(seed, 1))}
			ledger.apply = func(entry func(*state.State) state.Outcome) {
				var snapshot bytes.Buffer
				require.NoError(t, restored.WriteSnapshot(&snapshot))
				var err error
				restored, err = state.ReadSnapshot(current.GetGenesis(), &snapshot)
				require.NoError(t, err)
				outcome := entry(current)
				require.Equal(t, encodeOutcome(current, outcome), encodeOutcome(restored, entry(restored)))
				rejectionCodes.Store(outcome.Result.GetRejectionCode(), true)
			}
			workload := statetest.NewWorkload(ledger, 1000+seed)
			workload.AddRules2Steps()
			workload.Populate()
			for round := range 240 {
				if round%80 == 79 {
					ledger.activateRules(current.GetRequiredRulesVersion() + 1)
				}
				workload.RunRound()
			}
			require.Equal(t, current.GetHash(), restored.GetHash())
		})
	}
}

// transferFromFundedAccount gives unknownSigner the balance, and applies its transfer of 1000.
func transferFromFundedAccount(t *testing.T, network *statetest.Network, balance uint64) *apiv1.TransactionBody {
	network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: balance})
	body := network.NewBody(&apiv1.Transfer{RecipientKey: owner.Public().Bytes(), Amount: 1000})
	require.Zero(t, network.ApplyTransaction(unknownSigner.Public(), body).Result.RejectionCode)
	return body
}

func TestRepeatListsItsFeeInItsOwnRecord(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		body := transferFromFundedAccount(t, network, 2000)
		body.ExpiresAtMs += 1000
		outcome := network.ApplyTransaction(unknownSigner.Public(), body)
		require.EqualValues(t, 998, network.GetBalance(unknownSigner.Public()))

		// A statement derives past amounts from these holdings, so they must include exactly the recorded movements.
		recordedBalance := 999 - len(outcome.Events)
		require.EqualValues(t, recordedBalance, figures.GetHoldings(network.State, unknownSigner.Public())[apiv1.HoldingKind_HOLDING_KIND_BALANCE])
		return len(outcome.Events) == 1
	})
}

func TestAcknowledgedCopyIsNeverAppliedAgain(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		body := transferFromFundedAccount(t, network, 1001)
		body.ExpiresAtMs += 60_000
		checked := transaction.NewChecked(unknownSigner.Public(), body)
		require.Nil(t, network.GetRepeatResult(checked))
		screeningErr, code := network.CheckFee(checked), network.ApplyChecked(checked).Result.RejectionCode
		if code != 0 {
			require.Equal(t, transaction.FeeUnpaid, code)
			require.ErrorContains(t, screeningErr, "already has a result")
			return false
		}
		require.NoError(t, screeningErr)
		network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), Amount: 5000})
		network.AdvanceTime(transaction.DefaultLifetime + 30*time.Second)
		require.Zero(t, network.ApplyChecked(checked).Result.RejectionCode)
		return network.GetBalance(unknownSigner.Public()) == 5000
	})
}

func TestOneFeeBuysAtMostOneUnpaidRecord(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	body := transferFromFundedAccount(t, network, 1001)
	applyCopy := func(extension time.Duration, amount uint64) state.Outcome {
		body.ExpiresAtMs, body.GetTransfer().Amount = body.ExpiresAtMs+extension.Milliseconds(), amount
		network = forkNetwork(t, network)
		return network.ApplyTransaction(unknownSigner.Public(), body)
	}
	require.Equal(t, transaction.FeeUnpaid, applyCopy(time.Second, 7).Result.RejectionCode, "another action may have any size")
	require.False(t, applyCopy(0, 1000).Unchanged)
	withinLifetime := applyCopy(transaction.MaxLifetime, 1000)
	require.True(t, withinLifetime.Unchanged)
	require.Zero(t, withinLifetime.Result.RejectionCode)
	beyondLifetime := applyCopy(time.Second, 1000)
	require.True(t, beyondLifetime.Unchanged)
	require.Equal(t, transaction.FeeUnpaid, beyondLifetime.Result.RejectionCode)
}
