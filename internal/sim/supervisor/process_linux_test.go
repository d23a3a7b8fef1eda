package supervisor

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExitCodeFollowsTheInputAndSignals(t *testing.T) {
	for expectedCode, endProcess := range map[int]func(*Process){
		0:                          func(p *Process) { require.NoError(t, p.GetInput().Close()); require.NoError(t, p.GetExitError()) },
		128 + int(syscall.SIGKILL): (*Process).Kill,
		128 + int(syscall.SIGTERM): func(p *Process) { require.True(t, p.SendSignal(syscall.SIGSTOP)); p.Terminate() },
	} {
		process, err := StartCommand(exec.Command("cat"))
		require.NoError(t, err)
		_, exited := process.GetExitCode()
		require.False(t, exited)
		endProcess(process)
		code, exited := process.GetExitCode()
		require.True(t, exited)
		require.Equal(t, expectedCode, code)
		require.False(t, process.SendSignal(syscall.SIGCONT))
	}
}

func TestCoresApplyToOneChildOnly(t *testing.T) {
	cores, err := ListCores()
	require.NoError(t, err)
	countCores := func(start func(*exec.Cmd) (*Process, error)) string {
		var output strings.Builder
		command := exec.Command("nproc")
		command.Stdout, command.Env = &output, []string{}
		process, err := start(command)
		require.NoError(t, err)
		require.NoError(t, process.GetExitError())
		return output.String()
	}
	require.Equal(t, "1\n", countCores(func(command *exec.Cmd) (*Process, error) { return StartOnCores(command, cores[:1]) }))
	require.Equal(t, fmt.Sprintln(len(cores)), countCores(StartCommand))
}
