//go:build unix

package main

import (
	"os"
	"runtime/debug"
	"syscall"
)

// init makes a panic or a fatal error of the runtime end with SIGABRT. Go's default is exit code 2, which here means
// invalid input, so a supervisor does not restart the process. A core file would hold private keys.
func init() {
	debug.SetTraceback("crash")
	if os.Getenv("GOTRACEBACK") != "crash" {
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // Lowering a limit cannot fail.
	}
}
