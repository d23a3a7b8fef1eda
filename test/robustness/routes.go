package main

import (
	"context"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// recordRoutes polls the streams' relays until ctx ends. The export would lack the routes that a restore loses.
func (r *run) recordRoutes(ctx context.Context) {
	currentRoutes := map[string]*history.Route{}
	for previousStart := time.Duration(0); sleepFor(ctx, pollInterval); {
		start := r.getElapsed()
		streams, err := r.listStreamRelays(ctx, currentRoutes)
		if err != nil {
			continue
		}
		for _, listed := range streams {
			name, ids := listed.GetSettings().GetName(), slices.DeleteFunc(listed.GetRelayIds(), func(id uint32) bool { return id == 0 })
			if current := currentRoutes[name]; current != nil {
				if slices.Equal(current.RelayIDs, ids) {
					continue
				}
				r.mutex.Lock()
				current.End = r.getElapsed()
				r.mutex.Unlock()
			}
			currentRoutes[name] = &history.Route{Interval: history.Interval{Start: previousStart, End: math.MaxInt64}, Stream: name, RelayIDs: ids}
			appendRecord(r, &r.history.Routes, currentRoutes[name])
		}
		previousStart = start
	}
}

// listStreamRelays lists a stream that has closed since currentRoutes twice, first with its last relays. The first round after
// an outage of the ledger can move a stream just before a waiting closure commits.
func (r *run) listStreamRelays(ctx context.Context, currentRoutes map[string]*history.Route) (streams []*apiv1.Stream, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	page, err := r.ledger.ListStreams(ctx, &apiv1.ListStreamsRequest{})
	for _, listed := range page.GetStreams() {
		if current := currentRoutes[listed.GetSettings().GetName()]; listed.GetRelayIds() == nil && current != nil && current.RelayIDs != nil {
			closed, err := r.ledger.GetStream(ctx, client.StreamID(listed.GetId()))
			if err != nil {
				return nil, err
			}
			for _, relay := range closed.GetLastRoute().GetRelays() {
				closed.RelayIds = append(closed.RelayIds, relay.GetRelayId())
			}
			if closed.GetLastRoute() != nil {
				streams = append(streams, closed)
			}
		}
		streams = append(streams, listed)
	}
	return streams, err
}
