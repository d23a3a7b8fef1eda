package history

// SharedWatchCount is the documented number of watches that one node shares among all callers.
const SharedWatchCount = 16_384

// checkWatchReserve requires a node without a free shared slot to serve a funded key's watch, and no other.
func checkWatchReserve(h *History, report reportFunc) {
	for _, probe := range h.WatchProbes {
		if probe.AnonymousCount != SharedWatchCount || !probe.IsFundedKeyServed || probe.IsUnfundedKeyServed {
			report("result is %+v, expected %d anonymous watches and then only that of the funded key", probe, SharedWatchCount)
		}
	}
}
