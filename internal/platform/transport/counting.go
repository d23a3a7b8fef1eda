package transport

import (
	"context"
	"net"
)

// NewCountingDial returns a dialer whose connections pass the size of each read and write to addBytes, possibly
// concurrently. A nil dial uses the default dialer.
func NewCountingDial(dial DialFunc, addBytes func(byteCount int)) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := ResolveDial(dial)(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return countingConn{Conn: socket, addBytes: addBytes}, nil
	}
}

type countingConn struct {
	net.Conn
	addBytes func(byteCount int)
}

func (c countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.addBytes(count)
	return count, err
}

func (c countingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.addBytes(count)
	return count, err
}
