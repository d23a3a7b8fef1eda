package state

import (
	"cmp"
	"container/list"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	statusActive      = apiv1.RelayStatus_RELAY_STATUS_ACTIVE
	statusMaintenance = apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE
	statusSuspended   = apiv1.RelayStatus_RELAY_STATUS_SUSPENDED
	statusUnbonding   = apiv1.RelayStatus_RELAY_STATUS_UNBONDING
	statusEjected     = apiv1.RelayStatus_RELAY_STATUS_EJECTED
	statusWithdrawn   = apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN
)

type relay struct {
	*statepb.RelayState
	assignments  []assignment // By ascending stream ID.
	load         uint64       // Sum of the weights of the assigned streams, which rules 1 balance.
	assignedLoad positionLoad // Sum over the assigned streams, which rules 2 balance.
	presence     *list.Element
	// endpoint is replaced, never modified, so that routes can share it.
	endpoint *apiv1.RelayEndpoint
}

func (r *relay) getID() protocol.RelayID { return protocol.RelayID(r.Record.Id) }

// isMember reports whether the relay's stake counts for juries and for the shared-outage threshold. Absent and
// suspended relays count: leaving them out would let an outage of honest relays raise the colluders' share.
func (r *relay) isMember() bool {
	return !r.NeverSeen && (r.Record.Status == statusActive || r.Record.Status == statusSuspended)
}

// countsAsAbsent includes a relay that joined before the launch and has never run: it got streams, and needs substitutes.
func (r *relay) countsAsAbsent() bool {
	return r.Record.Absent && (r.isMember() || r.AwaitsFirstKeepalive && r.Record.Status == statusActive)
}

// isListedAsAbsent adds, under rules 5, a relay that has left the jury pool for its absence. It may still hold positions.
func (s *State) isListedAsAbsent(r *relay) bool {
	status := r.Record.Status
	return r.countsAsAbsent() || s.rules.version >= 5 && r.Record.Absent && r.HeardAtMs != 0 && (status == statusActive || status == statusSuspended)
}

// isAssignable disregards presence before the launch, so that a network can be set up before its relays start.
func (s *State) isAssignable(r *relay) bool {
	return r.Record.Status == statusActive && r.getQualifyingStake() >= s.parameters.MinStake &&
		(!r.Record.Absent || s.header.Epoch == 0)
}

// addRelay stores a new or restored relay and enters it in every index.
func (s *State) addRelay(stored *statepb.RelayState) *relay {
	added := &relay{RelayState: stored, endpoint: newEndpoint(stored.Record)}
	s.relays.add(added.Record.Id, added)
	s.relaysByNodeKey[identity.PublicKey(added.Record.NodeKey)] = added
	for _, key := range added.RetiredNodeKeys {
		s.retiredNodeKeys[identity.PublicKey(key)] = true
	}
	owner := identity.PublicKey(added.Record.OwnerKey)
	s.relaysByOwner[owner] = append(s.relaysByOwner[owner], added.getID())
	return added
}

// mutateRelay runs mutate, which may change the relay's status, stake, notice or absence, and brings the pay clock
// and everything derived from those fields up to date. No other code may change them.
func (s *State) mutateRelay(r *relay, mutate func()) { s.mutateRelayAt(s.header.TimeMs, r, mutate) }

// mutateRelayAt is mutateRelay for a change that affects pay from timeMs on, which may be in the past.
func (s *State) mutateRelayAt(timeMs int64, r *relay, mutate func()) {
	previousStatus, previousStake, wasAssignable := r.Record.Status, r.Record.Stake, s.isAssignable(r)
	s.pay.BeginStatusChange(r.RelayState, timeMs)
	poolIndex := s.unindexRelay(r)
	mutate()
	r.Record.InAutomaticMaintenance = r.Record.InAutomaticMaintenance && r.Record.Status == statusMaintenance
	s.indexRelay(r, poolIndex)
	s.noteServiceChange(r, s.pay.EndStatusChange(r.RelayState, timeMs))
	if s.isAssignable(r) && (!wasAssignable || r.Record.Stake > previousStake) {
		s.header.PoolGrew = true
	}
	s.markRelayChanged(r)
	if r.Record.Status != previousStatus {
		s.emitRelayEvent(r)
	}
}

func (s *State) emitRelayEvent(r *relay) {
	s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_RelayChanged{RelayChanged: r.Record.CloneVT()}})
}

// notInPool is the pool index of a relay that is not assignable.
const notInPool = -1

// indexRelay takes the result of unindexRelay, or notInPool.
func (s *State) indexRelay(r *relay, poolIndex int) {
	s.countRelay(r, 1)
	if s.isAssignable(r) {
		s.placeInPool(r, poolIndex)
	} else if poolIndex != notInPool {
		s.pool = slices.Delete(s.pool, poolIndex, poolIndex+1)
	}
	if r.Record.NoticeEndsAtMs != 0 {
		s.leavingRelays.add(r.getID())
	}
	if s.isListedAsAbsent(r) {
		s.absentRelays.add(r.getID())
	}
}

// placeInPool shifts only the relays between the old and the new index of r, which most changes of stake leave close.
func (s *State) placeInPool(r *relay, oldIndex int) {
	if oldIndex == notInPool {
		oldIndex, s.pool = len(s.pool), append(s.pool, r)
	}
	newIndex, _ := slices.BinarySearchFunc(s.pool[:oldIndex], r, comparePoolOrder)
	if copy(s.pool[newIndex+1:], s.pool[newIndex:oldIndex]) == 0 {
		passedCount, _ := slices.BinarySearchFunc(s.pool[oldIndex+1:], r, comparePoolOrder)
		newIndex += copy(s.pool[oldIndex:], s.pool[oldIndex+1:][:passedCount])
	}
	s.pool[newIndex] = r
}

// unindexRelay leaves r at poolIndex until indexRelay, which must precede any other use of the pool.
func (s *State) unindexRelay(r *relay) (poolIndex int) {
	s.countRelay(r, -1)
	delete(s.leavingRelays, r.getID())
	delete(s.absentRelays, r.getID())
	if index, found := slices.BinarySearchFunc(s.pool, r, comparePoolOrder); found {
		return index
	}
	return notInPool
}

// countRelay counts the relay once for sign 1, and reverses that for sign -1 through two's complement arithmetic.
func (s *State) countRelay(r *relay, sign int) {
	t := &s.totals
	if status := r.Record.Status; status != apiv1.RelayStatus_RELAY_STATUS_UNSPECIFIED && status != statusWithdrawn {
		t.stakedRelayCount += sign
		s.stakedRelayCounts[identity.PublicKey(r.Record.OwnerKey)] += sign
	}
	if r.Record.Status == statusActive {
		t.activeRelayCount += uint32(sign)
	}
	if r.Record.Status == statusMaintenance {
		t.maintenanceRelayCount += uint32(sign)
	}
	if r.countsAsAbsent() {
		t.absentRelayCount += uint32(sign)
	}
	if r.isMember() {
		t.memberStake += uint64(sign) * r.Record.Stake
		if r.Record.Absent {
			t.absentStake += uint64(sign) * r.Record.Stake
		}
	}
}

func comparePoolOrder(left, right *relay) int {
	return cmp.Or(cmp.Compare(right.Record.Stake, left.Record.Stake), cmp.Compare(left.Record.Id, right.Record.Id))
}
