package overload

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// getAcceptBacklog returns 0 for a closed listener.
func getAcceptBacklog(listener syscall.RawConn) (length int) {
	_ = listener.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			length = int(info.Unacked) // A listening socket reports the length of its accept queue in this field.
		}
	})
	return length
}
