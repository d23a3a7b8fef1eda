//go:build !linux

package eventloop

import "crypto/tls"

// TLSConn is the server side of a TLS connection.
type TLSConn struct{ *tls.Conn }

// NewTLSConn is tls.Server for a TCP connection that will be passed to Loop.Attach.
func NewTLSConn(accepted MeteredConn, config *tls.Config) *TLSConn {
	return &TLSConn{tls.Server(accepted, config)}
}

// Close sends no close_notify, which could block on a frozen client.
func (c *TLSConn) Close() error { return c.NetConn().Close() }

// poller only wakes the Loop on systems without epoll, where every connection has a goroutineSocket.
type poller struct {
	loop            *Loop
	wakeups, closed chan struct{}
}

func newPoller(loop *Loop) (*poller, error) {
	return &poller{loop: loop, wakeups: make(chan struct{}, 1), closed: make(chan struct{})}, nil
}

func (p *poller) attach(secured *TLSConn, handler Handler) error {
	p.loop.attachGoroutineSocket(secured, handler)
	return nil
}

func (p *poller) callWhenReady(run func()) {
	for {
		select {
		case <-p.wakeups:
			run()
		case <-p.closed:
			return
		}
	}
}

func (p *poller) wake() {
	select {
	case p.wakeups <- struct{}{}:
	default:
	}
}

func (p *poller) handleEvents(bool) bool { return false }

func (p *poller) close() { close(p.closed) }

func readProgress(uintptr) (Progress, bool) { return Progress{}, false }
