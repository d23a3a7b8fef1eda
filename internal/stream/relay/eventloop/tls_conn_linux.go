package eventloop

import (
	"crypto/tls"
	"net"
	"os"
	"sync/atomic"
)

// errInputExhausted is a timeout, the one kind of error after which a tls.Conn can be read again.
var errInputExhausted = os.ErrDeadlineExceeded

// TLSConn is the server side of a TLS connection. It blocks like a tls.Conn until it is passed to Loop.Attach, which
// moves it to epoll. No method may be called after that.
type TLSConn struct {
	*tls.Conn
	accepted  MeteredConn
	transport *memoryTransport
}

// NewTLSConn is tls.Server for a TCP connection that will be passed to Loop.Attach.
func NewTLSConn(accepted MeteredConn, config *tls.Config) *TLSConn {
	transport := &memoryTransport{Conn: accepted}
	transport.closable.Store(&accepted)
	return &TLSConn{Conn: tls.Server(transport, config), accepted: accepted, transport: transport}
}

// Close sends no close_notify, which could block on a frozen client.
func (c *TLSConn) Close() error { return c.accepted.Close() }

// memoryTransport is the net.Conn under a TLSConn. It passes everything through to Conn; once output is set, Conn is
// nil and it exchanges records with the poller's buffers.
type memoryTransport struct {
	output *[]byte
	input  []byte
	net.Conn
	// closable is Conn for Close, which a handshake's timer may call from its own goroutine at any time.
	closable atomic.Pointer[MeteredConn]
}

// detachSocket releases Conn, and sends all further records to output.
func (t *memoryTransport) detachSocket(output *[]byte) {
	t.closable.Store(nil)
	t.output, t.Conn = output, nil
}

// Close does nothing after detachSocket, because the poller then owns the socket.
func (t *memoryTransport) Close() error {
	if socket := t.closable.Load(); socket != nil {
		return socket.Close()
	}
	return nil
}

func (t *memoryTransport) Read(buffer []byte) (int, error) {
	if t.output == nil {
		return t.Conn.Read(buffer)
	}
	if len(t.input) == 0 {
		return 0, errInputExhausted
	}
	byteCount := copy(buffer, t.input)
	t.input = t.input[byteCount:]
	return byteCount, nil
}

func (t *memoryTransport) Write(record []byte) (int, error) {
	if t.output == nil {
		return t.Conn.Write(record)
	}
	*t.output = append(*t.output, record...)
	return len(record), nil
}
