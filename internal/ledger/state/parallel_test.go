package state_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// computeWorkloadDigest hashes every outcome and the final state of a random history, in which one sponsor has a budget under rules 4.
func computeWorkloadDigest(t *testing.T, seed uint64) string {
	hasher, ledger := sha256.New(), &callbackLedger{t: t, current: newWorkloadState(t, uint32(state.MaxRulesVersion-seed%2))}
	ledger.apply = func(entry func(*state.State) state.Outcome) {
		outcome := entry(ledger.current)
		hasher.Write(encodeOutcome(ledger.current, outcome))
		expected, _ := (&apiv1.Outcome{Events: outcome.Events}).MarshalVT()
		require.Equal(t, append([]byte{1}, expected...), state.AppendEvents([]byte{1}, outcome.Events))
	}
	workload := statetest.NewWorkload(ledger, seed)
	workload.AddRules2Steps()
	workload.AddRules3Steps()
	workload.Populate()
	budget := transaction.NewBody(&apiv1.SetBudget{MonthlyLimit: math.MaxUint64 >> (seed % 64), RunwayMs: time.Hour.Milliseconds()})
	budget.RequestId, budget.ExpiresAtMs = transaction.DeriveRequestID("budget"), int64(ledger.current.GetTime())
	ledger.ApplyBody(statetest.Sponsor, budget)
	for range 400 {
		workload.RunRound()
	}
	require.Greater(t, int(ledger.current.GetEpoch()), 2)
	hashStoredState(t, hasher, ledger.current)
	return fmt.Sprintf("%x", hasher.Sum(nil))
}

// With one stream in each group, a settlement also reuses its groups.
func TestParallelScansChangeNoResult(t *testing.T) {
	defaultSize := state.SetGroupSize(1)
	defer state.SetGroupSize(defaultSize)
	for seed := range uint64(4) {
		state.SetGroupSize(defaultSize)
		expected := computeWorkloadDigest(t, seed)
		for _, size := range []int{1, 3} {
			state.SetGroupSize(size)
			require.Equal(t, expected, computeWorkloadDigest(t, seed), "seed %d, group size %d", seed, size)
		}
	}
}

// appendSettlement encodes only these itself.
func TestEventHasOnlyItsTimeAndItsKind(t *testing.T) {
	descriptor := new(apiv1.Event).ProtoReflect().Descriptor()
	require.Equal(t, 1+descriptor.Oneofs().ByName("kind").Fields().Len(), descriptor.Fields().Len())
}
