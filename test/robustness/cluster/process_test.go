package cluster

import (
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

func TestExitedProcessOwnsNoSocketAfterItsIDIsReused(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	require.NotEmpty(t, listSocketInodes(os.Getpid()))

	command := exec.Command("true")
	started, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	require.NoError(t, started.GetExitError())
	command.Process.Pid = os.Getpid()
	var process Process
	process.current.Store(&execution{Process: started})
	require.Empty(t, process.listSocketInodes())
}
