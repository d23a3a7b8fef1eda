package node

import "net"

// shortQueueListener limits the send queue of each connection. The kernel resumes a blocked write only after a large part of
// that queue has left, which on a slow link would take longer than stalledWriteTimeout.
type shortQueueListener struct{ net.Listener }

// Accept implements net.Listener.
func (l shortQueueListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		limitUnsentBytes(socket)
	}
	return connection, err
}
