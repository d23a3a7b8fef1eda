package datagram

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directSocket writes without the lock of package net, and without a notice to the scheduler. In a busy process either makes
// the reader wait for its turn after each offer, and the receive buffer then overflows.
type directSocket struct {
	*net.UDPConn
	raw syscall.RawConn
}

func useDirectWrites(socket *net.UDPConn) (Socket, error) {
	raw, err := socket.SyscallConn()
	return directSocket{socket, raw}, err
}

// WriteToUDPAddrPort takes an address that a read has returned. It drops the packet if the send buffer is full.
func (s directSocket) WriteToUDPAddrPort(packet []byte, client netip.AddrPort) (int, error) {
	if client.Addr().Zone() != "" {
		return s.UDPConn.WriteToUDPAddrPort(packet, client)
	}
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, client.Port()))
	address, size := unsafe.Pointer(&unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: client.Addr().As16()}), unix.SizeofSockaddrInet6
	if client.Addr().Is4() {
		address, size = unsafe.Pointer(&unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: client.Addr().As4()}), unix.SizeofSockaddrInet4
	}
	var failure syscall.Errno
	err := s.raw.Control(func(descriptor uintptr) {
		_, _, failure = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(packet))), uintptr(len(packet)), 0, uintptr(address), uintptr(size))
	})
	if failure != 0 {
		return 0, failure
	}
	return len(packet), err
}
