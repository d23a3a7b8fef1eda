package state

import (
	"iter"
	"runtime"
	"slices"
)

// Records are scattered over the heap, so a scan of all relays or streams mostly waits for memory. A loop that only reads
// them is short enough for the processor to overlap their cache misses. journal/replay-speed.md has the measurements.

// prefetchCount records fit the first-level cache.
const prefetchCount = 32

// iteratePrefetched yields elements in order, and passes each group to prefetch just before it.
func iteratePrefetched[Element any](elements []Element, prefetch func([]Element)) iter.Seq[Element] {
	return func(yield func(Element) bool) {
		for group := range slices.Chunk(elements, prefetchCount) {
			prefetch(group)
			for _, element := range group {
				if !yield(element) {
					return
				}
			}
		}
	}
}

// prefetchRelays reads a field from each cache line that a draw uses.
func prefetchRelays(relays []*relay) {
	var sum uint64
	for _, r := range relays {
		sum += r.HeardRound
	}
	for _, r := range relays {
		sum += uint64(r.Record.Id) + r.Record.Stake + r.Record.OpenCaseId + uint64(r.Record.Capacity)
	}
	for _, r := range relays {
		sum += r.Record.Penalties.GetForfeitedDeposits()
	}
	runtime.KeepAlive(sum)
}

// prefetchStreams reads a field from each cache line that a draw or a settlement uses most.
func prefetchStreams(streams []*stream) {
	var sum uint64
	for _, t := range streams {
		sum += uint64(t.Record.Id) + uint64(len(t.Record.RelayIds))
	}
	for _, t := range streams {
		if sum += t.Record.Settings.MinRelayStake; len(t.Record.RelayIds) > 0 {
			sum += uint64(t.Record.RelayIds[0])
		}
	}
	runtime.KeepAlive(sum)
}
