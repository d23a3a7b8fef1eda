package overload

import (
	"net"
	"slices"
	"syscall"
	"time"
)

const (
	// maxAcceptBacklog connections may wait in the kernel without delaying a round.
	maxAcceptBacklog = 2 * roundSize
	// maxPauseFactor bounds the pause after a round, in multiples of the round's duration, so that a flood of connections
	// cannot stop the admissions.
	maxPauseFactor      = 7
	backlogPollInterval = time.Millisecond
)

// WatchListener delays rounds while connections wait for listener's Accept. The kernel keeps those in one queue, in
// which a renewal cannot pass a storm of joins, and the one goroutine that empties it competes with every admitted caller.
// It has an effect only for a TCP listener on Linux.
func (g *Gate) WatchListener(listener net.Listener) {
	socket, isSocket := listener.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.backlogs = append(g.backlogs, func() int { return getAcceptBacklog(raw) })
	}
}

func (g *Gate) waitForAccepts(maxPause time.Duration) {
	g.mutex.Lock()
	backlogs := g.backlogs
	g.mutex.Unlock()
	isLong := func(getLength func() int) bool { return getLength() > maxAcceptBacklog }
	for deadline := time.Now().Add(maxPause); slices.ContainsFunc(backlogs, isLong) && time.Now().Before(deadline); {
		time.Sleep(backlogPollInterval)
	}
}
