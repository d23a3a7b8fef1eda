package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxReadsWithoutWait is the number of reads after which a socket that has not had to wait counts as busy.
const maxReadsWithoutWait = 64

// UseDirectCalls returns a TCP connection whose reads and writes use ReadNonblocking and WriteNonblocking. It keeps the
// methods of *net.TCPConn. Any other connection is returned unchanged.
func UseDirectCalls(connection net.Conn) net.Conn {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return connection
	}
	c := &directConn{TCPConn: socket, raw: raw}
	c.input.attempt, c.output.attempt = c.attemptRead, c.attemptWrite
	return c
}

func unwrapDirectConn(connection net.Conn) net.Conn {
	if direct, isDirect := connection.(*directConn); isDirect {
		return direct.TCPConn
	}
	return connection
}

type directConn struct {
	*net.TCPConn
	raw           syscall.RawConn
	input, output transfer
	// readsSinceWait is guarded by input.mutex.
	readsSinceWait int
}

// transfer is the call in progress in one direction. A closure for each call would allocate.
type transfer struct {
	mutex     sync.Mutex
	attempt   func(descriptor uintptr) (isDone bool)
	buffer    []byte
	byteCount int
	err       error
}

func (c *directConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return c.TCPConn.Read(buffer)
	}
	return c.runTransfer(&c.input, "read", syscall.RawConn.Read, buffer)
}

func (c *directConn) Write(data []byte) (int, error) {
	return c.runTransfer(&c.output, "write", syscall.RawConn.Write, data)
}

// runTransfer returns the errors that *net.TCPConn does.
func (c *directConn) runTransfer(t *transfer, operation string, repeat func(syscall.RawConn, func(uintptr) bool) error, buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer, t.byteCount, t.err = buffer, 0, nil
	err := errors.Unwrap(repeat(c.raw, t.attempt))
	if t.buffer = nil; err == nil {
		if t.err == nil || errors.Is(t.err, io.EOF) {
			return t.byteCount, t.err
		}
		err = os.NewSyscallError(operation, t.err)
	}
	return t.byteCount, &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *directConn) attemptRead(descriptor uintptr) bool {
	read := ReadNonblocking
	if c.readsSinceWait++; c.readsSinceWait > maxReadsWithoutWait {
		read = syscall.Read // A goroutine that never waits needs the monitor thread to preempt it.
	}
	for t := &c.input; ; {
		byteCount, err := read(int(descriptor), t.buffer)
		switch {
		case err == nil && byteCount == 0:
			err = io.EOF
		case errors.Is(err, syscall.EAGAIN):
			c.readsSinceWait = 0
			return false
		case errors.Is(err, syscall.EINTR):
			continue
		}
		t.byteCount, t.err = max(byteCount, 0), err
		return true
	}
}

func (c *directConn) attemptWrite(descriptor uintptr) bool {
	for t := &c.output; t.byteCount < len(t.buffer) && t.err == nil; {
		switch byteCount, err := WriteNonblocking(int(descriptor), t.buffer[t.byteCount:]); {
		case err == nil:
			t.byteCount += byteCount
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			t.err = err
		}
	}
	return true
}
