package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// minProgressBytes exceeds the pings that a node whose calls hang sends within a timeout.
const minProgressBytes = 4 << 10

// byteCounter is safe for concurrent use.
type byteCounter struct {
	total atomic.Int64
	// progressAt is when total last passed a multiple of minProgressBytes; nil before the first.
	progressAt atomic.Pointer[time.Time]
}

func (c *byteCounter) addBytes(count int64) {
	if total := c.total.Add(count); total/minProgressBytes != (total-count)/minProgressBytes {
		c.progressAt.Store(new(time.Now()))
	}
}

// countingSocket adds the size of each read to receivedBytes.
type countingSocket struct {
	net.Conn
	receivedBytes *byteCounter
}

// Read implements net.Conn.
func (s countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.receivedBytes.addBytes(int64(count))
	return count, err
}

// startTimer runs onTimeout when the timer expires. While a.hasTriedAllNodes, timeout counts from the
// connection's last progress, whichever call made it, because a response can be queued behind that of an abandoned attempt.
func (a *attempt) startTimer(timeout time.Duration, onTimeout func()) *time.Timer {
	var mutex sync.Mutex // Guards timer.
	mutex.Lock()
	defer mutex.Unlock()
	var timer *time.Timer
	node := a.node
	timer = time.AfterFunc(timeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if progressAt := node.receivedBytes.progressAt.Load(); a.hasTriedAllNodes.Load() && progressAt != nil && time.Since(*progressAt) < timeout {
			timer.Reset(timeout - time.Since(*progressAt))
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
