package state_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// callbackLedger is a statetest.Ledger that passes each entry to apply.
type callbackLedger struct {
	t       *testing.T
	current *state.State
	apply   func(entry func(*state.State) state.Outcome)
}

func (l *callbackLedger) GetState() *state.State { return l.current }

func (l *callbackLedger) ApplyBody(signer identity.PrivateKey, body *apiv1.TransactionBody) {
	l.apply(func(applied *state.State) state.Outcome { return applied.ApplyTransaction(signer.Public(), body) })
}

func (l *callbackLedger) ApplyPresence(relayIDs []protocol.RelayID, date *apiv1.ReportDate, downtimes []*apiv1.ReportedDowntime) {
	l.apply(func(applied *state.State) state.Outcome {
		if applied.GetRulesVersion() >= state.SightingsRulesVersion {
			return applied.RecordPresence(relayIDs)
		}
		return applied.RecordDatedPresence(relayIDs, date, downtimes...)
	})
}

func (l *callbackLedger) ApplyReveal() {
	round := l.current.GetRevealedRound() + 1
	l.apply(func(applied *state.State) state.Outcome {
		outcome, err := applied.RevealRound(round, sha256.Sum256(fmt.Append(nil, round)))
		require.NoError(l.t, err)
		return outcome
	})
}

func (l *callbackLedger) ApplySeal(now protocol.Timestamp, isNewLeader bool) {
	l.apply(func(applied *state.State) state.Outcome {
		if isNewLeader {
			applied.RecordInterruption()
		}
		return applied.SealRound(now)
	})
}

func (l *callbackLedger) activateRules(version uint32) {
	l.ApplyBody(admin, &apiv1.TransactionBody{
		RequestId: binary.BigEndian.AppendUint32(make([]byte, 12), version), ExpiresAtMs: int64(l.current.GetTime()),
		Action: &apiv1.TransactionBody_ActivateRules{ActivateRules: &apiv1.ActivateRules{Version: version}},
	})
}

func newWorkloadState(t *testing.T, version uint32) *state.State {
	initial := statetest.NewGenesis(20 * time.Second)
	initial.FormatVersion, initial.Parameters.RoundMs = version, 500
	created, err := state.New(initial)
	require.NoError(t, err)
	return created
}

// encodeOutcome returns what the history records of outcome.
func encodeOutcome(applied *state.State, outcome state.Outcome) []byte {
	if outcome.Unchanged {
		return nil
	}
	encoded, _ := (&apiv1.Outcome{Result: applied.GetStoredResult(outcome.Result), Events: outcome.Events}).MarshalVT()
	return append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...)
}

// hashStoredState leaves out the preamble, which no record depends on.
func hashStoredState(t *testing.T, hasher hash.Hash, stored *state.State) {
	var snapshot strings.Builder
	require.NoError(t, stored.WriteSnapshot(&snapshot))
	encoded := []byte(snapshot.String())
	hasher.Write(encoded[4+binary.BigEndian.Uint32(encoded):])
}

// computeRules2Digest hashes every outcome and the final state of a random history. An odd seed starts under rules 1.
func computeRules2Digest(t *testing.T, seed uint64) string {
	hasher, ledger := sha256.New(), &callbackLedger{t: t, current: newWorkloadState(t, uint32(2-seed%2))}
	ledger.apply = func(entry func(*state.State) state.Outcome) {
		hasher.Write(encodeOutcome(ledger.current, entry(ledger.current)))
	}
	workload := statetest.NewWorkload(ledger, seed)
	workload.AddRules2Steps()
	workload.Populate()
	for round := range uint64(900) {
		if round == seed*37%300 {
			ledger.activateRules(2)
		}
		workload.RunRound()
	}
	hashStoredState(t, hasher, ledger.current)
	return fmt.Sprintf("%x", hasher.Sum(nil))
}

// The second release computed these digests, one line for each seed. Never rewrite them: under rules 1 and 2 neither the
// state nor statetest.Workload may change.
func TestRules2WorkloadsKeepTheirDigests(t *testing.T) {
	content, err := os.ReadFile("testdata/digests-v2.txt")
	require.NoError(t, err)
	digests := strings.Fields(string(content))
	require.Len(t, digests, 24)
	for seed, expected := range digests {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, expected, computeRules2Digest(t, uint64(seed)))
		})
	}
}
