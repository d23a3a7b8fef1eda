// Package upgrade_test runs ledger nodes of the earlier releases beside those of this checkout, as real processes, and
// continues the networks that those releases stored in testdata.
package upgrade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
	"github.com/streamjury/streamjury/internal/testsupport/overlaytest"
)

const (
	firstReleaseCommit  = "07b094b"
	secondReleaseCommit = "a889453"
	thirdReleaseCommit  = "befb9ec"
	fourthReleaseCommit = "77964582"
	waitTimeout         = time.Minute
	nodeCount           = 3
)

// ledger is three node processes, and the binary that its administrator uses.
type ledger struct {
	t                        *testing.T
	directory, host, account string
	binary                   string
	environment              []string
	nodes                    map[int]*supervisor.Process
}

func (l *ledger) newCommand(binary string, arguments string) *exec.Cmd {
	command := exec.CommandContext(l.t.Context(), binary, strings.Fields(arguments)...)
	command.Dir, command.Env = l.directory, l.environment
	return command
}

func (l *ledger) runCommand(format string, values ...any) (string, error) {
	var errorOutput strings.Builder
	command := l.newCommand(l.binary, fmt.Sprintf(format, values...))
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, &errorOutput)
	}
	return strings.TrimSpace(string(output)), err
}

func (l *ledger) mustRun(format string, values ...any) string {
	l.t.Helper()
	output, err := l.runCommand(format, values...)
	require.NoError(l.t, err)
	return output
}

// createLedger starts no node.
func createLedger(t *testing.T, binary string) *ledger {
	return createLedgerWithEpoch(t, binary, 3*time.Second)
}

func createLedgerWithEpoch(t *testing.T, binary string, epochLength time.Duration) *ledger {
	l := newLedger(t, fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250)))
	l.binary = binary
	for id := 1; id <= nodeCount; id++ {
		l.mustRun("key generate %d.key", id)
		member := l.mustRun("ledger describe --node-key %[1]d.key --id %[1]d --api-address %[2]s:71%[1]d0 --peer-address %[2]s:71%[1]d1", id, l.host)
		require.NoError(t, os.WriteFile(l.getPath("%d.json", id), []byte(member), 0o600))
	}
	l.account = l.mustRun("key generate account.key")
	l.mustRun("genesis create --name upgrade --epoch %[3]s --admin %[1]s --account %[1]s=1000000 --account %[2]s=1 --member 1.json,2.json,3.json",
		l.mustRun("key generate admin.key"), l.account, epochLength)
	return l
}

func newLedger(t *testing.T, host string) *ledger {
	l := &ledger{
		t: t, directory: t.TempDir(), host: host, nodes: map[int]*supervisor.Process{},
		environment: []string{"STREAMJURY_GENESIS=genesis.json", "STREAMJURY_ADMIN_KEY=admin.key"},
	}
	t.Cleanup(func() {
		for id, process := range l.nodes {
			if _ = process.GetExitError(); t.Failed() {
				t.Logf("log of node %d:\n%s", id, l.readLog(id))
			}
		}
	})
	return l
}

func (l *ledger) getPath(format string, id int) string {
	return filepath.Join(l.directory, fmt.Sprintf(format, id))
}

func (l *ledger) readLog(id int) string {
	content, _ := os.ReadFile(l.getPath("%d.log", id))
	return string(content)
}

func (l *ledger) stopNode(id int) {
	if process := l.nodes[id]; process != nil {
		process.SendSignal(syscall.SIGTERM)
		_ = process.GetExitError()
	}
}

func (l *ledger) wipeNode(id int) {
	l.stopNode(id)
	require.NoError(l.t, os.RemoveAll(l.getPath("data%d", id)))
}

func (l *ledger) restartNodes(binary string, ids ...int) {
	for _, id := range ids {
		l.stopNode(id)
		l.startProcess(id, l.newCommand(binary, fmt.Sprintf("ledger run --node-key %[1]d.key --data-directory data%[1]d --monitor-address %[2]s:71%[1]d2", id, l.host)))
	}
}

func (l *ledger) startProcess(id int, command *exec.Cmd) {
	log, err := os.Create(l.getPath("%d.log", id))
	require.NoError(l.t, err)
	command.Stdout, command.Stderr = log, log
	process, err := supervisor.StartCommand(command)
	require.NoError(l.t, err)
	l.nodes[id] = process
	require.NoError(l.t, log.Close())
}

