//go:build !unix

package transport

import "syscall"

func writeWithoutBlocking(syscall.RawConn, []byte) (writtenCount int) { return 0 }
