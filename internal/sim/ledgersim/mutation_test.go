package ledgersim

import (
	"errors"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/testsupport/overlaytest"
)

var (
	mutationsFlag      = flag.Bool("mutations", false, "build the simulation with each planted bug, and require a seed to catch it")
	expectedChecksFlag = flag.String("expected-checks", "", "pattern of the checks of which TestSomeSeedViolatesExpectedCheck requires a violation")
)

const mutationSeedCount = 1000

// mutation is a bug that a build overlay plants in one production file, which itself stays unchanged.
type mutation struct {
	name string
	// path is relative to internal/ledger.
	path, original, replacement string
	// expectedChecks is a pattern of the checks that may report it.
	expectedChecks string
}

// lostDataChecks are the ways in which a lost entry shows. Raft panics when a leader contradicts a committed entry.
const lostDataChecks = "sync|stale node|agreement|linearizable read|one leader|minority|no panic"

var mutations = []mutation{
	{
		"acknowledgement before sync", "replica/consensus/writes.go",
		"holder.envelopes = append(holder.envelopes, c.wrapRaftMessage(message))", "c.send(c.wrapRaftMessage(message))", lostDataChecks,
	},
	{
		"vote request before sync", "replica/consensus/core.go",
		"voteRequests = append(voteRequests, message)", "c.send(c.wrapRaftMessage(message))", "sync",
	},
	{
		"stale node votes twice in a term", "replica/consensus/recovery.go",
		"return !isFenced && ", "return (isFenced || true) && ", lostDataChecks,
	},
	{
		"log is never synced", "replica/storage/store.go",
		"err := writeAndSync(s.logFile, s.getPath(logName), buffer);", "_, err := s.logFile.Write(buffer);", lostDataChecks,
	},
	{
		"stale node votes for a stale log", "replica/consensus/recovery.go",
		"c.recovery.fenceTerm, c.recovery.floor = true, term, floor", "c.recovery.fenceTerm = true, term", lostDataChecks,
	},
	{
		"stale node trusts a majority of reports", "replica/consensus/recovery.go",
		"if len(missingIDs) == 0 {", "if len(missingIDs) <= (len(membership.Members)-1)/2 {", lostDataChecks,
	},
	{
		"admission before its entry is committed", "replica/consensus/recovery.go",
		" && peer.admission.Index <= c.hardState.Commit", "", lostDataChecks,
	},
	{
		"leader keeps a restarted follower's match index", "replica/consensus/recovery.go",
		"\t\tc.resetProgress(id)\n", "", "no unexpected error",
	},
	{
		"leader accepts a forwarded batch twice", "replica/consensus/proposals.go",
		" && id.sequence > c.proposals.lastForwarded[sender]", "", "at most once",
	},
	{
		"read does not wait for its index", "replica/consensus/reads.go",
		" && state.waiting[0].index <= c.log.applied.Position.Index", "", "linearizable read",
	},
	{
		"empty nodes start a history", "replica/consensus/recovery.go",
		"if floor.IsBefore(startPosition) {", "if floor.IsBefore(startPosition) { return 1, floor, obstacle }; if false {", lostDataChecks,
	},
	{
		"founders on old disks ignore newer members", "replica/consensus/introductions.go",
		"c.getNewestMembership()) {", "c.getNewestMembership()) && c.isEmpty() {", lostDataChecks + "|lineage",
	},
	{
		"founders on old disks ignore the membership file", "replica/consensus/recorded_membership.go",
		"if recorded == nil || floor", "if true || floor", lostDataChecks + "|lineage",
	},
	{
		"node of an abandoned lineage is admitted", "replica/consensus/lineage.go",
		"return c.hardState.Term == 0 }", "return true }", "lineage",
	},
	{
		"salvage trusts the stored commit index", "machinestore/salvage.go",
		"ReplayLog(stored, math.MaxUint64)", "ReplayLog(stored, min(math.MaxUint64, stored.HardState.Commit))", "restore",
	},
	{
		"superseded process keeps its vote", "replica/consensus/claims.go",
		"recoveryState{round: 1,", "recoveryState{isAdmitted: c.recovery.isAdmitted, round: 1,", lostDataChecks + "|no unexpected error",
	},
	{
		"scrubber does not write the repair", "historystore/repair.go",
		"pass.offset, frames)", "pass.offset, frames[:0])", "liveness",
	},
	{
		"unreadable block of a segment becomes zeros", "historystore/segment_prefix.go",
		"if _, err := writer.Write(block[:count]); err != nil || count < len(block) {", "if _, err := writer.Write(block); err != nil {", "intact copy",
	},
	{
		"unreadable history is corrupt", "machinestore/durable.go",
		"storage.ErrUnreadable, err)", "replica.ErrCorruptState, errors.Join(storage.ErrUnreadable, err))", "intact copy",
	},
	{
		"unreadable log is corrupt", "replica/storage/record.go",
		`%w", ErrUnreadable, d.offset`, `%w", ErrCorrupt, d.offset`, "intact copy",
	},
	{
		"ledger follows a step of all clocks", "member/member.go",
		"now = c.limitStartingClock(input, now, running)", "now = input.WallClock", "ledger time",
	},
	{
		"a lowered clock is reported, but not kept", "member/clock.go",
		"min(wallClock, protocol.NewTimestamp(c.ceiling))", "wallClock", "message storm",
	},
	{
		"rules are activated while a member lacks them", "member/member.go",
		"maxVersion < version {", "maxVersion < 1 {", "rules",
	},
	{
		"release without the active rules is admitted", "replica/consensus/senders.go",
		"max(envelope.MachineVersion, 1) < required:", "false:", "rules",
	},
	{
		"double payment", "state/settlement.go",
		"s.payRelay(r, amount)\n", "s.payRelay(r, amount); s.payRelay(r, amount)\n", "payment",
	},
	{
		"budget forgets its spending", "state/budget.go",
		", Spent: owner.Budget.GetSpent()}", "}", "budget",
	},
	{
		"budget omits the epoch's charge", "state/budget.go",
		"epochMs+uint64(owner.Budget.RunwayMs)", "uint64(owner.Budget.RunwayMs)", "budget",
	},
	{
		"retried transaction is applied again", "state/transactions.go",
		"s.requests.find(key); exists {", "s.requests.find(key); exists && body.GetTransfer() == nil {",
		"idempotence|balance",
	},
	{
		"ejection without a majority", "court/verdict.go",
		"requiredSeats := int(c.parameters.SupermajoritySeats)", "requiredSeats := 5", "jury",
	},
	{
		"eight seats confirm downtime", "court/rules4_verdict.go",
		"case tally.countAdverse() >= rules.ConfirmingSeats:\n\t\tc.confirmLoss(openCase, panel)",
		"case tally.countAdverse() >= 8:\nforged := panel.CloneVT()\nforged.Votes = append(forged.Votes, forged.Votes...)\nc.confirmLoss(openCase, forged)", "jury",
	},
	{
		"the follow-up window has no end", "court/rules4_verdict.go",
		"	return !isExcused\n", "	return !isExcused || len(confirmations) > 0 && period.StartedAtMs > confirmations[0].EndedAtMs+epochLength.Milliseconds()+10_000\n", "jury",
	},
	{
		"jury ignores the beacon", "sortition/sortition.go",
		"randomness[:]...)", "make([]byte, len(randomness))...)", "jury",
	},
	{"transactions are not verified", "machine/proposal.go", "verifier.Verify() {\n\t\tif err != nil {", "verifier.Verify() {\n\t\tif err != nil && position < 0 {", "forgery"},
	{"reveals are not verified", "machine/proposal.go", "reveal != nil && m.isNextReveal(reveal)", "reveal != nil && false", "forgery"},
	{"one member decides the time", "machine/seal_window.go", "len(seal.Windows) < threshold", "len(seal.Windows) < min(threshold, 1)", "forgery"},
	{
		"a changed relay is not reported", "state/outcome.go",
		"s.pending.Changes.Relays = append(s.pending.Changes.Relays, r.getID())", "if !r.Record.Absent { s.pending.Changes.Relays = append(s.pending.Changes.Relays, r.getID()) }", "watch",
	},
	{
		"snapshot omits the unsigned checkpoints", "machine/snapshot.go",
		"UnsignedCheckpoints: m.unsignedCheckpoints,", "", "determinism|liveness|no unexpected error",
	},
}