func (l *ledger) waitUntil(description string, condition func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(l.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// requireAgreement makes a transfer through each node, and reads the result from every node.
func (l *ledger) requireAgreement() {
	l.t.Helper()
	var balance int
	require.NoError(l.t, json.Unmarshal([]byte(l.mustRun("account balance %s", l.account)), &balance))
	for id := 1; id <= nodeCount; id++ {
		l.mustRun("account transfer --from admin.key --to %s --amount 1 --members %d.json", l.account, id)
	}
	for id := 1; id <= nodeCount; id++ {
		require.Equal(l.t, fmt.Sprint(balance+nodeCount), l.mustRun("account balance %s --members %d.json", l.account, id))
	}
}

func (l *ledger) activateNewestRules() {
	l.waitUntil("the activation is accepted", func() bool {
		_, err := l.runCommand("admin activate-rules 5")
		return err == nil
	})
	l.waitUntil("rules 5 are active", func() bool {
		var status map[string]any
		require.NoError(l.t, json.Unmarshal([]byte(l.mustRun("status --json")), &status))
		return status["rules_version"] == 5.0
	})
}

// requireRefusal requires that an older release has not opened the directory of node id.
func (l *ledger) requireRefusal(id int) {
	l.waitUntil("the older release refuses the directory", func() bool { return strings.Contains(l.readLog(id), "format_version is 5") })
	require.ErrorContains(l.t, l.nodes[id].GetExitError(), "exit status 1")
}

// waitForSnapshot returns once the snapshot of node id is none of previousPaths.
func (l *ledger) waitForSnapshot(id int, previousPaths []string) {
	l.waitUntil("the node has stored a snapshot", func() bool {
		paths := l.listSnapshots(id)
		return len(paths) == 1 && !slices.Equal(paths, previousPaths)
	})
}

func (l *ledger) listSnapshots(id int) []string {
	paths, err := filepath.Glob(l.getPath("data%d/replica/snapshot-[0-9]*[0-9]", id))
	require.NoError(l.t, err)
	return paths
}

// startTransfers pays 1 at a time from a new account to another, and sends each request twice. requireEachOnce stops that.
func (l *ledger) startTransfers(binary string) (requireEachOnce func()) {
	recipient := l.mustRun("key generate recipient.key")
	l.mustRun("account transfer --from admin.key --to %s --amount 100000", l.mustRun("key generate payer.key"))
	var isStopped atomic.Bool
	var transferCount int
	var sender sync.WaitGroup
	sender.Go(func() {
		for ; !isStopped.Load() && l.t.Context().Err() == nil; transferCount++ {
			arguments := fmt.Sprintf("account transfer --from payer.key --to %s --amount 1 --request-key %d", recipient, transferCount)
			for successCount := 0; successCount < 2 && l.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				if l.newCommand(binary, arguments).Run() == nil {
					successCount++
				}
			}
		}
	})
	return func() {
		isStopped.Store(true)
		sender.Wait()
		require.Positive(l.t, transferCount)
		require.Equal(l.t, fmt.Sprint(transferCount), l.mustRun("account balance %s", recipient))
	}
}

func TestRollingUpgradeFromTheSecondRelease(t *testing.T) {
	t.Parallel()
	checkRollingUpgrade(t, secondReleaseCommit)
}

func TestRollingUpgradeFromTheThirdRelease(t *testing.T) {
	t.Parallel()
	checkRollingUpgrade(t, thirdReleaseCommit)
}

func TestRollingUpgradeFromTheFourthRelease(t *testing.T) {
	t.Parallel()
	checkRollingUpgrade(t, fourthReleaseCommit)
}

// checkRollingUpgrade rolls forward and back, with catch-up in both directions between the releases.
func checkRollingUpgrade(t *testing.T, releaseCommit string) {
	released, current := binarytest.BuildRelease(t, releaseCommit), binarytest.Build(t)
	l := createLedger(t, released)
	l.mustRun("ledger init --data-directory data1")
	l.restartNodes(released, 1, 2, 3)
	l.mustRun("admin launch")
	l.requireAgreement()
	l.mustRun("export --out released.export")
	requireEachTransferOnce := l.startTransfers(released)

	l.binary = current
	for _, step := range []struct {
		id      int
		binary  string
		isWiped bool
	}{{1, current, false}, {1, released, false}, {1, current, true}, {2, current, false}, {3, released, true}} {
		if step.isWiped {
			l.wipeNode(step.id)
		}
		l.restartNodes(step.binary, step.id)
		l.requireAgreement()
	}
	_, err := l.runCommand("admin activate-rules 5 --members 1.json")
	require.ErrorContains(t, err, "ledger member 3")
	l.mustRun("export --out mixed.export")
	require.NoError(t, l.newCommand(released, "verify mixed.export --extends released.export").Run())

	l.restartNodes(current, 3)
	l.requireAgreement()
	var snapshotPaths [nodeCount + 1][]string
	for id := 1; id <= nodeCount; id++ {
		snapshotPaths[id] = l.listSnapshots(id)
	}
	l.activateNewestRules()
	for id := 1; id <= nodeCount; id++ {
		l.waitForSnapshot(id, snapshotPaths[id])
	}
	requireEachTransferOnce()
	for id := 1; id <= nodeCount; id++ {
		l.restartNodes(released, id)
		l.requireRefusal(id)
	}
	l.restartNodes(current, 1, 2, 3)
	l.requireAgreement()
	l.mustRun("export --out upgraded.export")
	require.Regexp(t, `authenticated +true\nrules_version +5`, l.mustRun("verify upgraded.export --extends mixed.export"))
	require.Error(t, l.newCommand(released, "verify upgraded.export").Run())
}

// startRepeats repeats a transfer of payer.key with ever later expiries, each of which costs a fee.
func (l *ledger) startRepeats() (stop func()) {
	genesis, err := client.LoadGenesis(filepath.Join(l.directory, "genesis.json"))
	require.NoError(l.t, err)
	payer, err := client.LoadKey(filepath.Join(l.directory, "payer.key"))
	require.NoError(l.t, err)
	submitter, err := client.New(client.Config{Genesis: genesis, Members: genesis.Members[:1]})
	require.NoError(l.t, err)
	ctx, cancel := context.WithCancel(l.t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		const copyCount = 1000
		for index := 0; ctx.Err() == nil; index++ {
			_, _ = submitter.Submit(ctx, payer, &apiv1.TransactionBody{
				RequestId:   client.DeriveRequestID(fmt.Sprint(index / copyCount)),
				ExpiresAtMs: time.Now().Add(time.Minute + time.Duration(index%copyCount)*time.Second).UnixMilli(),
				Action:      &apiv1.TransactionBody_Transfer{Transfer: &apiv1.Transfer{RecipientKey: payer.Public().Bytes(), Amount: 1}},
			})
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		sender.Wait()
		submitter.Close()
	}
}

// Rounds last 2 s and a request is repeated every 20 ms, so nearly every state of the leader has deferred fees.
func TestWipedNodeOfTheSecondReleaseRejoinsDuringRepeatedRequests(t *testing.T) {
	t.Parallel()
	second, current := binarytest.BuildRelease(t, secondReleaseCommit), binarytest.Build(t)
	l := createLedgerWithEpoch(t, second, 10*time.Minute)
	l.mustRun("ledger init --data-directory data1")
	l.restartNodes(current, 1, 2, 3)
	l.mustRun("account transfer --from admin.key --to %s --amount 900000", l.mustRun("key generate payer.key"))
	l.requireAgreement()
	l.mustRun("export --out before.export")
	l.wipeNode(3)

	defer l.startRepeats()()
	l.restartNodes(second, 3)
	l.waitForSnapshot(3, nil)
	l.requireAgreement()
	l.mustRun("export --out old.export --members 3.json")
	l.mustRun("verify old.export --extends before.export")
	l.requireAgreement()
}

func TestRollingUpgradeFromTheFirstRelease(t *testing.T) {
	t.Parallel()
	first, current := binarytest.BuildRelease(t, firstReleaseCommit), binarytest.Build(t)
	l := createLedger(t, first)
	l.restartNodes(first, 1, 2, 3)
	l.mustRun("admin launch")
	l.requireAgreement()
	l.mustRun("export --out first.export")
	l.mustRun("ledger backup --out first.backup")

	l.binary = current
	for _, step := range []struct {
		id      int
		binary  string
		isWiped bool
	}{{1, current, false}, {1, first, false}, {1, current, true}, {2, current, false}, {3, first, true}} {
		if step.isWiped {
			l.wipeNode(step.id)
		}
		l.restartNodes(step.binary, step.id)
		l.requireAgreement()
	}
	require.NotContains(t, l.readLog(3), "envelope was ignored")
	_, err := l.runCommand("admin activate-rules 5 --members 1.json")
	require.ErrorContains(t, err, "ledger member 3")
	l.mustRun("export --out mixed.export")
	require.NoError(t, l.newCommand(first, "verify mixed.export").Run())

	l.restartNodes(current, 3)
	l.requireAgreement()
	snapshotPaths := l.listSnapshots(3)
	l.activateNewestRules()
	l.waitForSnapshot(3, snapshotPaths)
	l.restartNodes(first, 3)
	l.requireRefusal(3)
	l.restartNodes(current, 3)
	l.requireAgreement()
	l.mustRun("export --out upgraded.export --members 3.json")
	l.mustRun("verify upgraded.export --extends mixed.export")

	for id := 1; id <= nodeCount; id++ {
		l.wipeNode(id)
	}
	l.mustRun("ledger restore --data-directory data2 first.backup")
	l.restartNodes(current, 1, 2, 3)
	require.Equal(t, fmt.Sprint(1+nodeCount), l.mustRun("account balance %s", l.account))
	l.mustRun("export --out restored.export")
	l.mustRun("verify restored.export --extends first.export")
}

func TestReleaseThatComputesOtherRecordsExitsAndChangesNothing(t *testing.T) {
	t.Parallel()
	first, current := binarytest.BuildRelease(t, firstReleaseCommit), binarytest.Build(t)
	diverging := binarytest.Build(t, "-overlay", overlaytest.WriteOverlay(t, overlaytest.Patch{
		Path:        "../../internal/ledger/machine/machine.go",
		Original:    "\tstored := ",
		Replacement: "for _, event := range outcome.Events { if settled := event.GetEpochSettled(); settled != nil { settled.TotalPaid++ } }\nstored := ",
	}))
	for name, peerBinary := range map[string]string{"peers of the first release": first, "peers of this release": current} {
		t.Run(name, func(t *testing.T) {
			l := createLedger(t, first)
			l.restartNodes(first, 1, 2, 3)
			l.requireAgreement()
			l.binary = current
			l.checkDivergence(diverging, peerBinary)
		})
	}
}

// watchTotalPaid follows the events of node id. stop returns the sum over the settlements that it has sent.
func (l *ledger) watchTotalPaid(id int) (stop func() (totalPaid uint64)) {
	genesis, err := client.LoadGenesis(filepath.Join(l.directory, "genesis.json"))
	require.NoError(l.t, err)
	watcher, err := client.New(client.Config{Genesis: genesis, Members: genesis.Members[id-1 : id]})
	require.NoError(l.t, err)
	l.t.Cleanup(watcher.Close)
	var totalPaid uint64
	var watch sync.WaitGroup
	watch.Go(func() {
		_ = watcher.WatchEvents(l.t.Context(), &apiv1.WatchEventsRequest{FirstSequence: 1}, func(_ uint64, event *apiv1.Event) error {
			totalPaid += event.GetEpochSettled().GetTotalPaid()
			return nil
		})
	})
	return func() uint64 {
		watcher.Close()
		watch.Wait()
		return totalPaid
	}
}

func (l *ledger) checkDivergence(diverging, peerBinary string) {
	t := l.t
	waitForDivergence := func() {
		l.waitUntil("node 1 notices", func() bool { return strings.Contains(l.readLog(1), "history differs from the majority") })
		require.ErrorContains(t, l.nodes[1].GetExitError(), "exit status 1")
	}
	// A leader that diverges is the harder case, because no round is revealed that would show it.
	l.restartNodes(diverging, 1)
	l.waitUntil("node 1 leads", func() bool {
		for id := 2; id <= nodeCount; id++ {
			l.restartNodes(peerBinary, id)
			l.requireAgreement()
		}
		return regexp.MustCompile(`(?m)^1 .* leader `).MatchString(l.mustRun("ledger status"))
	})
	stopWatch := l.watchTotalPaid(1)
	l.mustRun("admin launch")
	waitForDivergence()
	require.Zero(t, stopWatch(), "pay that node 1 reported, but the majority did not compute")
	l.mustRun("export --out before.export")

	l.restartNodes(diverging, 1)
	waitForDivergence()
	require.NotContains(t, l.readLog(1), "and serving")
	l.restartNodes(l.binary, 1)
	l.requireAgreement()
	require.Equal(t, l.mustRun("epoch show 1 --members 2.json"), l.mustRun("epoch show 1 --members 1.json"))
	l.mustRun("export --out after.export --members 1.json")
	l.mustRun("verify after.export --extends before.export")
}
