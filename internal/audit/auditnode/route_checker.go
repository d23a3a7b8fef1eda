package auditnode

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	// routeAttemptCount handshakes in a row, requestTimeout apart, must lack a route.
	routeAttemptCount    = 3
	maxQueuedRouteChecks = 64
)

// RouteChecker lets an issuer without a sentinel accuse a relay whose address has no route or does not resolve. A peer cannot
// tell that from a fault of its own host, and would risk its deposit. The accusation is no evidence, and only obtains a jury.
type RouteChecker struct {
	auditor  *auditor
	requests chan protocol.RelayID
}

// NewRouteChecker opens no connection. config.Key is the sponsor's service key.
func NewRouteChecker(config Config) (*RouteChecker, error) {
	auditor, err := newAuditor(config)
	if err != nil {
		return nil, err
	}
	return &RouteChecker{auditor: auditor, requests: make(chan protocol.RelayID, maxQueuedRouteChecks)}, nil
}

// RequestCheck takes a relay that a peer suspects. It does not block.
func (c *RouteChecker) RequestCheck(relay protocol.RelayID) {
	select {
	case c.requests <- relay:
	default:
	}
}

// Run serves the requests until ctx ends.
func (c *RouteChecker) Run(ctx context.Context) {
	a := c.auditor
	defer a.closeConnections()
	if a.waitUntilAuditable(ctx) {
		serveRouteChecks(ctx, c.requests, a.epochLength,
			func(relay protocol.RelayID) error { return a.attemptHandshake(ctx, relay) },
			func(relay protocol.RelayID) {
				a.submitTransaction(ctx, audit.NewMissingRouteAccusation(relay, routeAttemptCount))
			})
	}
}

// serveRouteChecks checks each relay at most once an epoch. It accuses one an epoch on average, which bounds the juries
// that a fault of this host causes.
func serveRouteChecks(ctx context.Context, requests <-chan protocol.RelayID, epochLength time.Duration, attemptHandshake func(protocol.RelayID) error, accuseRelay func(protocol.RelayID)) {
	var checks sync.WaitGroup
	defer checks.Wait()
	checkedAt, accusations := map[protocol.RelayID]time.Time{}, rate.NewLimiter(rate.Every(epochLength), rules.WindowEpochs)
	checkRelay := func(relay protocol.RelayID) {
		for attempt := range routeAttemptCount {
			if attempt > 0 && retry.Sleep(ctx, requestTimeout) != nil || !errors.Is(attemptHandshake(relay), errNoRoute) {
				return
			}
		}
		if accusations.Allow() {
			accuseRelay(relay)
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case relay := <-requests:
			if time.Since(checkedAt[relay]) < epochLength {
				continue
			}
			maps.DeleteFunc(checkedAt, func(_ protocol.RelayID, at time.Time) bool { return time.Since(at) >= epochLength })
			checkedAt[relay] = time.Now()
			checks.Go(func() { checkRelay(relay) })
		}
	}
}
