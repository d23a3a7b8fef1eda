//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// DelayHandshakeACKs is a Control function for a dialer or listener. It has an effect only on Linux.
func DelayHandshakeACKs(_, _ string, _ syscall.RawConn) error { return nil }

// DelayWritesUntilClose has an effect only on Linux.
func DelayWritesUntilClose(net.Conn) {}

func tuneListener(syscall.RawConn) {}