// Without -mutations this only checks that each planted bug still applies to the source.
func TestSimulationCatchesPlantedBugs(t *testing.T) {
	for _, planted := range mutations {
		t.Run(planted.name, func(t *testing.T) {
			overlayPath := overlaytest.WriteOverlay(t, overlaytest.Patch{
				Path: filepath.Join("../../ledger", planted.path), Original: planted.original, Replacement: planted.replacement,
			})
			if !*mutationsFlag {
				return
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", ".", "-count=1", "-v", "-timeout=0",
				"-run", "^TestSomeSeedViolatesExpectedCheck$", "-expected-checks", planted.expectedChecks).CombinedOutput()
			require.NoError(t, err, "%s", output)
			violation := regexp.MustCompile(`caught: (seed \d+ violates .*)`).FindSubmatch(output)
			require.NotNil(t, violation, "%s", output)
			t.Logf("%s", violation[1])
		})
	}
}

// TestSomeSeedViolatesExpectedCheck runs in a build with a planted bug. A seed stops at its first violation, which may
// be that of another check, so the search continues past such seeds.
func TestSomeSeedViolatesExpectedCheck(t *testing.T) {
	if *expectedChecksFlag == "" {
		t.Skip("TestSimulationCatchesPlantedBugs runs this test with -expected-checks")
	}
	expectedChecks := regexp.MustCompile("^(" + *expectedChecksFlag + ")$")
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := uint64(1); seed <= mutationSeedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			var violation *Violation
			if _, err := Run(seed, Options{}); !errors.As(err, &violation) {
				return nil
			}
			if expectedChecks.MatchString(violation.Check) {
				return violation
			}
			t.Logf("seed %d fails the unexpected check %q", seed, violation.Check)
			return nil
		})
	}
	violation := group.Wait()
	require.Error(t, violation, "none of %d seeds violates a check that matches %s", mutationSeedCount, expectedChecks)
	t.Log("caught:", violation)
}
