package auditnode

import (
	"context"
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/traffic"
	"github.com/streamjury/streamjury/internal/view"
)

// deliveriesReader reads from the ledger the deliveries per epoch of audit.NetworkUpdated.
type deliveriesReader func(context.Context, *view.Snapshot) (watched, unwatched uint64, err error)

// followNetwork sends NetworkUpdated at each traffic tick until ctx ends. It reads the deliveries again when the
// network's total has changed by a tenth, and otherwise four times an epoch.
func (l *coreLoop) followNetwork(ctx context.Context, readDeliveries deliveriesReader, listCandidates func(*view.Snapshot) []audit.Position) {
	var update audit.NetworkUpdated
	var readAt time.Time
	var totalAtRead float64
	tickInterval := traffic.GetTickInterval(l.auditor.epochLength)
	for delay := time.Duration(0); retry.Sleep(ctx, delay) == nil; delay = tickInterval {
		snapshot := l.auditor.View.GetSnapshot()
		total := float64(snapshot.Status.GetDeliveriesPerEpoch())
		if math.Abs(total-totalAtRead) > totalAtRead/10 || time.Since(readAt) > l.auditor.epochLength/4 {
			readContext, cancel := context.WithTimeout(ctx, max(tickInterval, requestTimeout))
			if watched, unwatched, err := readDeliveries(readContext, snapshot); err == nil {
				update.WatchedDeliveries, update.UnwatchedDeliveries, readAt, totalAtRead = watched, unwatched, time.Now(), total
			}
			cancel()
		}
		update.Status, update.Positions = snapshot.Status, listCandidates(snapshot)
		l.sendEvent(ctx, update)
	}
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
