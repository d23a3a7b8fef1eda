package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/role"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	// stopTimeout is how long a child has to exit after SIGTERM.
	stopTimeout = 5 * time.Second
	// crashRestartDelay and maxCrashRestarts imitate a service manager.
	crashRestartDelay = time.Second
	maxCrashRestarts  = 10
	maxLogExcerptSize = 300
)

// errStoppedFromOutside stands for exit status 0 of a daemon, which only a signal causes.
var errStoppedFromOutside = errors.New("stopped by a signal")

func wasSignaled(exitError error) bool {
	exit, isExit := errors.AsType[*exec.ExitError](exitError)
	return isExit && !exit.Exited() || errors.Is(exitError, errStoppedFromOutside)
}

// child is one planned process through all its restarts.
type child struct {
	runner  *runner
	process plan.Process
	// ready ends at the first readiness signal; complete when the process has finished its work or stopped for good.
	ready, complete         context.Context
	markReady, markComplete context.CancelFunc

	// processID is that of the running process, or 0. It needs no mutex, which stop holds for seconds.
	processID atomic.Int64

	mutex   sync.Mutex
	current *supervisor.Process
	// isEnabled is true between start and stop. The process runs while no fault holds it down.
	isEnabled             bool
	killCount, pauseCount int
	startCount            int
	crashCount            int
}

func newChild(runner *runner, process plan.Process) *child {
	c := &child{runner: runner, process: process}
	c.ready, c.markReady = context.WithCancel(context.Background())
	c.complete, c.markComplete = context.WithCancel(context.Background())
	return c
}

func (c *child) getDataDirectory() string {
	return filepath.Join(c.runner.paths.state, c.process.GetName())
}

func (c *child) getLogPath() string {
	return filepath.Join(c.runner.paths.logs, c.process.GetName()+".log")
}

func (c *child) start() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEnabled = c.complete.Err() == nil
	c.spawnIfDueLocked()
}

func (c *child) wasStarted() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.startCount > 0
}

func (c *child) spawnIfDueLocked() {
	if !c.isEnabled || c.killCount > 0 || c.current != nil {
		return
	}
	r := c.runner
	var peakResidentBytes int64
	process, err := supervisor.Start(supervisor.Command{
		Path:        r.RoleCommand[0],
		Arguments:   append(slices.Clone(r.RoleCommand[1:]), c.process.GetName()),
		Environment: []string{"GOMAXPROCS=" + strconv.Itoa(r.getThreadLimit(c.process.Role))},
		LogPath:     c.getLogPath(),
		HandleLine:  func(line []byte) { c.handleStatus(line, &peakResidentBytes) },
	})
	if err != nil {
		r.abort(fmt.Errorf("start %s: %w", c.process.GetName(), err))
		return
	}
	if c.process.Role == plan.RoleRelay {
		r.lowerRelayPriority(process.GetID())
	}
	c.current = process
	c.processID.Store(int64(process.GetID()))
	c.startCount++
	var profilePrefix string
	if r.Profiles && c == r.children[c.process.Role][0] {
		profilePrefix = filepath.Join(r.OutputDirectory, c.process.GetName())
	}
	c.sendLocked(role.Assignment{
		Input: r.Input, Role: c.process.Role, Index: c.process.Index,
		DataDirectory: c.getDataDirectory(), LogLevel: r.LogLevel, ProfilePrefix: profilePrefix, Launch: r.getLaunch(),
	})
	if c.pauseCount > 0 {
		process.SendSignal(syscall.SIGSTOP)
	}
	go func() { c.handleExit(process, process.GetExitError()) }()
}

// sendLocked ignores a failed write: the process has then exited, which handleExit reports.
func (c *child) sendLocked(value any) {
	if encoded, err := json.Marshal(value); err == nil && c.current != nil {
		_ = c.current.WriteLine(encoded)
	}
}

func (c *child) sendLaunch(launch *role.Launch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendLocked(launch)
}

// handleStatus adds one line of the process's output to the machine's measurements.
func (c *child) handleStatus(line []byte, peakResidentBytes *int64) {
	status := role.Status{Measurements: record.NewMeasurements()}
	if err := json.Unmarshal(line, &status); err != nil {
		c.runner.recorder.AddProblem("run: %s wrote an invalid status: %v", c.process.GetName(), err)
		return
	}
	if status.IsReady {
		c.markReady()
	}
	memory := record.Memory{TotalBytes: status.PeakResidentBytes - *peakResidentBytes, MaxBytes: status.PeakResidentBytes}
	if *peakResidentBytes == 0 {
		memory.ProcessCount = 1
	}
	*peakResidentBytes = status.PeakResidentBytes
	status.Measurements.Memory[c.process.Role] = memory
	c.runner.recorder.Update(func(measurements *record.Measurements) { measurements.Merge(status.Measurements) })
}

func (c *child) handleExit(process *supervisor.Process, exitError error) {
	c.processID.CompareAndSwap(int64(process.GetID()), 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != process {
		return // The runner ended it.
	}
	c.current = nil
	if exitError == nil && c.process.Role == plan.RoleSubscriber {
		c.isEnabled = false
		c.markReady()
		c.markComplete()
		return
	}
	r := c.runner
	exitError = cmp.Or(exitError, errStoppedFromOutside)
	cause := fmt.Errorf("%s exited unexpectedly (%w): %s", c.process.GetName(), exitError, c.readLogExcerpt())
	if r.getLaunch() == nil && !r.ToleratesFaults {
		r.abort(cause)
		return
	}
	r.printProgress("%v", cause)
	if !r.ToleratesFaults || !wasSignaled(exitError) {
		r.recorder.AddProblem("crash: %v", cause)
	}
	if c.crashCount++; c.crashCount <= maxCrashRestarts {
		time.AfterFunc(crashRestartDelay, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.spawnIfDueLocked()
		})
	}
}

// readLogExcerpt returns the last panic in the process's log, or else its last line.
func (c *child) readLogExcerpt() string {
	content, _ := os.ReadFile(c.getLogPath())
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	excerpt := lines[len(lines)-1]
	for _, line := range lines {
		if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
			excerpt = line
		}
	}
	return excerpt[:min(len(excerpt), maxLogExcerptSize)]
}

func (c *child) endProcessLocked(signal syscall.Signal) {
	if process := c.current; process != nil {
		c.current = nil
		process.Stop(signal, stopTimeout)
	}
}

func (c *child) stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEnabled = false
	c.markComplete()
	c.endProcessLocked(syscall.SIGTERM)
}

// kill ends the process with signal. It starts again once every kill's restart has been called.
func (c *child) kill(signal syscall.Signal) (restart func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.killCount++
	c.endProcessLocked(signal)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.killCount--
		c.spawnIfDueLocked()
	}
}

// pause stops the process. It continues once every pause's resume has been called.
func (c *child) pause() (resume func()) {
	changeCount := func(change int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		signal := syscall.SIGSTOP
		if c.pauseCount += change; c.pauseCount == 0 {
			signal = syscall.SIGCONT
		}
		if c.current != nil {
			c.current.SendSignal(signal)
		}
	}
	changeCount(1)
	return func() { changeCount(-1) }
}

func (c *child) waitUntilComplete(ctx context.Context) {
	select {
	case <-c.complete.Done():
	case <-ctx.Done():
	}
}

func (c *child) isHeldDown() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.killCount+c.pauseCount > 0
}
