package auditnode

import (
	"context"
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

// deliveriesReader reads from the ledger the deliveries per epoch of audit.NetworkUpdated, and sets no other field.
type deliveriesReader func(context.Context, *view.Snapshot) (audit.NetworkUpdated, error)

// followNetwork sends NetworkUpdated at each traffic tick until ctx ends. It reads the deliveries again when the
// network's total or the number of its own routes has changed by a tenth, while there are none and a report waits, on
// request, and otherwise four times an epoch. A sentinel has no readDeliveries.
func (a *auditor) followNetwork(ctx context.Context, loop *coreLoop, readDeliveries deliveriesReader, listCandidates func(*view.Snapshot) []audit.Position) {
	var update audit.NetworkUpdated
	var readAt time.Time
	var totalAtRead, routeCountAtRead float64
	tickInterval := traffic.GetTickInterval(a.epochLength)
	for delay := time.Duration(0); ; delay = tickInterval {
		var request chan struct{}
		select {
		case <-time.After(delay):
		case request = <-a.updateRequests:
		case <-ctx.Done():
			return
		}
		snapshot := a.View.GetSnapshot()
		total, routeCount := float64(snapshot.Status.GetDeliveriesPerEpoch()), float64(len(snapshot.Routes))
		hasChanged := math.Abs(total-totalAtRead) > totalAtRead/10 || math.Abs(routeCount-routeCountAtRead) > routeCountAtRead/10
		if readDeliveries != nil && (request != nil || hasChanged || !hasDeliveries(update) && len(loop.reports) > 0 || time.Since(readAt) > a.epochLength/4) {
			readContext, cancel := context.WithTimeout(ctx, max(tickInterval, requestTimeout))
			if deliveries, err := readDeliveries(readContext, snapshot); err == nil {
				update = deliveries
				readAt, totalAtRead, routeCountAtRead = time.Now(), total, routeCount
			}
			cancel()
		}
		update.Status, update.Positions = snapshot.Status, listCandidates(snapshot)
		if loop.sendEvent(ctx, update); request != nil {
			close(request)
		}
	}
}

// requestNetworkUpdate returns when the core has taken a new NetworkUpdated, or ctx ends.
func (a *auditor) requestNetworkUpdate(ctx context.Context) {
	request := make(chan struct{})
	select {
	case a.updateRequests <- request:
		<-request
	case <-ctx.Done():
	}
}

func hasDeliveries(update audit.NetworkUpdated) bool {
	return update.WatchedDeliveries+update.UnwatchedDeliveries > 0
}

func listPositions(snapshot *view.Snapshot, isCandidate func(protocol.RelayID) bool) (positions []audit.Position) {
	for stream, route := range snapshot.Routes {
		for _, endpoint := range route.GetRelays() {
			if relay := protocol.RelayID(endpoint.GetRelayId()); relay != 0 && isCandidate(relay) {
				positions = append(positions, audit.Position{Relay: relay, Stream: stream})
			}
		}
	}
	return positions
}
