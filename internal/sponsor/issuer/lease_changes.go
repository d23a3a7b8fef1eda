package issuer

import (
	"cmp"
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// leaseChange is the start (count 1) or the end (count -1) of a billed lease. A renewal is an end and a start.
type leaseChange struct {
	audience *audience
	lease    *lease
	count    int
	time     protocol.Timestamp
}

// leaseChangeLog holds the changes of all streams since the last tick. It is guarded by audienceTable.mutex.
type leaseChangeLog struct {
	changes []leaseChange
	// lastStartAt orders the releases, which have no time, among the starts.
	lastStartAt protocol.Timestamp
}

func (l *leaseChangeLog) recordStart(a *audience, started *lease, now protocol.Timestamp) {
	if started.isBilled() {
		l.lastStartAt = max(l.lastStartAt, now)
		l.changes = append(l.changes, leaseChange{a, started, 1, l.lastStartAt})
	}
}

// recordEnd dates an expired lease's end at its expiry, because only the next tick removes it.
func (l *leaseChangeLog) recordEnd(a *audience, ended *lease) {
	if ended.isBilled() {
		l.changes = append(l.changes, leaseChange{a, ended, -1, min(l.lastStartAt, ended.expiresAt)})
	}
}

// findLatestRenewal returns l if it has no successor.
func (l *lease) findLatestRenewal() *lease {
	for l.successor != nil {
		l = l.successor
	}
	return l
}

// takeLoadChanges returns the changes since its last call, oldest first, with the weights of the last refreshLoads. It omits
// a lease that was at a relay at both ticks or at neither, so subscriptions between two ticks dilute no other's claims.
func (t *audienceTable) takeLoadChanges() (loadChanges []withholding.LoadChange) {
	type leaseRelay struct {
		lease *lease
		relay protocol.RelayID
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	changes := slices.DeleteFunc(t.leaseChanges.changes, func(change leaseChange) bool { return len(change.audience.countedRoute.GetRelays()) == 0 })
	t.leaseChanges.changes = nil
	keys, netCounts := make([]leaseRelay, len(changes)), map[leaseRelay]int{}
	for index, change := range changes {
		route := change.audience.countedRoute
		keys[index] = leaseRelay{change.lease.findLatestRenewal(), protocol.RelayID(route.GetRelays()[findGrantedPosition(route, change.lease)].GetRelayId())}
		netCounts[keys[index]] += change.count
	}
	// A net start is the lease's first change at the relay, and a net end its last.
	selected := map[leaseRelay]int{}
	for index, key := range keys {
		if _, isSelected := selected[key]; netCounts[key] < 0 || netCounts[key] > 0 && !isSelected {
			selected[key] = index
		}
	}
	compareOrder := func(left, right int) int {
		return cmp.Or(cmp.Compare(changes[left].time, changes[right].time), cmp.Compare(left, right))
	}
	for _, index := range slices.SortedFunc(maps.Values(selected), compareOrder) {
		if key := keys[index]; key.lease.usesLimit {
			loadChanges = append(loadChanges, withholding.LoadChange{
				Stream: protocol.StreamID(changes[index].audience.countedRoute.GetStreamId()), Relay: key.relay, BilledCount: float64(netCounts[key]) * key.lease.billedWeight,
			})
		}
	}
	return loadChanges
}
