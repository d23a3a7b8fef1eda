package cluster

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindSocketInodeReturnsTheDialingSocket(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	remote := listener.Addr().(*net.TCPAddr)
	dialed, err := net.DialTCP("tcp4", nil, remote)
	require.NoError(t, err)
	defer dialed.Close()
	file, err := dialed.File()
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)

	local := dialed.LocalAddr().(*net.TCPAddr)
	require.Equal(t, fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino), findSocketInode(local, remote))
	require.Empty(t, findSocketInode(local, local))
}
