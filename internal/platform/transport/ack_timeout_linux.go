package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetACKTimeout makes the kernel end a TCP connection whose retransmissions stay unacknowledged for timeout. TCP doubles
// the time between them, so the connection would otherwise outlast a partition by as long again. A slow peer keeps its
// connection, because its kernel acknowledges while the receive buffer has room. A connection that is no syscall.Conn,
// or not TCP, is unchanged.
func SetACKTimeout(connection net.Conn, timeout time.Duration) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
