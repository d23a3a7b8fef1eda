package subscriber

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxConcurrentDials bounds a client's handshakes in progress. When a relay with thousands of the client's
	// subscriptions fails, unbounded handshakes delay one another past every timeout, and cause more failovers.
	maxConcurrentDials = 32
	// minHedgeDelay exceeds a handshake between continents.
	minHedgeDelay = 400 * time.Millisecond
	// maxConnectTimeout bounds one attempt at one relay.
	maxConnectTimeout = 15 * time.Second
)

// dialGate paces a client's dials, and estimates from them how slow its host and network are at present, as TCP
// estimates a retransmission timeout (RFC 6298).
type dialGate struct {
	slots chan struct{}
	// hedgeDelay is read before every blocking read of every subscription, so it needs no lock.
	hedgeDelay atomic.Int64

	mutex           sync.Mutex
	mean, deviation time.Duration
}

func newDialGate() *dialGate { return &dialGate{slots: make(chan struct{}, maxConcurrentDials)} }

// getHedgeDelay returns the time after which an unanswered dial is probably not going to succeed.
func (g *dialGate) getHedgeDelay() time.Duration {
	return min(max(time.Duration(g.hedgeDelay.Load()), minHedgeDelay), maxConnectTimeout/2)
}

// getPassTimeout bounds one request of a pass over the relays. It doubles with each pass.
func (g *dialGate) getPassTimeout(pass int) time.Duration {
	return min(3*g.getHedgeDelay()<<min(pass, 8), maxConnectTimeout)
}

func (g *dialGate) recordDelay(delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deviation += ((g.mean - delay).Abs() - g.deviation) / 8
	g.mean += (delay - g.mean) / 16
	g.hedgeDelay.Store(int64(g.mean + 4*g.deviation))
}

// runDial calls dial once a slot is free. After the hedge delay it frees the slot, so that a dead relay cannot hold
// up the dials to others, and calls onOverdue.
func (g *dialGate) runDial(ctx context.Context, dial func() error, onOverdue func()) error {
	select {
	case g.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	startedAt := time.Now()
	overdue := time.AfterFunc(g.getHedgeDelay(), func() { <-g.slots; onOverdue() })
	err := dial()
	if overdue.Stop() {
		<-g.slots
	}
	if err == nil {
		g.recordDelay(time.Since(startedAt))
	}
	return err
}
