package history

import (
	"slices"
	"time"
)

// mayFollowForgottenTakeover reports whether gap spans the return of a relay on an old disk, while too few of the stream's other
// relays could exclude a takeover. previous is the delivery before gap, or nil.
func (h *History) mayFollowForgottenTakeover(subscription *Subscription, gap Gap, previous *Delivery) bool {
	spanned := Interval{subscription.SubscribedAt, gap.At}
	for _, run := range h.PublisherRuns {
		if run.Stream == subscription.Stream && previous != nil && run.Run == previous.Run && previous.Line < len(run.WriteTimes) {
			spanned.Start = run.WriteTimes[previous.Line]
		}
	}
	return slices.ContainsFunc(h.RelayOutages, func(outage RelayOutage) bool {
		// The publisher redials, and then waits this long for the other relays.
		const proofTimeout = 5 * time.Second
		period := Interval{outage.StoppedUntil, outage.End + redialTime + proofTimeout}
		return outage.HasOldDisk && spanned.overlaps(period) && slices.ContainsFunc(h.Routes, func(route *Route) bool {
			intactIDs := slices.DeleteFunc(slices.Clone(route.RelayIDs), func(id uint32) bool { return h.hasOutage(id, period) })
			return route.Stream == subscription.Stream && route.overlaps(period) && slices.Contains(route.RelayIDs, outage.RelayID) && 2*len(intactIDs) < len(route.RelayIDs)
		})
	})
}
