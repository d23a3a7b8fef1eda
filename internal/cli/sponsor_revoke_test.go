//go:build linux

package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
)

func TestRevokeEndsTheSubscriptionsOfOneAccount(t *testing.T) {
	configFlag, directory := startDevnet(t), t.TempDir()
	run := func(input string, arguments ...string) result {
		return runCommand(t, input, append(arguments, configFlag)...)
	}
	mustRun := func(input string, arguments ...string) string {
		outcome := run(input, arguments...)
		require.Zero(t, outcome.exitCode, outcome.error)
		return outcome.output
	}
	mustRun("", "stream", "create", "quotes", "--pay-per-epoch", "5", "--funding", "500")
	mustRun("line\n", "publish", "quotes")
	// startSubscription returns once the account has the retained message. The subscription ends after a second one.
	startSubscription := func(account string) <-chan result {
		tokenPath, received, ended := filepath.Join(directory, account), make(chan struct{}, 2), make(chan result, 1)
		require.NoError(t, os.WriteFile(tokenPath, []byte(mustRun("", "sponsor", "token", account, "quotes")), 0o600))
		go func() {
			var errorOutput bytes.Buffer
			streams := cli.Streams{Output: callbackWriter(func() { received <- struct{}{} }), Error: &errorOutput}
			exitCode := cli.Run(t.Context(), []string{"subscribe", "quotes", "--latest", "--count", "2", "--token-file", tokenPath, configFlag}, streams)
			ended <- result{exitCode: exitCode, error: errorOutput.String()}
		}()
		select {
		case <-received:
		case outcome := <-ended:
			ended <- outcome
		}
		return ended
	}
	revoked, other := startSubscription("alice"), startSubscription("bob")
	require.Empty(t, revoked)

	startTime := time.Now()
	require.Regexp(t, `denied_until +\d{4}-\d\d-\d\d`, mustRun("", "sponsor", "revoke", "alice"))
	select {
	case outcome := <-revoked:
		t.Logf("the subscription ended %s after the command started", time.Since(startTime))
		require.Contains(t, outcome.error, "revoked")
		require.NotZero(t, outcome.exitCode)
	case <-time.After(10 * time.Second):
		require.FailNow(t, "the revoked account's subscription is still running")
	}
	require.Contains(t, (<-startSubscription("alice")).error, "revoked")

	require.Contains(t, run("", "sponsor", "revoke", "bob", "--undo").error, "is not revoked")
	require.Equal(t, 2, run("", "sponsor", "revoke", "bob", "--duration", "1h").exitCode)
	mustRun("", "sponsor", "revoke", "alice", "--undo")
	var restored <-chan result
	require.Eventually(t, func() bool { restored = startSubscription("alice"); return len(restored) == 0 }, 10*time.Second, 50*time.Millisecond)
	mustRun("line\n", "publish", "quotes")
	require.Zero(t, (<-other).exitCode)
	require.Zero(t, (<-restored).exitCode)
}
