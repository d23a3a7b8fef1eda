package rpc

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// MaxInterruptedUpdates keeps a WatchRequest small. The routes of a dropped element are sent again.
const MaxInterruptedUpdates = 16

// UpdateAssembler merges the parts of a watch's updates, and keeps the routes of interrupted ones, so that an update
// which outlasts every connection still arrives. The zero value is ready.
type UpdateAssembler struct {
	// update holds the parts so far, and is nil between updates.
	update    *apiv1.WatchUpdate
	compactor RouteCompactor

	interrupted []*apiv1.InterruptedUpdate
	keptRoutes  map[uint32]*apiv1.StreamRoute
}

// Restart precedes each connection, and returns its WatchRequest.InterruptedUpdates.
func (a *UpdateAssembler) Restart() []*apiv1.InterruptedUpdate {
	if routes := a.update.GetRoutes(); len(routes) > 0 {
		if a.keptRoutes == nil {
			a.keptRoutes = map[uint32]*apiv1.StreamRoute{}
		}
		for _, route := range routes {
			a.keptRoutes[route.StreamId] = route
		}
		newest := &apiv1.InterruptedUpdate{
			Version: a.update.Version, TimeMs: a.update.Status.GetTimeMs(), ReplacesAll: a.update.ReplacesAll, LastStreamId: routes[len(routes)-1].StreamId,
		}
		later := slices.DeleteFunc(slices.Clone(a.interrupted), func(earlier *apiv1.InterruptedUpdate) bool { return earlier.LastStreamId <= newest.LastStreamId })
		a.interrupted = slices.Insert(later[max(0, len(later)+1-MaxInterruptedUpdates):], 0, newest)
	}
	a.update, a.compactor = nil, RouteCompactor{}
	return a.interrupted
}

// AddPart takes ownership of part, and returns the update once it is complete.
func (a *UpdateAssembler) AddPart(part *apiv1.WatchUpdate) (*apiv1.WatchUpdate, error) {
	if err := a.compactor.ExpandRoutes(part); err != nil {
		return nil, err
	}
	if routes := part.Routes; a.update == nil {
		a.update = part
	} else {
		part.Routes = nil // Merge would copy each shared endpoint.
		proto.Merge(a.update, part)
		a.update.Routes, part.Routes = append(a.update.Routes, routes...), routes
	}
	if part.Continues {
		return nil, nil
	}
	complete, keptRoutes := a.update, a.keptRoutes
	*a = UpdateAssembler{}
	for _, id := range complete.KeptStreamIds {
		if keptRoutes[id] == nil {
			return nil, fmt.Errorf("kept_stream_ids has %d, whose route no interrupted update held", id)
		}
		complete.Routes = append(complete.Routes, keptRoutes[id])
	}
	complete.Continues, complete.KeptStreamIds = false, nil
	return complete, nil
}
