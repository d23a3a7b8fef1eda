package transport

import (
	"net"
	"net/netip"
	"sync"
)

// DirectListener applies UseDirectCalls to the connections of Listener.
type DirectListener struct{ net.Listener }

// Accept implements net.Listener.
func (l DirectListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return UseDirectCalls(connection), err
}

// ListenerLimits bound the open connections of a LimitedListener.
type ListenerLimits struct {
	MaxConnections int
	// MaxConnectionsPerAddress does not apply to loopback addresses. 0 disables it.
	MaxConnectionsPerAddress int
	// Displace, if set, is called for a connection past MaxConnections, which is accepted if it closes another.
	Displace func()
	// OnRefuse, if set, is called for each refused connection.
	OnRefuse func()
}

// LimitedListener closes a connection past a limit at once, so that its client fails over without a timeout.
type LimitedListener struct {
	net.Listener
	limits ListenerLimits

	mutex          sync.Mutex
	count          int
	countByAddress map[netip.Addr]int
}

// NewLimitedListener wraps listener.
func NewLimitedListener(listener net.Listener, limits ListenerLimits) *LimitedListener {
	return &LimitedListener{Listener: DirectListener{listener}, limits: limits, countByAddress: map[netip.Addr]int{}}
}

// Accept returns the next connection that is within the limits.
func (l *LimitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		var address netip.Addr
		if remote, isTCP := connection.RemoteAddr().(*net.TCPAddr); isTCP {
			address = remote.AddrPort().Addr().Unmap()
		}
		if l.limits.Displace != nil && l.isOnlyTotalExceeded(address) {
			l.limits.Displace()
		}
		if l.acquire(address) {
			return &countedConnection{Conn: connection, release: sync.OnceFunc(func() { l.release(address) })}, nil
		}
		if l.limits.OnRefuse != nil {
			l.limits.OnRefuse()
		}
		_ = connection.Close()
	}
}

func (l *LimitedListener) isAddressFullLocked(address netip.Addr) bool {
	return l.limits.MaxConnectionsPerAddress > 0 && !address.IsLoopback() && l.countByAddress[address] >= l.limits.MaxConnectionsPerAddress
}

func (l *LimitedListener) isOnlyTotalExceeded(address netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count >= l.limits.MaxConnections && !l.isAddressFullLocked(address)
}

func (l *LimitedListener) acquire(address netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count >= l.limits.MaxConnections || l.isAddressFullLocked(address) {
		return false
	}
	l.count++
	l.countByAddress[address]++
	return true
}

func (l *LimitedListener) release(address netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count--
	if l.countByAddress[address]--; l.countByAddress[address] == 0 {
		delete(l.countByAddress, address)
	}
}

// GetConnectionCount returns the number of open connections.
func (l *LimitedListener) GetConnectionCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count
}

type countedConnection struct {
	net.Conn
	release func()
}

func (c *countedConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
