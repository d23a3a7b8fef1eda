package state_test

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

var historyCount = flag.Int("history-count", 12, "number of random histories")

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
	t                *testing.T
	primary, replica *state.State
	// statement follows the movements. It is nil under rules 1.
	statement holdings
}

func (l *replicatedLedger) GetState() *state.State { return l.primary }

func (l *replicatedLedger) applyEntry(apply func(*state.State) state.Outcome) {
	encodeOutcome := func(applied *state.State) []byte {
		outcome := apply(applied)
		encoded, _ := (&apiv1.Outcome{Result: applied.GetStoredResult(outcome.Result), Events: outcome.Events}).MarshalVT()
		if applied == l.primary && l.statement != nil {
			l.statement.applyMovements(outcome.Events)
		}
		return encoded
	}
	require.Equal(l.t, encodeOutcome(l.primary), encodeOutcome(l.replica))
}

func (l *replicatedLedger) ApplyBody(signer identity.PrivateKey, body *apiv1.TransactionBody) {
	l.applyEntry(func(applied *state.State) state.Outcome { return applied.ApplyTransaction(signer.Public(), body) })
}

func (l *replicatedLedger) ApplyPresence(relayIDs []protocol.RelayID) {
	l.applyEntry(func(applied *state.State) state.Outcome { return applied.RecordPresence(relayIDs) })
}

func (l *replicatedLedger) ApplyReveal() {
	round := l.primary.GetRevealedRound() + 1
	l.applyEntry(func(applied *state.State) state.Outcome {
		outcome, err := applied.RevealRound(round, sha256.Sum256(fmt.Append(nil, round)))
		require.NoError(l.t, err)
		return outcome
	})
}

func (l *replicatedLedger) ApplySeal(now protocol.Timestamp, isNewLeader bool) {
	l.applyEntry(func(applied *state.State) state.Outcome {
		if isNewLeader {
			applied.RecordInterruption()
		}
		return applied.SealRound(now)
	})
	if l.primary.GetSealedRound()%7 != 0 {
		return
	}
	require.Equal(l.t, l.primary.GetHash(), l.replica.GetHash())
	var snapshot bytes.Buffer
	require.NoError(l.t, l.primary.WriteSnapshot(&snapshot))
	if actual := readHoldings(l.t, snapshot.Bytes()); l.statement != nil {
		require.Equal(l.t, actual, l.statement, "holdings in round %d", l.primary.GetSealedRound())
	} else if l.primary.GetRulesVersion() >= 2 {
		l.statement = actual
	}
	var err error
	l.replica, err = state.ReadSnapshot(l.primary.GetGenesis(), &snapshot)
	require.NoError(l.t, err)
}

// Half of the histories start under rules 1 and activate rules 2 on the way.
func TestRandomHistoriesRestoreAndReconcile(t *testing.T) {
	for seed := range uint64(*historyCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			initial := statetest.NewGenesis(20 * time.Second)
			initial.FormatVersion, initial.Parameters.RoundMs = uint32(1+seed%2), 500
			ledger := &replicatedLedger{t: t}
			for _, created := range []**state.State{&ledger.primary, &ledger.replica} {
				var err error
				*created, err = state.New(initial)
				require.NoError(t, err)
			}
			workload := statetest.NewWorkload(ledger, seed)
			workload.AddRules2Steps()
			workload.Populate()
			for round := range uint64(900) {
				if round == seed*37%600 {
					ledger.ApplyBody(admin, &apiv1.TransactionBody{
						RequestId: make([]byte, 16), ExpiresAtMs: int64(ledger.primary.GetTime()),
						Action: &apiv1.TransactionBody_ActivateRules{ActivateRules: &apiv1.ActivateRules{Version: 2}},
					})
				}
				workload.RunRound()
			}
			require.NotNil(t, ledger.statement)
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
