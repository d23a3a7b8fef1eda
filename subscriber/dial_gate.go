package subscriber

import (
	"context"
	"net"
	"time"

	"github.com/streamjury/streamjury/internal/transport"
)

const (
	// maxConcurrentDials bounds a client's handshakes in progress. When a relay with thousands of the client's
	// subscriptions fails, unbounded handshakes delay one another past every timeout, and cause more dials.
	maxConcurrentDials = 256
	// maxDialSlotTime keeps a relay that does not answer from holding up the dials to others.
	maxDialSlotTime = 250 * time.Millisecond
)

// dialGate is a semaphore that paces a client's dials to relays.
type dialGate chan struct{}

func newDialGate() dialGate { return make(dialGate, maxConcurrentDials) }

// wrapDial returns a dial function that waits for a slot, and holds it until handshake ends.
func (g dialGate) wrapDial(handshake context.Context, dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		select {
		case g <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		slot, cancel := context.WithTimeout(handshake, maxDialSlotTime)
		context.AfterFunc(slot, func() { cancel(); <-g })
		return transport.ResolveDial(dial)(ctx, network, address)
	}
}
