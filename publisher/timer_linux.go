package publisher

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd. A Go timer fires up to a millisecond late on Linux, where the runtime sleeps in epoll_wait.
// Its calls cannot block, and are raw because an ordinary system call wakes the runtime's monitor thread.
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
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// wait returns false after close.
func (t *preciseTimer) wait() (hasFired bool) {
	return t.descriptor.Read(func(descriptor uintptr) bool {
		var expiryCount uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno != unix.EAGAIN
	}) == nil
}

func (t *preciseTimer) close() { _ = t.file.Close() }
