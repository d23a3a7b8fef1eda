package subscriber

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// minHangTimeout exceeds a handshake between continents, and precedes the timeout that ends one. It applies to a primary, whose
// hanging counts as its loss.
const minHangTimeout = subscribercore.DefaultConnectTimeout / 2

// relayGate bounds a client's handshakes with one relay, and tells whose fault the wait for one is. It is the client's
// while the relay accepts handshakes, and the relay's while it hangs: it has accepted none since one that is overdue began.
type relayGate struct {
	slots *semaphore.Weighted

	mutex sync.Mutex
	// dialCount includes the dials that wait. The relay's state is unknown without any, and isHanging is then false.
	dialCount  int
	acceptedAt time.Time
	isHanging  bool
	// period ends when isHanging changes.
	period    context.Context //nolint:containedctx // It signals a change to the waiting dials.
	endPeriod context.CancelFunc
}

func newRelayGate() *relayGate {
	g := &relayGate{slots: semaphore.NewWeighted(maxRelayDials)}
	g.period, g.endPeriod = context.WithCancel(context.Background())
	return g
}

func (g *relayGate) setHangingLocked(isHanging bool) {
	if isHanging != g.isHanging {
		g.endPeriod()
		g.isHanging = isHanging
		g.period, g.endPeriod = context.WithCancel(context.Background())
	}
}

func (g *relayGate) addDials(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.dialCount += count; g.dialCount == 0 {
		g.setHangingLocked(false)
	}
}

// acquireSlot waits until ctx ends for a slot, which it holds until handshake ends. It calls setQueued at the start of the
// wait and at each change, with false while the relay hangs.
func (g *relayGate) acquireSlot(ctx, handshake context.Context, setQueued func(isQueued bool)) error {
	g.addDials(1)
	for ctx.Err() == nil {
		g.mutex.Lock()
		isHanging, period := g.isHanging, g.period
		g.mutex.Unlock()
		setQueued(!isHanging)
		wait, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(period, cancel)
		err := g.slots.Acquire(wait, 1)
		stop()
		if cancel(); err == nil {
			context.AfterFunc(handshake, func() { g.slots.Release(1); g.addDials(-1) })
			return nil
		}
	}
	g.addDials(-1)
	return ctx.Err()
}

// watchHandshake takes a handshake that starts now, and is overdue after timeout.
func (g *relayGate) watchHandshake(handshake context.Context, timeout time.Duration) {
	startedAt := time.Now()
	timer := time.AfterFunc(timeout, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if handshake.Err() == nil && g.acceptedAt.Before(startedAt) {
			g.setHangingLocked(true)
		}
	})
	context.AfterFunc(handshake, func() { timer.Stop() })
}

func (g *relayGate) recordAcceptance() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.acceptedAt = time.Now()
	g.setHangingLocked(false)
}
