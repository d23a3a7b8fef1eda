package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestAppliedTransferSucceedsThoughItsOutputFails(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	recipient := identity.GenerateKey().Public()
	var errorOutput bytes.Buffer
	arguments := []string{"account", "transfer", "--from", f.getPath("sponsor.key"), "--to", recipient.FormatWithChecksum(), "--amount", "5000", "--config", f.getPath("config.toml")}
	require.Zero(t, cli.Run(t.Context(), arguments, cli.Streams{Output: fullDisk{}, Error: &errorOutput}))
	require.Contains(t, errorOutput.String(), "was applied")
	require.Equal(t, "5000\n", f.mustRun("account", "balance", recipient.String()))
}

func (f *fixture) runConcurrently(commands ...[]string) []result {
	results := make([]result, len(commands))
	var running sync.WaitGroup
	for index, arguments := range commands {
		running.Go(func() { results[index] = f.run(slices.Clone(arguments)...) })
	}
	running.Wait()
	return results
}

func TestRacingImportsReportTheirCostOnce(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	command := []string{"stream", "import", f.writeFile("streams.csv", "name,pay_per_epoch,funding\nquotes,5,700\n"), "--json"}
	reportedCost := 0
	for _, outcome := range f.runConcurrently(slices.Repeat([][]string{command}, 6)...) {
		var summary struct{ Cost int }
		if require.Contains(t, outcome.error, "too few relays qualify"); outcome.exitCode != 0 {
			require.Contains(t, outcome.error, "another transaction has changed it")
			continue
		}
		require.NoError(t, json.Unmarshal([]byte(outcome.output), &summary))
		reportedCost += summary.Cost
	}
	require.Equal(t, 700, reportedCost)
}

func TestRacingRelayUpdatesBothTakeEffect(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.Submit(f.sponsor, f.Client.NewJoinRelay(f.sponsor.Public(), identity.GenerateKey(), "127.0.0.1:1", 10_000))
	newUpdate := func(flag string) []string {
		return []string{"relay", "update", "--relay-id", "1", "--owner-key", f.getPath("sponsor.key"), flag}
	}
	for _, outcome := range f.runConcurrently(newUpdate("--address=127.0.0.1:2"), newUpdate("--websocket-url=wss://relay.invalid"), newUpdate("--capacity=20000")) {
		require.Zero(t, outcome.exitCode, outcome.error)
	}
	updated, err := f.Client.GetRelay(f.NewContext(), 1)
	require.NoError(t, err)
	require.Equal(t, []any{"127.0.0.1:2", "wss://relay.invalid", uint32(20_000)}, []any{updated.Address, updated.WebsocketUrl, updated.Capacity})
}

func TestRelayAddressCannotBeAWildcard(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.Submit(f.sponsor, f.Client.NewJoinRelay(f.sponsor.Public(), identity.GenerateKey(), "127.0.0.1:1", 10_000))
	proof := strings.TrimSpace(f.mustRun("relay", "proof", "--node-key", f.getPath("sponsor.key"), "--owner", f.sponsor.Public().String()))
	for _, arguments := range [][]string{
		{"relay", "join", "--proof", proof, "--stake", "1000", "--address", "0.0.0.0:7200"},
		{"relay", "update", "--relay-id", "1", "--address", "[::]:7200"},
	} {
		outcome := f.run(append(arguments, "--owner-key", f.getPath("sponsor.key"))...)
		require.Equal(t, 2, outcome.exitCode)
		require.Contains(t, outcome.error, "other hosts reach the relay")
	}
}

func TestOversizedInputFilesAreRefused(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	path := f.writeFile("huge", "")
	require.NoError(t, os.Truncate(path, 8<<30))
	for _, arguments := range [][]string{{"status", "--genesis", path}, {"status", "--members", path}, {"stream", "import", path}} {
		outcome := f.run(arguments...)
		require.Equal(t, 2, outcome.exitCode)
		require.Contains(t, outcome.error, "larger than the limit")
	}
}

func TestExitCodeNamesTheCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.mustRun("stream", "import", f.writeStreamList(2, ""))
	f.mustRun("stream", "close", "s1")
	for command, expectedCode := range map[string]int{
		"stream show " + strings.Repeat("x", 17_000): 2,
		"stream update s0 s1 --pay-per-epoch 9":      3,
		"case list --relay 7":                        4,
		"stream list --relay 7":                      4,
	} {
		require.Equal(t, expectedCode, f.run(strings.Fields(command)...).exitCode, "%.40s", command)
	}
	require.EqualValues(t, 1, f.queryObject("stream", "show", "s0")["pay_per_epoch"])
}

func TestEmptyPathSettingIsUnset(t *testing.T) {
	t.Setenv("STREAMJURY_GENESIS", "")
	outcome := runCommand(t, "", "status")
	require.Equal(t, 2, outcome.exitCode)
	require.Contains(t, outcome.error, "genesis is not set")
}

func TestVerifyRefusesAnEmptyReferenceAndAcceptsACheckpoint(t *testing.T) {
	const releasedExportPath = "../../verifier/testdata/v2.export"
	for _, flag := range []string{"--extends", "--checkpoint"} {
		require.Equal(t, 2, runCommand(t, "", "verify", releasedExportPath, flag, "").exitCode, flag)
	}
	var report struct {
		RecordCount uint64 `json:"record_count"`
		RootHash    string `json:"checkpoint_root_hash"`
	}
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, "", "verify", releasedExportPath, "--json").output), &report))
	for rootHash, expectedCode := range map[string]int{report.RootHash: 0, strings.Repeat("1", 64): 1} {
		outcome := runCommand(t, "", "verify", releasedExportPath, "--checkpoint", fmt.Sprintf("%d:%s", report.RecordCount, rootHash))
		require.Equal(t, expectedCode, outcome.exitCode, outcome.error)
	}
}

func TestCaseExplainRefusesATrustAnchorWithoutAnExport(t *testing.T) {
	hash := strings.Repeat("1", 64)
	for flag, value := range map[string]string{"--genesis-hash": hash, "--checkpoint": "1:" + hash, "--extends": "earlier.export"} {
		outcome := runCommand(t, "", "case", "explain", "1", flag, value)
		require.Equal(t, 2, outcome.exitCode, flag)
		require.Contains(t, outcome.error, "need --export", flag)
	}
}
