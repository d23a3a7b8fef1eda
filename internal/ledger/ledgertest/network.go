package ledgertest

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

// network holds each node's ports for the whole test, so that no other process takes one while its node is stopped,
// and partitions the connections between nodes.
type network struct {
	mutex    sync.Mutex
	ports    map[string]*port
	isolated []protocol.ReplicaID
	// bridgeID is a node that the isolation does not affect, or 0.
	bridgeID protocol.ReplicaID
	links    []link
}

type port struct {
	owner protocol.ReplicaID
	bound net.Listener
	// current is the listener of the node's latest start; nil before the first.
	current *portListener
}

type link struct {
	from, to   protocol.ReplicaID
	connection net.Conn
}

func newNetwork() *network { return &network{ports: map[string]*port{}} }

func (n *network) reserveAddress(t testing.TB, owner protocol.ReplicaID) string {
	bound, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = bound.Close() })
	reserved := &port{owner: owner, bound: bound}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ports[bound.Addr().String()] = reserved
	go n.forwardConnections(reserved)
	return bound.Addr().String()
}

// forwardConnections passes each connection to the running node, or closes it.
func (n *network) forwardConnections(reserved *port) {
	for {
		connection, err := reserved.bound.Accept()
		if err != nil {
			return
		}
		n.mutex.Lock()
		listener := reserved.current
		n.mutex.Unlock()
		if listener == nil {
			_ = connection.Close()
			continue
		}
		select {
		case listener.accepted <- connection:
		case <-listener.closed:
			_ = connection.Close()
		}
	}
}

func (n *network) listen(address string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reserved := n.ports[address]
	reserved.current = &portListener{address: reserved.bound.Addr(), accepted: make(chan net.Conn), closed: make(chan struct{})}
	return reserved.current
}

func (n *network) dial(ctx context.Context, from protocol.ReplicaID, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	opened := link{from: from, to: n.ports[address].owner, connection: connection}
	if n.isCutLocked(opened) {
		_ = connection.Close()
		return nil, fmt.Errorf("node %d is partitioned from node %d", opened.from, opened.to)
	}
	n.links = append(n.links, opened)
	return connection, nil
}

func (n *network) isolate(ids []protocol.ReplicaID, bridgeID protocol.ReplicaID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolated, n.bridgeID = ids, bridgeID
	for _, candidate := range n.links {
		if n.isCutLocked(candidate) {
			_ = candidate.connection.Close()
		}
	}
}

func (n *network) isCutLocked(candidate link) bool {
	isBridged := n.bridgeID != 0 && (candidate.from == n.bridgeID || candidate.to == n.bridgeID)
	return !isBridged && slices.Contains(n.isolated, candidate.from) != slices.Contains(n.isolated, candidate.to)
}

// portListener is one run of a node's listener on a reserved port.
type portListener struct {
	address   net.Addr
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *portListener) Addr() net.Addr { return l.address }
