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
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// Process is one `streamjury` command that can be started repeatedly. One goroutine at a time may start or stop it.
type Process struct {
	Name          string
	DataDirectory string
	// Binary and ExtraArguments apply from the next Start.
	Binary         string
	ExtraArguments []string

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
	process := &Process{Name: name, DataDirectory: filepath.Join(c.Directory, "data", name), Binary: c.binary, cluster: c}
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
	if err := p.createClockFile(); err != nil {
		return err
	}
	fmt.Fprintf(log, "--- %s started at %s\n", filepath.Base(p.Binary), time.Now().Format(time.RFC3339Nano))
	started := &execution{command: p.cluster.newCommand(p.Binary, slices.Concat(p.arguments, p.ExtraArguments)), exited: make(chan struct{})}
	started.command.Env = append(started.command.Env, "CLOCK_OFFSET_FILE="+p.getClockPath())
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

// Reset stops the command and forgets its exit code.
func (p *Process) Reset() {
	p.Stop()
	p.current.Store(nil)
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

func (p *Process) listSocketInodes() map[string]bool {
	if running := p.current.Load(); running != nil {
		return listSocketInodes(running.command.Process.Pid)
	}
	return nil
}

func listSocketInodes(processID int) map[string]bool {
	directory, inodes := fmt.Sprintf("/proc/%d/fd", processID), map[string]bool{}
	entries, _ := os.ReadDir(directory) // A process that has exited owns nothing.
	for _, entry := range entries {
		target, _ := os.Readlink(filepath.Join(directory, entry.Name()))
		if inode, isSocket := strings.CutPrefix(target, "socket:["); isSocket {
			inodes[strings.TrimSuffix(inode, "]")] = true
		}
	}
	return inodes
}

// SetMemberFiles gives the setting `members` to every command that starts later.
func (c *Cluster) SetMemberFiles(paths []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.environment = []string{"STREAMJURY_MEMBERS=" + strings.Join(paths, ",")}
}

func (c *Cluster) newCommand(binary string, arguments []string) *exec.Cmd {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	command := exec.Command(binary, arguments...)
	command.Dir = c.Directory
	command.Env = append([]string{"STREAMJURY_GENESIS=genesis.json", "GOMAXPROCS=2"}, c.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// RunCommand is RunBinary for the program under test.
func (c *Cluster) RunCommand(arguments ...string) ([]byte, error) {
	return c.RunBinary(c.binary, arguments...)
}

// RunBinary runs binary in the cluster's directory and returns its standard output, also with an error.
func (c *Cluster) RunBinary(binary string, arguments ...string) ([]byte, error) {
	output, err := c.newCommand(binary, arguments).Output()
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		err = fmt.Errorf("%s %v: %w: %s", filepath.Base(binary), arguments, err, exit.Stderr)
	}
	return output, err
}
