package upgrade_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
	"github.com/streamjury/streamjury/internal/testsupport/overlaytest"
)

// buildWithClockOffset builds this checkout with a time.Now that adds offsetSeconds. A ledger settles every epoch that
// it has missed, so on the true clock these tests would grow slower with the age of their fixtures.
func buildWithClockOffset(t *testing.T, offsetSeconds int64) (path string) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	return binarytest.Build(t, "-ldflags", fmt.Sprint("-X time.clockOffset=", offsetSeconds), "-overlay", overlaytest.WriteOverlay(t, overlaytest.Patch{
		Path:         filepath.Join(strings.TrimSpace(string(root)), "src/time/time.go"),
		Original:     "sec, nsec, mono := runtimeNow()",
		Replacement:  "sec, nsec, mono := runtimeNow(); offset, _ := atoi(clockOffset); sec += int64(offset)",
		Declarations: "var clockOffset string",
	}))
}

// openFixture unpacks what an earlier release wrote, and sets the clock to a minute after it stopped.
func openFixture(t *testing.T, name, host string) *ledger {
	// A genesis fixes its addresses, so concurrent runs of a test take turns.
	lock := flock.New(filepath.Join(os.TempDir(), "streamjury-test-"+host+".lock"))
	require.NoError(t, lock.Lock())
	t.Cleanup(func() { require.NoError(t, lock.Close()) })
	l := newLedger(t, host)
	require.NoError(t, exec.Command("tar", "-xzf", filepath.Join("testdata", name), "-C", l.directory).Run())
	var stoppedAt int64
	l.decodeFile("stopped_at", &stoppedAt)
	l.binary = buildWithClockOffset(t, stoppedAt+60-time.Now().Unix())
	l.account = l.mustRun("key show account.key")
	return l
}

func (l *ledger) decodeFile(name string, value any) {
	content, err := os.ReadFile(filepath.Join(l.directory, name))
	require.NoError(l.t, err)
	require.NoError(l.t, json.Unmarshal(content, value))
}

// requireRecordedOutputs repeats the commands whose output that release recorded. A record may have gained fields.
func (l *ledger) requireRecordedOutputs() {
	l.t.Helper()
	files, err := os.ReadDir(filepath.Join(l.directory, "expected"))
	require.NoError(l.t, err)
	require.NotEmpty(l.t, files)
	listRecords := func(output any) []any {
		if records, isList := output.([]any); isList {
			return records
		}
		return []any{output}
	}
	for _, file := range files {
		var expected, actual any
		l.decodeFile("expected/"+file.Name(), &expected)
		require.NoError(l.t, json.Unmarshal([]byte(l.mustRun("--json %s", file.Name())), &actual))
		require.Len(l.t, listRecords(actual), len(listRecords(expected)), file.Name())
		for index, record := range listRecords(expected) {
			require.Subset(l.t, listRecords(actual)[index], record, file.Name())
		}
	}
}

// requireAuthenticatedUpgrade activates rules 5, and verifies an export that has a whole epoch under them.
func (l *ledger) requireAuthenticatedUpgrade(storedVersion int) {
	l.t.Helper()
	require.Contains(l.t, l.mustRun("status"), "admin activate-rules 5")
	l.activateNewestRules()
	l.verifyUpgradedExport(storedVersion)
}

func (l *ledger) verifyUpgradedExport(storedVersion int) {
	l.t.Helper()
	require.NotContains(l.t, l.mustRun("status"), "admin activate-rules")
	l.mustRun("epoch wait")
	l.mustRun("export --out upgraded.export")
	require.Regexp(l.t, fmt.Sprintf(`authenticated +%t\nrules_version +%d`, storedVersion > 1, storedVersion), l.mustRun("verify first.export"))
	require.Regexp(l.t, `authenticated +true\nrules_version +5`, l.mustRun("verify upgraded.export"))
	l.mustRun("verify upgraded.export --extends first.export")
	l.requireRecordedOutputs()
}

func TestStoredLedgerOfTheFirstReleaseContinues(t *testing.T) { checkStoredLedger(t, 1, "127.83.74.2") }

