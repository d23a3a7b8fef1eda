package admission

import (
	"container/list"
	"net/netip"
)

// recentSourceCount is how many authorized sources are remembered at least. It exceeds a relay's default capacity.
const recentSourceCount = 32 << 10

// Handshakes bounds the connections that have not yet been authorized. Past the limit it drops the oldest one that is
// not spared. Recently authorized sources share a Pool of half the limit for spared handshakes, so a ticket does not
// let its holder's flood displace the other sources.
type Handshakes[Connection any] struct {
	limit int
	// ordinary and spared hold *Handshake values, oldest first.
	ordinary, spared list.List
	sparedShares     Pool[netip.Prefix]
	// recentSources replaces olderSources when it is full.
	recentSources, olderSources map[netip.Prefix]bool
}

// Handshake is one connection of Handshakes.
type Handshake[Connection any] struct {
	Connection Connection
	source     netip.Prefix
	// queue is nil after the handshake's removal.
	queue   *list.List
	element *list.Element
}

// NewHandshakes requires a positive limit.
func NewHandshakes[Connection any](limit int) *Handshakes[Connection] {
	return &Handshakes[Connection]{limit: limit, sparedShares: Pool[netip.Prefix]{Size: limit / 2}, recentSources: make(map[netip.Prefix]bool)}
}

// getSource treats an IPv6 /64 as one source, because one host can use all of it.
func getSource(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// Add returns the new handshake, and the one that it removed to stay within the limit, or nil.
func (h *Handshakes[Connection]) Add(address netip.Addr, connection Connection) (added, dropped *Handshake[Connection]) {
	if h.GetCount() >= h.limit {
		dropped = h.ordinary.Front().Value.(*Handshake[Connection])
		h.Remove(dropped)
	}
	added = &Handshake[Connection]{Connection: connection, source: getSource(address), queue: &h.ordinary}
	if (h.recentSources[added.source] || h.olderSources[added.source]) && h.sparedShares.Acquire(added.source) {
		added.queue = &h.spared
	}
	added.element = added.queue.PushBack(added)
	return added, dropped
}

// Remove reports false for a handshake that was already removed or dropped.
func (h *Handshakes[Connection]) Remove(handshake *Handshake[Connection]) bool {
	if handshake.queue == nil {
		return false
	}
	if handshake.queue == &h.spared {
		h.sparedShares.Release(handshake.source)
	}
	handshake.queue.Remove(handshake.element)
	handshake.queue = nil
	return true
}

// RecordAuthorization spares later handshakes from the source of handshake.
func (h *Handshakes[Connection]) RecordAuthorization(handshake *Handshake[Connection]) {
	if len(h.recentSources) >= recentSourceCount {
		h.recentSources, h.olderSources = make(map[netip.Prefix]bool), h.recentSources
	}
	h.recentSources[handshake.source] = true
}

// GetCount returns the number of incomplete handshakes.
func (h *Handshakes[Connection]) GetCount() int { return h.ordinary.Len() + h.spared.Len() }
