package eventloop

import (
	"errors"
	"math"
	"net"
	"sync/atomic"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// maxInputQuota holds a handshake, an HTTP request and one full TLS record.
const maxInputQuota = 32 << 10

var errQuotaExceeded = errors.New("client sent more bytes than its frames need")

// InputQuota bounds the bytes that are read from a TCP connection. TLS key updates, WebSocket pings and padding cost CPU
// time without completing a frame, so no limit on frames can bound them. A nil InputQuota ignores every call.
type InputQuota struct{ usedBytes atomic.Int64 }

// Refund returns the bytes of a frame that the client was entitled to send.
func (q *InputQuota) Refund(byteCount int) {
	if q != nil {
		q.usedBytes.Add(-min(int64(byteCount), max(q.usedBytes.Load(), 0)))
	}
}

// RemoveLimit lets the client send any number of bytes.
func (q *InputQuota) RemoveLimit() {
	if q != nil {
		q.usedBytes.Store(math.MinInt64 / 2)
	}
}

// readLimited calls read with as much of buffer as the quota allows.
func (q *InputQuota) readLimited(buffer []byte, read func([]byte) (int, error)) (int, error) {
	freeBytes := maxInputQuota - q.usedBytes.Load()
	if freeBytes <= 0 {
		return 0, errQuotaExceeded
	}
	byteCount, err := read(buffer[:min(int64(len(buffer)), freeBytes)])
	q.usedBytes.Add(int64(max(byteCount, 0)))
	return byteCount, err
}

// MeteredConn is a TCP connection whose reads fail when its Quota is used up, also after Loop.Attach.
type MeteredConn struct {
	net.Conn
	Quota *InputQuota
}

// NewMeteredConn gives accepted an unused quota.
func NewMeteredConn(accepted *net.TCPConn) MeteredConn {
	return MeteredConn{transport.UseDirectCalls(accepted), new(InputQuota)}
}

func (c MeteredConn) Read(buffer []byte) (int, error) {
	return c.Quota.readLimited(buffer, c.Conn.Read)
}
