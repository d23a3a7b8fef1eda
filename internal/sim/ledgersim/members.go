package ledgersim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const minMemberCount = 3

// changeMembers adds, removes or replaces a member with the admin's transaction. It does not wait for the
// key rotation or the Raft changes of an earlier one.
func (f *faultInjector) changeMembers() {
	w := f.world
	if f.isChangingMembers || w.model.reference.GetBeaconState().Active == nil {
		return
	}
	members := w.model.reference.GetState().GetLedgerMembers()
	isAdding, isRemoving := w.drawChance(0.7), w.drawChance(0.7)
	if f.onlyGrows {
		if isAdding, isRemoving = true, false; len(members) == genesis.MaxInitialMembers {
			return
		}
	}
	remainingCount := len(members) - 1
	if !isAdding && (remainingCount < minMemberCount || f.countNodesWithLostData() > (remainingCount-1)/2) {
		isAdding = true
	}
	change := new(apiv1.ChangeLedgerMembers)
	if isRemoving || !isAdding || len(members) >= genesis.MaxInitialMembers {
		change.RemoveId, f.foundersNeedMemberList = drawOne(w.scheduler, members...).Id, true
	}
	if isAdding {
		added := w.addNode()
		change.Add, added.maxRulesVersion = added.member, state.MaxRulesVersion
		w.schedule(w.drawDuration(0, 3*time.Second), added.start)
	} else {
		f.smallestVoterSet = min(f.smallestVoterSet, remainingCount)
	}
	f.isChangingMembers = true
	f.membershipChangeCount++
	w.record("membership change", "add", change.Add.GetId(), "remove", change.RemoveId)
	for _, approver := range w.listMembers() {
		transaction.ApproveMemberChange(change, genesis.GetNetworkID(w.genesis), approver.key)
	}
	body := &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ChangeLedgerMembers{ChangeLedgerMembers: change}}
	w.workload.submit(w.workload.admin, body, func() { f.isChangingMembers = false })
}

// retireRemovedNodes switches off a removed node once every member has applied a membership without it.
func (f *faultInjector) retireRemovedNodes() {
	members := f.world.listMembers()
	for _, member := range members {
		if member.isRetired { // Its replacement was undone.
			member.isRetired = false
			member.start()
		}
	}
	for _, candidate := range f.listNodes() {
		isStillKnown := slices.ContainsFunc(members, func(n *node) bool {
			return n == candidate || n.process == nil || !n.process.hasFinalMembership() || len(n.process.writes) > 0 || n.process.isWriting
		})
		if !isStillKnown && !f.isChangingMembers {
			f.world.record("member retired", "node", candidate.id)
			candidate.kill()
			candidate.isRetired = true
		}
	}
}

// scheduleGrowth adds members until the founders are a minority, and then damages all their disks at once.
func (f *faultInjector) scheduleGrowth() {
	f.world.scheduleRepeatedly(500*time.Millisecond, func() bool {
		if f.mayInject() {
			f.growLedger()
		}
		return !f.isStopped
	})
}

func (f *faultInjector) growLedger() {
	if f.membershipChangeCount == 0 {
		for _, n := range f.world.nodes {
			n.oldDisks = []*vfs.MemFS{n.disk.copyFiles()}
		}
	}
	f.changeMembers()
	f.damageFounders()
}

// damageFounders wipes them or rolls them back. Founders on old disks are safe only if one has kept its membership file,
// or a newer member reaches them.
func (f *faultInjector) damageFounders() {
	w := f.world
	members, founders := w.listMembers(), w.nodes[:len(w.genesis.Members)]
	if len(members) <= 2*len(founders) || !f.mayStartExclusiveFault() {
		return
	}
	for _, holder := range members[len(founders):] {
		if slices.ContainsFunc(founders, func(n *node) bool {
			return holder.introductions[n.id].GetMembershipIndex() < holder.process.membership.Index
		}) {
			return
		}
	}
	isRollback := w.drawChance(0.5)
	if isRollback && w.drawChance(0.5) {
		w.record("founders rolled back and cut off")
		for _, n := range founders[1:] {
			n.recordedMembership = nil
		}
		f.startPartition("founders cut off", 3*time.Second+f.maxDowntime, func(from, to *node) bool { return from.isFounder() != to.isFounder() })
	} else if isRollback {
		w.record("founders rolled back")
		for _, n := range founders {
			n.recordedMembership = nil
		}
		f.startExclusiveFault(func() bool { return f.countNodesWithLostData() > 0 })
	} else {
		w.record("founders wiped")
		if w.drawChance(0.5) {
			f.startPartition("founders cut off", 3*time.Second+f.maxDowntime, func(from, to *node) bool { return from.isFounder() != to.isFounder() })
		}
	}
	for _, n := range founders {
		f.crash(n)
		n.disk, n.hasLostData, n.introductions = newDisk(w), true, nil
		if isRollback && len(n.oldDisks) > 0 {
			n.disk.rollBack(n.oldDisks[0])
		}
	}
}
