package node

import (
	"crypto/tls"
	"math"
	"net"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// connectionTable chooses the connection that a new one displaces at the limit. A caller's key is unknown until its
// first request, so refusing the new connection would let anonymous callers exclude every other.
type connectionTable struct {
	reserves *quota

	mutex sync.Mutex
	// displaceable holds the connections outside every key's reserve, in the order of their last request.
	displaceable *simplelru.LRU[net.Conn, struct{}]
	// releases holds the other connections.
	releases map[net.Conn]func()
}

func newConnectionTable() *connectionTable {
	displaceable, _ := simplelru.NewLRU[net.Conn, struct{}](math.MaxInt, nil) // Fails only for a size below 1.
	return &connectionTable{reserves: newQuota(getConnectionLimits()), displaceable: displaceable, releases: map[net.Conn]func(){}}
}

func (t *connectionTable) addConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.displaceable.Add(connection, struct{}{})
}

// recordRequest moves connection into its caller's reserve, if that has room.
func (t *connectionTable) recordRequest(connection net.Conn, identifyCaller func() quotaHolder) {
	t.mutex.Lock()
	_, isDisplaceable := t.displaceable.Get(connection)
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
	if t.displaceable.Remove(connection) {
		t.releases[connection] = release
	} else {
		release()
	}
}

func (t *connectionTable) removeConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.displaceable.Remove(connection)
	if release := t.releases[connection]; release != nil {
		release()
		delete(t.releases, connection)
	}
}

// displaceConnection closes the least recently used connection outside the reserves, if there is one.
func (t *connectionTable) displaceConnection() {
	t.mutex.Lock()
	connection, _, exists := t.displaceable.RemoveOldest()
	t.mutex.Unlock()
	if exists {
		_ = connection.(*tls.Conn).NetConn().Close() // A TLS alert could block.
	}
}
