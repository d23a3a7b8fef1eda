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

	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

// Process is one `streamjury` command that can be started repeatedly. One goroutine at a time may start or stop it.
type Process struct {
	Name          string
	DataDirectory string
	// Binary and ExtraArguments apply from the next Start.
	Binary         string
	ExtraArguments []string

	cluster        *Cluster
	arguments      []string
	monitorAddress string
	current        atomic.Pointer[execution]
}

type execution struct {
	*supervisor.Process
	killed atomic.Bool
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
	log, err := supervisor.OpenLog(p.GetLogPath())
	if err != nil {
		return err
	}
	defer log.Close()
	if err := p.createClockFile(); err != nil {
		return err
	}
	fmt.Fprintf(log, "--- %s started at %s\n", filepath.Base(p.Binary), time.Now().Format(time.RFC3339Nano))
	command := p.cluster.newCommand(p.Binary, slices.Concat(p.arguments, p.ExtraArguments))
	command.Env = append(command.Env, "CLOCK_OFFSET_FILE="+p.getClockPath())
	command.Stdout, command.Stderr = log, log
	started, err := supervisor.StartCommand(command)
	if err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	p.current.Store(&execution{Process: started})
	return nil
}

// Input returns the standard input of the running command.
func (p *Process) Input() io.WriteCloser { return p.current.Load().GetInput() }

// Signal sends signal to the command, if it runs.
func (p *Process) Signal(signal syscall.Signal) {
	if running := p.current.Load(); running != nil {
		running.SendSignal(signal)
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
		running.Kill()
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
	return running.GetExitCode()
}

// waitUntilPaused returns once every thread has stopped or exited. SIGSTOP takes effect asynchronously.
func (p *Process) waitUntilPaused() {
	isRunning := func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte(") T ")) && !bytes.Contains(status, []byte(") Z "))
	}
	for pattern := fmt.Sprintf("/proc/%d/task/*/stat", p.current.Load().GetID()); ; time.Sleep(time.Millisecond) {
		if _, exited := p.current.Load().GetExitCode(); exited {
			return
		}
		if paths, _ := filepath.Glob(pattern); !slices.ContainsFunc(paths, isRunning) {
			return
		}
	}
}

// listSocketInodes returns nil after the exit, because the kernel reuses the process ID for other processes' threads.
func (p *Process) listSocketInodes() map[string]bool {
	running := p.current.Load()
	if running == nil {
		return nil
	}
	if _, exited := running.GetExitCode(); exited {
		return nil
	}
	return listSocketInodes(running.GetID())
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

// HasMemberFiles reports whether SetMemberFiles has been called.
func (c *Cluster) HasMemberFiles() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.environment) > 0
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
