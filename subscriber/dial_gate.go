package subscriber

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
)

const (
	// maxClientDials bounds a client's handshakes in progress. When thousands of its subscriptions reconnect, unbounded
	// handshakes delay one another and the deliveries past every timeout, and cause more dials.
	maxClientDials = 64
	// A handshake gives up its client slot after clientSlotTime but keeps its slot at the relay, so that relays that do
	// not answer hold up only their own dials.
	clientSlotTime = 500 * time.Millisecond
	maxRelayDials  = 16
	maxGatedRelays = 1 << 13
)

// dialGate paces a client's dials to relays.
type dialGate struct {
	clientSlots *semaphore.Weighted
	relaySlots  *lru.Cache[string, *semaphore.Weighted]
}

func newDialGate() *dialGate {
	relaySlots, _ := lru.New[string, *semaphore.Weighted](maxGatedRelays) // It fails only for a size below 1.
	return &dialGate{clientSlots: semaphore.NewWeighted(maxClientDials), relaySlots: relaySlots}
}

// acquireSlot waits until ctx ends for a turn to dial address. The turn lasts until handshake ends.
func (g *dialGate) acquireSlot(ctx, handshake context.Context, address string) error {
	relaySlots := semaphore.NewWeighted(maxRelayDials)
	if existing, exists, _ := g.relaySlots.PeekOrAdd(address, relaySlots); exists {
		relaySlots = existing
	}
	if err := relaySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	context.AfterFunc(handshake, func() { relaySlots.Release(1) })
	if err := g.clientSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	turn, cancel := context.WithTimeout(handshake, clientSlotTime)
	context.AfterFunc(turn, func() { cancel(); g.clientSlots.Release(1) })
	return nil
}
