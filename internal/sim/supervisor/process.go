// Package supervisor starts the child processes of the simulator, the benchmarks and the tests, and measures their
// resource use.
//
// Two mechanisms end a child when its parent dies, even by SIGKILL: the child's standard input, a pipe from the
// parent, reaches end of file, and on Linux the kernel sends SIGKILL, which also ends a stopped child.
package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxOutputLineBytes bounds one line of a child's standard output.
	maxOutputLineBytes = 16 << 20
	terminationTimeout = 10 * time.Second
)

// Command describes a child process.
type Command struct {
	Path      string
	Arguments []string
	// Environment is appended to the parent's.
	Environment []string
	// LogPath is the file to which standard error is appended.
	LogPath string
	// HandleLine receives each complete line of standard output. It must not retain the slice.
	HandleLine func(line []byte)
}

// Process is a running or finished child.
type Process struct {
	command *exec.Cmd
	input   io.WriteCloser
	exited  chan struct{}
	// exitError is set before exited is closed.
	exitError error
}

// getSpawner returns a channel whose functions run on one permanent thread. The kernel's parent-death signal
// fires when the thread that created the child exits, not the process.
var getSpawner = sync.OnceValue(func() chan<- func() {
	requests := make(chan func())
	go func() {
		runtime.LockOSThread()
		for request := range requests {
			request()
		}
	}()
	return requests
})

// Start starts a child that reports in lines on its standard output.
func Start(description Command) (*Process, error) {
	logFile, err := OpenLog(description.LogPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(description.Path, description.Arguments...)
	command.Env = append(os.Environ(), description.Environment...)
	command.Stderr = logFile
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return startProcess(command, command.Start, func() error { return readLines(output, description.HandleLine) })
}

// StartCommand starts a child whose directory, environment and output the caller has set.
func StartCommand(command *exec.Cmd) (*Process, error) {
	return startProcess(command, command.Start, nil)
}

// OpenLog opens a file to which children append their output.
func OpenLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
}

// startProcess gives the child a process group of its own, so that Ctrl-C reaches only the parent. spawn must call
// command.Start. An error of readOutput, which may be nil, kills the child.
func startProcess(command *exec.Cmd, spawn, readOutput func() error) (*Process, error) {
	command.SysProcAttr = newProcessAttributes()
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	started := make(chan error)
	getSpawner() <- func() { started <- spawn() }
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	process := &Process{command: command, input: input, exited: make(chan struct{})}
	go func() {
		defer close(process.exited)
		var readError error
		if readOutput != nil {
			if readError = readOutput(); readError != nil {
				_ = command.Process.Kill()
			}
		}
		process.exitError = errors.Join(readError, command.Wait())
	}()
	return process, nil
}

// readLines skips a final line without a newline, which a kill has cut short.
func readLines(output io.Reader, handleLine func([]byte)) error {
	scanner := bufio.NewScanner(output)
	scanner.Buffer(nil, maxOutputLineBytes)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	for scanner.Scan() {
		handleLine(scanner.Bytes())
	}
	return scanner.Err()
}

// GetExitError waits for the child to exit and returns nil for exit status 0.
func (p *Process) GetExitError() error {
	<-p.exited
	return p.exitError
}

// GetExitCode does not wait. As in a shell, a signal gives 128 plus its number.
func (p *Process) GetExitCode() (code int, exited bool) {
	select {
	case <-p.exited:
	default:
		return 0, false
	}
	status := p.command.ProcessState.Sys().(syscall.WaitStatus)
	if status.Signaled() {
		return 128 + int(status.Signal()), true
	}
	return status.ExitStatus(), true
}

// GetID returns the child's process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// GetInput returns the child's standard input.
func (p *Process) GetInput() io.WriteCloser { return p.input }

// WriteLine writes line and a newline to the child's standard input.
func (p *Process) WriteLine(line []byte) error {
	_, err := p.input.Write(append(slices.Clip(line), '\n'))
	return err
}

// SendSignal returns false for a child that has exited.
func (p *Process) SendSignal(signal syscall.Signal) (isSent bool) {
	return p.command.Process.Signal(signal) == nil
}

// Kill ends the child at once and waits for it.
func (p *Process) Kill() {
	p.SendSignal(syscall.SIGKILL)
	<-p.exited
}

// Terminate is Stop with SIGTERM and terminationTimeout.
func (p *Process) Terminate() { p.Stop(syscall.SIGTERM, terminationTimeout) }

// Stop sends signal, resumes the child if it is stopped, and kills it unless it exits within timeout.
func (p *Process) Stop(signal syscall.Signal, timeout time.Duration) {
	p.SendSignal(signal)
	p.SendSignal(syscall.SIGCONT)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-p.exited:
	case <-timer.C:
		p.Kill()
	}
}
