//go:build browser && linux

package datapath_test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
	"github.com/streamjury/streamjury/internal/testsupport/browsertest"
)

// startServerCommand runs a program until the test ends, and returns the first submatch of pattern in its output.
func startServerCommand(t *testing.T, directory, pattern string, arguments ...string) string {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = directory, writer, writer, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	_, err = command.StdinPipe() // esbuild stops at the end of its input.
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Wait(), reader.Close() })

	require.NoError(t, reader.SetReadDeadline(time.Now().Add(ledgertest.Timeout)))
	var output strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(reader, &output)); lines.Scan(); {
		if match := regexp.MustCompile(pattern).FindStringSubmatch(lines.Text()); match != nil {
			return match[1]
		}
	}
	require.FailNow(t, "no output line matches "+pattern, output.String())
	return ""
}

// Only the loopback address differs from the defaults, so that the test can run beside a devnet.
func TestBrowserExamplePageReadsFromDevnet(t *testing.T) {
	t.Parallel()
	directory, host := t.TempDir(), fmt.Sprintf("127.%d.%d.11", 1+rand.N(250), rand.N(250))
	binary := binarytest.Build(t)
	runCommand := func(input string, arguments ...string) {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Stdin, command.Env = strings.NewReader(input), append(os.Environ(), "STREAMJURY_CONFIG="+filepath.Join(directory, "devnet", "streamjury.toml"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	issuerURL := startServerCommand(t, directory, `Browser issuer +(\S+)`, binary, "devnet", "--devnet-host", host)
	pageURL := startServerCommand(t, "../../web/subscriber", `(http://\S+)`, "npm", "run", "example", "--", "--serve="+host+":8000")
	token, err := os.ReadFile(filepath.Join(directory, "devnet", "token"))
	require.NoError(t, err)
	runCommand("", binary, "stream", "create", "clock", "--pay-per-epoch", "500", "--funding", "100000")
	runCommand("first\nsecond\n", binary, "publish", "clock")

	tab := browsertest.Start(t)
	browsertest.Run(tab, t, chromedp.Navigate(pageURL))
	defaultURL := browsertest.Run(tab, t, chromedp.Evaluate[string]("document.forms[0].elements.issuerUrl.value"))
	require.Equal(t, strings.Replace(issuerURL, host, "127.0.0.1", 1), defaultURL)
	submitField := func(id, value string) {
		browsertest.Run(tab, t, chromedp.Evaluate[bool](fmt.Sprintf("document.getElementById(%q).value = %q, document.querySelector('button').click(), true", id, value)))
	}
	submitField("issuerUrl", issuerURL)
	waitForExpression(tab, t, "document.querySelector('#status').textContent.includes('token')")
	submitField("token", string(token))
	waitForExpression(tab, t, "document.querySelector('li')?.textContent.endsWith('second')")
	runCommand("<b>third</b>\n", binary, "publish", "clock")
	waitForExpression(tab, t, "document.querySelector('li').textContent.endsWith('<b>third</b>')")
	waitForExpression(tab, t, "document.querySelector('#status').textContent === 'no-publisher'")
}
