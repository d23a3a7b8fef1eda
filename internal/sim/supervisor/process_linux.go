package supervisor

import (
	"math"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// Usage is a process's resource use so far.
type Usage struct {
	CPUTime       time.Duration
	ResidentBytes int
}

// GetUsage reads the process's resource use.
func (p *Process) GetUsage() (Usage, error) {
	entry, err := procfs.NewProc(p.GetID())
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: stat.ResidentMemory()}, err
}

// getAvailableMemoryBytes returns math.MaxInt64 when the amount is unknown.
func getAvailableMemoryBytes() int64 {
	if system, err := procfs.NewDefaultFS(); err == nil {
		if info, err := system.Meminfo(); err == nil && info.MemAvailableBytes != nil {
			return int64(*info.MemAvailableBytes)
		}
	}
	return math.MaxInt64
}

// getResidentBytes leaves out the pages of the executable, which all processes share.
func getResidentBytes(*syscall.Rusage) int64 {
	if process, err := procfs.Self(); err == nil {
		if status, err := process.NewStatus(); err == nil {
			return int64(status.RssAnon)
		}
	}
	return 0
}
