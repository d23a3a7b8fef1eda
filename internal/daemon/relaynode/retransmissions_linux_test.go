package relaynode

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// controlSocket calls use with the socket's descriptor.
func controlSocket(t *testing.T, socket net.Conn, use func(descriptor int) error) {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) }))
	require.NoError(t, err)
}

func TestRetransmissionOfADeliveredSegmentIsNoLoss(t *testing.T) {
	t.Parallel()
	for name, isDataDropped := range map[string]bool{"dropped data": true, "missing acknowledgement": false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		sender, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		receiver, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _, _ = listener.Close(), sender.Close(), receiver.Close() })
		waitForInfo := func(isReached func(*unix.TCPInfo) bool) (info *unix.TCPInfo) {
			for deadline := time.Now().Add(time.Minute); info == nil || !isReached(info); time.Sleep(time.Millisecond) {
				require.False(t, time.Now().After(deadline), name)
				controlSocket(t, sender, func(descriptor int) (err error) {
					info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
					return err
				})
			}
			return info
		}

		filtered := map[bool]net.Conn{true: receiver, false: sender}[isDataDropped]
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		controlSocket(t, filtered, func(descriptor int) error {
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
		})
		_, err = sender.Write([]byte{1})
		require.NoError(t, err)
		waitForInfo(func(info *unix.TCPInfo) bool { return info.Total_retrans > 0 })
		controlSocket(t, filtered, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		})
		_, err = io.ReadFull(receiver, make([]byte, 1))
		require.NoError(t, err)

		// The filter also dropped the reports of all duplicates but the last.
		info := waitForInfo(func(info *unix.TCPInfo) bool { return info.Unacked == 0 })
		require.Equal(t, isDataDropped, countLostSegments(sender) == uint64(info.Total_retrans), name)
	}
}
