package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readTCPInfo cannot block, so it bypasses the scheduler.
func readTCPInfo(descriptor uintptr) (info unix.TCPInfo, isRead bool) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, errno == 0
}

func readProgress(descriptor uintptr) (Progress, bool) {
	info, isRead := readTCPInfo(descriptor)
	return Progress{info.Bytes_sent - info.Bytes_retrans, info.Bytes_acked, time.Duration(info.Min_rtt) * time.Microsecond}, isRead && info.Bytes_sent > 0
}
