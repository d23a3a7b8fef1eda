package history

import (
	"slices"
	"time"
)

// getHandoverPeriod lasts from shortly before run's handover until it has started.
func (h *History) getHandoverPeriod(run *PublisherRun) Interval {
	period := Interval{run.Handover.Start - redialTime, run.Handover.End + redialTime}
	if firstAt, found := h.findFirstDelivery(run); found {
		period.End = max(run.Handover.End, firstAt)
	}
	return period
}

func (h *History) findFirstDelivery(run *PublisherRun) (at time.Duration, found bool) {
	for _, subscription := range h.Subscriptions {
		if subscription.Stream != run.Stream {
			continue
		}
		if index := slices.IndexFunc(subscription.Deliveries, func(d Delivery) bool { return d.Run == run.Run }); index >= 0 && (!found || subscription.Deliveries[index].At < at) {
			at, found = subscription.Deliveries[index].At, true
		}
	}
	return at, found
}

// splitRouteRelays returns the relays that held the stream throughout period, and those that held it for a part.
func (h *History) splitRouteRelays(stream string, period Interval) (constantIDs, changedIDs []uint32) {
	routeCount, routeCounts := 0, map[uint32]int{}
	for _, route := range h.Routes {
		if route.Stream == stream && route.overlaps(period) {
			routeCount++
			for _, id := range route.RelayIDs {
				routeCounts[id]++
			}
		}
	}
	for id, count := range routeCounts {
		if count == routeCount {
			constantIDs = append(constantIDs, id)
		} else {
			changedIDs = append(changedIDs, id)
		}
	}
	return constantIDs, changedIDs
}

// mayBeUnreachable reports whether every copy of a killed publisher's line may have been on a relay that was down when
// the next run started.
func (h *History) mayBeUnreachable(run *PublisherRun, line int) bool {
	index := slices.IndexFunc(h.PublisherRuns, func(next *PublisherRun) bool { return next.Stream == run.Stream && next.Run == run.Run+1 })
	if run.Flushed || run.ReplacedAt != 0 || index < 0 {
		return false
	}
	handover, period, writtenAt := h.PublisherRuns[index].Handover, h.getHandoverPeriod(h.PublisherRuns[index]), run.WriteTimes[line]
	constantIDs, faultyIDs := h.splitRouteRelays(run.Stream, period)
	age := handover.Start - writtenAt
	for _, id := range constantIDs {
		if h.hasOutage(id, period) {
			faultyIDs = append(faultyIDs, id)
			continue
		}
		isCut := slices.ContainsFunc(h.Cuts, func(cut Cut) bool {
			return cut.RelayID == id && cut.Stream == run.Stream && h.getCutOutage(cut).Contains(Interval{writtenAt + sendTime, writtenAt})
		})
		if age >= redialTime || age >= sendTime && !isCut || h.hasDelivered(id, run, line, handover.End) {
			return false
		}
	}
	// A relay that had no process from the line's writing until the publisher's end never held the only copy.
	return age < redialTime && slices.ContainsFunc(faultyIDs, func(id uint32) bool {
		return !slices.ContainsFunc(h.listOutages(id), func(outage RelayOutage) bool {
			return outage.isKill() && Interval{outage.Start + sendTime, outage.StoppedUntil}.Contains(Interval{writtenAt, handover.End})
		})
	})
}

// hasDelivered reports whether any subscriber received run's line from the relay before end.
func (h *History) hasDelivered(relayID uint32, run *PublisherRun, line int, end time.Duration) bool {
	return slices.ContainsFunc(h.Subscriptions, func(subscription *Subscription) bool {
		return subscription.Stream == run.Stream && slices.ContainsFunc(subscription.Deliveries, func(d Delivery) bool {
			return d.RelayID == relayID && d.Run == run.Run && d.Line == line && d.At < end
		})
	})
}
