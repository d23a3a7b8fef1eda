package state_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
)

var historyCount = flag.Int("history-count", 30, "number of random histories")

// holdingKey identifies a holding. A sponsor's deposits count as one.
type holdingKey struct {
	kind       apiv1.HoldingKind
	accountKey string
	relayID    uint32
}

type holdings map[holdingKey]uint64

func (h holdings) addAmount(holding *apiv1.Holding, amount uint64) {
	key := holdingKey{holding.Kind, string(holding.AccountKey), holding.RelayId}
	if h[key] += amount; h[key] == 0 {
		delete(h, key)
	}
}

func (h holdings) applyMovements(events []*apiv1.Event) {
	for _, event := range events {
		for _, movement := range event.GetMoneyMoved().GetMovements() {
			h.addAmount(movement.Source, -movement.Amount)
			h.addAmount(movement.Destination, movement.Amount)
		}
	}
}

// readHoldings takes every sum of money from a snapshot.
func readHoldings(t *testing.T, snapshot []byte) holdings {
	found := holdings{}
	addAmount := func(kind apiv1.HoldingKind, key []byte, relayID uint32, amount uint64) {
		found.addAmount(&apiv1.Holding{Kind: kind, AccountKey: key, RelayId: relayID}, amount)
	}
	sponsorKeys := map[uint32][]byte{}
	alterSnapshot(t, snapshot, func(record *statepb.SnapshotRecord) {
		relay, stream := record.GetRelay().GetRecord(), record.GetStream().GetRecord()
		sponsorKeys[record.GetSponsor().GetId()] = record.GetSponsor().GetKey()
		addAmount(apiv1.HoldingKind_HOLDING_KIND_BURNED, nil, 0, record.GetHeader().GetBurned())
		addAmount(apiv1.HoldingKind_HOLDING_KIND_TREASURY, nil, 0, record.GetCourt().GetTreasury())
		addAmount(apiv1.HoldingKind_HOLDING_KIND_BALANCE, record.GetAccount().GetKey(), 0, record.GetAccount().GetBalance())
		addAmount(apiv1.HoldingKind_HOLDING_KIND_STAKE, relay.GetOwnerKey(), relay.GetId(), relay.GetStake())
		addAmount(apiv1.HoldingKind_HOLDING_KIND_BOND, relay.GetOwnerKey(), relay.GetId(), relay.GetBond())
		addAmount(apiv1.HoldingKind_HOLDING_KIND_HELD_PAY, relay.GetOwnerKey(), relay.GetId(), relay.GetHeldPay())
		addAmount(apiv1.HoldingKind_HOLDING_KIND_DEPOSIT, sponsorKeys[stream.GetSponsorId()], 0, stream.GetDeposit())
	})
	return found
}

// replicatedLedger applies each entry to a state and to a replica that is restored from snapshots.
type replicatedLedger struct {
	callbackLedger
	replica *state.State
	// statement follows the movements. It is nil under rules 1.
	statement holdings
	// unpaidMs is each relay's sum over all settlements.
	unpaidMs map[uint32]int64
}

func newReplicatedLedger(t *testing.T, version uint32) *replicatedLedger {
	l := &replicatedLedger{replica: newWorkloadState(t, version), unpaidMs: map[uint32]int64{}}
	l.callbackLedger = callbackLedger{t: t, current: newWorkloadState(t, version), apply: l.applyEntry}
	return l
}

func (l *replicatedLedger) applyEntry(entry func(*state.State) state.Outcome) {
	previousRound := l.current.GetSealedRound()
	outcome := entry(l.current)
	require.Equal(l.t, encodeOutcome(l.current, outcome), encodeOutcome(l.replica, entry(l.replica)))
	l.checkUnpaidTime(outcome.Events)
	if l.statement != nil {
		l.statement.applyMovements(outcome.Events)
	}
	if round := l.current.GetSealedRound(); round == previousRound || round%7 != 0 {
		return
	}
	require.Equal(l.t, l.current.GetHash(), l.replica.GetHash())
	var snapshot bytes.Buffer
	require.NoError(l.t, l.current.WriteSnapshot(&snapshot))
	if actual := readHoldings(l.t, snapshot.Bytes()); l.statement != nil {
		require.Equal(l.t, actual, l.statement, "holdings in round %d", l.current.GetSealedRound())
	} else if l.current.GetRulesVersion() >= 2 {
		l.statement = actual
	}
	var err error
	l.replica, err = state.ReadSnapshot(l.current.GetGenesis(), &snapshot)
	require.NoError(l.t, err)
}

// checkUnpaidTime requires that no time is listed as unpaid, or reclaimed, twice.
func (l *replicatedLedger) checkUnpaidTime(events []*apiv1.Event) {
	epochMs := l.current.GetParameters().EpochMs
	for _, event := range events {
		for _, payment := range event.GetEpochSettled().GetPayments() {
			l.unpaidMs[payment.RelayId] += payment.UnpaidMs + payment.CarriedUnpaidMs
			sumMs := l.unpaidMs[payment.RelayId]
			require.GreaterOrEqual(l.t, min(sumMs, payment.UnpaidMs, payment.UndecidedMs), int64(0), "%v", payment)
			require.LessOrEqual(l.t, payment.UnpaidMs+payment.UndecidedMs, epochMs, "%v", payment)
			require.LessOrEqual(l.t, sumMs, int64(event.GetEpochSettled().Epoch)*epochMs, "%v", payment)
		}
	}
}

// The histories start under each version of the rules, and activate the later ones on the way.
func TestRandomHistoriesRestoreAndReconcile(t *testing.T) {
	for seed := range uint64(*historyCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			ledger := newReplicatedLedger(t, uint32(1+seed%state.MaxRulesVersion))
			workload := statetest.NewWorkload(ledger, seed)
			workload.AddRules2Steps()
			workload.AddRules3Steps()
			workload.Populate()
			for round := range uint64(900) {
				switch round {
				case seed * 37 % 400:
					ledger.activateRules(2)
				case 400 + seed*37%300:
					ledger.activateRules(3)
				case 700 + seed*37%100:
					ledger.activateRules(uint32(4 + seed%2))
				case 800 + seed*37%50:
					ledger.activateRules(5)
				}
				workload.RunRound()
			}
			require.NotNil(t, ledger.statement)
			require.EqualValues(t, state.MaxRulesVersion, ledger.current.GetRulesVersion())
		})
	}
}

func TestReconciliationDetectsAMissingMovement(t *testing.T) {
	network := statetest.NewNetworkWithRules(t, epochLength, 2)
	complete := readHoldings(t, writeSnapshot(t, network))
	incomplete := maps.Clone(complete)
	network.MustSubmit(owner, &apiv1.Transfer{RecipientKey: sponsor.Public().Bytes(), Amount: 5})
	complete.applyMovements(network.Events)
	require.Equal(t, readHoldings(t, writeSnapshot(t, network)), complete)

	moved := network.Events[0].GetMoneyMoved()
	require.Equal(t, apiv1.MovementKind_MOVEMENT_KIND_TRANSACTION_FEE, moved.Movements[0].Kind)
	moved.Movements = moved.Movements[1:]
	incomplete.applyMovements(network.Events)
	require.NotEqual(t, complete, incomplete)
}
