package main

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
	"github.com/streamjury/streamjury/internal/testsupport/overlaytest"
)

var mutationsFlag = flag.Bool("mutations", false, "build streamjury with each planted bug, and require the history checker to catch it")

const claimsPath = "../../internal/ledger/replica/consensus/claims.go"

// mutations are bugs that a build overlay plants in production files, which themselves stay unchanged.
var mutations = []struct {
	name string
	// path is relative to internal/ledger. declarations are appended to the file.
	path, original, replacement, declarations string
	episodeNames                              string
	// faultCount, unless 0, lengthens the run.
	faultCount int
	// secondPatch, if it has a path, removes another guard that alone would mask the bug.
	secondPatch overlaytest.Patch
	// expectedCheck must be among the checks that report the bug. A crash or a stall alone does not count.
	expectedCheck string
}{
	{
		// SIGKILL keeps the page cache, so this bug keeps the unsynced bytes in the process.
		name: "acknowledgement before sync", path: "replica/storage/store.go",
		original: "if err := writeAndSync(s.logFile, s.getPath(logName), buffer);",
		replacement: `if unsynced = append(unsynced, buffer...); len(unsynced) < 256<<10 { return nil }
			buffer, unsynced = unsynced, nil
			if err := writeAndSync(s.logFile, s.getPath(logName), buffer);`,
		declarations: "var unsynced []byte",
		episodeNames: "restart_all", expectedCheck: "linearizability",
	},
	{
		// The leader counts its own append as every follower's.
		name: "acknowledgement before replication", path: "replica/consensus/writes.go",
		original: "c.stepLocal(response)",
		replacement: `c.stepLocal(response)
			for id := uint64(1); id <= 5 && response.GetType() == raftpb.MsgAppResp && response.GetIndex() > 100; id++ {
				c.stepLocal(&raftpb.Message{Type: response.Type, From: &id, To: response.To, Term: response.Term, Index: response.Index})
			}`,
		secondPatch: overlaytest.Patch{
			Path: "../../internal/ledger/node/response_gate.go", Original: "if dependsOnState(request, err) {", Replacement: "if false {",
		},
		episodeNames: "no_majority", expectedCheck: "minority",
	},
	{
		name: "stale node votes", path: "replica/consensus/recovery.go",
		original:     "if len(missingIDs) == 0 {",
		replacement:  "if len(missingIDs) <= (len(membership.Members)-1)/2 {",
		secondPatch:  overlaytest.Patch{Path: claimsPath, Original: "isClaimWitnessed() bool {", Replacement: "isClaimWitnessed() bool {\nreturn true"},
		episodeNames: "stale_vote", expectedCheck: "linearizability",
	},
	{
		name: "read from local state", path: "replica/consensus/reads.go",
		original: "func (c *Core) Read(done func(error)) {", replacement: "func (c *Core) Read(done func(error)) {\ndone(nil)\nreturn",
		episodeNames: "partition", expectedCheck: "linearizability",
	},
	{
		name: "double payment", path: "state/settlement.go",
		original: "s.payRelay(r, amount)\n", replacement: "s.payRelay(r, amount); s.payRelay(r, amount)\n",
		episodeNames: "pause", expectedCheck: "payments",
	},
	{
		name: "resent transaction is applied again", path: "state/transactions.go",
		original: "s.requests.find(key); exists {", replacement: "s.requests.find(key); exists && body.GetTransfer() == nil {",
		episodeNames: "pause", expectedCheck: "durability",
	},
	{
		name: "both copies of a cloned node vote", path: "replica/consensus/senders.go",
		original: "case !peer.acceptClaim(envelope):", replacement: "case !peer.acceptClaim(envelope) && false:",
		secondPatch:  overlaytest.Patch{Path: claimsPath, Original: "id == c.id && c.isBelow(reported):", Replacement: "false:"},
		episodeNames: "clone", expectedCheck: "linearizability",
	},
	{
		name: "a ledger outage counts as observed", path: "state/settlement.go",
		original: "s.countUnobservedMs(s.header.TimeMs-s.parameters.EpochMs, s.header.TimeMs)", replacement: "0",
		episodeNames: "outage", expectedCheck: "unobserved_time",
	},
	{
		name: "a sighting covers three earlier slots", path: "state/pay/evidence/sightings.go",
		original: "Widen(startMs-1, endMs+1)", replacement: "Widen(startMs-2*s.intervalMs-1, endMs+1)",
		episodeNames: "pause", expectedCheck: "sightings",
	},
	{
		name: "a closed stream keeps its deposit", path: "state/settlement.go",
		original: "s.refundClosedStreams()", replacement: "",
		episodeNames: "pause", faultCount: 20, expectedCheck: "refunds",
	},
	{
		name: "a replaced publisher exits with 0", path: "../cli/publish.go",
		original: "sender.Close()); err != nil {", replacement: "sender.Close()); err != nil && false {",
		episodeNames: "outage", expectedCheck: "delivery",
	},
	{
		name: "a token admits to every stream", path: "../sponsor/issuer/access.go",
		original: "!protocol.MatchesAnyName(v.claims.Streams, streamName) {", replacement: "!protocol.MatchesAnyName(v.claims.Streams, streamName) && false {",
		episodeNames: "outage", expectedCheck: "access",
	},
	{
		name: "a clock step is followed too fast", path: "member/clock.go",
		original: "const slewDivisor = 10", replacement: "const slewDivisor = 1",
		episodeNames: "clock", expectedCheck: "ledger_time",
	},
	{
		name: "verify accepts a rollback", path: "../cli/verify.go",
		original: `f.Extends != ""`, replacement: "false",
		episodeNames: "restore", expectedCheck: "lineage",
	},
}

// addClockOverlay returns an overlay that has the files of overlayPaths and those of command clockoverlay.
func addClockOverlay(t *testing.T, overlayPaths []string) string {
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "go", "run", "./clockoverlay", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	var overlay struct{ Replace map[string]string }
	mergedPath := filepath.Join(directory, "overlay.json")
	for _, path := range append(overlayPaths, mergedPath) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, &overlay))
	}
	content, err := json.Marshal(overlay)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mergedPath, content, 0o600))
	return mergedPath
}

// Without -mutations this only checks that each planted bug still applies to the source.
func TestCheckerCatchesPlantedBugs(t *testing.T) {
	for _, planted := range mutations {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			overlayPaths := []string{overlaytest.WriteOverlay(t, overlaytest.Patch{
				Path:     filepath.Join("../../internal/ledger", planted.path),
				Original: planted.original, Replacement: planted.replacement, Declarations: planted.declarations,
			})}
			if planted.secondPatch.Path != "" {
				overlayPaths = append(overlayPaths, overlaytest.WriteOverlay(t, planted.secondPatch))
			}
			if !*mutationsFlag {
				return
			}
			details := map[string]string{}
			for _, violation := range runEpisodes(t, binarytest.Build(t, "-overlay", addClockOverlay(t, overlayPaths)), planted.episodeNames, max(6, planted.faultCount)).violations {
				details[violation.Check] = violation.Detail
			}
			for check, detail := range details {
				t.Logf("caught by %s: %s", check, detail)
			}
			require.Contains(t, details, planted.expectedCheck)
		})
	}
}
