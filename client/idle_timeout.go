package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// minProgressBytes exceeds a handshake and the pings of a node whose calls hang.
const minProgressBytes = 4 << 10

// countingSocket adds the size of each read to receivedBytes.
type countingSocket struct {
	net.Conn
	receivedBytes *atomic.Int64
}

// Read implements net.Conn.
func (s countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.receivedBytes.Add(int64(count))
	return count, err
}

// startTimer runs onTimeout when the timer expires. While a.hasTriedAllNodes, the timer restarts instead if minProgressBytes
// have arrived since its start or last expiry. It counts the whole connection, because a response can be queued behind
// that of an abandoned attempt.
func (a *attempt) startTimer(timeout time.Duration, onTimeout func()) *time.Timer {
	var mutex sync.Mutex // Guards timer and previousBytes.
	mutex.Lock()
	defer mutex.Unlock()
	var timer *time.Timer
	node := a.node
	previousBytes := node.receivedBytes.Load()
	timer = time.AfterFunc(timeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if receivedBytes := node.receivedBytes.Load(); a.hasTriedAllNodes.Load() && receivedBytes-previousBytes >= minProgressBytes {
			previousBytes = receivedBytes
			timer.Reset(timeout)
		} else {
			onTimeout()
		}
	})
	return timer
}

// callWithIdleTimeout runs try under the timer of startTimer.
func (a *attempt) callWithIdleTimeout(ctx context.Context, try func(context.Context, service) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer a.startTimer(a.timeout, func() { cancel(context.DeadlineExceeded) }).Stop()
	err := try(ctx, a.node.getService())
	if err != nil && ctx.Err() != nil && getFinalError(err) == nil {
		return context.Cause(ctx)
	}
	return err
}
