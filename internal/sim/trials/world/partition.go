package world

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// partition models the side that has the ledger's majority and the sentinels. The relays of the minority sites are down
// and answer no dial, and their publishers send no frame and no report.
type partition struct {
	minoritySites []int
	startedAt     time.Duration
	// minorityShare is the sum of site_shares over minoritySites.
	minorityShare float64
	// isBrief is true if the partition ends before the ledger substitutes relays. Its deliveries then count as delayed, not lost.
	isBrief bool
}

// schedulePartitions requires that the scenario's partitions do not overlap.
func (w *world) schedulePartitions() {
	for _, event := range w.scenario.ListOccurrences(scenario.EventPartition) {
		interval := workload.NewEventInterval(event)
		scheduled := partition{minoritySites: event.MinoritySites, startedAt: interval.Start, isBrief: event.DurationS.Duration() < w.epochLength/4}
		for _, site := range event.MinoritySites {
			scheduled.minorityShare += w.scenario.Network.SiteShares[site]
		}
		w.scheduleAt(interval.Start, func() {
			w.partition = scheduled
			w.setMinorityDown(true)
		})
		w.scheduleAt(interval.End, func() {
			w.setMinorityDown(false)
			w.partition = partition{}
		})
	}
}

func (w *world) setMinorityDown(isDown bool) {
	for _, member := range w.relaysByID[1:] {
		if w.isInMinority(member.Index) && member.isDown != isDown {
			w.setDown(member, isDown)
		}
	}
}

// isInMinority takes the index of a relay or of a stream. It is false while there is no partition.
func (w *world) isInMinority(index int) bool {
	sites := w.partition.minoritySites
	return len(sites) > 0 && slices.Contains(sites, w.scenario.Network.SelectSite(math.Mod(float64(index)*math.Phi, 1)))
}

// isPublisherInMinority is false while there is no partition.
func (w *world) isPublisherInMinority(published *stream) bool {
	return w.isInMinority(int(published.id))
}

// countReceivers returns the subscribers that get a batch of published, now or after the partition.
func (w *world) countReceivers(published *stream) float64 {
	switch {
	case w.partition.isBrief:
		return published.subscriberCount
	case w.isPublisherInMinority(published):
		return 0
	default:
		return published.subscriberCount * (1 - w.partition.minorityShare)
	}
}

// sumConfirmedDeliveries returns the sum of StreamStanding.deliveries_per_epoch over the positions of member. The
// modelled publishers and issuers send no confirmations, so their reports expire only in a partition.
func (w *world) sumConfirmedDeliveries(member *relay) (deliveries uint64) {
	if w.ledger.GetRelay(member.id).GetAbsent() {
		return 0
	}
	hasExpiredReports := w.now-w.partition.startedAt > genesis.GetReportLifetime(w.epochLength)
	for _, held := range member.positions {
		if !hasExpiredReports || !w.isPublisherInMinority(held.stream) {
			deliveries += uint64(held.reportedCount) * held.stream.reportedRate
		}
	}
	return deliveries
}
