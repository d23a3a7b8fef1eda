// Package datagramtest connects datagram clients and a server in memory, so that a test can use virtual time.
package datagramtest

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/datagram"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Packet is in transit between the server and Client.
type Packet struct {
	Client    netip.AddrPort
	IsInbound bool
	Content   []byte
}

// Network has one server. It is safe for concurrent use.
type Network struct {
	Key identity.PrivateKey

	// route may change a packet. It returns its delay, or false to drop it.
	route       func(*Packet) (time.Duration, bool)
	server      *socket
	clients     sync.Map
	clientCount atomic.Uint32
}

// Start runs a server with answer, and with a queue of limits, until the test ends.
func Start(t *testing.T, limits overload.QueueLimits, answer func([]byte) ([]byte, error), route func(*Packet) (time.Duration, bool)) *Network {
	n := &Network{Key: identity.GenerateKey(), route: route}
	n.server = n.newSocket(netip.AddrPort{})
	gate, err := overload.NewGate()
	require.NoError(t, err)
	queue := gate.NewQueue(limits)
	server := datagram.Server{
		Key: n.Key, GetCredential: func() []byte { return []byte("credential") }, SelectQueue: func(string) *overload.Queue { return queue }, MaxPendingCount: 1 << 16,
		Answer: func(_ context.Context, request []byte) ([]byte, error) { return answer(request) },
	}
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), n.server) }()
	t.Cleanup(func() { assert.NoError(t, <-result); assert.NoError(t, gate.Close()) })
	return n
}

// Dial returns a socket with an address of its own.
func (n *Network) Dial() net.Conn {
	index := n.clientCount.Add(1)
	client := n.newSocket(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}), 1))
	n.clients.Store(client.address, client)
	return client
}

// SendPacket passes packet through the network's route.
func (n *Network) SendPacket(packet Packet) {
	packet.Content = slices.Clone(packet.Content)
	delay, passes := n.route(&packet)
	receiver := n.server
	if !packet.IsInbound {
		client, _ := n.clients.Load(packet.Client)
		receiver, _ = client.(*socket)
	}
	if passes && receiver != nil {
		time.AfterFunc(delay, func() {
			select {
			case receiver.input <- packet:
			case <-receiver.closed.Done():
			}
		})
	}
}

// socket has the methods of net.Conn that an exchange uses, and those of datagram.Socket.
type socket struct {
	net.Conn
	network  *Network
	address  netip.AddrPort
	input    chan Packet
	deadline time.Time
	closed   context.Context //nolint:containedctx // It is a channel that may be closed twice.
	cancel   context.CancelFunc
}

func (n *Network) newSocket(address netip.AddrPort) *socket {
	closed, cancel := context.WithCancel(context.Background())
	return &socket{network: n, address: address, input: make(chan Packet), closed: closed, cancel: cancel}
}

func (s *socket) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	var expired <-chan time.Time
	if !s.deadline.IsZero() {
		expired = time.After(time.Until(s.deadline))
	}
	select {
	case packet := <-s.input:
		return copy(buffer, packet.Content), packet.Client, nil
	case <-expired:
		return 0, netip.AddrPort{}, os.ErrDeadlineExceeded
	case <-s.closed.Done():
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	size, _, err := s.ReadFromUDPAddrPort(buffer)
	return size, err
}

func (s *socket) WriteToUDPAddrPort(content []byte, client netip.AddrPort) (int, error) {
	s.network.SendPacket(Packet{Client: client, Content: content})
	return len(content), nil
}

func (s *socket) Write(content []byte) (int, error) {
	s.network.SendPacket(Packet{Client: s.address, IsInbound: true, Content: content})
	return len(content), nil
}

func (s *socket) SetReadDeadline(deadline time.Time) error { s.deadline = deadline; return nil }
func (s *socket) Close() error                             { s.cancel(); return nil }
