package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// DelayHandshakeACKs is a Control function for a dialer or listener. Each step of a TLS handshake is answered at
// once, so its ACK can travel with the answer; Linux would otherwise send it as a packet of its own.
func DelayHandshakeACKs(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure costs only packets.
	})
}

// tuneListener also repeats a SYN-ACK only twice, which covers 7 s. A client repeats its SYN anyway, and on a saturated link each copy draws a reset.
func tuneListener(listener syscall.RawConn) {
	_ = DelayHandshakeACKs("", "", listener) // A failure costs only packets.
	_ = listener.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_SYNCNT, 2)
	})
}

// DelayWritesUntilClose makes the last bytes of a TCP connection share a packet with its FIN.
func DelayWritesUntilClose(connection net.Conn) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil { // A failure costs only a packet.
			_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
		}
	}
}
