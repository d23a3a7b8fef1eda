//go:build !linux

package transport

import "net"

// UseDirectCalls has an effect only on Linux.
func UseDirectCalls(connection net.Conn) net.Conn { return connection }

func unwrapDirectConn(connection net.Conn) net.Conn { return connection }
