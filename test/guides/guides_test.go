//go:build linux

// Package guides_test runs the commands of the guides in docs/, as written, in a clean directory.
package guides_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const guideTimeout = 4 * time.Minute

// blockPattern matches an sh block. After the comment, the block stands for a command in a terminal of its own.
var blockPattern = regexp.MustCompile("(?s)(?:<!-- background until: ([^\n]*) -->\n)?```sh\n(.*?)```")

// buildScript changes only the loopback address, so that guides can run side by side on their fixed ports.
func buildScript(markdown, host string) string {
	script := "set -euxo pipefail\n"
	for _, block := range blockPattern.FindAllStringSubmatch(markdown, -1) {
		if readyText, commands := block[1], block[2]; readyText == "" {
			script += commands
		} else {
			script += fmt.Sprintf("rm -f terminal.log\n(%s) > terminal.log 2>&1 &\nuntil grep -qs %q terminal.log; do kill -0 $!; sleep 0.2; done\n", commands, readyText)
		}
	}
	return strings.ReplaceAll(script, "127.0.0.1", host)
}

// runGuide returns the script's output, followed by its daemons' logs after a failure.
func runGuide(t *testing.T, binaryDirectory, markdown string) (string, error) {
	directory, host := t.TempDir(), fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	transcript, err := os.Create(filepath.Join(t.TempDir(), "transcript"))
	require.NoError(t, err)
	defer transcript.Close()
	ctx, cancel := context.WithTimeout(t.Context(), guideTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", buildScript(markdown, host))
	shell.Dir, shell.Stdout, shell.Stderr = directory, transcript, transcript
	shell.Env = []string{"PATH=" + binaryDirectory + ":" + os.Getenv("PATH"), "STREAMJURY_DEVNET_HOST=" + host, "STREAMJURY_DEVNET_EPOCH=3s"}
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, shell.Start())
	runErr := shell.Wait()
	// The daemons must be gone before the directory is removed.
	for deadline := time.Now().Add(2 * time.Second); syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) == nil && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	output, err := os.ReadFile(transcript.Name())
	require.NoError(t, err)
	if runErr != nil {
		logs, _ := exec.Command("find", directory, "-name", "*log", "-not", "-path", "*/data*", "-maxdepth", "2", "-exec", "tail", "-v", "{}", "+").Output()
		output = append(output, logs...)
	}
	return string(output), runErr
}

func TestGuidesRunAsWritten(t *testing.T) {
	binaryDirectory := t.TempDir()
	output, err := exec.Command("go", "build", "-o", binaryDirectory, "../../cmd/...").CombinedOutput()
	require.NoError(t, err, "%s", output)

	for name, expectedPatterns := range map[string][]string{
		"quickstart":           {`(?m)^\w{3} \w{3} .*\d{4}$`, `(?m)^\d+ +1 +clock +[1-9]`, `verified +true`},
		"watch-a-case":         {`The jury ejected the relay`, `with 0 gaps`, `status +ejected`, `total_forfeited +[1-9]`, `source +verified export`, `first_jury .* true`},
		"sponsor":              {`(?m)^EURUSD 1.08$`, `created_count +2`, `"stream_name":"quotes"`, `status +closing`, `balance +refund +[1-9]`},
		"operator":             {`(?m)^\d+,1,[1-9]\d*,pay,9$`, `held_pay +pay +[1-9]`, `status +maintenance`, `status +withdrawn`},
		"subscriber":           {`"payload":"\w{3} \w{3} `},
		"gateway":              {`"subject":"md.eq.MSFT","payload":"415.10"`},
		"ledger-administrator": {`(?m)^5000000$`, `verified +true`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			markdown, err := os.ReadFile("../../docs/" + name + ".md")
			require.NoError(t, err)
			output, err := runGuide(t, binaryDirectory, string(markdown))
			require.NoError(t, err, output)
			for _, pattern := range expectedPatterns {
				require.Regexp(t, pattern, output)
			}
		})
	}
	t.Run("a wrong command fails", func(t *testing.T) {
		output, err := runGuide(t, binaryDirectory, "```sh\nstreamjury stream fund clock\ntrue\n```")
		require.ErrorContains(t, err, "exit status 2", output)
	})
}
