package relaynode

import (
	"errors"
	"net"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readHostSegments returns the TCP counters of the process's network namespace.
func readHostSegments() (segmentCounts, error) {
	process, err := procfs.Self()
	if err != nil {
		return segmentCounts{}, err
	}
	counters, err := process.Snmp()
	if err != nil || counters.OutSegs == nil || counters.RetransSegs == nil {
		return segmentCounts{}, errors.Join(errors.ErrUnsupported, err)
	}
	return segmentCounts{sent: *counters.OutSegs, retransmitted: *counters.RetransSegs}, nil
}

// countLostSegments subtracts from the retransmissions those that the peer has reported as duplicates (RFC 2883).
// It returns 0 for a connection that does not expose an open TCP socket.
func countLostSegments(socket net.Conn) (count uint64) {
	if system, isSystem := socket.(syscall.Conn); isSystem {
		if raw, err := system.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					count = uint64(info.Total_retrans - min(info.Dsack_dups, info.Total_retrans))
				}
			})
		}
	}
	return count
}
