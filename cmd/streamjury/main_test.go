package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
)

const childVariable = "RUN_STREAMJURY_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
	}
	m.Run()
}

func TestDaemonSurvivesAHangupAndAClosedLog(t *testing.T) {
	ledger, directory := ledgertest.Start(t, ledgertest.Config{}), t.TempDir()
	encoded, err := genesis.Encode(ledger.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), encoded, 0o600))
	nodeKey, err := keyfile.Generate(filepath.Join(directory, "relay.key"))
	require.NoError(t, err)
	address := fmt.Sprintf("127.%d.%d.%d:7100", 100+rand.IntN(100), rand.IntN(250), 1+rand.IntN(250))
	daemon := exec.CommandContext(t.Context(), os.Args[0], "relay", "run", "--genesis=genesis.json", "--node-key=relay.key",
		"--data-directory=data", "--listen-address="+address, "--monitor-address=127.0.0.1:0")
	daemon.Dir, daemon.Env = directory, []string{childVariable + "=1"}
	log, err := daemon.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, daemon.Start())
	_, err = bufio.NewReader(log).ReadString('\n')
	require.NoError(t, err)

	require.NoError(t, log.Close())
	require.NoError(t, daemon.Process.Signal(syscall.SIGHUP))
	// A relay that joins after the launch is absent until its daemon, which logs the join, sends a keepalive.
	ledger.Launch()
	ledger.Submit(ledger.AdminKey, ledger.Client.NewJoinRelay(ledger.AdminKey.Public(), nodeKey, address, 10_000))
	ledger.WaitUntil("the relay is present", func() bool {
		relay, err := ledger.Client.GetRelay(ledger.NewContext(), 1)
		return err == nil && !relay.Absent
	})
	require.NoError(t, daemon.Process.Signal(syscall.SIGTERM))
	require.NoError(t, daemon.Wait())
}
