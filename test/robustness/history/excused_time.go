package history

import (
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// excusedTimeExpiryEpochs is how long the service between a ledger fault and a relay's stop waits for that relay's return.
// Joined epochs count once.
const excusedTimeExpiryEpochs = 3

type streamOutage struct {
	streamID    uint32
	outageIndex int
}

// attributeExcusedMs returns the part of charge.CarriedServiceMs that can be service between a ledger fault and the stop of a relay
// that has returned. attributedMs records the part above openMs, which nothing else explains, so that no stop explains it twice.
func (h *History) attributeExcusedMs(settlement *apiv1.Settlement, charge *apiv1.StreamCharge, openMs int64, attributedMs map[streamOutage]int64) (sumMs int64) {
	terms := h.Streams[charge.GetStreamId()]
	for outageIndex, outage := range h.RelayOutages {
		index := slices.Index(charge.GetRelayIds(), outage.RelayID)
		if index < 0 && charge.GetShortfall() == 0 || !h.canPayExcusedTime(settlement, terms.Name, outage) {
			continue
		}
		earned := int64(charge.GetShortfall()) + 2 // The rounding of the charge and that of the share may each take one unit.
		if index >= 0 {
			earned += int64(charge.GetRelayAmounts()[index])
		}
		earnedMs := earned * int64(terms.RelayCount) * h.Epoch.Milliseconds() / int64(terms.PayPerEpoch)
		key, remainingMs := streamOutage{charge.GetStreamId(), outageIndex}, charge.GetCarriedServiceMs()-sumMs
		excusedMs := min(h.computeMaxExcusedTime(outage).Milliseconds()-attributedMs[key], earnedMs, remainingMs)
		attributedMs[key] += min(excusedMs, max(0, remainingMs-openMs))
		sumMs += excusedMs
	}
	return sumMs
}

// canPayExcusedTime requires a position on stream at the relay's stop, and a settlement after its return and before the expiry.
func (h *History) canPayExcusedTime(settlement *apiv1.Settlement, stream string, outage RelayOutage) bool {
	epoch, stop := h.getEpochInterval(settlement), h.widenByGrace(Interval{outage.Start, outage.Start})
	if outage.IsRunning || outage.StoppedUntil > h.widenByGrace(epoch).End || !slices.ContainsFunc(h.Routes, func(route *Route) bool {
		return route.Stream == stream && route.overlaps(stop) && slices.Contains(route.RelayIDs, outage.RelayID)
	}) {
		return false
	}
	epochCount := 0
	for _, group := range h.groupSettlements() {
		if start := h.getEpochInterval(group[0]).Start; stop.End < start && start <= epoch.Start {
			epochCount++
		}
	}
	return epochCount <= excusedTimeExpiryEpochs
}

// computeMaxExcusedTime returns the time that the relay ran from its last keepalive before a ledger fault, and at most a grace.
// An old disk does not date the stop, so the ledger may pay the whole grace.
func (h *History) computeMaxExcusedTime(outage RelayOutage) (excused time.Duration) {
	for _, fault := range h.Faults {
		if strings.HasPrefix(fault.Kind, "ledger ") && fault.overlaps(h.widenByGrace(Interval{outage.Start, outage.Start})) {
			// The last keepalive's report may take an interval, and the next keepalive is missed after another.
			if outage.HasOldDisk && fault.Start <= outage.Start+2*h.getPresenceInterval()+h.getRoundLength() {
				return h.getGrace()
			}
			excused = max(excused, outage.Start-fault.Start+h.getPresenceInterval())
		}
	}
	return min(excused, h.getGrace())
}