func TestStoredLedgerOfTheSecondReleaseContinues(t *testing.T) {
	checkStoredLedger(t, 2, "127.83.74.4")
}

func TestStoredLedgerOfTheThirdReleaseContinues(t *testing.T) { checkStoredLedger(t, 3, "127.83.74.6") }

func TestStoredLedgerOfTheFourthReleaseContinues(t *testing.T) {
	checkStoredLedger(t, 4, "127.83.74.8")
}

func checkStoredLedger(t *testing.T, version int, host string) {
	t.Parallel()
	for name, usesBackup := range map[string]bool{"data directories": false, "backup": true} {
		t.Run(name, func(t *testing.T) {
			l := openFixture(t, fmt.Sprintf("ledger-v%d.tar.gz", version), host)
			l.environment = append(l.environment, "STREAMJURY_MEMBERS=1.json,2.json,4.json")
			memberIDs := []int{1, 2, 4}
			if usesBackup {
				for _, id := range memberIDs {
					l.wipeNode(id)
				}
				l.mustRun("ledger restore --data-directory data4 first.backup")
			}
			l.restartNodes(l.binary, memberIDs...)
			l.requireRecordedOutputs()
			l.requireAuthenticatedUpgrade(version)
			l.mustRun("account transfer --from admin.key --to %s --amount 10", l.account)
			for _, id := range memberIDs {
				require.Equal(t, "5010", l.mustRun("account balance %s --members %d.json", l.account, id))
			}
		})
	}
}

func TestStoredDevnetOfTheFirstReleaseContinues(t *testing.T) { checkStoredDevnet(t, 1, "127.83.74.1") }

func TestStoredDevnetOfTheSecondReleaseContinues(t *testing.T) {
	checkStoredDevnet(t, 2, "127.83.74.3")
}

func TestStoredDevnetOfTheThirdReleaseContinues(t *testing.T) { checkStoredDevnet(t, 3, "127.83.74.5") }

func TestStoredDevnetOfTheFourthReleaseContinues(t *testing.T) {
	checkStoredDevnet(t, 4, "127.83.74.7")
}

func checkStoredDevnet(t *testing.T, version int, host string) {
	t.Parallel()
	l := openFixture(t, fmt.Sprintf("devnet-v%d.tar.gz", version), host)
	l.startProcess(1, l.newCommand(l.binary, "devnet --directory ."))
	l.waitUntil("the devnet is ready", func() bool { return strings.Contains(l.readLog(1), "is ready") })
	l.environment = append(l.environment, "STREAMJURY_CONFIG=streamjury.toml")
	l.requireRecordedOutputs()

	// The stored relays recorded no run, so the first run after them is a possible gap for an earlier subscriber.
	firstRun := l.newCommand(l.binary, "publish clock")
	firstRun.Stdin = strings.NewReader("first run\n")
	require.NoError(t, firstRun.Run())
	l.startProcess(2, l.newCommand(l.binary, "publish clock"))
	input := l.nodes[2].GetInput()
	go func() {
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = io.WriteString(input, "after the upgrade\n")
		}
	}()
	var message struct {
		Sequence uint64
		Payload  string
	}
	l.decodeFile("message.json", &message)
	storedSequence := message.Sequence
	requireLaterMessage := func() {
		previousSequence := message.Sequence
		require.NoError(t, json.Unmarshal([]byte(l.mustRun("subscribe clock --count 1 --json")), &message))
		require.Greater(t, message.Sequence, previousSequence)
		require.Equal(t, "after the upgrade", message.Payload)
	}
	requireLaterMessage()
	if version >= 4 { // The stored cursor precedes messages that no relay has kept.
		_, err := l.runCommand("subscribe clock --count 1 --json --cursor-file cursors.json")
		require.ErrorContains(t, err, fmt.Sprint("after sequence ", storedSequence))
	}
	require.Contains(t, l.readLog(1), "Upgrading this devnet to ledger rules 5")
	l.verifyUpgradedExport(version)
	requireLaterMessage()
}
