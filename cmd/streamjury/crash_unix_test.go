//go:build unix

package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCrashDoesNotExitWithTheCodeOfInvalidInput(t *testing.T) {
	const crashVariable = "CRASH_STREAMJURY"
	if os.Getenv(crashVariable) != "" {
		go panic("planted crash")
		select {}
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Dir, child.Env = t.TempDir(), []string{crashVariable + "=1"}
	output, _ := child.CombinedOutput()
	require.Contains(t, string(output), "planted crash")
	require.Equal(t, syscall.SIGABRT, child.ProcessState.Sys().(syscall.WaitStatus).Signal())
}
