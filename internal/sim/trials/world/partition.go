package world

import (
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// partition models the side that has the ledger's majority and the sentinels. The relays of the minority sites are down
// and answer no dial, and their publishers send no frame and no report.
type partition struct {
	minoritySites []int
	// minorityShare is the sum of site_shares over minoritySites.
	minorityShare float64
	// isBrief is true if the partition ends before the ledger substitutes relays. Its deliveries then count as delayed, not lost.
	isBrief bool
}

// schedulePartitions requires that the scenario's partitions do not overlap.
func (w *world) schedulePartitions() {
	for _, event := range w.scenario.ListOccurrences(scenario.EventPartition) {
		interval := workload.NewEventInterval(event)
		scheduled := partition{minoritySites: event.MinoritySites, isBrief: event.DurationS.Duration() < w.epochLength/4}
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
		if w.isInMinority(member.Index) {
			w.setDown(member, isDown)
		}
	}
}

// isInMinority takes the index of a relay or of a stream. It is false while there is no partition.
func (w *world) isInMinority(index int) bool {
	sites := w.partition.minoritySites
	return len(sites) > 0 && slices.Contains(sites, w.getSite(index))
}

func (w *world) getSite(index int) int {
	return w.scenario.Network.SelectSite(math.Mod(float64(index)*math.Phi, 1))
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
