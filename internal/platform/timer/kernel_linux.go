package timer

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd. Its calls cannot block, and are raw because an ordinary system call wakes the runtime's monitor thread.
type kernelTimer struct {
	file       *os.File
	descriptor syscall.RawConn
}

func newKernelTimer() Precise {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	t := &kernelTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	t.descriptor, _ = t.file.SyscallConn() // It fails only for a nil file.
	return t
}

func (t *kernelTimer) Reset(delay time.Duration) {
	_ = t.descriptor.Control(func(descriptor uintptr) { // Both calls fail only after Close.
		var setting unix.ItimerSpec // A value of 0 stops the timer.
		if delay != Never {
			setting.Value = unix.NsecToTimespec(max(int64(delay), 1))
		}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

func (t *kernelTimer) Wait() (hasFired bool) {
	return t.descriptor.Read(func(descriptor uintptr) bool {
		var expiryCount uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno != unix.EAGAIN
	}) == nil
}

func (t *kernelTimer) Close() { _ = t.file.Close() }
