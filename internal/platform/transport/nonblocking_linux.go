//go:build !race

package transport

import (
	"syscall"
	"unsafe"
)

// ReadNonblocking is syscall.Read for a descriptor that cannot block. It does not notify the scheduler, which in a mostly
// idle process would wake the runtime's monitor thread for each message (journal/network-cost.md).
func ReadNonblocking(descriptor int, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

// WriteNonblocking is to syscall.Write what ReadNonblocking is to syscall.Read.
func WriteNonblocking(descriptor int, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(trap uintptr, descriptor int, buffer []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall(trap, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return -1, errno
	}
	return int(byteCount), nil
}
