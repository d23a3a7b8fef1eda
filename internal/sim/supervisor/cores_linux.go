package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// StartOnCores is StartCommand for a child that may use only cores.
func StartOnCores(command *exec.Cmd, cores []int) (*Process, error) {
	// The child inherits the affinity of the thread that starts it.
	return startProcess(command, func() error {
		var previous unix.CPUSet
		if err := errors.Join(unix.SchedGetaffinity(0, &previous), unix.SchedSetaffinity(0, newCPUSet(cores))); err != nil {
			return fmt.Errorf("select cores %v: %w", cores, err)
		}
		defer func() { _ = unix.SchedSetaffinity(0, &previous) }() // These cores were available a moment ago.
		return command.Start()
	}, nil)
}

// ListCores returns the cores that this process may use.
func ListCores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// PinSelf moves every thread of this process to cores.
func PinSelf(cores []int) error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		if err == nil {
			err = unix.SchedSetaffinity(id, newCPUSet(cores))
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("pin thread %s to cores %v: %w", thread.Name(), cores, err)
		}
	}
	runtime.GOMAXPROCS(len(cores))
	return nil
}

func newCPUSet(cores []int) *unix.CPUSet {
	set := new(unix.CPUSet)
	for _, core := range cores {
		set.Set(core)
	}
	return set
}
