package history

import (
	"math"
	"slices"
)

// issuerFaultKinds restart the sponsor's daemon, which forgets the last routes of closed streams.
var issuerFaultKinds = []string{"sponsor daemon kill", "service key rotation", "token secret rotation"}

// isUnprovableEnd reports whether gap is the uncertain end of a closed stream that lacked the evidence for a certain one:
// the issuer could miss or forget the last route, or no majority of that route's relays was intact. A relay's evidence is the
// publisher's last frame, which can precede the closure by an outage of the ledger.
func (h *History) isUnprovableEnd(stream string, gap Gap) bool {
	closure := slices.IndexFunc(h.Routes, func(route *Route) bool {
		return route.Stream == stream && route.RelayIDs == nil && route.End == math.MaxInt64
	})
	if closure < 0 || !gap.IsUncertain || gap.Through != math.MaxInt64 {
		return false
	}
	publisherEnd := h.Routes[closure].Start
	for _, fault := range h.Faults {
		if fault.Kind == "stream closed" && fault.Target == stream {
			publisherEnd = min(publisherEnd, fault.Start)
		}
	}
	period := Interval{publisherEnd - redialTime, gap.At}
	routes := slices.DeleteFunc(slices.Clone(h.Routes), func(route *Route) bool {
		return route.Stream != stream || route.RelayIDs == nil || route.End < period.Start
	})
	if len(routes) == 0 {
		return true
	}
	last := routes[len(routes)-1].RelayIDs
	// Before rules 3 the ledger keeps no last route. A majority of one that has lost two positions can miss an earlier majority.
	if len(routes) > 1 && h.IsUpgraded || slices.ContainsFunc(routes, func(route *Route) bool { return len(route.RelayIDs) > len(last)+1 }) {
		return true
	}
	intactIDs := slices.DeleteFunc(slices.Clone(last), func(id uint32) bool {
		return h.hasOutage(id, period) || h.mayLackAssignment(stream, id, publisherEnd) ||
			slices.ContainsFunc(routes, func(route *Route) bool { return !slices.Contains(route.RelayIDs, id) })
	})
	return len(intactIDs) <= len(last)/2 || slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return slices.Contains(issuerFaultKinds, fault.Kind) && fault.Start <= period.End && period.Start <= fault.End
	})
}
