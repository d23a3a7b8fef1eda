package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/report"
	"github.com/streamjury/streamjury/internal/sim/runner"
	"github.com/streamjury/streamjury/internal/sim/timing"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// commandVariable makes the test binary act as streamjury-sim. Its value identifies the processes of one test.
const commandVariable = "STREAMJURY_SIM_TEST_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

func getCommandMarker(t *testing.T) string {
	return fmt.Sprintf("%s=%d/%s", commandVariable, os.Getpid(), t.Name())
}

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), getCommandMarker(t))
	return command
}

func requireLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc and all of 127.0.0.0/8")
	}
}

// listProcesses returns the running processes that this test started, directly or not.
func listProcesses(t *testing.T) []procfs.Proc {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		environment, _ := process.Environ()
		return !slices.Contains(environment, getCommandMarker(t))
	})
}

func TestRunOnThreeMachinesMergesIntoOneReport(t *testing.T) {
	requireLinux(t)
	directory := t.TempDir()
	hostsPath := filepath.Join(directory, "hosts")
	hostList := runner.NewLoopbackHosts()[0].Name + " coordinator sponsor\n"
	hostList += runner.NewLoopbackHosts()[0].Name + "\n" + runner.NewLoopbackHosts()[0].Name + "\n"
	require.NoError(t, os.WriteFile(hostsPath, []byte(hostList), 0o600))
	failures := make(chan error)
	for index := range 3 {
		command := newCommand(t, "run", "testdata/small.toml", "--hosts", hostsPath, "--index", fmt.Sprint(index),
			"--out", filepath.Join(directory, "out", fmt.Sprint(index)), "--data", filepath.Join(directory, "data"))
		go func() {
			output, err := command.CombinedOutput()
			if err != nil {
				err = fmt.Errorf("machine %d: %w\n%s", index, err, output)
			}
			failures <- err
		}()
	}
	for range 3 {
		require.NoError(t, <-failures)
	}
	require.Empty(t, listProcesses(t))

	output, mergeError := newCommand(t, "merge", filepath.Join(directory, "out"), "--out", directory).CombinedOutput()
	encoded, err := os.ReadFile(filepath.Join(directory, report.FileName))
	require.NoError(t, err, "%s", output)
	var result report.Report
	require.NoError(t, json.Unmarshal(encoded, &result))
	require.Equal(t, len(result.Violations) > 0, mergeError != nil)
	// At 600 deliveries a second, the juries that some runs draw can exceed the audit budget.
	index := slices.IndexFunc(result.Violations, func(violation string) bool { return strings.HasPrefix(violation, "P4: audit messages") })
	if index >= 0 && result.JuriesDrawn > 0 {
		expectedfailure.Require(t, "audit-traffic-exceeds-limit", errors.New(result.Violations[index]), "P4: audit messages")
		result.Violations = slices.Delete(result.Violations, index, index+1)
	}
	require.Empty(t, result.Violations, "%s", output)
	require.Equal(t, 3, result.MachineCount)
	require.Equal(t, 6, result.RelayCount)
	require.EqualValues(t, 60, result.ConnectedSubscriptionCount)
	require.Equal(t, 2, result.EpochsSettled)
	require.Positive(t, result.OwedCount)
	require.EqualValues(t, 60, result.SetupJoin.Count)
	require.Len(t, result.Stages, len(timing.ListStages()))
	require.Equal(t, 1.0, result.Droppers[0].MeasuredDropFraction)
}

func TestNoProcessOutlivesTheRunner(t *testing.T) {
	requireLinux(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			command := newCommand(t, "run", "testdata/small.toml", "--out", t.TempDir())
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			for scanner := bufio.NewScanner(output); !strings.Contains(scanner.Text(), "creating the streams"); {
				require.True(t, scanner.Scan(), "the runner ended during set-up")
			}
			children := slices.DeleteFunc(listProcesses(t), func(process procfs.Proc) bool { return process.PID == command.Process.Pid })
			require.GreaterOrEqual(t, len(children), 9)
			require.NoError(t, syscall.Kill(children[len(children)-1].PID, syscall.SIGSTOP))

			require.NoError(t, command.Process.Signal(signal))
			require.Error(t, command.Wait())
			require.Eventually(t, func() bool { return len(listProcesses(t)) == 0 }, 30*time.Second, 50*time.Millisecond)
		})
	}
}

func TestUnknownKeyIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	require.NoError(t, os.WriteFile(path, []byte("[run]\nspeed = 2\n"), 0o600))
	output, err := newCommand(t, "run", path, "--out", t.TempDir()).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "line 2: unknown key run.speed")
}
