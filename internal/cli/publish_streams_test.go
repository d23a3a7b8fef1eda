//go:build linux

package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
)

func TestErrorOfOneStreamEndsNoOther(t *testing.T) {
	configFlag := startDevnet(t)
	mustRun := func(input string, arguments ...string) string {
		outcome := runCommand(t, input, append(arguments, configFlag)...)
		require.Zero(t, outcome.exitCode, outcome.error)
		return outcome.output
	}
	for _, format := range []string{"text", "json"} {
		live, closed, taken := format+"/live", format+"/closed", format+"/taken"
		for _, name := range []string{live, closed, taken} {
			mustRun("", "stream", "create", name, "--pay-per-epoch", "5", "--funding", "500")
		}
		input, writer := io.Pipe()
		exitCode := make(chan int, 1)
		go func() {
			defer input.Close()
			arguments := []string{"publish", format + "/*", configFlag, fmt.Sprint("--json=", format == "json")}
			exitCode <- cli.Run(t.Context(), arguments, cli.Streams{Input: input, Output: io.Discard, Error: io.Discard})
		}()
		publishLine := func(name, payload string) {
			line := []byte(name + " " + payload)
			if format == "json" {
				line, _ = json.Marshal(map[string]string{"stream": name, "payload": payload}) //nolint:errchkjson // Strings always marshal.
			}
			_, err := writer.Write(append(line, '\n'))
			require.NoError(t, err, "the command has exited")
		}
		readLines := func(name string, count int) []string {
			return strings.Fields(mustRun("", "subscribe", name, "--since", "1h", "--count", fmt.Sprint(count)))
		}
		publishLine(taken, "first")
		readLines(taken, 1)
		mustRun("", "stream", "close", closed)
		mustRun("correction\n", "publish", taken, "--data-directory", t.TempDir())
		const roundCount = 3 // Each takes a subscription, so the publisher learns of both changes.
		for round := range roundCount {
			for _, name := range []string{closed, taken, live} {
				publishLine(name, "late")
			}
			require.Len(t, readLines(live, round+1), round+1)
		}
		require.NoError(t, writer.Close())
		require.NotZero(t, <-exitCode, "a line was not published")
	}
}
