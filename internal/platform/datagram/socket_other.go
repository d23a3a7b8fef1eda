//go:build !linux

package datagram

import "net"

func useDirectWrites(socket *net.UDPConn) (Socket, error) { return socket, nil }
