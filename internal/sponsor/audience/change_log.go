package audience

import (
	"cmp"
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// subscriptionChange is the start (count 1) or the end (count -1) of a billed subscription. A renewal is an end and a start.
type subscriptionChange struct {
	audience     *streamAudience
	subscription *subscription
	count        int
	time         protocol.Timestamp
}

// changeLog holds the changes of all streams since the last tick. It is guarded by Counter.mutex.
type changeLog struct {
	changes []subscriptionChange
	// lastStartAt orders the releases, which have no time, among the starts.
	lastStartAt protocol.Timestamp
}

func (l *changeLog) recordStart(a *streamAudience, started *subscription) {
	if started.isBilled() {
		l.lastStartAt = max(l.lastStartAt, started.seenAt)
		l.changes = append(l.changes, subscriptionChange{a, started, 1, l.lastStartAt})
	}
}

// recordEnd dates an expired subscription's end at its expiry, because only the next tick removes it.
func (l *changeLog) recordEnd(a *streamAudience, ended *subscription) {
	if ended.isBilled() {
		l.changes = append(l.changes, subscriptionChange{a, ended, -1, min(l.lastStartAt, ended.expiresAt)})
	}
}

// takeLoadChanges returns the changes since its last call, oldest first, with the weights of the last RunTick. It omits
// a subscription that was at a relay at both ticks or at neither, so subscriptions between two ticks dilute no other's claims.
func (c *Counter) takeLoadChanges() (loadChanges []withholding.LoadChange) {
	type subscriptionRelay struct {
		subscription *subscription
		relay        protocol.RelayID
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changes := slices.DeleteFunc(c.changes.changes, func(change subscriptionChange) bool { return len(change.audience.countedRoute.GetRelays()) == 0 })
	c.changes.changes = nil
	keys, netCounts := make([]subscriptionRelay, len(changes)), map[subscriptionRelay]int{}
	for index, change := range changes {
		route := change.audience.countedRoute
		keys[index] = subscriptionRelay{change.subscription.findLatestRenewal(), protocol.RelayID(route.GetRelays()[findGrantedPosition(route, change.subscription)].GetRelayId())}
		netCounts[keys[index]] += change.count
	}
	// A net start is the subscription's first change at the relay, and a net end its last.
	selected := map[subscriptionRelay]int{}
	for index, key := range keys {
		if _, isSelected := selected[key]; netCounts[key] < 0 || netCounts[key] > 0 && !isSelected {
			selected[key] = index
		}
	}
	compareOrder := func(left, right int) int {
		return cmp.Or(cmp.Compare(changes[left].time, changes[right].time), cmp.Compare(left, right))
	}
	for _, index := range slices.SortedFunc(maps.Values(selected), compareOrder) {
		if key := keys[index]; key.subscription.usesLimit {
			loadChanges = append(loadChanges, withholding.LoadChange{
				Stream: protocol.StreamID(changes[index].audience.countedRoute.GetStreamId()), Relay: key.relay, BilledCount: float64(netCounts[key]) * key.subscription.billedWeight,
			})
		}
	}
	return loadChanges
}
