package relayclient

import (
	"context"
	"net"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// coalescingConn holds a client's writes until its next read, so that the last TLS handshake message and Subscribe
// share one packet. It is used by one goroutine until isHolding is cleared.
type coalescingConn struct {
	net.Conn
	isHolding bool
	held      []byte
}

func wrapCoalescing(dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := transport.ResolveDial(dial)(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &coalescingConn{Conn: socket, isHolding: true}, nil
	}
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	if !c.isHolding {
		return c.Conn.Write(data)
	}
	c.held = append(c.held, data...)
	return len(data), nil
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if held := c.held; held != nil {
		c.held = nil
		if _, err := c.Conn.Write(held); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(buffer)
}
