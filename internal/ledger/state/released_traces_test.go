package state_test

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// trace is a stored sequence of calls of one State. It depends on no workload generator, so those may change.
type trace struct {
	Genesis []byte      `json:"genesis"`
	Calls   []traceCall `json:"calls"`
	// Digest is the result of computeDigest at the release that recorded the trace.
	Digest string `json:"digest"`
}

// traceCall sets one of Body, Presence, Sighted, Sightings, RestoredAt, SealAfterMs, Reveal and IsInterruption.
type traceCall struct {
	Signer   []byte `json:"signer"`
	Body     []byte `json:"body"`
	Presence *struct {
		RelayIDs  []protocol.RelayID        `json:"relay_ids"`
		Date      *apiv1.ReportDate         `json:"date"`
		Downtimes []*apiv1.ReportedDowntime `json:"downtimes"`
	} `json:"presence"`
	// Sighted lists the relays that every member has heard from. Sightings is the report of MemberID alone.
	Sighted     *[]protocol.RelayID `json:"sighted"`
	Sightings   *[]byte             `json:"sightings"`
	MemberID    protocol.ReplicaID  `json:"member_id"`
	RestoredAt  *protocol.Timestamp `json:"restored_at_ms"`
	SealAfterMs *protocol.Timestamp `json:"seal_after_ms"`
	// Reveal is the randomness. An empty one stands for the SHA-256 of the round in decimal.
	Reveal         *[]byte `json:"reveal"`
	IsInterruption bool    `json:"interruption"`
}

func readTraces(t *testing.T, path string) (traces []trace) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(reader).Decode(&traces))
	return traces
}

func (call traceCall) applyTo(t *testing.T, current *state.State) state.Outcome {
	switch {
	case call.IsInterruption:
		current.RecordInterruption()
		return state.Outcome{Unchanged: true}
	case call.Presence != nil:
		return current.RecordDatedPresence(call.Presence.RelayIDs, call.Presence.Date, call.Presence.Downtimes...)
	case call.Sighted != nil:
		return current.RecordPresence(*call.Sighted)
	case call.Sightings != nil:
		report := new(apiv1.Sightings)
		require.NoError(t, report.UnmarshalVT(*call.Sightings))
		outcome, err := current.RecordSightings(call.MemberID, report)
		outcome.Unchanged = err != nil
		return outcome
	case call.RestoredAt != nil:
		current.RecordRestore(*call.RestoredAt)
		return state.Outcome{Unchanged: true}
	case call.SealAfterMs != nil:
		return current.SealRound(current.GetTime() + *call.SealAfterMs)
	case call.Reveal != nil:
		round := current.GetRevealedRound() + 1
		randomness := sha256.Sum256(fmt.Append(nil, round))
		copy(randomness[:], *call.Reveal)
		outcome, err := current.RevealRound(round, randomness)
		require.NoError(t, err)
		return outcome
	}
	body := new(apiv1.TransactionBody)
	require.NoError(t, body.UnmarshalVT(call.Body))
	return current.ApplyTransaction(identity.PublicKey(call.Signer), body)
}

// computeDigest hashes each outcome and the final state. disabledRule, if set, names a flag that rules 3 run without.
func (stored trace) computeDigest(t *testing.T, disabledRule string) string {
	initial := new(apiv1.Genesis)
	require.NoError(t, initial.UnmarshalVT(stored.Genesis))
	current, err := state.New(initial)
	require.NoError(t, err)
	hasher := sha256.New()
	for _, call := range stored.Calls {
		if disabledRule != "" && current.GetRulesVersion() == 3 {
			current.DisableRule(disabledRule)
		}
		hasher.Write(encodeOutcome(current, call.applyTo(t, current)))
	}
	hashStoredState(t, hasher, current)
	return hex.EncodeToString(hasher.Sum(nil))
}

// The third and the fourth release recorded these traces; journal/pinned-rules.md says how. Never rewrite them.
const rules3TracesPath, rules4TracesPath = "testdata/traces-v3.json.gz", "testdata/traces-v4.json.gz"

func TestRules3TracesKeepTheirDigests(t *testing.T) { checkTraceDigests(t, rules3TracesPath) }

func TestRules4TracesKeepTheirDigests(t *testing.T) { checkTraceDigests(t, rules4TracesPath) }

func checkTraceDigests(t *testing.T, path string) {
	traces := readTraces(t, path)
	require.NotEmpty(t, traces)
	for index, stored := range traces {
		t.Run(fmt.Sprint("trace ", index), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, stored.Digest, stored.computeDigest(t, ""))
		})
	}
}

func TestRules3TracesDetectEachDisabledRule(t *testing.T) {
	traces, names := readTraces(t, rules3TracesPath), state.ListEnabledRules(3)
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(state.ListEnabledRules(2), name) })
	require.Len(t, names, 25)
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.True(t, slices.ContainsFunc(traces, func(stored trace) bool { return stored.computeDigest(t, name) != stored.Digest }))
		})
	}
}
