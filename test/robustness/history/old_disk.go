package history

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// proofTimeout is how long a publisher waits for the other relays after a move, or after it has redialed one with an old disk.
const proofTimeout = 5 * time.Second

// relayReplacement is the period in which a publisher may learn that a relay of route has moved, or returned on an old disk.
type relayReplacement struct {
	Interval
	routes []*Route
}

// replacementGaps explains one subscription's gaps within a run. Each replacement explains at most one.
type replacementGaps struct {
	history      *History
	subscription *Subscription
	unused       []relayReplacement
	// lastTimeoutAt is the earliest end of the publisher's wait for the last explained gap.
	lastTimeoutAt time.Duration
}

// listReplacements returns the stream's replacements by their start.
func (h *History) listReplacements(stream string) (replacements []relayReplacement) {
	routes := h.listRoutes(stream)
	for index := 1; index < len(routes); index++ {
		replacements = append(replacements, relayReplacement{Interval{routes[index].Start, h.getViewDeadline(routes[index-1].End)}, routes[:index]})
	}
	for _, recorded := range h.RelayOutages {
		for _, outage := range h.listOutages(recorded.RelayID) {
			if outage.HasOldDisk && outage.Start == recorded.Start {
				held := slices.DeleteFunc(slices.Clone(routes), func(route *Route) bool { return !slices.Contains(route.RelayIDs, outage.RelayID) })
				replacements = append(replacements, relayReplacement{Interval{outage.StoppedUntil, outage.End + redialTime}, held})
			}
		}
	}
	slices.SortFunc(replacements, func(a, b relayReplacement) int { return cmp.Compare(a.Start, b.Start) })
	return replacements
}

func (h *History) listRoutes(stream string) []*Route {
	return slices.DeleteFunc(slices.Clone(h.Routes), func(route *Route) bool { return route.Stream != stream || route.RelayIDs == nil })
}

// getViewDeadline returns when every running party knows of a change at changedAt: a grace after the ledger answers again.
func (h *History) getViewDeadline(changedAt time.Duration) time.Duration {
	if read, found := h.findFirstNetworkRead(changedAt); found {
		return read.End + h.getGrace()
	}
	return changedAt
}

// explainGap reports whether gap spans a replacement at which too few of the stream's relays could exclude a takeover.
// previous is the delivery before gap, or nil.
func (r *replacementGaps) explainGap(gap Gap, previous *Delivery) bool {
	previousAt := r.subscription.SubscribedAt
	for _, run := range r.history.PublisherRuns {
		if run.Stream == r.subscription.Stream && previous != nil && run.Run == previous.Run && previous.Line < len(run.WriteTimes) {
			previousAt = run.WriteTimes[previous.Line]
		}
	}
	for index, replacement := range r.unused {
		for at := max(replacement.Start, r.lastTimeoutAt, previousAt-proofTimeout); at <= min(replacement.End, gap.At-proofTimeout); at += sendTime {
			if slices.ContainsFunc(replacement.routes, func(route *Route) bool { return r.history.mayLackProofs(route, at) }) {
				r.unused, r.lastTimeoutAt = slices.Concat(r.unused[:index], r.unused[index+1:]), at+proofTimeout
				return true
			}
		}
	}
	return false
}

// mayLackProofs reports whether the publisher may have route at the given instant, while a majority of it cannot answer.
func (h *History) mayLackProofs(route *Route, at time.Duration) bool {
	if at < route.Start || at > h.getViewDeadline(route.End) {
		return false
	}
	intactIDs := slices.DeleteFunc(slices.Clone(route.RelayIDs), func(id uint32) bool {
		return h.isUnreachableOrRestored(route.Stream, id, at) || h.mayLackAssignment(route.Stream, id, at)
	})
	return 2*len(intactIDs) < len(route.RelayIDs)
}

// isUnreachableOrRestored is true if a request of the stream's publisher at the given instant is lost, or finds an old disk.
func (h *History) isUnreachableOrRestored(stream string, relayID uint32, at time.Duration) bool {
	request := Interval{at, at + sendTime}
	return slices.ContainsFunc(h.listOutages(relayID), func(outage RelayOutage) bool {
		if outage.HasOldDisk {
			outage.End += redialTime
		}
		return outage.overlaps(request)
	}) || slices.ContainsFunc(h.Cuts, func(cut Cut) bool {
		return cut.RelayID == relayID && cut.Stream == stream && h.getCutOutage(cut).overlaps(request)
	})
}

// mayLackAssignment reports whether the relay has joined the stream so recently that its view may not show that.
func (h *History) mayLackAssignment(stream string, relayID uint32, at time.Duration) bool {
	routes := h.listRoutes(stream)
	for index := 1; index < len(routes); index++ {
		previous, next := routes[index-1], routes[index]
		if !slices.Contains(previous.RelayIDs, relayID) && slices.Contains(next.RelayIDs, relayID) && next.Start <= at && at <= h.getViewDeadline(previous.End) &&
			h.mayDelayView(relayID, Interval{next.Start - h.getGrace(), at}) {
			return true
		}
	}
	return false
}

// mayDelayView reports whether the ledger or the relay had a fault in period.
func (h *History) mayDelayView(relayID uint32, period Interval) bool {
	return h.hasOutage(relayID, period) || slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return strings.HasPrefix(fault.Kind, "ledger ") && fault.overlaps(period)
	})
}
