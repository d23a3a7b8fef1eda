package subscriber

import (
	"cmp"
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// maxClientDials bounds a client's handshakes in progress. When thousands of its subscriptions reconnect, unbounded
	// handshakes delay one another and the deliveries past every timeout, and cause more dials.
	maxClientDials = 64
	// A handshake releases its client slot after the slot timeout but keeps its slot at the relay, so that relays that do
	// not answer hold up only their own dials.
	minSlotTimeout = 500 * time.Millisecond
	maxSlotTimeout = subscribercore.DefaultConnectTimeout
	// slotTimeoutFactor is the slot timeout over the duration of the fastest recent handshake.
	slotTimeoutFactor = 4
	// handshakeSampleCount exceeds maxRelayDials, so that one slow relay's handshakes in progress are not the whole sample.
	handshakeSampleCount = 2 * maxRelayDials
	maxRelayDials        = 16
	maxGatedRelays       = 1 << 13
)

// dialGate paces a client's dials to relays.
type dialGate struct {
	clientSlots *semaphore.Weighted
	relayGates  *lru.Cache[dialTarget, *relayGate]

	mutex sync.Mutex
	// samples is a ring buffer of the latest successful handshakes.
	samples         [handshakeSampleCount]handshakeSample
	nextSampleIndex int
}

// dialTarget separates a relay's own subscriptions, which all redial it when it freezes, from those that try it as a backup.
type dialTarget struct {
	address   string
	isPrimary bool
}

type handshakeSample struct{ startedAt, endedAt time.Time }

func newDialGate() *dialGate {
	relayGates, _ := lru.New[dialTarget, *relayGate](maxGatedRelays) // It fails only for a size below 1.
	return &dialGate{clientSlots: semaphore.NewWeighted(maxClientDials), relayGates: relayGates}
}

func (g *dialGate) openRelayGate(target dialTarget) *relayGate {
	created := newRelayGate()
	existing, _, _ := g.relayGates.PeekOrAdd(target, created)
	return cmp.Or(existing, created)
}

// acquireSlot waits until ctx ends for a turn to dial target. The turn lasts until handshake ends. setQueued is that of
// relayGate.acquireSlot.
func (g *dialGate) acquireSlot(ctx, handshake context.Context, target dialTarget, setQueued func(isQueued bool)) error {
	relay := g.openRelayGate(target)
	if err := relay.acquireSlot(ctx, handshake, setQueued); err != nil {
		return err
	}
	if err := g.clientSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	slotTimeout := g.getSlotTimeout()
	if target.isPrimary {
		relay.watchHandshake(handshake, max(slotTimeout, minHangTimeout))
	} else {
		relay.watchHandshake(handshake, slotTimeout)
	}
	turn, cancel := context.WithTimeout(handshake, slotTimeout)
	context.AfterFunc(turn, func() { cancel(); g.clientSlots.Release(1) })
	return nil
}

// recordHandshake notes that target has just accepted the handshake whose turn began at startedAt.
func (g *dialGate) recordHandshake(target dialTarget, startedAt time.Time) {
	g.openRelayGate(target).recordAcceptance()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.samples[g.nextSampleIndex] = handshakeSample{startedAt: startedAt, endedAt: time.Now()}
	g.nextSampleIndex = (g.nextSampleIndex + 1) % len(g.samples)
}

// getSlotTimeout follows the fastest recent handshake. When even that one is slow, the cause is this host or its link,
// and a fixed timeout would lift maxClientDials during the overload that it must bound.
func (g *dialGate) getSlotTimeout() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	timeout, now := maxSlotTimeout, time.Now()
	for _, sample := range g.samples {
		if now.Sub(sample.endedAt) >= maxSlotTimeout {
			return minSlotTimeout // So few handshakes cannot overload the host.
		}
		timeout = min(timeout, slotTimeoutFactor*sample.endedAt.Sub(sample.startedAt))
	}
	return max(timeout, minSlotTimeout)
}
