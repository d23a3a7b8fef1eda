package node

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes keeps the kernel from queuing much more than chunkBytes for connection. A failure keeps the default.
func limitUnsentBytes(connection *net.TCPConn) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, chunkBytes)
		})
	}
}
