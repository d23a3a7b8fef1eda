package issuer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// maxCheckedStreams bounds the streams whose relays are asked for their heads at once.
	maxCheckedStreams = 64
	headTimeout       = subscribercore.DefaultConnectTimeout
)

// checkExpiredRates learns from the relays whether the publishers that no longer confirm their rates have stopped, until
// ctx ends. Their deliveries would otherwise dilute every loss on those relays. It needs no ledger, since a publisher
// may also resume without one.
func (i *Issuer) checkExpiredRates(ctx context.Context) {
	for tick := range traffic.IterateTicks(ctx, i.epochLength) {
		if tick%traffic.ReadTicks != 1 {
			continue
		}
		var checks errgroup.Group
		checks.SetLimit(maxCheckedStreams)
		for _, route := range i.counter.ListExpiredRoutes(i.getRoutes().Routes) {
			checks.Go(func() error {
				i.counter.SetPublisherStopped(protocol.StreamID(route.GetStreamId()), i.hasPublisherStopped(ctx, route))
				return nil
			})
		}
		_ = checks.Wait() // No check returns an error.
	}
}

// hasPublisherStopped requires answers from a majority, because a relay can conceal a recent frame but not forge one.
func (i *Issuer) hasPublisherStopped(ctx context.Context, route *apiv1.StreamRoute) bool {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var stoppedCount atomic.Int64
	var isRunning atomic.Bool
	askedAt := i.config.View.Now()
	for _, relay := range route.GetRelays() {
		if relay.GetRelayId() == 0 {
			continue
		}
		requests.Go(func() {
			if header, err := i.fetchLastHeader(ctx, route, relay); err != nil {
				i.config.Logger.Debug("a relay shows no head", "stream", route.GetStreamId(), "error", err)
			} else if wire.IsPublisherStopped(askedAt, header.GetPublishTime(), i.epochLength) {
				stoppedCount.Add(1)
			} else {
				isRunning.Store(true)
			}
		})
	}
	requests.Wait()
	return !isRunning.Load() && int(stoppedCount.Load()) > protocol.CountRelays(route)/2
}

// fetchLastHeader returns the relay's last frame, or the zero Header if it has none.
func (i *Issuer) fetchLastHeader(ctx context.Context, route *apiv1.StreamRoute, relay *apiv1.RelayEndpoint) (wire.Header, error) {
	key := identity.GenerateKey()
	connection, ack, err := relayclient.Subscribe(ctx, i.config.Dial, relay, i.network, key, &apiv1.Subscribe{
		Ticket: ticket.NewStream(i.network, route).Issue(i.config.ServiceKey, 0, key.Public(), i.getTime().Add(headTimeout+ticket.MinLifetime)),
		Mode:   &apiv1.SetMode{Start: apiv1.Start_START_REPAIR_ONLY},
	})
	if err != nil {
		return wire.Header{}, err
	}
	connection.Close()
	header, err := wire.NewRouteVerifier(i.network, route).VerifyProof(ack.GetHeadProof())
	if err != nil {
		return wire.Header{}, fmt.Errorf("head proof of relay %d: %w", relay.GetRelayId(), err)
	}
	return header, nil
}
