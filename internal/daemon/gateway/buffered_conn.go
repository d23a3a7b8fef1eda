package gateway

import (
	"net"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
)

// bufferCount bounds the writes that wait for the embedded server. nats.go makes each at most 32 KiB beyond one message.
const bufferCount = 16

// bufferedServer gives the gateway's connection to its embedded server a send buffer. That connection is a net.Pipe, on which the
// gateway could not format a message while the server routes the previous ones (journal/gateway.md).
type bufferedServer struct{ nats.InProcessConnProvider }

// InProcessConn implements nats.InProcessConnProvider.
func (s bufferedServer) InProcessConn() (net.Conn, error) {
	pipe, err := s.InProcessConnProvider.InProcessConn()
	if err != nil {
		return nil, err
	}
	return newBufferedConn(pipe), nil
}

// bufferedConn closes the connection after a failed write, which its reader then notices.
type bufferedConn struct {
	net.Conn
	filled, free chan []byte
	// closing is closed by Close, and ended once nothing more is written.
	closing, ended chan struct{}
	startClose     func()
}

func newBufferedConn(pipe net.Conn) *bufferedConn {
	c := &bufferedConn{
		Conn: pipe, filled: make(chan []byte, bufferCount), free: make(chan []byte, bufferCount),
		closing: make(chan struct{}), ended: make(chan struct{}),
	}
	c.startClose = sync.OnceFunc(func() { close(c.closing) })
	for range bufferCount {
		c.free <- nil
	}
	go c.writeBuffers()
	return c
}

func (c *bufferedConn) writeBuffers() {
	defer close(c.ended)
	defer c.Conn.Close()
	for {
		select {
		case buffer := <-c.filled:
			if _, err := c.Conn.Write(buffer); err != nil {
				return
			}
			c.free <- buffer[:0]
		case <-c.closing:
			if len(c.filled) == 0 {
				return
			}
		}
	}
}

func (c *bufferedConn) Write(data []byte) (int, error) {
	select {
	case buffer := <-c.free:
		c.filled <- append(buffer, data...)
		return len(data), nil
	case <-c.ended:
		return 0, net.ErrClosed
	}
}

// SetWriteDeadline has no effect, because the deadline of one Write would fail an earlier one.
func (c *bufferedConn) SetWriteDeadline(time.Time) error { return nil }

// Close first writes what is buffered.
func (c *bufferedConn) Close() error {
	_ = c.Conn.SetWriteDeadline(time.Now().Add(shutdownTimeout)) // It fails only on a closed pipe.
	c.startClose()
	<-c.ended
	return nil
}
