package main

import (
	"context"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// recordRoutes polls the streams' relays until ctx ends. The export would lack the routes that a restore loses.
func (r *run) recordRoutes(ctx context.Context) {
	currentRoutes := map[string]*history.Route{}
	for previousStart := time.Duration(0); sleepFor(ctx, pollInterval); {
		start := r.getElapsed()
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := r.ledger.ListStreams(callCtx, &apiv1.ListStreamsRequest{})
		if cancel(); err != nil {
			continue
		}
		for _, listed := range page.GetStreams() {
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
