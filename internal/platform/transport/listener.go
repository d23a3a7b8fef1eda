package transport

import "net"

// DirectListener applies UseDirectCalls to the connections of Listener.
type DirectListener struct{ net.Listener }

// Accept implements net.Listener.
func (l DirectListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return UseDirectCalls(connection), err
}
