package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// Process is one `streamjury` command that can be started repeatedly. One goroutine at a time may start or stop it.
type Process struct {
	Name          string
	DataDirectory string

	cluster   *Cluster
	arguments []string
	current   atomic.Pointer[execution]
}

type execution struct {
	command *exec.Cmd
	input   io.WriteCloser
	exited  chan struct{}
	killed  atomic.Bool
}

// NewProcess describes a command with its own data directory and log file. It does not start it.
func (c *Cluster) NewProcess(name string, arguments ...string) *Process {
	process := &Process{Name: name, DataDirectory: filepath.Join(c.Directory, "data", name), cluster: c}
	process.arguments = append(arguments, "--data-directory", process.DataDirectory)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processes = append(c.processes, process)
	return process
}

// GetLogPath returns the file that holds the output of all executions.
func (p *Process) GetLogPath() string { return filepath.Join(p.cluster.Directory, p.Name+".log") }

// Start runs the command and appends its output to NAME.log.
func (p *Process) Start() error {
	log, err := os.OpenFile(p.GetLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- started at %s\n", time.Now().Format(time.RFC3339Nano))
	started := &execution{command: p.cluster.newCommand(p.arguments...), exited: make(chan struct{})}
	started.command.Stdout, started.command.Stderr = log, log
	if started.input, err = started.command.StdinPipe(); err != nil {
		return err
	}
	if err := started.command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.current.Store(started)
	go func() {
		_ = started.command.Wait() // GetExitCode reports the result.
		close(started.exited)
	}()
	return nil
}

// Input returns the standard input of the running command.
func (p *Process) Input() io.WriteCloser { return p.current.Load().input }

// Signal sends signal to the command, if it runs.
func (p *Process) Signal(signal syscall.Signal) {
	if running := p.current.Load(); running != nil {
		_ = running.command.Process.Signal(signal) // It fails only after the exit, which GetExitCode reports.
	}
}

// Kill sends SIGKILL without waiting. It has no effect on a command that has exited.
func (p *Process) Kill() {
	if _, exited := p.GetExitCode(); !exited && p.current.Load() != nil {
		p.current.Load().killed.Store(true)
		p.Signal(syscall.SIGKILL)
	}
}

// Stop kills the command and waits for its exit.
func (p *Process) Stop() {
	p.Kill()
	if running := p.current.Load(); running != nil {
		<-running.exited
	}
}

// GetExitCode returns the exit code of a command that ended without Kill. As in a shell, a signal gives 128 plus its
// number.
func (p *Process) GetExitCode() (code int, exited bool) {
	running := p.current.Load()
	if running == nil || running.killed.Load() {
		return 0, false
	}
	select {
	case <-running.exited:
		status := running.command.ProcessState.Sys().(syscall.WaitStatus)
		if status.Signaled() {
			return 128 + int(status.Signal()), true
		}
		return status.ExitStatus(), true
	default:
		return 0, false
	}
}

// waitUntilPaused returns once every thread has stopped or exited. SIGSTOP takes effect asynchronously.
func (p *Process) waitUntilPaused() {
	isRunning := func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte(") T ")) && !bytes.Contains(status, []byte(") Z "))
	}
	for pattern := fmt.Sprintf("/proc/%d/task/*/stat", p.current.Load().command.Process.Pid); ; time.Sleep(time.Millisecond) {
		select {
		case <-p.current.Load().exited:
			return
		default:
		}
		if paths, _ := filepath.Glob(pattern); !slices.ContainsFunc(paths, isRunning) {
			return
		}
	}
}

// ownsSocket reports whether the command has a file descriptor for the socket with the given inode.
func (p *Process) ownsSocket(inode string) bool {
	running := p.current.Load()
	if running == nil {
		return false
	}
	directory := fmt.Sprintf("/proc/%d/fd", running.command.Process.Pid)
	entries, _ := os.ReadDir(directory) // A process that has exited owns nothing.
	for _, entry := range entries {
		if target, _ := os.Readlink(filepath.Join(directory, entry.Name())); target == "socket:["+inode+"]" {
			return true
		}
	}
	return false
}

func (c *Cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(c.binary, arguments...)
	command.Dir = c.Directory
	command.Env = []string{"STREAMJURY_GENESIS=genesis.json", "GOMAXPROCS=2"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// RunCommand runs `streamjury` in the cluster's directory and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) ([]byte, error) {
	output, err := c.newCommand(arguments...).Output()
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		return nil, fmt.Errorf("streamjury %v: %w: %s", arguments, err, exit.Stderr)
	}
	return output, err
}
