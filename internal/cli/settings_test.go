package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli/config"
)

func runWithoutNetwork(t *testing.T, arguments ...string) (exitCode int, errorOutput string) {
	var output strings.Builder
	return Run(t.Context(), arguments, Streams{Output: &output, Error: &output}), output.String()
}

func TestEverySettingStatesItsExpectedFormForAMistypedValue(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "config.toml")
	for key := range config.ListSettings(newParser(new(rootCommand), Streams{}).Model) {
		for _, value := range []string{"unquoted", "-1.5", `"C:\keys"`} {
			require.NoError(t, os.WriteFile(path, []byte(key+" = "+value), 0o600))
			exitCode, message := runWithoutNetwork(t, "status", "--config", path)
			require.Equal(t, exitUsage, exitCode)
			require.Regexp(t, key+` expects \w+ \w+|`+key+` expects "HOST:PORT"`, message)
		}
	}
}

func TestMistypedSettingIsAUsageErrorBeforeTheDaemonStarts(t *testing.T) {
	t.Parallel()
	for command, expected := range map[string]string{
		"relay run --listen-address 7200":                         `listen_address is "7200", expected HOST:PORT`,
		"relay run --monitor-address http://127.0.0.1:9402":       "expected HOST:PORT",
		"ledger run --peer-listen-address 127.0.0.1:72000":        "expected HOST:PORT",
		"sponsor run --issuer-listen-address ::1:7300":            "expected HOST:PORT",
		"relay run --history-mib 1GB":                             "expected a whole number from 0 to 65535",
		"relay run --listen-address :0 --data-directory cli.go":   "expected a directory",
		"relay run --listen-address :0 --data-directory cli.go/a": "expected a directory",
		"status --log-level WARN --genesis cli.go":                "expected the network's file from `streamjury genesis create`",
		"devnet --devnet-relays 0 --directory " + t.TempDir():     "expected 1 to 100",
	} {
		exitCode, message := runWithoutNetwork(t, strings.Fields(command)...)
		require.Equal(t, exitUsage, exitCode, command)
		require.Contains(t, message, expected)
	}
}

func TestHistorySizeIsDecimal(t *testing.T) {
	var root rootCommand
	_, err := newParser(&root, Streams{}).Parse([]string{"relay", "run", "--history-mib", "0100"})
	require.NoError(t, err)
	require.EqualValues(t, 100, root.Relay.Run.HistoryMiB)
}

func TestAuditSourceIPOfAnotherHostIsRefused(t *testing.T) {
	_, err := auditEgressFlags{AuditSourceIP: "192.0.2.9"}.newAuditDial()
	require.ErrorContains(t, err, "expected an address of this host")
}

func TestDataDirectoryServesOneDaemonAtATime(t *testing.T) {
	directory, logger := dataDirectoryFlag{DataDirectory: filepath.Join(t.TempDir(), "new")}, slog.New(slog.DiscardHandler)
	first, err := directory.lockDataDirectory("relay", logger)
	require.NoError(t, err)
	_, err = directory.lockDataDirectory("relay", logger)
	require.ErrorContains(t, err, "another relay daemon is using data_directory")
	require.NoError(t, first.Close())
	second, err := directory.lockDataDirectory("relay", logger)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}
