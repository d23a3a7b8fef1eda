package transport

import (
	"context"
	"net"

	lru "github.com/hashicorp/golang-lru/v2"
)

// admittingListener returns the connections that HTTPServer.AdmitConnection has admitted.
type admittingListener struct {
	net.Listener
	admitted     chan net.Conn
	acceptErrors chan error
	closed       <-chan struct{}
	cancel       context.CancelFunc
}

// newAdmittingListener keeps the waiting connections in connections, which closes those that it removes.
func newAdmittingListener(listener net.Listener, admit func(net.Conn) ([]byte, error), connections *lru.Cache[net.Conn, struct{}]) *admittingListener {
	ctx, cancel := context.WithCancel(context.Background())
	l := &admittingListener{Listener: listener, admitted: make(chan net.Conn), acceptErrors: make(chan error), closed: ctx.Done(), cancel: cancel}
	awaitAdmission := func(connection *prefixedConn) {
		var err error
		if connection.prefix, err = admit(connection.Conn); err == nil {
			select {
			case l.admitted <- connection:
				return
			case <-l.closed:
			}
		}
		connections.Remove(connection)
	}
	go func() {
		for ctx.Err() == nil {
			socket, err := listener.Accept()
			if err == nil {
				connection := &prefixedConn{Conn: socket}
				connections.Add(connection, struct{}{})
				go awaitAdmission(connection)
				continue
			}
			select { // The caller of Accept waits after a temporary error.
			case l.acceptErrors <- err:
			case <-l.closed:
			}
		}
	}()
	return l
}

func (l *admittingListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.admitted:
		return connection, nil
	case err := <-l.acceptErrors:
		return nil, err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *admittingListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// prefixedConn returns prefix before the rest of its input.
type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}
