package node

import (
	"crypto/tls"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type fakeSocket struct {
	net.Conn
	ip       string
	isClosed bool
}

func (s *fakeSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.ip)} }

func (s *fakeSocket) Close() error {
	s.isClosed = true
	return nil
}

// connectCaller opens a connection from ip, and makes a request as holder.
func connectCaller(table *connectionTable, ip string, holder quotaHolder) (*fakeSocket, net.Conn) {
	socket := &fakeSocket{ip: ip}
	connection := tls.Server(socket, nil)
	table.addConnection(connection)
	table.recordRequest(connection, func() quotaHolder { return holder })
	return socket, connection
}

func newFundedHolder() quotaHolder {
	return quotaHolder{key: identity.GenerateKey().Public(), class: fundedSigner}
}

func TestAnonymousCallersBehindAProxyExcludeNoFundedCaller(t *testing.T) {
	const proxyIP, limit = "192.0.2.1", 3
	var log strings.Builder
	var excessCount int
	table := newConnectionTable(Limits{MaxConnections: 100, MaxConnectionsPerAddress: limit}, slog.New(slog.NewTextHandler(&log, nil)), func() { excessCount++ })
	other, _ := connectCaller(table, "192.0.2.2", quotaHolder{})
	kept := []*fakeSocket{other}
	var connections []net.Conn
	for range 10 {
		for range 2 * limit {
			_, connection := connectCaller(table, proxyIP, quotaHolder{})
			connections = append(connections, connection)
		}
		funded, connection := connectCaller(table, proxyIP, newFundedHolder())
		kept, connections = append(kept, funded), append(connections, connection)
	}
	for index, socket := range kept {
		require.False(t, socket.isClosed, "connection %d", index)
	}
	require.Equal(t, len(kept)+limit-1, table.getConnectionCount())
	require.Equal(t, 10*2*limit-(limit-1), excessCount)
	require.Equal(t, 1, strings.Count(log.String(), "setting=max_connections_per_address address="+proxyIP))

	for _, connection := range connections {
		table.removeConnection(connection)
	}
	require.Equal(t, 1, table.getConnectionCount())
	require.Len(t, table.displaceableByAddress, 1)
}

func TestAddressLimitDisplacesTheLeastRecentlyUsedConnectionAndExemptsLoopback(t *testing.T) {
	for ip, isLimited := range map[string]bool{"192.0.2.1": true, "127.0.0.1": false} {
		table := newConnectionTable(Limits{MaxConnections: 100, MaxConnectionsPerAddress: 2}, slog.New(slog.DiscardHandler), func() {})
		active, connection := connectCaller(table, ip, quotaHolder{})
		idle, _ := connectCaller(table, ip, quotaHolder{})
		table.recordRequest(connection, func() quotaHolder { return quotaHolder{} })
		connectCaller(table, ip, quotaHolder{})
		require.False(t, active.isClosed, ip)
		require.Equal(t, isLimited, idle.isClosed, ip)
	}
}

func TestConnectionIsRefusedWhenTheReservesFillTheLimit(t *testing.T) {
	table := newConnectionTable(Limits{MaxConnections: 1, MaxConnectionsPerAddress: 2}, slog.New(slog.DiscardHandler), func() {})
	first, _ := connectCaller(table, "192.0.2.1", newFundedHolder())
	second, _ := connectCaller(table, "192.0.2.1", newFundedHolder())
	require.False(t, first.isClosed)
	require.True(t, second.isClosed)
	require.Equal(t, 1, table.getConnectionCount())
}
