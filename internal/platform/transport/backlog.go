package transport

import (
	"cmp"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

// maxBacklogBytes is far above what a caller writes between two calls of Drain. It bounds the answers that crypto/tls
// writes by itself.
const maxBacklogBytes = 1 << 20

// BacklogConn is a TCP connection whose Write never blocks. What the kernel does not take waits for Drain.
type BacklogConn struct {
	net.Conn
	socket syscall.RawConn

	mutex   sync.Mutex
	backlog []byte
	// gathered is nil except during Gather.
	gathered *[]byte
}

// NewBacklogConn returns nil unless socket is a *net.TCPConn, with or without UseDirectCalls, because another wrapper's
// Write cannot be bypassed.
func NewBacklogConn(socket net.Conn) *BacklogConn {
	tcp, isTCP := unwrapDirectConn(socket).(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, _ := tcp.SyscallConn() // It fails only for the zero TCPConn.
	return &BacklogConn{Conn: socket, socket: raw}
}

// Write leaves any error of the socket to Drain.
func (c *BacklogConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.gathered != nil {
		*c.gathered = append(*c.gathered, data...)
		return len(data), nil
	}
	return c.writeLocked(data)
}

var gatherBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Gather makes one system call for the writes during write, of which crypto/tls makes one for each record. One goroutine may
// call it at a time.
func (c *BacklogConn) Gather(write func() error) error {
	buffer := gatherBuffers.Get().(*[]byte)
	defer gatherBuffers.Put(buffer)
	c.mutex.Lock()
	*buffer, c.gathered = (*buffer)[:0], buffer
	c.mutex.Unlock()
	err := write()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gathered = nil
	_, writeErr := c.writeLocked(*buffer)
	return cmp.Or(err, writeErr)
}

func (c *BacklogConn) writeLocked(data []byte) (int, error) {
	writtenCount := 0
	if len(c.backlog) == 0 {
		writtenCount = writeWithoutBlocking(c.socket, data)
	} else if len(c.backlog) > maxBacklogBytes {
		return 0, fmt.Errorf("%s has left %d bytes unread, limit is %d", c.RemoteAddr(), len(c.backlog), maxBacklogBytes)
	}
	c.backlog = append(c.backlog, data[writtenCount:]...)
	return len(data), nil
}

// HasBacklog reports whether Drain has work.
func (c *BacklogConn) HasBacklog() bool { return len(c.discardBacklog(0)) > 0 }

// Drain blocks until the backlog is written, for at most timeout. One goroutine may call it at a time.
func (c *BacklogConn) Drain(timeout time.Duration) error {
	if !c.HasBacklog() {
		return nil
	}
	_ = c.SetWriteDeadline(time.Now().Add(timeout)) // Both fail only on a closed socket, as the write does.
	defer func() { _ = c.SetWriteDeadline(time.Time{}) }()
	for backlog := c.discardBacklog(0); len(backlog) > 0; backlog = c.discardBacklog(len(backlog)) {
		if _, err := c.Conn.Write(backlog); err != nil {
			return err
		}
	}
	return nil
}

func (c *BacklogConn) discardBacklog(byteCount int) (remainder []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.backlog = c.backlog[byteCount:]; len(c.backlog) == 0 {
		c.backlog = nil
	}
	return c.backlog
}
