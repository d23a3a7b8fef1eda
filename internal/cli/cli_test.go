package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestExitCodesAndMessagesNameTheCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "10", "--funding", "0100")
	require.EqualValues(t, 100, f.queryObject("stream", "show", "quotes")["deposit"], "a leading zero must not mean octal")
	for _, test := range []struct {
		arguments string
		exitCode  int
		message   string
	}{
		{"stream list --help", 0, ""},
		{"stream fund", 2, "unexpected argument fund"},
		{"stream top-up quotes 1e3", 2, "digits only"},
		{"status --timeout 0s", 2, "expected a positive duration"},
		{"epoch list --from-epoch 5 --to-epoch 2", 2, "is after --to-epoch"},
		{"admin launch", 2, "admin_key is not set"},
		{"account balance abc", 2, "not hexadecimal"},
		{"relay join --proof 00 --address a:1 --stake 1", 2, "--proof is not"},
		{"sponsor run --issuer-listen-address 127.0.0.1:0 --data-directory x --service-key " + f.getPath("sponsor.key"), 2, "token_secret is not set"},
		{"stream list --csv --json", 2, "exclude each other"},
		{"key generate " + f.getPath("sponsor.key"), 1, "refusing to replace"},
		{"stream create quotes --pay-per-epoch 11 --funding 100", 3, "it has relay_count 5, pay_per_epoch 10"},
		{"admin launch --admin-key " + f.getPath("sponsor.key"), 3, "not the admin key"},
		{"stream show scores", 4, "scores"},
		{"case explain 7", 4, "7"},
		{"verify " + f.getPath("genesis.json"), 1, "not a ledger export"},
	} {
		outcome := f.run(strings.Fields(test.arguments)...)
		assert.Equal(t, test.exitCode, outcome.exitCode, "%s: %s", test.arguments, outcome.error)
		assert.Contains(t, outcome.error, test.message, test.arguments)
	}
}

func TestRequestKeyMakesRetrySafe(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	recipient := identity.GenerateKey().Public().FormatWithChecksum()
	transfer := []string{"account", "transfer", "--from", f.getPath("sponsor.key"), "--to", recipient, "--amount", "5"}
	f.StopNode(1)
	outcome := f.run(append(transfer, "--timeout", "200ms")...)
	require.Equal(t, 5, outcome.exitCode)
	requestKey := regexp.MustCompile(`--request-key "(\w+)"`).FindStringSubmatch(outcome.error)[1]
	f.StartNode(1)
	for range 2 {
		f.mustRun(append(transfer, "--request-key", requestKey)...)
	}
	require.Equal(t, "5\n", f.mustRun("account", "balance", recipient))
}

func TestImportIsRepeatableAndChecksEverythingFirst(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	var rows strings.Builder
	for index := range 2500 {
		fmt.Fprintf(&rows, "stream %d,10,100\n", index)
	}
	const header = "name,pay_per_epoch,funding\n"
	path := f.writeFile("streams.csv", header+rows.String()+"last,10,9999999999999\n")
	require.Contains(t, f.run("stream", "import", path).error, "the sponsor's balance is")
	require.Zero(t, f.GetStatus().OpenStreamCount)

	f.writeFile("streams.csv", header+rows.String()+"=1+1,10,100\n")
	require.EqualValues(t, 2501, f.queryObject("stream", "import", path)["created_count"])
	f.writeFile("streams.csv", header+rows.String()+"=1+1,10,150\n")
	require.Equal(t, map[string]any{"created_count": 0.0, "topped_up_count": 1.0, "unchanged_count": 2500.0, "cost": 50.0, "registration_fee": 0.0, "dry_run": false},
		f.queryObject("stream", "import", path))
	require.EqualValues(t, sponsorBalance-250_150, f.queryObject("account", "balance", f.sponsor.Public().String())["balance"])

	require.Contains(t, f.mustRun("stream", "list", "--csv"), "\n2501,'=1+1,open,")
	var listed []struct{ Name string }
	require.NoError(t, json.Unmarshal([]byte(f.mustRun("stream", "list", "--json")), &listed))
	require.Len(t, listed, 2501)
	require.Equal(t, "=1+1", listed[2500].Name)
}

func TestCaseExplainAgreesWithVerifiedExport(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{EpochLength: 10 * time.Minute})
	nodeKeys := f.launchStreamWithRelay("2")
	caseID := f.convictRelay(2, nodeKeys)
	require.Regexp(t, `juror_samples_with_misses.*\n.*ejected_and_slashed .* [1-9]\d*00 +[1-9]\d*[05] +5000`, f.mustRun("relay", "show", "--relay-id", "2"))

	exportPath := f.getPath("ledger.export")
	f.mustRun("export", "--out", exportPath)
	online, offline := f.queryObject("case", "explain", caseID), f.queryObject("case", "explain", caseID, "--export", exportPath)
	require.Len(t, online["seats"], 21)
	require.Equal(t, "verified export", offline["source"])
	offline["source"], offline["as_of"] = online["source"], online["as_of"]
	require.Equal(t, online, offline)

	require.Equal(t, true, f.queryObject("verify", exportPath)["genesis_pinned"])
	require.Contains(t, f.run("verify", exportPath, "--genesis-hash", strings.Repeat("ab", 32)).error, "another network")
	export, err := os.ReadFile(exportPath)
	require.NoError(t, err)
	export[len(export)-20] ^= 1
	for _, damaged := range [][]byte{export, export[:len(export)-100]} {
		outcome := runCommand(t, "", "verify", f.writeFile("damaged.export", string(damaged)))
		require.Equal(t, 1, outcome.exitCode)
		require.Regexp(t, `record \d+`, outcome.error)
		require.Empty(t, outcome.output)
	}
}
