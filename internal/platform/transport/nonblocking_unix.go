//go:build unix && (race || !linux)

package transport

import "syscall"

// ReadNonblocking is syscall.Read without Linux, and under the race detector, which must see the call.
func ReadNonblocking(descriptor int, buffer []byte) (int, error) {
	return syscall.Read(descriptor, buffer)
}

// WriteNonblocking is syscall.Write in the same cases.
func WriteNonblocking(descriptor int, data []byte) (int, error) {
	return syscall.Write(descriptor, data)
}
