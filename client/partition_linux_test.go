package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
)

// dropIncomingPackets attaches a socket filter that accepts nothing, so the socket retransmits as in a partition.
func dropIncomingPackets(t *testing.T, socket *net.TCPConn) {
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	}))
}

func TestCallLeavesAConnectionThatDropsPackets(t *testing.T) {
	t.Parallel()
	var lastSocket atomic.Pointer[net.TCPConn]
	ledger := newClientWithDial(t, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			lastSocket.Store(socket.(*net.TCPConn))
		}
		return socket, err
	}, fakeNode{relay: &apiv1.Relay{Id: 1}})
	require.NoError(t, getError(ledger.GetRelay(t.Context(), 1)))

	dropIncomingPackets(t, lastSocket.Load())
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // An HTTP/2 ping would end the connection after 40 s.
	defer cancel()
	require.NoError(t, getError(ledger.GetRelay(ctx, 1)))
}

func TestCallsToASilentNodeKeepTheirConnection(t *testing.T) {
	t.Parallel()
	var dialCount atomic.Int32
	ledger := newClientWithDial(t, func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}, fakeNode{isSilent: true})
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // Several attempts time out.
	defer cancel()
	require.ErrorIs(t, getError(ledger.GetRelay(ctx, 1)), client.ErrUnavailable)
	require.EqualValues(t, 1, dialCount.Load())
}
