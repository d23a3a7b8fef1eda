//go:build unix

package transport

import "syscall"

func writeWithoutBlocking(socket syscall.RawConn, data []byte) (writtenCount int) {
	// The blocking write of the remainder reports any error.
	_ = socket.Write(func(descriptor uintptr) bool {
		writtenCount, _ = WriteNonblocking(int(descriptor), data)
		return true
	})
	return max(writtenCount, 0)
}
