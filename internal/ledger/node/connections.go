package node

import (
	"crypto/tls"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

// connectionOrder holds connections in the order of their last request.
type connectionOrder = simplelru.LRU[net.Conn, struct{}]

func newConnectionOrder() *connectionOrder {
	order, _ := simplelru.NewLRU[net.Conn, struct{}](math.MaxInt, nil) // Fails only for a size below 1.
	return order
}

// connectionTable enforces MaxConnections and MaxConnectionsPerAddress. A caller's key is unknown until its first
// request, so refusing the connection past a limit would let anonymous callers exclude every other. It displaces an
// older connection instead. Behind a proxy all callers share one address, so that limit counts no reserved connection.
type connectionTable struct {
	limits   Limits
	reserves *quota
	// onExcess is called for each connection that a limit closes.
	onExcess func()
	logger   *slog.Logger
	warnings rate.Sometimes

	mutex sync.Mutex
	// displaceable and displaceableByAddress hold the connections outside every key's reserve.
	displaceable          *connectionOrder
	displaceableByAddress map[netip.Addr]*connectionOrder
	// releases holds the other connections.
	releases map[net.Conn]func()
}

func newConnectionTable(limits Limits, logger *slog.Logger, onExcess func()) *connectionTable {
	return &connectionTable{
		limits: limits, reserves: newQuota(getConnectionLimits()), onExcess: onExcess, logger: logger, warnings: rate.Sometimes{Interval: time.Minute},
		displaceable: newConnectionOrder(), displaceableByAddress: map[netip.Addr]*connectionOrder{}, releases: map[net.Conn]func(){},
	}
}

func getRemoteIP(connection net.Conn) netip.Addr {
	remote, _ := connection.RemoteAddr().(*net.TCPAddr)
	return remote.AddrPort().Addr().Unmap()
}

// addConnection closes the least recently used connection of an exceeded limit. That is connection itself if the
// reserves hold all others.
func (t *connectionTable) addConnection(connection net.Conn) {
	displaced, setting := t.insertConnection(connection)
	if displaced == nil {
		return
	}
	_ = displaced.(*tls.Conn).NetConn().Close() // A TLS alert could block.
	t.onExcess()
	t.warnings.Do(func() {
		t.logger.Warn("a limit closes API connections; raise it if the address is a proxy's", "setting", setting, "address", getRemoteIP(displaced))
	})
}

func (t *connectionTable) insertConnection(connection net.Conn) (displaced net.Conn, exceededSetting string) {
	address := getRemoteIP(connection)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.displaceableByAddress[address] == nil {
		t.displaceableByAddress[address] = newConnectionOrder()
	}
	order := t.displaceableByAddress[address]
	order.Add(connection, struct{}{})
	t.displaceable.Add(connection, struct{}{})
	switch {
	case order.Len() > t.limits.MaxConnectionsPerAddress && !address.IsLoopback():
		exceededSetting = "max_connections_per_address"
	case t.displaceable.Len()+len(t.releases) > t.limits.MaxConnections:
		order, exceededSetting = t.displaceable, "max_connections"
	default:
		return nil, ""
	}
	displaced, _, _ = order.GetOldest()
	t.removeDisplaceableLocked(displaced)
	return displaced, exceededSetting
}

// removeDisplaceableLocked reports whether connection was displaceable.
func (t *connectionTable) removeDisplaceableLocked(connection net.Conn) bool {
	if !t.displaceable.Remove(connection) {
		return false
	}
	address := getRemoteIP(connection)
	order := t.displaceableByAddress[address]
	order.Remove(connection)
	if order.Len() == 0 {
		delete(t.displaceableByAddress, address)
	}
	return true
}

// recordRequest moves connection into its caller's reserve, if that has room.
func (t *connectionTable) recordRequest(connection net.Conn, identifyCaller func() quotaHolder) {
	t.mutex.Lock()
	_, isDisplaceable := t.displaceable.Get(connection)
	if isDisplaceable {
		t.displaceableByAddress[getRemoteIP(connection)].Get(connection)
	}
	t.mutex.Unlock()
	if !isDisplaceable {
		return
	}
	release := t.reserves.acquire(identifyCaller(), 1)
	if release == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removeDisplaceableLocked(connection) {
		t.releases[connection] = release
	} else {
		release()
	}
}

func (t *connectionTable) removeConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeDisplaceableLocked(connection)
	if release := t.releases[connection]; release != nil {
		release()
		delete(t.releases, connection)
	}
}

func (t *connectionTable) getConnectionCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.displaceable.Len() + len(t.releases)
}
