package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
)

// runEpisodes keeps the logs and the history of a test that fails.
func runEpisodes(t *testing.T, binary, episodeNames string, faultCount int) summary {
	directory, err := os.MkdirTemp("", "streamjury-robustness-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and history are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	result, err := checkNetwork(t.Context(), options{
		binary: binary, clockBinary: binary, scenario: scenarioPlain, directory: filepath.Join(directory, "network"), progress: t.Output(),
		seed: 1, rateFactor: 1, epoch: 10 * time.Second, episodeNames: episodeNames, faultCount: faultCount,
	})
	require.NoError(t, err)
	return result
}

func TestShortRunKeepsEveryPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 24 processes for about a minute")
	}
	result := runEpisodes(t, binarytest.Build(t), "block_sends,pause,restart_all,rollback,stale_vote", 10)
	for _, violation := range result.violations {
		if bugName := result.openBugs[violation.Check]; bugName != "" {
			t.Logf("expected failure, bug %s: %s: %s", bugName, violation.Check, violation.Detail)
		} else {
			t.Errorf("%s: %s", violation.Check, violation.Detail)
		}
	}
	for _, name := range []string{"transactions: sent to a minority", "reads", "fee probes", "deliveries", "settled epochs", "panels drawn: juries"} {
		require.Positive(t, result.counts[name], name)
	}
}
