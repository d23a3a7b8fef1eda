package publisher

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd. A Go timer fires up to a millisecond late on Linux, where the runtime sleeps in epoll_wait.
type preciseTimer struct {
	file       *os.File
	descriptor syscall.RawConn
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	timer := &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	timer.descriptor, err = timer.file.SyscallConn()
	return timer, err
}

func (t *preciseTimer) start(delay time.Duration) {
	// A value of 0 would stop the timer. Both calls fail only after close.
	_ = t.descriptor.Control(func(descriptor uintptr) {
		_ = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))}, nil)
	})
}

// wait returns false after close.
func (t *preciseTimer) wait() (hasFired bool) {
	var expiryCount [8]byte
	_, err := t.file.Read(expiryCount[:])
	return err == nil
}

func (t *preciseTimer) close() { _ = t.file.Close() }
