//go:build linux

package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/cli/devnet"
)

// startDevnet returns the flag that selects its configuration file.
func startDevnet(t *testing.T) (configFlag string) { return startDevnetWithEpoch(t, 20_000) }

func startDevnetWithEpoch(t *testing.T, epochMs int64) (configFlag string) {
	ctx, stop := context.WithCancel(context.Background())
	ready, done := make(chan devnet.Summary, 1), make(chan error, 1)
	config := devnet.Config{
		Directory: t.TempDir(), OnReady: func(summary devnet.Summary) { ready <- summary },
		Layout: devnet.Layout{RelayCount: 5, EpochMs: epochMs, FirstPort: 7400, Host: fmt.Sprintf("127.%d.%d.10", 1+rand.N(250), rand.N(250))},
	}
	go func() { done <- devnet.Run(ctx, config) }()
	select {
	case summary := <-ready:
		t.Cleanup(func() {
			stop()
			require.NoError(t, <-done)
		})
		return "--config=" + summary.ConfigPath
	case err := <-done:
		stop()
		require.FailNow(t, "the devnet stopped before it was ready", err)
		return ""
	}
}

// callbackWriter calls a function for each write, and discards the data.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestGapDecidesTheExitCodeOfSubscribe(t *testing.T) {
	configFlag := startDevnet(t)
	mustRun := func(input string, arguments ...string) {
		outcome := runCommand(t, input, append(arguments, configFlag)...)
		require.Zero(t, outcome.exitCode, outcome.error)
	}
	mustRun("", "stream", "create", "quotes", "--pay-per-epoch", "5", "--funding", "500")
	mustRun("line\n", "publish", "quotes")
	for _, ending := range []string{"signal", "closure"} {
		ctx, interrupt := context.WithCancel(t.Context())
		output := callbackWriter(interrupt)
		if ending == "closure" {
			output = func() { mustRun("", "stream", "close", "quotes") }
		}
		var errorOutput bytes.Buffer
		// 2^26 is in generation 1, of which no relay retains a message.
		exitCode := cli.Run(ctx, []string{"subscribe", "quotes", "--after", "67108864", configFlag}, cli.Streams{Output: output, Error: &errorOutput})
		interrupt()
		require.Contains(t, errorOutput.String(), "gap in the stream", ending)
		require.Equal(t, 1, exitCode, ending)
	}
}
