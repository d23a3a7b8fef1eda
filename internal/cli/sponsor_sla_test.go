//go:build linux

package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
)

func TestSLAListsWhatTheSentinelHasMeasured(t *testing.T) {
	t.Parallel()
	configFlag := startDevnetWithEpoch(t, 4000)
	run := func(arguments ...string) result { return runCommand(t, "", append(arguments, configFlag)...) }
	listLevels := func(arguments ...string) (levels []map[string]any) {
		outcome := run(append([]string{"sponsor", "sla", "--json"}, arguments...)...)
		require.Zero(t, outcome.exitCode, outcome.error)
		require.NoError(t, json.Unmarshal([]byte(outcome.output), &levels))
		return levels
	}
	for _, name := range []string{"busy", "unused"} {
		require.Zero(t, run("stream", "create", name, "--pay-per-epoch", "5", "--funding", "500").exitCode)
	}
	url := strings.TrimSpace(run("stream", "url", "busy").output)
	ctx, cancel := context.WithCancel(t.Context())
	var commands sync.WaitGroup
	defer commands.Wait()
	defer cancel()
	input, lines := io.Pipe()
	defer lines.Close()
	commands.Go(func() {
		cli.Run(ctx, []string{"publish", "busy", configFlag}, cli.Streams{Input: input, Output: io.Discard, Error: io.Discard})
	})
	commands.Go(func() {
		for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = fmt.Fprintln(lines, "quote")
		}
	})
	for index := range 100 { // Their deliveries pay for the samples.
		tokenPath := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(tokenPath, []byte(run("sponsor", "token", fmt.Sprint("account-", index), "busy", "--withholding-limit", "1").output), 0o600))
		commands.Go(func() {
			cli.Run(ctx, []string{"subscribe", url, "--token-file", tokenPath}, cli.Streams{Output: io.Discard, Error: io.Discard})
		})
	}

	var busy map[string]any
	for deadline := time.Now().Add(2 * time.Minute); busy["delay_p50_ms"] == nil; time.Sleep(250 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no sample within the timeout: %v", busy)
		busy = listLevels("--stream", "busy", "--from", time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly))[0]
	}
	require.Positive(t, busy["sample_count"])
	require.Positive(t, busy["availability_percent"])
	require.Zero(t, busy["loss_percent"])

	yesterday := time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)
	days := listLevels("--by-day", "--from", yesterday)
	require.Contains(t, days, map[string]any{
		"stream_name": "unused", "from": yesterday, "to": yesterday, "sample_count": 0.0, "availability_percent": nil,
		"message_count": 0.0, "loss_percent": nil, "delay_p50_ms": nil, "delay_p99_ms": nil,
	})

	for expected, arguments := range map[string][]string{
		"whole UTC days": {"--from", yesterday + " 09:00"}, "expected days from": {"--from", "2001-01"}, "in order": {"--from", "2200-01"}, "missing": {"--stream", "missing"},
	} {
		outcome := run(append([]string{"sponsor", "sla"}, arguments...)...)
		require.NotZero(t, outcome.exitCode)
		require.Contains(t, outcome.error, expected)
	}
}
