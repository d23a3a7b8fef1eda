//go:build !linux

package transport

import (
	"net"
	"time"
)

// SetACKTimeout has an effect only on Linux.
func SetACKTimeout(net.Conn, time.Duration) {}
