package netfault

import (
	"net"
	"sync"
)

// Link is one direction of traffic that a test blocks on demand, where a Network follows a schedule. The zero value
// is open, and a nil *Link is always open.
type Link struct {
	mutex      sync.Mutex
	blockCount int
	// healed is nil while the link is open.
	healed chan struct{}
}

// Block holds all traffic on the link until every caller has called its heal function.
func (l *Link) Block() (heal func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.blockCount++; l.blockCount == 1 {
		l.healed = make(chan struct{})
	}
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.blockCount--; l.blockCount == 0 {
			close(l.healed)
			l.healed = nil
		}
	})
}

// getHealSignal returns nil for an open link.
func (l *Link) getHealSignal() chan struct{} {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.healed
}

func (l *Link) isBlocked() bool { return l.getHealSignal() != nil }

// WrapSocket returns a connection that writes through outbound and reads through inbound.
func WrapSocket(socket net.Conn, outbound, inbound *Link) *Connection {
	return newConnection(socket, &direction{link: outbound}, &direction{link: inbound}, false)
}
