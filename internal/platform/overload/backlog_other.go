//go:build !linux

package overload

import "syscall"

func getAcceptBacklog(syscall.RawConn) int { return 0 }
