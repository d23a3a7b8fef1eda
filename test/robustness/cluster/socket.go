package cluster

import (
	"encoding/binary"
	"fmt"
	"net"
	"syscall"
)

// The constants of sock_diag(7).
const (
	sockDiagByFamily   = 20
	inetDiagRequestLen = 56
	inetDiagInodeIndex = 68
)

// findSocketInode returns the inode of the IPv4 connection from local to remote, or "" if there is none. It asks
// sock_diag(7) for that one socket, because a scan of /proc/net/tcp on a busy machine outlasts the handshake timeouts.
func findSocketInode(local, remote *net.TCPAddr) string {
	descriptor, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return ""
	}
	defer syscall.Close(descriptor)
	if err := syscall.Sendto(descriptor, encodeSocketQuery(local, remote), 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK}); err != nil {
		return ""
	}
	response := make([]byte, 4096)
	// The kernel queues the response during Sendto.
	length, _, err := syscall.Recvfrom(descriptor, response, syscall.MSG_DONTWAIT)
	if err != nil {
		return ""
	}
	messages, err := syscall.ParseNetlinkMessage(response[:length])
	if err != nil || len(messages) == 0 || messages[0].Header.Type != sockDiagByFamily || len(messages[0].Data) < inetDiagInodeIndex+4 {
		return ""
	}
	return fmt.Sprint(binary.NativeEndian.Uint32(messages[0].Data[inetDiagInodeIndex:]))
}

// encodeSocketQuery returns a struct nlmsghdr followed by a struct inet_diag_req_v2.
func encodeSocketQuery(local, remote *net.TCPAddr) []byte {
	message := make([]byte, syscall.NLMSG_HDRLEN+inetDiagRequestLen)
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint16(message[4:], sockDiagByFamily)
	binary.NativeEndian.PutUint16(message[6:], syscall.NLM_F_REQUEST)
	request := message[syscall.NLMSG_HDRLEN:]
	request[0], request[1] = syscall.AF_INET, syscall.IPPROTO_TCP
	binary.NativeEndian.PutUint32(request[4:], ^uint32(0)) // idiag_states: all
	binary.BigEndian.PutUint16(request[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(request[10:], uint16(remote.Port))
	copy(request[12:], local.IP.To4())
	copy(request[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(request[48:], ^uint64(0)) // idiag_cookie: INET_DIAG_NOCOOKIE
	return message
}
